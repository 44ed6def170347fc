package index_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const coldScopeCount = 1024

// BenchmarkColdCheck times the first checks after the index's files were evicted from the page cache.
func BenchmarkColdCheck(b *testing.B) {
	for _, class := range scopeClasses {
		b.Run(class.name, func(b *testing.B) {
			generator := newScopeGenerator(b)
			scopes := generator.drawScopes(coldScopeCount, class.drawScope)
			require.NoError(b, generator.reader.Close()) // A mapped page is not evicted.
			measureChecks(b, len(scopes), func() {
				b.StopTimer()
				evictFiles(b, generator.directory)
				b.StartTimer()
				checkWithNewReader(b, generator.directory, scopes)
			})
		})
	}
}

func evictFiles(b *testing.B, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(b, err)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		require.NoError(b, err)
		require.NoError(b, file.Sync())
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}
