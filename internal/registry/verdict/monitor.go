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
	// MonitorBytesPerWallet estimates the memory that a Monitor retains if few wallets share a cohort.
	MonitorBytesPerWallet = int(unsafe.Sizeof(monitoredWallet{})+2*unsafe.Sizeof(cohort{})) + 16
	// An update takes up to walletsPerUpdate wallets from each queue, and begins no search after updateDuration.
	walletsPerUpdate = 512
	updateDuration   = 100 * time.Millisecond
	// A search that outlasts updateDuration is abandoned for a new event, and in any case after maxUpdateDuration.
	maxUpdateDuration = 3 * time.Second
	// maxPendingDuration is how long a subscriber keeps a clean verdict that the Monitor cannot confirm.
	maxPendingDuration = 5 * time.Second
	// The cursor of a verdict without an event is cleanCursor plus its reason.
	cleanCursor = 1
)

var errSearchAbandoned = errors.New("the search of a wallet delays the monitor's other changes")

// queueKind is the read that a wallet awaits. Events have a queue of their own, so that an alert never waits for searches,
// whose cost third parties can raise.
type queueKind int

const (
	eventQueue queueKind = iota
	searchQueue
	queueCount
)

type monitoredWallet struct {
	address  common.Address
	slots    registry.WalletSlots
	isQueued [queueCount]bool
	hasEvent bool
	// isLowerBound reports that the wallet may have more coverage than its cohort.
	isLowerBound bool
	// cursor identifies the verdict that the subscriber has.
	cursor uint64
	// claimsEndHeight is above every claim that a search of the wallet has seen.
	claimsEndHeight uint64
	// pendingSince is the Monitor's elapsedTime at which the wallet became pending.
	pendingSince time.Duration
	// cohort is nil if the wallet has a proven event, or its coverage is unknown.
	cohort *cohort
}

// Monitor finds the changes of the verdicts on a set of wallets under one policy. An update decides the outcome once for each
// cohort, and reads only the wallets whose verdict an entry may have changed. A new claim cannot change a clean verdict, so
// it costs no read. One goroutine owns the Monitor. See journal/verdict-monitoring.md.
type Monitor struct {
	evaluator *Evaluator
	// wallets ascends by address.
	wallets []monitoredWallet
	cohorts map[cohortKey]*cohort
	// queues has the indexes of the wallets to read, first in, first out.
	queues [queueCount][]int32
	// pendingCount is the number of wallets that are in a queue.
	pendingCount int
	// elapsedTime is the time of the current update, from startTime.
	startTime   time.Time
	elapsedTime time.Duration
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
	m := &Monitor{evaluator: e, wallets: make([]monitoredWallet, len(wallets)), startTime: time.Now()}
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
	run.head, m.elapsedTime = m.evaluator.heads.findRequiredHead(view, required, now), now.Sub(m.startTime)
	if err := m.advanceToView(run); err != nil {
		return nil, err
	}
	for range min(len(m.queues[eventQueue]), walletsPerUpdate) {
		index := int(m.queues[eventQueue][0])
		if err := m.updateEvent(ctx, run, &m.wallets[index]); err != nil {
			return nil, err
		}
		m.resolveWallet(run, index)
		m.dequeueWallet(eventQueue)
	}
	if err := m.searchQueuedWallets(ctx, run); err != nil {
		return nil, err
	}
	m.withdrawOutdatedVerdicts()
	response := &bcrv1.StreamVerdictsResponse{CommitIndex: uint64(view.CommitIndex()), RegistryEpoch: view.Epoch(), PendingCount: uint32(m.pendingCount)}
	response.Changes, m.changes = m.changes, nil
	return response, nil
}

func (w *monitoredWallet) isPending() bool { return w.isQueued[eventQueue] || w.isQueued[searchQueue] }

func (m *Monitor) enqueueWallet(index int, kind queueKind) {
	wallet := &m.wallets[index]
	if !wallet.isPending() {
		m.pendingCount, wallet.pendingSince = m.pendingCount+1, m.elapsedTime
	}
	if !wallet.isQueued[kind] {
		wallet.isQueued[kind], m.queues[kind] = true, append(m.queues[kind], int32(index))
	}
}

func (m *Monitor) dequeueWallet(kind queueKind) {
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
		hasChanged := func(kind registry.ChangeKind) bool {
			return progress.hasLoss || shared.commitIndex != m.shared.commitIndex && run.view.MayHaveChanged(wallet.slots, kind, m.shared.commitIndex)
		}
		if wallet.cohort == nil || hasChanged(registry.CoverageLoss) || wallet.claimsEndHeight > progress.lostHeight {
			wallet.cohort = nil
		} else {
			wallet.isLowerBound = wallet.isLowerBound || wallet.cohort.isSuccessorLowerBound || hasChanged(registry.CoverageGain)
			wallet.cohort = wallet.cohort.successor
		}
		if wallet.cohort != nil {
			wallet.cohort.hasMembers = true
		}
		if hasChanged(registry.EventChange) {
			m.enqueueWallet(index, eventQueue)
		} else if !wallet.isQueued[eventQueue] {
			m.resolveWallet(run, index)
		}
	}
	maps.DeleteFunc(cohorts, func(_ cohortKey, candidate *cohort) bool { return !candidate.hasMembers })
	m.shared, m.cohorts = shared, cohorts
	return nil
}

// findKnownOutcome returns the outcome of a wallet without a proven event, unless it needs a search.
func (w *monitoredWallet) findKnownOutcome(head requiredHead) (_ outcome, isKnown bool) {
	switch {
	case head.isRefused():
		return explainReason(head.refusal), true
	case w.cohort == nil:
		return outcome{}, false
	default:
		return w.cohort.outcome, !w.isLowerBound || w.cohort.kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	}
}

// resolveWallet records the verdict of a wallet whose events are current, or queues its search.
func (m *Monitor) resolveWallet(run *evaluation, index int) {
	wallet := &m.wallets[index]
	if wallet.hasEvent {
		return
	}
	if decided, isKnown := wallet.findKnownOutcome(run.head); isKnown {
		wallet.pendingSince = m.elapsedTime
		m.recordVerdict(wallet, decided, nil)
	} else {
		m.enqueueWallet(index, searchQueue)
	}
}

// searchQueuedWallets updates the first wallets of searchQueue. An abandoned one goes to the end of the queue.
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
	for range min(len(m.queues[searchQueue]), walletsPerUpdate) {
		err := m.updateWallet(ctx, run, &m.wallets[m.queues[searchQueue][0]])
		if reason := apierror.ReasonOf(err); errors.Is(err, errSearchAbandoned) || reason == apierror.Overloaded || reason == apierror.LimitExceeded {
			m.queues[searchQueue] = append(m.queues[searchQueue][1:], m.queues[searchQueue][0])
			return nil
		}
		if err != nil {
			return err
		}
		if m.dequeueWallet(searchQueue); time.Since(startTime) > updateDuration {
			break
		}
	}
	return nil
}

// withdrawOutdatedVerdicts replaces the clean verdicts that have been pending for maxPendingDuration. Any other is safe to keep.
func (m *Monitor) withdrawOutdatedVerdicts() {
	for _, queue := range m.queues {
		for _, index := range queue {
			if wallet := &m.wallets[index]; wallet.cursor == cleanCursor && m.elapsedTime-wallet.pendingSince > maxPendingDuration {
				m.recordVerdict(wallet, explainReason(bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND), nil)
			}
		}
	}
}

// mayHaveNewEvent reports whether a wallet may have an event that the subscriber lacks, in view or after it.
func (m *Monitor) mayHaveNewEvent(view *registry.View) bool {
	return slices.ContainsFunc(m.wallets, func(wallet monitoredWallet) bool {
		return wallet.isQueued[eventQueue] || view.MayHaveChanged(wallet.slots, registry.EventChange, view.CommitIndex())
	})
}

// updateEvent records the latest proven event of wallet, if there is one.
func (m *Monitor) updateEvent(ctx context.Context, run *evaluation, wallet *monitoredWallet) error {
	proven, err := run.findEvent(ctx, wallet.address)
	if err != nil {
		return err
	}
	if wallet.hasEvent = proven != nil; wallet.hasEvent {
		wallet.cohort = nil
		m.recordVerdict(wallet, explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN), proven)
	}
	return nil
}

// updateWallet reads the events of wallet, searches its claims if that is still necessary, and records its verdict.
func (m *Monitor) updateWallet(ctx context.Context, run *evaluation, wallet *monitoredWallet) error {
	if err := m.updateEvent(ctx, run, wallet); err != nil || wallet.hasEvent {
		return err
	}
	decided, isKnown := wallet.findKnownOutcome(run.head)
	if !isKnown {
		key, err := run.findCohortKey(wallet.address)
		if err != nil {
			return err
		}
		for i := range run.walletSpans {
			wallet.claimsEndHeight = max(wallet.claimsEndHeight, run.walletSpans[i].ThroughHeight+1)
		}
		wallet.cohort, wallet.isLowerBound = run.joinCohort(m.cohorts, key), false
		decided = wallet.cohort.outcome
	}
	wallet.pendingSince = m.elapsedTime
	m.recordVerdict(wallet, decided, nil)
	return nil
}

// recordVerdict adds wallet to the changes, unless the subscriber has its verdict. proven may be nil.
func (m *Monitor) recordVerdict(wallet *monitoredWallet, decided outcome, proven *registry.ProvenEvent) {
	cursor := uint64(decided.reason) + cleanCursor
	if proven != nil {
		// The cursor fits a signed 64-bit column, and differs from that of every other reason.
		cursor = xxhash.Sum64(proven.Event.AppendPacked(nil))>>1 | 1<<62
	}
	if wallet.cursor == cursor {
		return
	}
	if count := len(m.changes); count == 0 || m.changes[count-1].GetCursor() != cursor || proven != nil {
		m.changes = append(m.changes, &bcrv1.VerdictChange{
			Cursor: cursor, Kind: decided.kind, Reason: decided.reason, Remedy: decided.remedy, NeedsWalletClaim: decided.needsWalletClaim,
		})
	}
	last := m.changes[len(m.changes)-1]
	if wallet.cursor, last.Wallets = cursor, append(last.Wallets, hexfield.FormatAddress(wallet.address)); proven != nil {
		last.Event, last.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
	}
}
