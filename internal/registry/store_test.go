package registry_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

const firstGeneration = "/data/state/generation-1-format-5"

// newPopulatedRegistry returns a registry with claims in three statuses.
func newPopulatedRegistry(t registrytest.TB, edits ...func(*registry.Config)) *registrytest.Registry {
	state := newRegistry(t, edits...)
	state.Seal(state.NewClaim(0, 20))
	state.Refute(state.Seal(state.NewClaim(0, 20), firstEvent), firstEvent)
	state.AdvanceClock(windowMs)
	state.Seal(state.NewClaim(0, 9))
	return state
}

func writeSnapshot(t testing.TB, state *registrytest.Registry) []byte {
	var snapshot bytes.Buffer
	require.NoError(t, state.Store.WriteSnapshot(&snapshot))
	return snapshot.Bytes()
}

func useFS(fs vfs.FS) func(*registry.Config) {
	return func(config *registry.Config) { config.FS = fs }
}

// interceptWrites calls intercept before each operation that writes to fs, and fails the operation with its error.
func interceptWrites(fs vfs.FS, intercept func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return intercept()
	}))
}

func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	state := newPopulatedRegistry(t, useFS(fs))
	applied := statemachine.Applied{Index: 50, Metadata: []byte("membership")}
	_, err := state.Store.Apply(nil, applied)
	require.NoError(t, err)
	require.NoError(t, state.Store.Sync())
	expected := hashState(t, state)
	state.AdvanceClock(windowMs)

	recovered := registrytest.New(t, useFS(fs.CrashClone(vfs.CrashCloneCfg{})))
	require.Equal(t, applied, recovered.Store.GetApplied())
	require.Equal(t, expected, hashState(t, recovered))
}

func TestSnapshotCopiesTheStateAndDelimitsItself(t *testing.T) {
	source, target := newPopulatedRegistry(t), registrytest.New(t)
	sealEmptyClaims(source, 1000) // More than one frame.
	stream := bytes.NewBuffer(append(writeSnapshot(t, source), "rest"...))
	require.NoError(t, target.Store.RestoreSnapshot(stream))
	require.Equal(t, "rest", stream.String())

	source.AdvanceClock(windowMs)
	target.AdvanceClock(windowMs)
	require.Equal(t, hashState(t, source), hashState(t, target))
}

func TestViewOutlivesARestore(t *testing.T) {
	target := newRegistry(t)
	view, err := target.Store.View()
	require.NoError(t, err)
	defer view.Release()
	require.NoError(t, target.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, newPopulatedRegistry(t)))))
	<-view.Superseded()
	balance, err := view.GetBalance(borrower)
	require.NoError(t, err)
	require.Equal(t, supply, balance.GetAvailable())
}

func TestPowerLossDuringRestoreLeavesTheOldOrTheNewState(t *testing.T) {
	fs := &cloneableFS{MemFS: vfs.NewCrashableMem()}
	var mutex sync.Mutex
	var isRestoring atomic.Bool
	var crashes []vfs.FS
	random := rand.New(rand.NewPCG(1, 2))
	source, target := newPopulatedRegistry(t), newRegistry(t, useFS(interceptWrites(fs, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRestoring.Load() {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	require.NoError(t, target.Store.Sync())
	oldHash, newHash := hashState(t, target), hashState(t, source)
	isRestoring.Store(true)
	require.NoError(t, target.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, source))))
	mutex.Lock()
	isRestoring.Store(false)
	mutex.Unlock()

	for _, crashed := range crashes {
		require.Contains(t, []common.Hash{oldHash, newHash}, hashState(t, registrytest.New(t, useFS(crashed))))
	}
	require.Equal(t, newHash, hashState(t, registrytest.New(t, useFS(fs.CrashClone(vfs.CrashCloneCfg{})))))
}

func TestPowerLossBringsNoReplacedGenerationBack(t *testing.T) {
	fs := vfs.NewCrashableMem()
	config := newRegistry(t, useFS(fs)).Config
	config.Directory = "/restored"
	store, err := registry.Open(config)
	require.NoError(t, err)
	require.NoError(t, store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, newPopulatedRegistry(t)))))
	require.NoError(t, store.Close())
	expected, err := fs.List(config.Directory)
	require.NoError(t, err)
	actual, err := fs.CrashClone(vfs.CrashCloneCfg{}).List(config.Directory)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
}

func FuzzRestoreSnapshot(f *testing.F) {
	source := newPopulatedRegistry(f)
	snapshot, sourceHash := writeSnapshot(f, source), hashState(f, source)
	f.Add(snapshot)
	f.Add(writeSnapshot(f, registrytest.New(f, func(config *registry.Config) { config.Genesis.RegistryID[0]++ })))
	for _, offset := range []int{0, 11, 12, 16, len(snapshot) / 2, len(snapshot) - 8, len(snapshot) - 1} {
		flipped := bytes.Clone(snapshot)
		flipped[offset] ^= 0x80
		f.Add(flipped)
		f.Add(snapshot[:offset])
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		target := registrytest.New(t)
		expected := hashState(t, target)
		err := target.Store.RestoreSnapshot(bytes.NewReader(stream))
		require.Equal(t, bytes.HasPrefix(stream, snapshot), err == nil)
		if err == nil {
			expected = sourceHash
		}
		require.Equal(t, expected, hashState(t, target))
	})
}

func TestFullDiskAtAnyWriteFailsExplicitlyAndReopenRecovers(t *testing.T) {
	snapshot := writeSnapshot(t, newPopulatedRegistry(t))
	for name, operation := range map[string]func(*registry.Store) error{
		"sync":    (*registry.Store).Sync,
		"reopen":  (*registry.Store).Reopen,
		"restore": func(store *registry.Store) error { return store.RestoreSnapshot(bytes.NewReader(snapshot)) },
	} {
		t.Run(name, func(t *testing.T) {
			for allowedCount, hasFailed := int64(0), true; hasFailed; allowedCount++ {
				var remainingCount atomic.Int64
				remainingCount.Store(1 << 40)
				state := newPopulatedRegistry(t, useFS(interceptWrites(vfs.NewMem(), func() error {
					if remainingCount.Add(-1) < 0 {
						return syscall.ENOSPC
					}
					return nil
				})))
				expected := hashState(t, state)
				remainingCount.Store(allowedCount)
				hasFailed = operation(state.Store) != nil

				remainingCount.Store(1 << 40)
				require.NoError(t, state.Store.Reopen())
				state.ReplayEntries(state.Log)
				require.Equal(t, expected, hashState(t, state))
				_, err := state.Config.FS.Stat("/data/state/quarantine")
				require.Error(t, err, "a full disk is not corruption")
			}
		})
	}
}

func TestViewsDoNotGoBackAfterReopen(t *testing.T) {
	state := newPopulatedRegistry(t)
	require.NoError(t, state.Store.Reopen())
	require.Zero(t, state.Store.GetApplied().Index)
	_, err := state.Store.View()
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(err))
}

func flipByte(t *testing.T, fs vfs.FS, path string, percent int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	if len(content) > 0 {
		offset := (len(content) - 1) * percent / 100
		_, err = file.WriteAt([]byte{content[offset] ^ 0x10}, int64(offset))
		require.NoError(t, err)
	}
}

func TestDamagedFileGivesAnEarlierStateOrAFailure(t *testing.T) {
	fs := vfs.NewCrashableMem()
	original := newPopulatedRegistry(t, useFS(fs))
	require.NoError(t, original.Store.Sync())
	validHashes := []common.Hash{hashState(t, registrytest.New(t)), hashState(t, original)}
	names, err := fs.List(firstGeneration)
	require.NoError(t, err)
	for _, name := range names {
		// A negative percent stands for a lost file.
		for percent := -5; percent <= 100; percent += 5 {
			damaged, path := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}), firstGeneration+"/"+name
			if percent < 0 {
				require.NoError(t, damaged.RemoveAll(path))
			} else {
				flipByte(t, damaged, path, percent)
			}
			t.Run(name, func(t *testing.T) {
				state := registrytest.New(t, useFS(damaged))
				// Pebble reads table statistics in the background, so damage in a block that no read needs can be found at any time.
				var hash common.Hash
				var view *registry.View
				err := state.Store.WriteSnapshot(io.Discard)
				if err == nil {
					view, err = state.Store.View()
				}
				if err == nil {
					hash, err = view.HashState(t.Context())
					view.Release()
				}
				if err != nil {
					require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
					_, err = state.Store.Apply(nil, statemachine.Applied{Index: 100})
					require.Error(t, err)
					require.NoError(t, state.Store.Reopen())
					require.Zero(t, state.Store.GetApplied().Index)
					require.NoError(t, state.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, original))))
					hash = hashState(t, state)
				}
				require.Contains(t, validHashes, hash)
			})
		}
	}
}

func TestOpenRefusesAnotherRegistryOrFormatAndKeepsTheFiles(t *testing.T) {
	state := newPopulatedRegistry(t)
	expected := hashState(t, state)
	state.Restart(func() {
		config := state.Config
		config.Genesis = new(*config.Genesis)
		config.Genesis.RegistryID[0]++
		_, err := registry.Open(config)
		require.Equal(t, apierror.WrongRegistry, apierror.ReasonOf(err))

		marker := "/data/state/marker.current.000001.generation-1-format-5"
		newerMarker := strings.TrimSuffix(marker, "5") + "6"
		require.NoError(t, config.FS.Rename(marker, newerMarker))
		_, err = registry.Open(state.Config)
		require.ErrorContains(t, err, "format version")
		require.NoError(t, config.FS.Rename(newerMarker, marker))
	})
	require.Equal(t, expected, hashState(t, state))
}

func TestConcurrentReadersSeeConsistentStates(t *testing.T) {
	state := newRegistry(t)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				view, err := state.Store.View()
				if !assert.NoError(t, err) {
					return
				}
				balance, err := view.GetBalance(borrower)
				assert.NoError(t, err)
				assert.Equal(t, view.GetRegistry().GetOpenClaimCount()*bond, balance.GetEscrowed())
				view.Release()
			}
		})
	}
	for i := range 60 {
		state.Seal(state.NewClaim(0, 9))
		state.Tick(windowMs / 4)
		if i%20 == 0 {
			require.NoError(t, state.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, state))))
		}
	}
}

func TestMetricsFollowTheState(t *testing.T) {
	metrics := prometheus.NewRegistry()
	newPopulatedRegistry(t, func(config *registry.Config) { config.Metrics = metrics })
	families, err := metrics.Gather()
	require.NoError(t, err)
	values := make(map[string]float64)
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue() + family.GetMetric()[0].GetCounter().GetValue()
	}
	require.Subset(t, values, map[string]float64{
		"bcr_claims_sealed_total": 3, "bcr_claims_open": 1, "bcr_clock_seconds": 1,
		"bcr_sweep_lag_claims": 1, "bcr_checkpoint_height": 20, "bcr_frozen": 0,
	})
}
