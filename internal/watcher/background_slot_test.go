package watcher

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/index"
)

func newLocalIndexSet(t *testing.T) *IndexSet {
	indexes := new(IndexSet)
	indexes.Add("empty", index.NewReader(t.TempDir()))
	indexes.backgroundSlots = make(chan struct{}, 1)
	return indexes
}

func TestOnlyABackupsRepeatedCountWaitsForABackgroundSlot(t *testing.T) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	require.NoError(t, err)
	for _, role := range []string{"backup", "assigned", "designated", "series"} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Genesis: new(genesis.Genesis), Indexes: newLocalIndexSet(t), Metrics: NewMetrics(prometheus.NewRegistry())}
			if role == "designated" {
				config.Key = key
			}
			counter := &sweeper{Watcher: New(config), isSeries: role == "series"}
			repeated := counter.newCountTask(repeatedCount, []sealedClaim{{filter: filter, isAssigned: role == "assigned"}})
			release := config.Indexes.acquireBackgroundSlot()
			var hasCounted atomic.Bool
			go func() {
				counter.findDisputes(t.Context(), repeated, new(outcome))
				hasCounted.Store(true)
			}()
			synctest.Wait()
			hasWaited := !hasCounted.Load()
			release()
			synctest.Wait()
			require.Equal(t, role == "backup", hasWaited, role)
			require.True(t, hasCounted.Load(), role)
			require.Empty(t, config.Indexes.backgroundSlots, role)
		})
	}
}

func TestRunnableGoroutinePrecedesABacklogOfBackgroundCounts(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	indexes := newLocalIndexSet(t)
	var hasRun atomic.Bool
	go hasRun.Store(true)
	for range 200 { // The scheduler can resume a goroutine that has yielded before it runs the others.
		indexes.acquireBackgroundSlot()()
	}
	require.True(t, hasRun.Load())
}
