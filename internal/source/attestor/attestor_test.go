package attestor_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// signAfterRestart signs at height with a new attestor that has a new log of chain and the state at statePath.
func signAfterRestart(t *testing.T, chain sourcetest.Chain, statePath string, height uint64) (ledger.SignedCheckpoint, error) {
	signer, err := attestor.New(chain.Keys, sourcetest.BuildLog(t, chain, chain.Head()+1), statePath)
	require.NoError(t, err)
	return signer.SignCheckpoint(t.Context(), chain.Attestors.Epoch, height)
}

func TestAttestorSignsNoHigherThanItsHead(t *testing.T) {
	chain := sourcetest.NewChain(5)
	signed, err := signAfterRestart(t, chain, filepath.Join(t.TempDir(), "state"), 100)
	require.NoError(t, err)
	require.Equal(t, chain.SignCheckpoint(4).Checkpoint, signed.Checkpoint)
	require.NoError(t, chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed))
}

// newForkedChain returns a chain that differs from sourcetest.NewChain from height 3.
func newForkedChain(blockCount int) sourcetest.Chain {
	const sharedCount = 3
	chain := sourcetest.NewChain(sharedCount)
	for range blockCount - sharedCount {
		chain.AddBlock(ledger.Event{})
	}
	return chain
}

func TestAttestorSignsOnlyFromLogThatReproducesItsSignatures(t *testing.T) {
	statePath := filepath.Join(t.TempDir(), "state")
	for _, height := range []uint64{4, 1} {
		_, err := signAfterRestart(t, sourcetest.NewChain(5), statePath, height)
		require.NoError(t, err)
	}
	for _, height := range []uint64{3, 4, 5} {
		_, err := signAfterRestart(t, newForkedChain(6), statePath, height)
		require.Equal(t, apierror.CheckpointMismatch, apierror.ReasonOf(err))
	}
	_, err := signAfterRestart(t, newForkedChain(4), statePath, 3)
	require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(err))
	_, err = signAfterRestart(t, sourcetest.NewChain(6), statePath, 5)
	require.NoError(t, err)
}

func TestAttestorDoesNotSignUnlessStateIsDurable(t *testing.T) {
	signed, err := signAfterRestart(t, sourcetest.NewChain(1), filepath.Join(t.TempDir(), "missing", "state"), 0)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Empty(t, signed.Attestations)
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "attestor.key")
	publicKey, err := attestor.CreateKey(path)
	require.NoError(t, err)
	_, err = attestor.CreateKey(path)
	require.ErrorIs(t, err, fs.ErrExist)
	keys, err := attestor.LoadKeys(path)
	require.NoError(t, err)
	require.Equal(t, publicKey, keys[0].Public())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestLoadKeysDoesNotQuoteMalformedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "attestor.key")
	require.NoError(t, os.WriteFile(path, []byte("secret"), 0o600))
	_, err := attestor.LoadKeys(path)
	require.EqualError(t, err, path+" is not an Ed25519 private key in PKCS #8 PEM")
}
