package source_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// runAttestor calls check while an attestor of chain runs in directory. The clock is offset after the start of a synctest bubble.
func runAttestor(t *testing.T, directory string, chain source.Chain, offset time.Duration, check func(*testing.T, *source.StandaloneAttestor)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(offset)
		identity := sourcetest.NewChain(1)
		opened, err := source.OpenAttestor(directory, identity.Source, identity.Keys, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer opened.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go opened.Run(ctx, source.FollowChain(chain), pollInterval)
		synctest.Wait()
		check(t, opened)
	})
}

func TestSimulatedAttestorConfirmsTheCurrentHeadAfterItsClockIsSetBack(t *testing.T) {
	config, err := simulated.GetPreset(simulated.DefaultPreset)
	require.NoError(t, err)
	config.BlockCount, config.EventsPerBlock = 1, 1
	config.GenesisTimeMs = uint64(time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	chain, err := simulated.New(config, nil)
	require.NoError(t, err)
	directory := t.TempDir()
	for _, expectedHeight := range []uint64{600, 5} {
		runAttestor(t, directory, chain, time.Duration(expectedHeight)*time.Second, func(t *testing.T, opened *source.StandaloneAttestor) {
			confirmations, err := opened.Signer().ConfirmHead(t.Context(), ledger.HeadChallenge{SourceID: opened.Headers.Source().ID, AttestorEpoch: 1})
			require.NoError(t, err)
			require.Equal(t, expectedHeight, confirmations[0].Height)
			signed, err := opened.Signer().SignCheckpoint(t.Context(), 1, 600)
			require.NoError(t, err)
			require.Equal(t, expectedHeight, signed.Height)
			require.NoError(t, opened.CheckReady())
		})
	}
}

func TestAttestorIsNotReadyWhileItsHeadIsDatedInTheFuture(t *testing.T) {
	runAttestor(t, t.TempDir(), sourcetest.NewChain(3), 0, func(t *testing.T, opened *source.StandaloneAttestor) {
		require.ErrorContains(t, opened.CheckReady(), "dated in the future")
	})
}
