package recordlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMissReadsTheWholeFileBack(t *testing.T) {
	const fileBytes = 8 * loadChunkBytes
	data := openLog(t, t.TempDir(), make([]byte, fileBytes)).Data
	require.NoError(t, unix.Fadvise(int(data.Fd()), 0, 0, unix.FADV_DONTNEED))
	mapping := *data.mapping.Load()
	lastPage := mapping[fileBytes-pageSize:]
	if isPageCached(mapping) || isPageCached(lastPage) {
		t.Skip("this file system does not evict on request")
	}
	data.Prefetch(slices.Repeat([]Extent{{Size: 1}}, extentsPerSample))
	data.loader.mutex.Lock()
	defer data.loader.mutex.Unlock()
	require.True(t, isPageCached(lastPage))
}
