package index

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

func TestSegmentTruncatedWhileMappedIsAStorageFailureUntilRepaired(t *testing.T) {
	chain, directory := newRandomChain(2, indextest.DefaultShape), t.TempDir()
	path := chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1199})[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	monitor, scope := &Monitor{Index: openTestReader(t, directory)}, chain.DrawNonEmptyScope(t, 1000, 1199)
	for range 2 { // The second truncation meets a cached query plan.
		require.NoError(t, os.Truncate(path, 0))
		requireRefusal(t, monitor, scope, apierror.StorageFailure, filepath.Base(path))
		require.Error(t, monitor.CheckIntact(t.Context()))

		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, monitor.CheckIntact(t.Context()))
		count, err := CountScope(t.Context(), monitor, scope)
		require.NoError(t, err)
		require.Equal(t, chain.ScanCount(scope), count)
	}
}

func TestSegmentTruncatedWhileMappedFailsMergesAndVerification(t *testing.T) {
	directory := t.TempDir()
	path := newRandomChain(2, indextest.DefaultShape).writeSegments(t, directory, HeightRange{From: 1000, Through: 1199})[0]
	input, err := segment.Open(directory, filepath.Base(path))
	require.NoError(t, err)
	defer input.Close()
	merger, err := encode.NewMerger([]*segment.Segment{input})
	require.NoError(t, err)

	require.NoError(t, os.Truncate(path, 0))
	_, startErr := encode.NewMerger([]*segment.Segment{input})
	for _, err := range []error{startErr, merger.WriteSegment(t.Context(), io.Discard, 2, nil), input.VerifyChecksums()} {
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	}
}
