package registry

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

func TestCompactionsPauseDuringACatchUp(t *testing.T) {
	const pausedSublevelCount = maxDeferredSublevelCount - 8
	countSublevels := func(db *database) int32 { return db.pebble.Metrics().Levels[0].Sublevels }
	flushTables := func(db *database, count int) {
		for range count {
			require.NoError(t, db.pebble.Set(keyspace.CountersTable.MakeKey(), nil, pebble.NoSync))
			require.NoError(t, db.flushMemTables())
		}
	}
	for name, endPause := range map[string]func(*database){
		"the catch-up ends": func(db *database) { db.lastBacklogTime.Store(new(time.Now())) },
		"level 0 is full":   func(db *database) { flushTables(db, maxDeferredSublevelCount-int(countSublevels(db))) },
		"the state closes":  nil,
	} {
		db, err := openDatabase(Config{FS: vfs.NewMem(), CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)}, "/state")
		require.NoError(t, err)
		entry := statemachine.Entry{Command: make([]byte, minCatchUpBatchBytes)}
		db.recordBatch([]statemachine.Entry{entry})
		require.Nil(t, db.lastBacklogTime.Load(), "one large command is no backlog")
		db.recordBatch([]statemachine.Entry{entry, {}})
		require.NotNil(t, db.lastBacklogTime.Load())

		db.lastBacklogTime.Store(new(time.Now().Add(time.Hour)))
		flushTables(db, pausedSublevelCount)
		require.GreaterOrEqual(t, countSublevels(db), int32(pausedSublevelCount-1), name) // The first table can move to a lower level without a write.
		if endPause != nil {
			endPause(db)
			require.Eventually(t, func() bool {
				return countSublevels(db) < maxDeferredSublevelCount && db.pebble.Metrics().Compact.DefaultCount > 0
			}, time.Minute, time.Millisecond, name)
		}
		db.releaseReference()
		<-db.closed
	}
}
