package client_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
)

func TestResendEndsWithAnUnknownOutcomeAfterARestore(t *testing.T) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	replica := &fakeReplica{script: []error{newError(apierror.OutcomeUnknown), newError(apierror.WrongEpoch), nil}}
	registry := newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, replica)}, AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond})
	_, err = client.NewAccount(registry, key).Transfer(t.Context(), common.Address{1}, 5)
	require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "restored")
}
