package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCheckLogFailsOnlyWithoutALeaderOrAWritableDisk(t *testing.T) {
	status := Status{ID: 4, Role: bcrv1.ReplicaRole_REPLICA_ROLE_RECOVERING, Refusal: apierror.New(apierror.Recovering, "copying")}
	require.NoError(t, status.CheckLog(), "recovery needs no leader")
	status.Role = bcrv1.ReplicaRole_REPLICA_ROLE_LEARNER
	require.ErrorContains(t, status.CheckLog(), "no leader reaches replica 4")
	status.LeaderID = 1
	require.NoError(t, status.CheckLog())
	status.Refusal = apierror.New(apierror.StorageFailure, "cannot write the Raft log")
	require.ErrorIs(t, status.CheckLog(), status.Refusal)
}
