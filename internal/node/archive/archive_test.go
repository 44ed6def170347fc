package archive_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
)

func TestMain(m *testing.M) {
	archivetest.IsolateCredentials()
	m.Run()
}

func createRegistryID() common.Hash { return common.BytesToHash([]byte(rand.Text())) }

func runOnEachStore(t *testing.T, test func(t *testing.T, url string)) {
	t.Run("directory", func(t *testing.T) { test(t, "file://"+t.TempDir()) })
	t.Run("s3", func(t *testing.T) { test(t, archivetest.RequireS3URL(t)) })
}

func TestObjectIsReadWholeAndByRangeFromADirectoryAndS3(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, url string) {
		bucket, err := archive.Open(t.Context(), url, createRegistryID())
		require.NoError(t, err)
		content, key := make([]byte, packcodec.MaxBytes), archive.GetPackKey(common.Hash{1})
		_, _ = rand.Read(content)
		_, err = bucket.Get(t.Context(), key, 0, 1)
		require.ErrorIs(t, err, archive.ErrNotFound)

		var writes errgroup.Group
		for range 3 { // A write whose answer was lost is repeated, also while it still runs.
			writes.Go(func() error { return bucket.Put(t.Context(), key, content) })
		}
		require.NoError(t, writes.Wait())
		for _, selected := range [][2]int{{0, len(content)}, {1000, 77}, {len(content) - 5, 100}} {
			offset, size := selected[0], selected[1]
			read, err := bucket.Get(t.Context(), key, int64(offset), int64(size))
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[offset:min(offset+size, len(content))], read), "offset %d", offset)
		}
	})
}

func TestClientNeedsItsRegistrysMarkerInADirectoryAndS3(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, url string) {
		client, other := &archive.Client{RegistryID: createRegistryID()}, &archive.Client{RegistryID: createRegistryID()}
		_, err := client.GetBucket(t.Context(), url)
		require.ErrorContains(t, err, "set-archive")
		bucket, err := archive.Open(t.Context(), url, client.RegistryID)
		require.NoError(t, err)
		require.NoError(t, bucket.Initialize(t.Context()))
		_, err = client.GetBucket(t.Context(), url)
		require.NoError(t, err)
		_, err = other.GetBucket(t.Context(), url)
		require.ErrorIs(t, err, archive.ErrNotFound)
	})
}

func TestUnmountedDirectoryGetsNoObject(t *testing.T) {
	directory, client := t.TempDir(), &archive.Client{}
	bucket, err := archive.Open(t.Context(), "file://"+directory, client.RegistryID)
	require.NoError(t, err)
	require.NoError(t, bucket.Initialize(t.Context()))
	_, err = client.GetBucket(t.Context(), "file://"+directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, client.RegistryID.Hex()[2:])))
	_, err = client.GetBucket(t.Context(), "file://"+directory)
	require.Error(t, err)
}

func TestBadURLIsRefusedWithoutRepeatingIt(t *testing.T) {
	for _, url := range []string{
		"", "bucket", "/secret", "file://secret", "file:secret", "file:///secret?create_dir=1", "s3:///secret", "gs://secret", "s3://user:secret@bucket", "s3://user:secret%@bucket",
		"s3://bucket?endpoint=http://user:secret@127.0.0.1:1", "s3://bucket?aws_secret_access_key=secret",
	} {
		_, err := archive.Open(t.Context(), url, common.Hash{})
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err), url)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestFailureOfAServerIsNoAbsenceAndNamesNoCredential(t *testing.T) {
	for name, handle := range map[string]http.HandlerFunc{
		"denied": func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		},
		"slow down": func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		},
		"silent": func(http.ResponseWriter, *http.Request) { <-t.Context().Done() },
	} {
		server := httptest.NewServer(handle)
		t.Cleanup(server.Close)
		bucket, err := archive.Open(t.Context(), "s3://bucket/prefix?region=test&use_path_style=true&endpoint="+server.URL, common.Hash{})
		require.NoError(t, err)
		for _, operation := range []func(context.Context) error{
			func(ctx context.Context) error { return bucket.Put(ctx, "key", []byte{1}) },
			func(ctx context.Context) error { _, err := bucket.Get(ctx, "key", 0, 1); return err },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			err := operation(ctx)
			cancel()
			require.Error(t, err, name)
			require.NotErrorIs(t, err, archive.ErrNotFound, name)
			require.NotContains(t, err.Error(), archivetest.SecretKey, name)
		}
	}
}

func BenchmarkPut(b *testing.B) {
	for name, getURL := range map[string]func(testing.TB) string{"directory": func(b testing.TB) string { return "file://" + b.TempDir() }, "s3": archivetest.RequireS3URL} {
		for sizeName, size := range map[string]int{"128KiB": 128 << 10, "1MiB": 1 << 20} {
			b.Run(name+"/"+sizeName, func(b *testing.B) {
				bucket, err := archive.Open(b.Context(), getURL(b), createRegistryID())
				require.NoError(b, err)
				content := make([]byte, size)
				_, _ = rand.Read(content)
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					require.NoError(b, bucket.Put(b.Context(), archive.GetPackKey(createRegistryID()), content))
				}
			})
		}
	}
}

func TestUnmountAfterTheMarkerWasReadFailsWritesAndReads(t *testing.T) {
	directory, client := t.TempDir(), &archive.Client{}
	bucket, err := archive.Open(t.Context(), "file://"+directory, client.RegistryID)
	require.NoError(t, err)
	require.NoError(t, bucket.Initialize(t.Context()))
	bucket, err = client.GetBucket(t.Context(), "file://"+directory)
	require.NoError(t, err)
	require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "moved")))
	require.ErrorContains(t, bucket.Put(t.Context(), archive.GetPackKey(common.Hash{1}), []byte{1}), "unmounted")
	_, err = bucket.Get(t.Context(), archive.GetPackKey(common.Hash{2}), 0, 1)
	require.ErrorContains(t, err, "unmounted")
	require.NotErrorIs(t, err, archive.ErrNotFound)
}

// S3 returns at most 1,000 names for each request.
func TestListingHasEveryPageInS3(t *testing.T) {
	bucket, err := archive.Open(t.Context(), archivetest.RequireS3URL(t), createRegistryID())
	require.NoError(t, err)
	var writes errgroup.Group
	writes.SetLimit(16)
	expected := make([]string, 1001)
	for index := range expected {
		expected[index] = strconv.Itoa(index)
		writes.Go(func() error { return bucket.Put(t.Context(), "log/"+expected[index], []byte{1}) })
	}
	require.NoError(t, writes.Wait())
	actual, err := bucket.List(t.Context(), "log/")
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
}
