package node_test

import (
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestFetchOfAMissingBodyDelaysNoOtherRead(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		const stallDuration = 5 * time.Second
		var isStalled atomic.Bool
		for index := 1; index < len(c.urls); index++ {
			config := c.configs[index]
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".bodies") && isStalled.Load() {
					_ = wait.Sleep(t.Context(), stallDuration) // The end of the test ends the fault.
				}
				return nil
			}))
			c.stopReplica[index]()
			t.Cleanup(load.StartTask(t.Context(), func(ctx context.Context) { assert.NoError(t, node.Run(ctx, config)) }))
			c.waitUntil(func() bool { return c.isServing(index) })
		}
		draft := c.draftClaim(externalHistory)
		c.sealClaim(draft)
		time.Sleep(time.Second) // Every replica has the body by then.
		directory := filepath.Join(provision.GetDataDirectory(c.Layout.ReplicaDirectory(1)), provision.BodiesDirectory)
		segment, err := c.fileSystems[0].OpenReadWrite(filepath.Join(directory, "00000001.bodies"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = segment.WriteAt([]byte("corrupt"), 100)
		require.NoError(t, errors.Join(err, segment.Close()))
		isStalled.Store(true)

		replica, startTime := c.newDirectClient(0), time.Now()
		required := &bcrv1.Policy{
			Filter: draft.Filter.ToProto(), AllowNonstandard: true, MinBond: draft.Bond + 1,
			FirstHeight: draft.FromHeight, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: draft.ThroughHeight},
		}
		runConcurrently(runtime.GOMAXPROCS(0)+1, func(index int) {
			if index > 0 {
				gaps, err := replica.GetGaps(t.Context(), &bcrv1.GetGapsRequest{Wallet: draft.Subject.Hex(), Policy: required})
				assert.NoError(t, err)
				assert.NotEmpty(t, gaps.GetProvenPositions())
				return
			}
			time.Sleep(time.Second)
			_, err := replica.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: draft.Subject.Hex(), Policy: required})
			assert.NoError(t, err)
			assert.Less(t, time.Since(startTime), 2*time.Second)
			isStalled.Store(false)
		})
		require.GreaterOrEqual(t, time.Since(startTime), stallDuration)
	})
}
