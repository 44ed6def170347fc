package attestor_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func (unresponsiveSigner) ConfirmHead(ctx context.Context, _ ledger.HeadChallenge) ([]ledger.HeadConfirmation, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// runAtHeadTime runs test on an injected clock that starts at the timestamp of the head, 9, of its chain.
func runAtHeadTime(t *testing.T, test func(*testing.T, sourcetest.Chain, ledger.HeadChallenge)) {
	synctest.Test(t, func(t *testing.T) {
		chain := sourcetest.NewChain(10)
		time.Sleep(time.Until(time.Unix(int64(chain.Header(9).Timestamp), 0)))
		test(t, chain, ledger.HeadChallenge{SourceID: chain.Source.ID, AttestorEpoch: chain.Attestors.Epoch})
	})
}

func TestAttestorConfirmsOnlyAHeadThatItReadAfterTheRequest(t *testing.T) {
	runAtHeadTime(t, func(t *testing.T, chain sourcetest.Chain, challenge ledger.HeadChallenge) {
		signer, pollBeganAt := newSigners(t, chain, 0, 9)[0].(*attestor.Attestor), time.Now()
		time.Sleep(time.Millisecond)
		time.AfterFunc(time.Second, func() { signer.RecordHeadReading(pollBeganAt) })
		_, err := signer.ConfirmHead(t.Context(), challenge)
		require.ErrorContains(t, err, "has not verified its endpoint's finalized head")

		time.AfterFunc(time.Second, func() { signer.RecordHeadReading(time.Now()) })
		confirmations, err := signer.ConfirmHead(t.Context(), challenge)
		require.NoError(t, err)
		require.Equal(t, chain.ConfirmHead(challenge, 9)[:1], confirmations)
	})
}

func TestAttestorConfirmsNoHeadBelowOneThatItSigned(t *testing.T) {
	runAtHeadTime(t, func(t *testing.T, chain sourcetest.Chain, challenge ledger.HeadChallenge) {
		statePath := filepath.Join(t.TempDir(), "state")
		confirmHead := func(head uint64) error {
			signer, err := attestor.New(chain.Keys, sourcetest.BuildLog(t, chain, head+1), statePath)
			require.NoError(t, err)
			signer.RecordHeadReading(time.Now())
			_, err = signer.ConfirmHead(t.Context(), challenge)
			return err
		}
		require.NoError(t, confirmHead(9))
		require.Error(t, confirmHead(8))
	})
}

func TestAttestorSignsNoStoredBlockThatIsDatedInTheFuture(t *testing.T) {
	runAtHeadTime(t, func(t *testing.T, chain sourcetest.Chain, challenge ledger.HeadChallenge) {
		log, header := sourcetest.BuildLog(t, chain, 9), chain.Header(9)
		header.Timestamp = uint64(time.Now().Unix()) + ledger.MaxClockSkewSeconds + 1
		require.NoError(t, log.Append([]ledger.Header{header}))
		signer, err := attestor.New(chain.Keys, log, filepath.Join(t.TempDir(), "state"))
		require.NoError(t, err)
		signer.RecordHeadReading(time.Now())
		_, err = signer.ConfirmHead(t.Context(), challenge)
		require.ErrorContains(t, err, "dated in the future")
		_, err = signer.SignCheckpoint(t.Context(), 1, 9)
		require.ErrorContains(t, err, "dated in the future")
		time.Sleep(time.Second)
		_, err = signer.SignCheckpoint(t.Context(), 1, 9)
		require.NoError(t, err)
	})
}

func TestCollectorDoesNotWaitForASilentMinority(t *testing.T) {
	runAtHeadTime(t, func(t *testing.T, chain sourcetest.Chain, challenge ledger.HeadChallenge) {
		laggingLog := sourcetest.BuildLog(t, chain, 9)
		majority, err := attestor.New(chain.Keys[:chain.Attestors.Threshold], laggingLog, filepath.Join(t.TempDir(), "state"))
		require.NoError(t, err)
		collector := attestor.Collector{Log: sourcetest.BuildLog(t, chain, 10), Signers: []attestor.Signer{unresponsiveSigner{}, majority}}
		time.AfterFunc(90*time.Millisecond, func() { _ = laggingLog.Append([]ledger.Header{chain.Header(9)}) })
		startTime := time.Now()
		signed, err := collector.CollectAttestations(t.Context(), chain.Attestors, 9)
		require.NoError(t, err)
		require.EqualValues(t, 9, signed.Height)
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))

		majority.RecordHeadReading(time.Now())
		confirmations, err := collector.CollectConfirmations(t.Context(), chain.Attestors, challenge)
		require.NoError(t, err)
		require.Len(t, confirmations, chain.Attestors.Threshold)
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
