package registry

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// View is the immutable state at one commit index. All readers of that index share one View, which is safe for
// concurrent use. It pins a Pebble snapshot, so a caller releases it before waiting for a client.
type View struct {
	reader
	commit            *commit
	iterators         keyspace.IteratorPool
	references        atomic.Int64
	superseded        chan struct{}
	getSeriesCoverage func() ([]SeriesCoverage, error)
	getSweptSequence  func() (Sequence, error)
}

// newView returns a view of the last transaction of db, with one reference. It takes over written. The caller is the writer.
func newView(db *database, committed state, written *commit) *View {
	db.references.Add(1)
	db.evictionGuard.addViews(committed.GetEvictedThrough(), 1)
	view := &View{
		reader:     reader{state: committed, database: db, addresses: db.addresses.GetCommitted(), tables: db.newReader(written), pendingClaims: written.claims},
		commit:     written,
		superseded: make(chan struct{}),
	}
	view.tables.Iterators, view.baseRows = &view.iterators, &view.tables
	view.getSeriesCoverage = sync.OnceValues(view.loadSeriesCoverage)
	view.getSweptSequence = sync.OnceValues(view.findSweptSequence)
	view.references.Store(1)
	return view
}

// tryAcquire adds a reference, unless the last one has been released.
func (v *View) tryAcquire() bool {
	for count := v.references.Load(); count > 0; count = v.references.Load() {
		if v.references.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// Retain adds a use of v, which needs its own call of Release. The caller must not have released v.
func (v *View) Retain() { v.references.Add(1) }

// Release ends the caller's use of v. The methods that cannot return an error stay usable.
func (v *View) Release() {
	if v.references.Add(-1) == 0 {
		v.iterators.Close()
		_ = v.commit.Close() // Its error has failed the database.
		v.database.evictionGuard.addViews(v.GetEvictedThrough(), -1)
		v.database.releaseReference()
	}
}

// Superseded returns a channel that is closed once a newer view exists.
func (v *View) Superseded() <-chan struct{} { return v.superseded }

// CommitIndex returns the index of the last log entry that v reflects.
func (v *View) CommitIndex() CommitIndex { return v.counters.CommitIndex }

// Epoch returns the registry epoch.
func (v *View) Epoch() uint64 { return v.settings.Epoch }

// Source returns the registry's source. Its ChainID is that of this replica's genesis file.
func (v *View) Source() ledger.Source { return v.settings.Source }

// Attestors returns the current attestor set. The caller must not modify it.
func (v *View) Attestors() ledger.AttestorSet { return v.settings.Attestors }

// ClockMs returns the challenge clock.
func (v *View) ClockMs() ClockReading { return v.counters.ClockMs }

// IsFrozen reports whether conflicting checkpoints have frozen the registry.
func (v *View) IsFrozen() bool { return v.settings.Frozen }

// Limits returns the bounds on new claims.
func (v *View) Limits() claim.Limits { return v.settings.Limits }

// IsDesignated reports whether account is a designated watcher, keeper or relay.
func (v *View) IsDesignated(account common.Address) bool {
	return slices.Contains(v.settings.Sweep.Watchers, account) ||
		slices.Contains(v.settings.Designated.Keepers, account) || slices.Contains(v.settings.Designated.Relays, account)
}

// LastSequence returns the sequence of the newest claim, which equals the number of claims.
func (v *View) LastSequence() Sequence { return v.counters.LastSequence }

// OldestOpenSequence returns a sequence that no open claim precedes: LastSequence()+1 if none is open.
func (v *View) OldestOpenSequence() Sequence { return v.counters.SettledThrough + 1 }

// LatestCheckpoint returns the latest committed checkpoint that is not revoked, if there is one.
func (v *View) LatestCheckpoint() (ledger.Checkpoint, bool) {
	if v.settings.Checkpoint == nil {
		return ledger.Checkpoint{}, false
	}
	return *v.settings.Checkpoint, true
}

// HasCurrentCheckpoint reports whether a checkpoint has been committed since genesis and the last restore or unfreeze.
func (v *View) HasCurrentCheckpoint() bool {
	latest := v.settings.Checkpoint
	return latest != nil && !v.settings.AwaitsCheckpoint && latest.AttestorEpoch >= v.UnfreezeEpoch()
}

// LastGoodHeights returns, for each unfreeze from the oldest, the height up to which verified headers stay
// valid. That is the height of the last remaining checkpoint, or 0: later ones are proven consistent only with it.
func (v *View) LastGoodHeights() []uint64 {
	var heights []uint64
	for _, revocation := range v.settings.Revocations {
		heights = append(heights, revocation.GetLastGoodHeight()-revocation.GetUnattestedCount())
	}
	return heights
}

// UnfreezeEpoch returns the attestor epoch that the latest unfreeze started, or 0.
func (v *View) UnfreezeEpoch() uint64 {
	if count := len(v.settings.Revocations); count > 0 {
		return v.settings.Revocations[count-1].GetAttestorEpoch()
	}
	return 0
}

// HasFilter reports whether a sealed claim uses filter, so that a later seal need not carry it.
func (v *View) HasFilter(filter *claim.Filter) (bool, error) {
	filterID, err := v.findFilterID(filter.Hash())
	return filterID != 0, err
}

// GetRegistry returns the registry's settings and counters.
func (v *View) GetRegistry() *bcrv1.GetRegistryResponse {
	stored := v.settings.ToProto()
	response := &bcrv1.GetRegistryResponse{
		CommitIndex:        uint64(v.counters.CommitIndex),
		RegistryId:         v.settings.RegistryID.Hex(),
		RegistryEpoch:      v.settings.Epoch,
		Source:             v.settings.Source.ToProto(v.settings.Attestors),
		Checkpoint:         stored.GetCheckpoint(),
		ClockMs:            uint64(v.counters.ClockMs),
		Frozen:             v.settings.Frozen,
		Limits:             stored.GetLimits(),
		SweepThreshold:     stored.GetSweep().GetThreshold(),
		ClaimCount:         uint64(v.counters.LastSequence),
		OpenClaimCount:     v.counters.OpenClaimCount,
		DesignatedAccounts: stored.GetDesignatedAccounts(),
		UnfreezeEpoch:      v.UnfreezeEpoch(),
	}
	seriesWatermarks := v.settings.ListWatermarks(true)
	for i, watcher := range stored.GetSweep().GetWatchers() {
		response.DesignatedWatchers = append(response.DesignatedWatchers,
			&bcrv1.WatcherProgress{Watcher: watcher, CommitIndex: v.settings.Watermarks[i], SeriesCommitIndex: seriesWatermarks[i]})
	}
	return response
}
