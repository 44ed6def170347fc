package encode

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// BenchmarkMerge encodes the segment file BCR_BENCH_SEGMENT again, on all cores.
func BenchmarkMerge(b *testing.B) {
	path := os.Getenv("BCR_BENCH_SEGMENT")
	if path == "" {
		b.Skip("BCR_BENCH_SEGMENT is not set")
	}
	input, err := segment.Open(filepath.Split(path))
	require.NoError(b, err)
	defer input.Close()
	for b.Loop() {
		merged, err := NewMerger([]*segment.Segment{input})
		require.NoError(b, err)
		require.NoError(b, merged.WriteSegment(b.Context(), io.Discard, runtime.GOMAXPROCS(0), nil))
	}
}
