package provenset_test

import (
	"context"
	"flag"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

const directory = "proven"

var liquidation = ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	m.Run()
}

// fixture is a registry with a Set that follows it only when a test says so.
type fixture struct {
	*registrytest.Registry
	t   registrytest.TB
	fs  *vfs.MemFS
	set *provenset.Set
	// missingBodies is keyed by claim id.
	missingBodies map[common.Hash]bool
	// These count the calls of the Query's functions, and the members that it has loaded.
	yieldCount, loadCount, loadedMemberCount int
}

func newFixture(t registrytest.TB) *fixture {
	f := &fixture{Registry: registrytest.New(t), t: t, missingBodies: map[common.Hash]bool{}}
	f.openSet(vfs.NewCrashableMem())
	t.Cleanup(func() { f.set.Close() })
	return f
}

// openSet replaces the Set with one on fs.
func (f *fixture) openSet(fs *vfs.MemFS) {
	if f.set != nil {
		f.set.Close()
	}
	f.fs, f.set = fs, provenset.New(provenset.Config{FS: fs, Directory: directory, ReadLocalMembers: f.readMembers, Logger: slog.New(slog.DiscardHandler)})
}

func (f *fixture) readMembers(body registry.Body) (claim.Members, error) {
	if f.missingBodies[body.ClaimID] {
		return nil, apierror.New(apierror.Unavailable, "the body is missing")
	}
	return registrytest.LoadMembers(context.Background(), body)
}

func (f *fixture) updateSet() {
	for isCurrent := false; !isCurrent; {
		var err error
		isCurrent, err = f.set.Update(f.View())
		require.NoError(f.t, err)
	}
}

// newQuery selects every event of the borrower that filter matches.
func (f *fixture) newQuery(filter *claim.Filter) *provenset.Query {
	f.yieldCount, f.loadCount, f.loadedMemberCount = 0, 0, 0
	return &provenset.Query{
		Wallet: registrytest.Borrower, Filter: filter, EventQuery: registry.NewEventQuery(filter),
		Ranges: []claim.Range{{End: claim.Bound{Height: ledger.MaxHeight}}}, MaxCount: claim.MaxMembers + 1,
		Yield: func() error { f.yieldCount++; return nil },
		LoadMembers: func(body registry.Body) (claim.Members, error) {
			f.loadCount, f.loadedMemberCount = f.loadCount+1, f.loadedMemberCount+int(body.MemberCount)
			return f.readMembers(body)
		},
	}
}

// countPositions returns the number of the borrower's proven events that match one of terms.
func (f *fixture) countPositions(terms ...claim.Term) int {
	positions, err := f.set.ListPositions(f.View(), f.newQuery(f.NewFilter(terms...)))
	require.NoError(f.t, err)
	return len(positions)
}

// damageTables inverts a byte in each table file of the Set, at the given fraction of its size.
func (f *fixture) damageTables(fraction float64) (fileCount int) {
	names, _ := f.fs.List(directory) // The directory need not exist.
	for _, name := range names {
		if len(name) < 4 || name[len(name)-4:] != ".sst" {
			continue
		}
		file, err := f.fs.OpenReadWrite(f.fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		info, err := file.Stat()
		require.NoError(f.t, err)
		content, offset := make([]byte, 1), int64(fraction*float64(info.Size()-1))
		_, err = file.ReadAt(content, offset)
		require.NoError(f.t, err)
		_, err = file.WriteAt([]byte{^content[0]}, offset)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
		fileCount++
	}
	return fileCount
}
