package attestor_test

import (
	"context"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

// newSigners returns one signer for each of heads, with consecutive keys of chain from firstKeyIndex.
func newSigners(t *testing.T, chain sourcetest.Chain, firstKeyIndex int, heads ...uint64) []attestor.Signer {
	var signers []attestor.Signer
	for i, head := range heads {
		signer, err := attestor.New(chain.Keys[firstKeyIndex+i:][:1], sourcetest.BuildLog(t, chain, head+1), filepath.Join(t.TempDir(), "state"))
		require.NoError(t, err)
		signers = append(signers, signer)
	}
	return signers
}

// collectHeight returns the height of the verified checkpoint that signers give for a chain with the head 9.
func collectHeight(t *testing.T, signers []attestor.Signer) (uint64, error) {
	chain := sourcetest.NewChain(10)
	signed, err := attestor.Collector{Log: sourcetest.BuildLog(t, chain, 10), Signers: signers}.CollectAttestations(t.Context(), chain.Attestors, 9)
	if err == nil {
		require.NoError(t, chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed))
	}
	return signed.Height, err
}

func TestCollectReturnsHighestHeightThatThresholdHasReached(t *testing.T) {
	height, err := collectHeight(t, newSigners(t, sourcetest.NewChain(12), 0, 11, 2, 9, 8, 7, 6, 5))
	require.NoError(t, err)
	require.EqualValues(t, 6, height)
}

type unresponsiveSigner struct{ attestor.Signer }

func (unresponsiveSigner) SignCheckpoint(ctx context.Context, _, _ uint64) (ledger.SignedCheckpoint, error) {
	<-ctx.Done()
	return ledger.SignedCheckpoint{}, ctx.Err()
}

func TestCollectToleratesUnresponsiveAndForkedMinority(t *testing.T) {
	forked := newSigners(t, newForkedChain(10), 5, 9)[0]
	// After this signature the forked attestor writes no file, so it may outlive the test's directory.
	_, err := forked.SignCheckpoint(t.Context(), 1, 9)
	require.NoError(t, err)
	height, err := collectHeight(t, append(newSigners(t, sourcetest.NewChain(10), 0, 9, 9, 9, 9, 9), forked, unresponsiveSigner{}))
	require.NoError(t, err)
	require.EqualValues(t, 9, height)
}

func TestCollectCountsEachKeyOnce(t *testing.T) {
	signers := newSigners(t, sourcetest.NewChain(10), 0, 9, 9, 9, 9)
	_, err := collectHeight(t, append(signers, signers...))
	require.Equal(t, apierror.TooFewAttestors, apierror.ReasonOf(err))
}

func TestCollectReportsAttestorOnAnotherChain(t *testing.T) {
	_, err := collectHeight(t, newSigners(t, newForkedChain(10), 0, 9, 9, 9, 9, 9))
	require.ErrorContains(t, err, "signs a different checkpoint at height 9")
}

func TestCollectReachesRemoteSigners(t *testing.T) {
	signers := newSigners(t, sourcetest.NewChain(10), 0, 9, 9, 9, 9, 8)
	for i, signer := range signers {
		_, handler := attestor.NewHandler(signer.(*attestor.Attestor))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		signers[i] = attestor.NewRemoteSigner(server.Client(), server.URL)
	}
	height, err := collectHeight(t, signers)
	require.NoError(t, err)
	require.EqualValues(t, 8, height)
}
