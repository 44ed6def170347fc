package addresstable_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/registry/addresstable"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

type rowMap = map[common.Address]addresstable.Row

// commitNumberKey holds the number of the last commit of a fixture.
var commitNumberKey = []byte("C")

// fixture is a table with the rows that it should have after each commit.
type fixture struct {
	*addresstable.Table
	t        *testing.T
	database *pebble.DB
	random   *rand.Rand
	// Commits change the first addressCount addresses.
	addressCount int
	history      []rowMap
}

// makeAddress returns addresses of which many share their first 8 and their last 4 bytes.
func makeAddress(index int) common.Address {
	return common.Address{0: byte(index % 7), 9: byte(index), 10: byte(index >> 8), 19: byte(index % 2)}
}

func newFinder(source keyspace.Source) *keyspace.Reader { return &keyspace.Reader{Source: source} }

func openDatabase(t *testing.T, fs vfs.FS) *pebble.DB {
	options := &pebble.Options{FS: fs, MemTableSize: 64 << 10, FormatMajorVersion: pebble.FormatTableFormatV6}
	failstop.NewGuard(options, slog.New(slog.DiscardHandler))
	database, err := pebble.Open("/", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

func openFixture(t *testing.T, fs vfs.FS, addressCount, deltaCapacity, slotCount int) *fixture {
	f := &fixture{t: t, database: openDatabase(t, fs), random: rand.New(rand.NewPCG(1, 2)), addressCount: addressCount, history: []rowMap{{}}}
	var err error
	f.Table, err = addresstable.Open(addresstable.Config{
		Database: f.database, MaxDeltaCapacity: deltaCapacity, MaxCacheSlotCount: slotCount, ReportFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

// commitChanges changes changeCount random rows, each after reading it.
func (f *fixture) commitChanges(changeCount int) {
	require.NoError(f.t, f.WaitForFolds(func() {}))
	rows := maps.Clone(f.history[len(f.history)-1])
	for range changeCount {
		address := makeAddress(f.random.IntN(1 + f.random.IntN(f.addressCount)))
		f.GetUncommitted().PrefetchRows(new(prefetch.Queue), []common.Address{address})
		current, err := f.GetUncommitted().GetRow(newFinder(f.database), address)
		require.NoError(f.t, err)
		require.Equal(f.t, rows[address], current)
		rows[address] = addresstable.Row{
			Available: f.random.Uint64(), Escrowed: f.random.Uint64N(3), LastSequence: f.random.Uint64(), TopicFilter: f.random.Uint64(),
			UngroupedCount: uint16(f.random.Uint32()), MatchStorage: addresstable.MatchStorage(f.random.IntN(3)), HasLoss: f.random.IntN(2) == 0,
		}
		f.PutRow(address, rows[address])
	}
	batch := f.database.NewBatch()
	f.TakeChanges()(func(key, value []byte) { require.NoError(f.t, batch.Set(key, value, nil)) })
	require.NoError(f.t, batch.Set(commitNumberKey, fmt.Append(nil, len(f.history)), nil))
	require.NoError(f.t, batch.Commit(pebble.NoSync))
	f.history = append(f.history, rows)
}

// checkVersion may run on any goroutine.
func (f *fixture) checkVersion(version *addresstable.Version, base keyspace.Source, expected rowMap) {
	for index := range f.addressCount + 10 {
		row, err := version.GetRow(newFinder(base), makeAddress(index))
		if !assert.NoError(f.t, err) || !assert.Equal(f.t, expected[makeAddress(index)], row) {
			return
		}
	}
	var scanned []common.Address
	assert.NoError(f.t, version.ScanRows(base, func(key, value []byte) error {
		var row registrypb.AddressRow
		scanned = append(scanned, common.Address(key[1:]))
		err := row.UnmarshalVTUnsafe(value)
		assert.Equal(f.t, expected[common.Address(key[1:])].Available, row.GetAvailable())
		return err
	}))
	assert.Equal(f.t, slices.SortedFunc(maps.Keys(expected), common.Address.Cmp), scanned)
}

func TestVersionsKeepTheirRowsWhileTheTableChanges(t *testing.T) {
	for name, slotCount := range map[string]int{"the cache grows": 1 << 12, "the cache evicts": 1 << 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := openFixture(t, vfs.NewMem(), 700, 64, slotCount)
			var readers sync.WaitGroup
			var checks []func()
			for commitNumber := range 300 {
				// Some commits fill more deltas than may wait for their folds.
				f.commitChanges([]int{0, 1, 5, 30, 30, 400}[f.random.IntN(6)])
				if commitNumber%10 == 0 {
					version, snapshot, expected := f.GetCommitted(), f.database.NewSnapshot(), f.history[len(f.history)-1]
					defer snapshot.Close()
					checks = append(checks, func() { f.checkVersion(version, snapshot, expected) })
					readers.Go(checks[len(checks)-1])
				}
			}
			readers.Wait()
			for _, check := range checks {
				check()
			}
		})
	}
}

func TestPowerLossLeavesTheRowsOfOneCommit(t *testing.T) {
	t.Parallel()
	fs, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	f := openFixture(t, fs, 700, 256, 1<<8)
	recoveredNumbers := make(map[int]bool)
	for range 60 {
		f.commitChanges(f.random.IntN(200))
		require.NoError(t, f.WaitForFolds(func() {}))
		if f.random.IntN(2) == 0 {
			require.NoError(t, f.database.Flush()) // A fold may be in progress.
		}
		// The capacity of the deltas differs after the restart, so a value of the change log can span several.
		recovered := openFixture(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: crashRandom}), f.addressCount, 32, 1<<(6+crashRandom.IntN(6)))
		commitNumber := 0
		if value, closer, err := recovered.database.Get(commitNumberKey); err == nil {
			commitNumber, err = strconv.Atoi(string(value))
			require.NoError(t, errors.Join(err, closer.Close()))
		}
		recoveredNumbers[commitNumber], recovered.history = true, []rowMap{f.history[commitNumber]}
		recovered.commitChanges(100)
		snapshot := recovered.database.NewSnapshot()
		recovered.checkVersion(recovered.GetCommitted(), snapshot, recovered.history[1])
		require.NoError(t, snapshot.Close())
	}
	require.Greater(t, len(recoveredNumbers), 20)
}

func TestFoldsBoundTheChangeLog(t *testing.T) {
	const deltaCapacity = 64
	f := openFixture(t, vfs.NewMem(), 700, deltaCapacity, 1<<10)
	for range 2000 {
		f.commitChanges(1)
	}
	iterator, err := f.database.NewIter(&pebble.IterOptions{LowerBound: []byte{addresstable.ChangeLogPrefix}})
	require.NoError(t, err)
	defer iterator.Close()
	valueCount := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		valueCount++
	}
	require.LessOrEqual(t, valueCount, 5*deltaCapacity)
}

func TestOpenRefusesMalformedPairs(t *testing.T) {
	address := bytes.Repeat([]byte{1}, common.AddressLength)
	for key, value := range map[string][]byte{
		"a1":                  nil,
		"a" + string(address): {0xff},
		"z1":                  nil,
		"z12345678":           address,
		"z12345679":           append(address, 1, 0xff),
	} {
		database := openDatabase(t, vfs.NewMem())
		require.NoError(t, database.Set([]byte(key), value, pebble.NoSync))
		_, err := addresstable.Open(addresstable.Config{Database: database, MaxDeltaCapacity: 64, MaxCacheSlotCount: 64})
		require.ErrorIs(t, err, failstop.ErrCorrupt, "key %q", key)
	}
}
