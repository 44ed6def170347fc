package node_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func TestBackupWaitsForTheSearchOfTheSegments(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		c.sealClaim(c.draftClaim(externalHistory))
		time.Sleep(time.Second) // Every replica has the body by then, and no scrub has begun.
		getSegmentPath := func(index, segment int) string {
			dataDirectory := provision.GetDataDirectory(c.Layout.ReplicaDirectory(uint64(index + 1)))
			return filepath.Join(dataDirectory, provision.BodiesDirectory, fmt.Sprintf("%08d.bodies", segment))
		}
		// The only copy is in a file that the index lacks, after segments that take one step of the search each.
		disk := c.fileSystems[0]
		padding, err := disk.Create(getSegmentPath(0, 10), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = padding.Write(make([]byte, 64<<20))
		require.NoError(t, errors.Join(err, padding.Close(), disk.Link(getSegmentPath(0, 10), getSegmentPath(0, 11))))
		require.NoError(t, disk.Rename(getSegmentPath(0, 1), getSegmentPath(0, 99)))
		for index := 1; index < len(c.urls); index++ {
			require.NoError(t, c.fileSystems[index].Remove(getSegmentPath(index, 1)))
		}

		token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
		require.NoError(t, err)
		registry := c.newClient(client.Config{ReplicaURLs: c.urls[:1], RetryTimeout: time.Nanosecond, DialContext: c.network.DialContext})
		_, err = backup.Download(t.Context(), registry, token, io.Discard, nil)
		require.NoError(t, err)
	})
}
