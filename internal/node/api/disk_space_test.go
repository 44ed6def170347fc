package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

func TestOnlyASecondHealthyVoterWithABacklogStopsNewPacks(t *testing.T) {
	lagging, nearlyFull := spaceReport{response: []byte{1}}, spaceReport{response: []byte{1}, err: apierror.New(apierror.StorageFailure, "nearly full")}
	require.Nil(t, findBacklogRefusal([]spaceReport{{}, {}, lagging, nearlyFull, nearlyFull}))
	require.Equal(t, apierror.Overloaded, findBacklogRefusal([]spaceReport{{}, {}, {}, lagging, lagging}).Reason)
}
