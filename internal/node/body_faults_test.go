package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestRemovalKeepsTheLastIntactCopyOfABody(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		sealed := c.sealClaim(c.draftClaim(externalHistory))
		time.Sleep(time.Second) // Every replica has the body by then, and no scrub has begun.
		for index := 1; index < len(c.urls); index++ {
			directory := filepath.Join(provision.GetDataDirectory(c.Layout.ReplicaDirectory(uint64(index+1))), provision.BodiesDirectory)
			segment, err := c.fileSystems[index].OpenReadWrite(filepath.Join(directory, "00000001.bodies"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = segment.WriteAt([]byte("corrupt"), 100)
			require.NoError(t, errors.Join(err, segment.Close()))
		}
		_, err := c.admin.RemoveReplica(t.Context(), &bcrv1.RemoveReplicaRequest{ReplicaId: 1})
		require.NoError(t, err)
		c.stopReplica[0]()
		_, err = c.client.GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: sealed.GetClaimId()})
		require.NoError(t, err)
	})
}

func TestBackupLeavesAHungDiskButNotASlowOne(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		var openDelay atomic.Int64
		config := c.configs[0]
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".bodies") {
				_ = wait.Sleep(t.Context(), time.Duration(openDelay.Load())) // The end of the test ends the fault.
			}
			return nil
		}))
		c.stopReplica[0]()
		t.Cleanup(load.StartTask(t.Context(), func(ctx context.Context) { assert.NoError(t, node.Run(ctx, config)) }))
		for range 2 {
			c.sealClaim(c.draftClaim(externalHistory))
		}
		c.waitUntil(func() bool { return c.isServing(0) })
		token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
		require.NoError(t, err)
		downloadBackup := func(urls []string, output io.Writer) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			registry := c.newClient(client.Config{ReplicaURLs: urls, StartsAtFirstReplica: true, DialContext: c.network.DialContext})
			_, err := backup.Download(ctx, registry, token, output, nil)
			return err
		}

		openDelay.Store(int64(16 * time.Second))
		require.NoError(t, downloadBackup(c.urls[:1], io.Discard))

		openDelay.Store(int64(time.Hour))
		path := filepath.Join(t.TempDir(), "backup")
		replacement, err := filesystem.NewReplacement(path, 0o600)
		require.NoError(t, err)
		_, err = replacement.Write(make([]byte, 1<<20)) // As if the hung replica had sent more than the whole backup.
		require.NoError(t, errors.Join(err, downloadBackup(c.urls, replacement), replacement.Commit()))
		compressed, err := os.ReadFile(path)
		require.NoError(t, err)
		decoder, err := zstd.NewReader(nil) // The finalizer of zstd.DecodeTo would close a channel from outside the bubble.
		require.NoError(t, err)
		defer decoder.Close()
		stream, err := decoder.DecodeAll(compressed, nil)
		require.NoError(t, err)
		require.Equal(t, 1, bytes.Count(stream, []byte("bcrbackup")))
	})
}

func TestStateHashFailsWhileItsReadHangs(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		var isHung atomic.Bool
		config := c.configs[0]
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isHung.Load() && bytes.Contains(debug.Stack(), []byte("HashState")) {
				<-t.Context().Done() // Other reads continue, as they do from a cache.
			}
			return nil
		}))
		c.sealClaim(c.draftClaim(externalHistory))
		c.stopReplica[0]()
		t.Cleanup(load.StartTask(t.Context(), func(ctx context.Context) { assert.NoError(t, node.Run(ctx, config)) }))
		c.waitUntil(func() bool { return c.isServing(0) })
		token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
		require.NoError(t, err)
		admin := c.newClient(client.Config{ReplicaURLs: c.urls[:1], DialContext: c.network.DialContext}).NewAdmin(token)
		pin, err := admin.PinState(t.Context(), &bcrv1.PinStateRequest{})
		require.NoError(t, err)

		isHung.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		_, err = admin.GetStateHash(ctx, &bcrv1.GetStateHashRequest{CommitIndex: pin.GetCommitIndex()})
		requireReason(t, apierror.StorageFailure, err)
	})
}
