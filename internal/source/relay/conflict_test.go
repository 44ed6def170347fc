package relay

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSourceOfTheCommittedChainReportsAThresholdOfAttestorsOnAnotherChain(t *testing.T) {
	chain, fork := sourcetest.NewChain(3), sourcetest.NewChain(2)
	fork.AddBlock(ledger.Event{})
	fork.AddBlock()
	for _, forkedCount := range []int{chain.Attestors.Threshold - 1, chain.Attestors.Threshold} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Unix(int64(fork.Header(fork.Head()).Timestamp), 0))) // The fake clock starts before the blocks.
			directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
			descriptor, err := source.Init(directory, source.InitOptions{ExternalKeys: chain.Attestors.PublicKeys})
			require.NoError(t, err)
			newSigner := func(signed sourcetest.Chain, keyCount int) attestor.Signer {
				opened, err := source.OpenAttestor(t.TempDir(), descriptor.Source, chain.Keys[:keyCount], logger)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, opened.Close()) })
				require.NoError(t, opened.Headers.ExtendLog(t.Context(), signed, signed.Head()+1, func() {}))
				return opened.Signer()
			}
			origin, err := source.Open(t.Context(), source.Config{
				DataDirectory: directory, Logger: logger, OpenChain: func(ledger.Source, uint64) (source.Chain, error) { return chain, nil },
				RemoteSigners: []attestor.Signer{newSigner(chain, len(chain.Keys)), newSigner(fork, forkedCount), newSigner(fork, 1)},
			})
			require.NoError(t, err)
			defer origin.Close()
			require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))

			registry := newRegistry(origin)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			Run(ctx, origin, registry, logger)
			if forkedCount < chain.Attestors.Threshold {
				require.Empty(t, registry.submissions)
				return
			}
			submitted := registry.requireSubmission(t)
			require.Equal(t, origin.GetCheckpoint().Height, submitted.Height)
			require.NotEqual(t, origin.GetCheckpoint().HeadersRoot, submitted.HeadersRoot)
		})
	}
}

func TestSourceReportsAConflictBelowTheCommittedHeight(t *testing.T) {
	for _, isForked := range []bool{false, true} {
		committedChain, shorter := sourcetest.NewChain(10), sourcetest.NewChain(6)
		if isForked {
			committedChain = newLongFork()
		}
		registry, directory := commitChain(t, committedChain)
		origin := sourcetest.Build(t, directory, shorter)
		committed := committedChain.SignCheckpoint(4)
		committed.SourceID, committed.AttestorEpoch = origin.Headers.Source().ID, origin.GetAttestors().Epoch
		if !isForked {
			own, err := origin.Attest(t.Context(), 4)
			require.NoError(t, err)
			committed = own
		}
		registry.earlier = &bcrv1.GetCheckpointResponse{Checkpoint: committed.ToProto()}
		require.NoError(t, reportConflict(t.Context(), origin, registry))
		if !isForked {
			require.Empty(t, registry.submissions)
			continue
		}
		require.EqualValues(t, 4, registry.requireSubmission(t).Height)
	}
}

func TestSourceOfTheCommittedChainReportsAttestorsOnAShorterOne(t *testing.T) {
	chain, shorter, directory, logger := newLongFork(), sourcetest.NewChain(6), t.TempDir(), slog.New(slog.DiscardHandler)
	descriptor, err := source.Init(directory, source.InitOptions{ExternalKeys: chain.Attestors.PublicKeys})
	require.NoError(t, err)
	newSigner := func(signed sourcetest.Chain) attestor.Signer {
		opened, err := source.OpenAttestor(t.TempDir(), descriptor.Source, chain.Keys, logger)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		require.NoError(t, opened.Headers.ExtendLog(t.Context(), signed, signed.Head()+1, func() {}))
		return opened.Signer()
	}
	replaceable := &struct{ attestor.Signer }{newSigner(chain)}
	origin, err := source.Open(t.Context(), source.Config{
		DataDirectory: directory, Logger: logger, RemoteSigners: []attestor.Signer{replaceable},
		OpenChain: func(ledger.Source, uint64) (source.Chain, error) { return chain, nil },
	})
	require.NoError(t, err)
	defer origin.Close()
	require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
	registry := newRegistry(origin)
	committed, err := origin.Attest(t.Context(), 4)
	require.NoError(t, err)
	registry.earlier = &bcrv1.GetCheckpointResponse{Checkpoint: committed.ToProto()}

	replaceable.Signer = newSigner(shorter)
	require.NoError(t, reportConflict(t.Context(), origin, registry))
	require.EqualValues(t, 4, registry.requireSubmission(t).Height)
}

// replaceAttestors returns a source of committed with threshold 2, and its registry. Its attestor i has then moved to signedChains[i].
func replaceAttestors(t *testing.T, committed sourcetest.Chain, signedChains ...sourcetest.Chain) (*source.Source, *recordingRegistry) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	descriptor, err := source.Init(directory, source.InitOptions{ExternalKeys: committed.Attestors.PublicKeys[:len(signedChains)], Threshold: 2})
	require.NoError(t, err)
	newSigner := func(keyIndex int, signed sourcetest.Chain) attestor.Signer {
		opened, err := source.OpenAttestor(t.TempDir(), descriptor.Source, committed.Keys[keyIndex:keyIndex+1], logger)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		require.NoError(t, opened.Headers.ExtendLog(t.Context(), signed, signed.Head()+1, func() {}))
		return opened.Signer()
	}
	type replaceableSigner struct{ attestor.Signer }
	var signers []attestor.Signer
	for i := range signedChains {
		signers = append(signers, &replaceableSigner{newSigner(i, committed)})
	}
	origin, err := source.Open(t.Context(), source.Config{
		DataDirectory: directory, Logger: logger, RemoteSigners: signers,
		OpenChain: func(ledger.Source, uint64) (source.Chain, error) { return committed, nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, origin.Close()) })
	require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
	for i, signed := range signedChains {
		signers[i].(*replaceableSigner).Signer = newSigner(i, signed)
	}
	return origin, newRegistry(origin)
}

func TestSourceProvesAConflictAtAHeightWithoutACheckpoint(t *testing.T) {
	shorterFork := sourcetest.NewChain(3)
	for range 5 {
		shorterFork.AddBlock(ledger.Event{})
	}
	for name, test := range map[string]struct {
		signedChains []sourcetest.Chain
		// expectedHeight is 0 if there is no conflict.
		expectedHeight uint64
	}{
		"all corrected":       {[]sourcetest.Chain{sourcetest.NewChain(6), sourcetest.NewChain(6), sourcetest.NewChain(6)}, 5},
		"one uncorrected":     {[]sourcetest.Chain{sourcetest.NewChain(7), sourcetest.NewChain(5), newLongFork()}, 4},
		"one behind the fork": {[]sourcetest.Chain{sourcetest.NewChain(7), sourcetest.NewChain(5), shorterFork}, 4},
		"one corrected":       {[]sourcetest.Chain{sourcetest.NewChain(7), shorterFork, newLongFork()}, 0},
		"all behind":          {[]sourcetest.Chain{shorterFork, shorterFork, sourcetest.NewChain(3)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fork := newLongFork()
				time.Sleep(time.Until(time.Unix(int64(fork.Header(fork.Head()).Timestamp), 0))) // The fake clock starts before the blocks.
				origin, registry := replaceAttestors(t, fork, test.signedChains...)
				require.NoError(t, reportConflict(t.Context(), origin, registry))
				if test.expectedHeight == 0 {
					require.Empty(t, registry.submissions)
					return
				}
				submitted := registry.requireSubmission(t)
				require.Equal(t, test.expectedHeight, submitted.Height)
				isPrefix, err := origin.Headers.Source().IsPrefix(submitted, origin.GetCheckpoint().Checkpoint, registry.submissions[0].GetCommittedHeaderChunk())
				require.NoError(t, err)
				require.False(t, isPrefix)
			})
		})
	}
}

func TestKnownIssueConflictAtUncommittedHeightNeedsTheFalseHeaders(t *testing.T) {
	registry, directory := commitChain(t, newLongFork())
	origin := sourcetest.Build(t, directory, sourcetest.NewChain(6))
	require.NoError(t, reportConflict(t.Context(), origin, registry))
	require.Empty(t, registry.submissions, "the attestors have signed another chain at height 5")

	require.NoError(t, origin.Close())
	require.NoError(t, reportConflict(t.Context(), sourcetest.Build(t, directory, sourcetest.NewChain(10)), registry))
	require.EqualValues(t, 9, registry.requireSubmission(t).Height)
}
