package remote

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCheckpointIsAcceptedOnlyWhileItsAttestorsAreKnownToBeCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newChain()
		upstream, current := newUpstream(&fakeSource{chain: chain}), chain.Attestors
		var registryErr error
		upstream.GetAttestors = (&RegistryAttestors{GetRegistry: func(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
			return &bcrv1.GetRegistryResponse{Source: chain.Source.ToProto(current)}, registryErr
		}}).GetAttestors
		fetchCheckpointLater := func() error {
			time.Sleep(maxAttestorsAge)
			_, err := upstream.FetchCheckpoint(t.Context())
			return err
		}
		require.NoError(t, fetchCheckpointLater())
		registryErr = errors.New("no replica answers")
		require.ErrorIs(t, fetchCheckpointLater(), registryErr)
		current.Epoch, registryErr = 2, nil
		require.ErrorContains(t, fetchCheckpointLater(), "epoch")
	})
}
