package registry_test

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// recordReads returns a file system, and a function that returns the paths that goroutines have read from it since the previous
// call, in a function whose name contains caller.
func recordReads(caller string) (_ vfs.FS, takePaths func() []string) {
	var mutex sync.Mutex
	var paths []string
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte(caller)) {
			mutex.Lock()
			defer mutex.Unlock()
			paths = append(paths, operation.Path)
		}
		return nil
	}))
	return fs, func() (taken []string) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, paths = paths, nil
		return taken
	}
}

const coldWalletCount = 2000

// newColdRegistry returns a registry that has just been opened, with a final claim by each of coldWalletCount wallets.
func newColdRegistry(t *testing.T, fs vfs.FS) *registrytest.Registry {
	state := newRegistry(t, useFS(fs), func(config *registry.Config) {
		config.CacheBytes = 64 << 20
		for i := range coldWalletCount {
			config.Genesis.Balances[registrytest.DeriveWallet(i)] = 10 * bond
		}
	})
	sealOwnClaims(state, 0, coldWalletCount)
	state.AdvanceClock(windowMs)
	state.Restart(func() {})
	return state
}

// sealOwnClaims makes each of the derived wallets from firstIndex and before endIndex seal a conditional claim on itself.
func sealOwnClaims(state *registrytest.Registry, firstIndex, endIndex int) {
	for i := firstIndex; i < endIndex; i++ {
		statement := state.NewClaim(0, 9)
		statement.Account, statement.Subject = registrytest.DeriveWallet(i), new(registrytest.DeriveWallet(i))
		seal := state.BuildSeal(statement)
		seal.FirstUnseenSequence = state.View().LastSequence() + 1
		state.MustApply(state.EncodeSeals(seal))
	}
}

func TestApplyReadsNoFileToSealRefuteAndFinalizeNewClaims(t *testing.T) {
	t.Parallel()
	fs, takePaths := recordReads("(*transaction).applyEntry")
	state := newColdRegistry(t, fs)
	sealAndSettle := func(firstIndex, endIndex int) {
		sealOwnClaims(state, firstIndex, endIndex)
		require.Nil(t, state.Refute(state.Seal(state.NewClaim(0, 20), firstEvent), firstEvent).Err)
		state.AdvanceClock(windowMs)
		require.Zero(t, state.View().GetRegistry().GetOpenClaimCount())
	}
	sealAndSettle(0, 1)
	require.NotEmpty(t, takePaths(), "the first claim loads its filter and the status counts")
	sealAndSettle(1, coldWalletCount)
	require.Empty(t, takePaths())
}

func TestStateIsTheSameWhenTheAddressesExceedTheCache(t *testing.T) {
	t.Parallel()
	source, random := newColdRegistry(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	for range 30 {
		seals := make([]*registry.Seal, 60)
		for i := range seals {
			statement := source.NewClaim(0, 9)
			statement.Account, statement.Subject = registrytest.DeriveWallet(random.IntN(coldWalletCount)), new(registrytest.DeriveWallet(random.IntN(2*coldWalletCount)))
			seals[i] = source.BuildSeal(statement)
		}
		source.MustApply(source.EncodeSeals(seals...))
		source.Tick(windowMs / 10)
	}
	replica := registrytest.New(t, useSmallCache, func(config *registry.Config) { config.Genesis = source.Config.Genesis })
	for entries := range slices.Chunk(source.Log, 7) {
		if replica.ReplayEntries(entries); len(source.Log)-int(entries[0].Index) < 60 && random.IntN(3) == 0 {
			replica.Restart(func() {})
		}
	}
	require.Equal(t, hashState(t, source), hashState(t, replica))
}

func TestWalletWithoutEventsOrLossesIsReadWithoutPebble(t *testing.T) {
	t.Parallel()
	fs, takePaths := recordReads("(*WalletReader)")
	state := newColdRegistry(t, fs)
	reader, err := state.View().NewWalletReader()
	require.NoError(t, err)
	defer reader.Close()
	reader.SelectWallet(registrytest.DeriveWallet(7))
	proven, _, err := reader.FindEvent(registry.NewEventQuery(state.NewFilter(registrytest.Liquidation)), 0)
	require.NoError(t, err)
	require.Nil(t, proven)
	var sequences []registry.Sequence
	require.NoError(t, reader.VisitRecord(func(span *registry.Span) error {
		sequences = append(sequences, span.LastSequence)
		return nil
	}))
	require.Equal(t, []registry.Sequence{8}, sequences)
	require.Equal(t, []string{firstGeneration + "/wallet-nodes.offsets.0", firstGeneration + "/wallet-nodes.values.0"}, takePaths())
}
