package headerlog

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

const firstHeight = 1003

func newChain(blockCount int) *ledgertest.Chain {
	chain := ledgertest.NewChain(firstHeight)
	for range blockCount {
		chain.AddBlock(ledger.Event{})
	}
	return chain
}

// openExtended opens the log in directory and extends it to headerCount headers of chain.
func openExtended(t *testing.T, directory string, chain *ledgertest.Chain, headerCount uint64) *Log {
	log, err := Open(directory, chain.Source)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.ExtendLog(t.Context(), chain, firstHeight+headerCount, func() {}))
	return log
}

func requireSameTree(t *testing.T, chain *ledgertest.Chain, log *Log) {
	require.Equal(t, chain.Head()+1, log.NextHeight())
	var indexes []int64
	for index := range tlog.StoredHashCount(int64(log.NextHeight() - firstHeight)) {
		indexes = append(indexes, index)
	}
	expected, err := chain.ReadHashes(indexes)
	require.NoError(t, err)
	actual, err := log.ReadHashes(indexes)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestTreeIsIndependentOfBatchesAndRestarts(t *testing.T) {
	chain, directory := newChain(300), t.TempDir()
	var log *Log
	for _, headerCount := range []uint64{0, 1, 15, 16, 17, 31, 64, 65, 255, 300} {
		log = openExtended(t, directory, chain, headerCount)
	}
	requireSameTree(t, chain, log)
	requireSameTree(t, chain, openExtended(t, t.TempDir(), chain, 300))
}

func TestEveryHeaderIsProvableUnderEveryLaterCheckpoint(t *testing.T) {
	chain := newChain(70)
	log := openExtended(t, t.TempDir(), chain, 70)
	for checkpointHeight := uint64(firstHeight); checkpointHeight <= chain.Head(); checkpointHeight++ {
		checkpoint, err := log.BuildCheckpoint(1, checkpointHeight)
		require.NoError(t, err)
		headers, err := log.ReadHeaders(firstHeight, checkpointHeight)
		require.NoError(t, err)
		for _, header := range headers {
			path, err := chain.Source.ProveHeader(log, header.Height, checkpointHeight)
			require.NoError(t, err)
			require.NoError(t, chain.Source.VerifyHeader(checkpoint, chain.Header(header.Height), path))
		}
	}
}

func TestOpenDiscardsUncommittedAppend(t *testing.T) {
	chain, directory := newChain(20), t.TempDir()
	statePath := openExtended(t, directory, chain, 20).statePath
	committedState, err := os.ReadFile(statePath)
	require.NoError(t, err)
	openExtended(t, directory, newChain(100), 100)
	require.NoError(t, os.WriteFile(statePath, committedState, 0o644))

	for range 30 {
		chain.AddBlock()
	}
	requireSameTree(t, chain, openExtended(t, directory, chain, 50))
}

func TestReadDetectsEveryCorruptByte(t *testing.T) {
	chain := newChain(tileSize)
	log := openExtended(t, t.TempDir(), chain, tileSize)
	for _, file := range []recordFile{log.headers, log.nodes} {
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		for offset, original := range content {
			_, err = file.WriteAt([]byte{original ^ 1}, int64(offset))
			require.NoError(t, err)
			_, headersErr := log.ReadHeaders(firstHeight, chain.Head())
			_, checkpointErr := log.BuildCheckpoint(1, chain.Head())
			require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(cmp.Or(headersErr, checkpointErr)))
			_, err = file.WriteAt([]byte{original}, int64(offset))
			require.NoError(t, err)
		}
	}
}

func TestOpenRejectsTruncatedFile(t *testing.T) {
	chain, directory := newChain(20), t.TempDir()
	openExtended(t, directory, chain, 20)
	require.NoError(t, os.Truncate(filepath.Join(directory, "headers"), 100))
	_, err := Open(directory, chain.Source)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
}

func TestOpenRejectsLogOfAnotherSource(t *testing.T) {
	directory := t.TempDir()
	openExtended(t, directory, newChain(1), 1)
	_, err := Open(directory, ledger.Source{FirstHeight: firstHeight})
	require.ErrorContains(t, err, "holds the headers of source")
}

func TestAppendRejectsHeaderThatDoesNotContinueLog(t *testing.T) {
	chain := newChain(4)
	log := openExtended(t, t.TempDir(), chain, 2)
	orphan := chain.Header(1005)
	orphan.ParentHash = common.Hash{1}
	require.ErrorContains(t, log.Append([]ledger.Header{orphan}), "block 1005 has parent hash")
	require.ErrorContains(t, log.Append([]ledger.Header{chain.Header(1004)}), "height 1004")
	require.ErrorContains(t, log.Append([]ledger.Header{chain.Header(1006)}), "height 1006")
	require.EqualValues(t, 1005, log.NextHeight())
}

func TestReadHeadersRejectsRangeOutsideLog(t *testing.T) {
	log := openExtended(t, t.TempDir(), newChain(2), 2)
	for expectedReason, heights := range map[apierror.Reason][2]uint64{
		apierror.RangeNotAttested: {1002, 1003},
		apierror.RangeNotCovered:  {1003, 1005},
		apierror.InvalidArgument:  {1004, 1003},
	} {
		_, err := log.ReadHeaders(heights[0], heights[1])
		require.Equal(t, expectedReason, apierror.ReasonOf(err))
	}
}

func TestCancelledExtendAppendsNothing(t *testing.T) {
	chain := newChain(10)
	log := openExtended(t, t.TempDir(), chain, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, log.ExtendLog(ctx, chain, firstHeight+10, func() {}), context.Canceled)
	require.EqualValues(t, firstHeight, log.NextHeight())
}
