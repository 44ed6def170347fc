package verdict

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MonitorBytesPerWallet is the memory that a Monitor retains if no two wallets share a cohort.
	MonitorBytesPerWallet = int(unsafe.Sizeof(monitoredWallet{})+2*unsafe.Sizeof(cohort{})) + 16
	// An update takes up to walletsPerUpdate wallets from each queue, and begins no search after updateDuration.
	walletsPerUpdate = 512
	updateDuration   = 100 * time.Millisecond
	// A search that outlasts updateDuration is abandoned for a new event, and in any case after maxUpdateDuration.
	maxUpdateDuration = 3 * time.Second
)

var errSearchAbandoned = errors.New("the search of a wallet delays the monitor's other changes")

type monitoredWallet struct {
	address common.Address
	slots   registry.WalletSlots
	// isQueued reports whether the wallet is in each of Monitor.queues.
	isQueued [registry.ChangeKindCount]bool
	// cursor identifies the verdict that the subscriber has.
	cursor uint64
	// claimsEndHeight is above every claim on the wallet.
	claimsEndHeight uint64
	// cohort is nil while the wallet awaits a search or has a proven event.
	cohort *cohort
}

// Monitor finds the changes of the verdicts on a set of wallets under one policy. An update reads the wallets that entries
// have changed, and decides the outcome once for each cohort of the others. One goroutine owns it.
// See journal/verdict-monitoring.md.
type Monitor struct {
	evaluator *Evaluator
	// wallets ascends by address.
	wallets []monitoredWallet
	cohorts map[cohortKey]*cohort
	// queues has the indexes of the wallets to read, first in, first out. Events have a queue of their own, so that an alert
	// never waits for searches, whose cost third parties can raise.
	queues [registry.ChangeKindCount][]int32
	// pendingCount is the number of wallets that are in a queue.
	pendingCount int
	// shared is that of the previous update.
	shared  sharedState
	changes []*bcrv1.VerdictChange
}

// NewMonitor returns a Monitor in which every wallet is pending. cursors is empty, or has one element for each wallet.
func (e *Evaluator) NewMonitor(wallets []common.Address, cursors []uint64) (*Monitor, error) {
	if len(wallets) == 0 || len(cursors) != 0 && len(cursors) != len(wallets) {
		return nil, apierror.New(apierror.InvalidArgument,
			"the request has %d wallets and %d cursors, but needs at least one wallet, and no cursors or one for each", len(wallets), len(cursors))
	}
	m := &Monitor{evaluator: e, wallets: make([]monitoredWallet, len(wallets))}
	for i, wallet := range wallets {
		if m.wallets[i].address, m.wallets[i].slots = wallet, registry.HashWallet(wallet); len(cursors) > 0 {
			m.wallets[i].cursor = cursors[i]
		}
	}
	sort.Slice(m.wallets, func(i, j int) bool { return m.wallets[i].address.Cmp(m.wallets[j].address) < 0 })
	for i := range m.wallets[1:] {
		if wallet := m.wallets[i].address; wallet == m.wallets[i+1].address {
			return nil, apierror.New(apierror.InvalidArgument, "wallets repeats %s", hexfield.FormatAddress(wallet))
		}
	}
	return m, nil
}

// Update advances m to view, which must not precede that of an earlier call, and evaluates some of the pending wallets.
// Only the timestamps of required may differ between calls. After an error, the next call returns the changes.
func (m *Monitor) Update(ctx context.Context, view *registry.View, required *Policy, now time.Time) (*bcrv1.StreamVerdictsResponse, error) {
	run, err := m.evaluator.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.head = m.evaluator.heads.findRequiredHead(view, required, now)
	if err := m.advanceToView(run); err != nil {
		return nil, err
	}
	for range min(len(m.queues[registry.EventChange]), walletsPerUpdate) {
		if _, err := m.updateEvent(ctx, run, &m.wallets[m.queues[registry.EventChange][0]]); err != nil {
			return nil, err
		}
		m.dequeueWallet(registry.EventChange)
	}
	if err := m.searchQueuedWallets(ctx, run); err != nil {
		return nil, err
	}
	response := &bcrv1.StreamVerdictsResponse{CommitIndex: uint64(view.CommitIndex()), RegistryEpoch: view.Epoch(), PendingCount: uint32(m.pendingCount)}
	response.Changes, m.changes = m.changes, nil
	return response, nil
}

func (w *monitoredWallet) isPending() bool {
	return w.isQueued[registry.EventChange] || w.isQueued[registry.CoverageChange]
}

func (m *Monitor) enqueueWallet(index int, kind registry.ChangeKind) {
	wallet := &m.wallets[index]
	if !wallet.isPending() {
		m.pendingCount++
	}
	if !wallet.isQueued[kind] {
		wallet.isQueued[kind], m.queues[kind] = true, append(m.queues[kind], int32(index))
	}
	if kind == registry.CoverageChange {
		wallet.cohort = nil
	}
}

func (m *Monitor) dequeueWallet(kind registry.ChangeKind) {
	wallet := &m.wallets[m.queues[kind][0]]
	if wallet.isQueued[kind], m.queues[kind] = false, m.queues[kind][1:]; !wallet.isPending() {
		m.pendingCount--
	}
}

// advanceToView queues the wallets that must be read again, and records the verdicts of the others.
func (m *Monitor) advanceToView(run *evaluation) error {
	shared, err := loadSharedState(run.view)
	if err != nil {
		return err
	}
	progress := shared.compareWith(&m.shared)
	cohorts, err := run.advanceCohorts(m.cohorts, &progress)
	if err != nil {
		return err
	}
	for index := range m.wallets {
		wallet := &m.wallets[index]
		for kind := range registry.ChangeKindCount {
			if progress.hasLoss || shared.commitIndex != m.shared.commitIndex && run.view.MayHaveChanged(wallet.slots, kind, m.shared.commitIndex) {
				m.enqueueWallet(index, kind)
			}
		}
		if wallet.claimsEndHeight > progress.lostHeight {
			m.enqueueWallet(index, registry.CoverageChange)
		}
		if wallet.cohort != nil {
			m.advanceWallet(index)
		}
	}
	maps.DeleteFunc(cohorts, func(_ cohortKey, candidate *cohort) bool { return !candidate.hasMembers })
	m.shared, m.cohorts = shared, cohorts
	return nil
}

// advanceWallet moves a wallet to the successor of its cohort. A wallet that may have a new event takes no verdict from there.
func (m *Monitor) advanceWallet(index int) {
	wallet := &m.wallets[index]
	wallet.cohort = wallet.cohort.successor
	switch {
	case wallet.cohort == nil, wallet.isPending() && wallet.cursor != wallet.cohort.getCursor():
		m.enqueueWallet(index, registry.CoverageChange)
		return
	case wallet.cursor != wallet.cohort.getCursor():
		m.recordVerdict(wallet, wallet.cohort.outcome, nil)
	}
	wallet.cohort.hasMembers = true
}

// searchQueuedWallets updates the first wallets whose coverage may have changed. An abandoned one goes to the end of the queue.
func (m *Monitor) searchQueuedWallets(ctx context.Context, run *evaluation) error {
	startTime, yield, nextCheck := time.Now(), run.yield, updateDuration
	run.yield = func() error {
		if elapsed := time.Since(startTime); elapsed > nextCheck {
			if nextCheck = elapsed + updateDuration; elapsed > maxUpdateDuration || m.mayHaveNewEvent(run.view) {
				return errSearchAbandoned
			}
		}
		return yield()
	}
	for range min(len(m.queues[registry.CoverageChange]), walletsPerUpdate) {
		index := int(m.queues[registry.CoverageChange][0])
		err := m.updateWallet(ctx, run, &m.wallets[index])
		if err != nil && !errors.Is(err, errSearchAbandoned) && apierror.ReasonOf(err) != apierror.Overloaded {
			return err
		}
		if m.dequeueWallet(registry.CoverageChange); err != nil {
			m.enqueueWallet(index, registry.CoverageChange)
		}
		if err != nil || time.Since(startTime) > updateDuration {
			break
		}
	}
	return nil
}

// mayHaveNewEvent reports whether a wallet may have an event that the subscriber lacks, in view or after it.
func (m *Monitor) mayHaveNewEvent(view *registry.View) bool {
	return slices.ContainsFunc(m.wallets, func(wallet monitoredWallet) bool {
		return wallet.isQueued[registry.EventChange] || view.MayHaveChanged(wallet.slots, registry.EventChange, view.CommitIndex())
	})
}

// updateEvent records the latest proven event of wallet, and reports whether there is one.
func (m *Monitor) updateEvent(ctx context.Context, run *evaluation, wallet *monitoredWallet) (hasEvent bool, _ error) {
	proven, err := run.findEvent(ctx, wallet.address)
	if proven == nil || err != nil {
		return false, err
	}
	wallet.cohort = nil
	m.recordVerdict(wallet, explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN), proven)
	return true, nil
}

// updateWallet reads the events and the claims of wallet, and records its verdict.
func (m *Monitor) updateWallet(ctx context.Context, run *evaluation, wallet *monitoredWallet) error {
	if hasEvent, err := m.updateEvent(ctx, run, wallet); hasEvent || err != nil {
		return err
	}
	key, err := run.findCohortKey(wallet.address)
	if err != nil {
		return err
	}
	for i := range run.walletSpans {
		wallet.claimsEndHeight = max(wallet.claimsEndHeight, run.walletSpans[i].ThroughHeight+1)
	}
	wallet.cohort = run.joinCohort(m.cohorts, key)
	m.recordVerdict(wallet, wallet.cohort.outcome, nil)
	return nil
}

// getCursor returns the cursor of a verdict without an event.
func (o outcome) getCursor() uint64 { return uint64(o.reason) + 1 }

// recordVerdict adds wallet to the changes, unless the subscriber has its verdict. proven may be nil.
func (m *Monitor) recordVerdict(wallet *monitoredWallet, decided outcome, proven *registry.ProvenEvent) {
	cursor := decided.getCursor()
	if proven != nil {
		// The cursor fits a signed 64-bit column, and differs from that of every other reason.
		cursor = xxhash.Sum64(proven.Event.AppendPacked(nil))>>1 | 1<<62
	}
	if wallet.cursor == cursor {
		return
	}
	if count := len(m.changes); count == 0 || m.changes[count-1].GetCursor() != cursor || proven != nil {
		m.changes = append(m.changes, &bcrv1.VerdictChange{Cursor: cursor, Kind: decided.kind, Reason: decided.reason, Remedy: decided.remedy})
	}
	last := m.changes[len(m.changes)-1]
	if wallet.cursor, last.Wallets = cursor, append(last.Wallets, hexfield.FormatAddress(wallet.address)); proven != nil {
		last.Event, last.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
	}
}
