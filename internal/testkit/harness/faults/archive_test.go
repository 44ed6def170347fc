package faults

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadThatOutlastsItsFaultLeavesNoDamage(t *testing.T) {
	injector := new(Injector)
	store := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		injector.archive.mutex.Lock()
		defer injector.archive.mutex.Unlock()
		clear(injector.archive.active)
	}))
	defer store.Close()
	injector.ProxyArchive("s3://bucket?endpoint="+store.URL, "")
	defer injector.Close()
	injector.archive.active[ArchiveDamagedObjects] = Step{Kind: ArchiveDamagedObjects}
	injector.archive.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/bucket/packs/1", nil))
	require.Empty(t, injector.archive.objects)
}

func TestDamagedWriteOutlastsItsFaultUntilItIsRepeated(t *testing.T) {
	const content, objectCount = "pack", 200
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, content) }))
	defer store.Close()
	injector := new(Injector)
	require.NotContains(t, injector.ProxyArchive("s3://bucket?endpoint="+store.URL, ""), store.Listener.Addr().String())
	defer injector.Close()
	countResponses := func(method string) map[string]int {
		counts := map[string]int{}
		for index := range objectCount {
			response := httptest.NewRecorder()
			injector.archive.ServeHTTP(response, httptest.NewRequest(method, "/bucket/packs/"+strconv.Itoa(index), nil))
			counts[response.Body.String()]++
		}
		return counts
	}
	injector.archive.active[ArchiveDamagedWrites] = Step{Kind: ArchiveDamagedWrites}
	require.Equal(t, objectCount, countResponses(http.MethodPut)[content])
	clear(injector.archive.active)
	require.Len(t, countResponses(http.MethodGet), 3, "intact, damaged and missing")
	countResponses(http.MethodPut)
	require.Equal(t, objectCount, countResponses(http.MethodGet)[content])
}
