package registry

import (
	"bytes"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

const (
	// builtPairCount fills more tables than run at once, and a part of another.
	builtPairCount  = 2*(maxTableWriterCount+1) + 1
	builtValueBytes = targetTableBytes / 2
)

// buildTables fails each creation of a file whose path ends with failedSuffix.
func buildTables(t *testing.T, failedSuffix string) (*tableBuilder, error) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, failedSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	db, err := openDatabase(Config{FS: fs, CacheBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)}, "/state")
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.pebble.Close() })
	builder := &tableBuilder{database: db}
	for i := 0; i < builtPairCount && err == nil; i++ {
		err = builder.addPair(keyspace.FeedTable.MakeKey(uint64(i)), bytes.Repeat([]byte{byte(i)}, builtValueBytes))
	}
	if finishErr := builder.finishTables(); err == nil {
		err = finishErr
	}
	return builder, err
}

func TestTableBuilderStoresEveryPairOfConcurrentTables(t *testing.T) {
	builder, err := buildTables(t, "no such file")
	require.NoError(t, err)
	require.Len(t, builder.paths, builtPairCount/2+1)
	require.NoError(t, builder.database.pebble.Ingest(t.Context(), builder.paths))
	reader := builder.database.newReader(builder.database.pebble)
	for i := range builtPairCount {
		value, err := reader.GetBytes(keyspace.FeedTable.MakeKey(uint64(i)))
		require.NoError(t, err)
		require.Equal(t, builtValueBytes, bytes.Count(value, []byte{byte(i)}))
	}
}

func TestTableBuilderReportsAFailedTable(t *testing.T) {
	for _, failedSuffix := range []string{"restore-0", "restore-4"} {
		_, err := buildTables(t, failedSuffix)
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
}
