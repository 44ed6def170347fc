package verdict

import (
	"context"
	"errors"
	"maps"
	"sort"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MonitorBytesPerWallet estimates the memory that a Monitor retains if few wallets share a cohort.
	MonitorBytesPerWallet = int(unsafe.Sizeof(monitoredWallet{})+2*unsafe.Sizeof(cohort{})) + 16
	// An update takes up to walletsPerUpdate wallets from each queue, and begins no search after updateDuration.
	walletsPerUpdate = 512
	updateDuration   = 100 * time.Millisecond
	// A search is slow if it outlasts updateDuration, or yields more than maxQuickYieldCount times.
	maxQuickYieldCount = 64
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
	// slowQueue has the wallets whose search is slow, so that they delay no other wallet. See slowSearch.
	slowQueue
	queueCount
)

type monitoredWallet struct {
	address  common.Address
	slots    walletversions.Slots
	isQueued [queueCount]bool
	hasEvent bool
	// isEvaluated reports that this Monitor has recorded a verdict of the wallet.
	isEvaluated bool
	// needsReplay reports that the subscriber has resumed, and may lack events that precede the wallet's latest.
	needsReplay bool
	// isLowerBound reports that the wallet may have more coverage than its cohort.
	isLowerBound bool
	// cursor identifies the verdict that the subscriber has.
	cursor uint64
	// claimsEndHeight is above every claim that a search of the wallet has seen.
	claimsEndHeight uint64
	// eventEndHeight is that of the evaluation that last read the wallet's events.
	eventEndHeight uint64
	// pendingSince is the Monitor's elapsedTime at which the wallet became pending.
	pendingSince time.Duration
	// cohort is nil if the wallet has a proven event, or its coverage is unknown.
	cohort *cohort
	// deadlines is that of the wallet's last search, or nil.
	deadlines *deadlineCheck
}

// Monitor finds the changes of the verdicts on a set of wallets under one policy. An update decides the outcome once for each
// cohort, and reads only the wallets whose verdict an entry may have changed. A new claim cannot change a clean verdict
// unless it reaches a block in the future, so it costs no read.
// One goroutine owns the Monitor, and must call Close. See journal/verdict-monitoring.md.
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
	// maxTimestamp bounds the last blocks of the series, and of the claims on the wallets that have a cohort.
	maxTimestamp uint64
	// slow is the unfinished search of the first wallet of slowQueue, or nil.
	slow *slowSearch
	// replayStarts has the next position of each unfinished replay, and replayBudget the events that this update may still replay.
	replayStarts map[common.Address]ledger.Position
	replayBudget int
}

// NewMonitor returns a Monitor in which every wallet is pending. cursors is empty, or has one element for each wallet.
func (e *Evaluator) NewMonitor(wallets []common.Address, cursors []uint64) (*Monitor, error) {
	if len(wallets) == 0 || len(cursors) != 0 && len(cursors) != len(wallets) {
		return nil, apierror.New(apierror.InvalidArgument,
			"the request has %d wallets and %d cursors, but needs at least one wallet, and no cursors or one for each", len(wallets), len(cursors))
	}
	m := &Monitor{evaluator: e, wallets: make([]monitoredWallet, len(wallets)), startTime: time.Now(), replayStarts: make(map[common.Address]ledger.Position)}
	for i, wallet := range wallets {
		if m.wallets[i].address, m.wallets[i].slots = wallet, walletversions.HashWallet(wallet); len(cursors) > 0 {
			m.wallets[i].cursor, m.wallets[i].needsReplay = cursors[i], cursors[i] != 0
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
	m.replayBudget = maxReplayedPerUpdate
	for range min(len(m.queues[eventQueue]), walletsPerUpdate) {
		index := int(m.queues[eventQueue][0])
		if err := m.updateEvent(ctx, run, &m.wallets[index]); err != nil {
			return nil, err
		}
		if m.wallets[index].needsReplay {
			m.rotateQueue(eventQueue)
			continue
		}
		m.resolveWallet(run, index)
		m.dequeueWallet(eventQueue)
	}
	if err := m.searchQueuedWallets(ctx, run); err != nil {
		return nil, err
	}
	if err := m.searchSlowWallets(ctx, run); err != nil {
		return nil, err
	}
	m.withdrawOutdatedVerdicts()
	response := &bcrv1.StreamVerdictsResponse{CommitIndex: uint64(view.CommitIndex()), RegistryEpoch: view.Epoch(), PendingCount: uint32(m.pendingCount)}
	response.Changes, m.changes = m.changes, nil
	response.CleanVerdictsCurrent = m.areCleanVerdictsCurrent()
	return response, nil
}

// areCleanVerdictsCurrent reports whether this Monitor has recorded a verdict other than clean for every pending wallet.
func (m *Monitor) areCleanVerdictsCurrent() bool {
	for _, queue := range m.queues {
		for _, index := range queue {
			if wallet := &m.wallets[index]; !wallet.isEvaluated || wallet.cursor == cleanCursor {
				return false
			}
		}
	}
	return true
}

func (w *monitoredWallet) isPending() bool { return w.isQueued != [queueCount]bool{} }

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
	shared, err := run.loadSharedState()
	if err != nil {
		return err
	}
	m.maxTimestamp = max(m.maxTimestamp, run.view.GetMaxSealedTimestamp())
	progress := shared.compareWith(&m.shared)
	cohorts, err := run.advanceCohorts(m.cohorts, &progress)
	if err != nil {
		return err
	}
	if progress.hasLoss { // The events before these positions may have changed.
		clear(m.replayStarts)
	}
	for index := range m.wallets {
		wallet := &m.wallets[index]
		wallet.advanceCohort(run.view, &progress)
		if wallet.mayCrossStart(shared.latestStart) || progress.mayHaveChanged(run.view, wallet.slots, walletversions.EventChange) {
			m.enqueueWallet(index, eventQueue)
		} else if !wallet.isQueued[eventQueue] {
			m.resolveWallet(run, index)
		}
	}
	maps.DeleteFunc(cohorts, func(_ cohortKey, candidate *cohort) bool { return !candidate.hasMembers })
	m.shared, m.cohorts = shared, cohorts
	return nil
}

// advanceCohort moves w to the successor of its cohort, or to none if it may have lost coverage.
func (w *monitoredWallet) advanceCohort(view *registry.View, progress *sharedProgress) {
	if w.cohort == nil || progress.mayHaveChanged(view, w.slots, walletversions.CoverageLoss) || w.claimsEndHeight > progress.lostHeight {
		w.cohort = nil
		return
	}
	if w.deadlines != nil && w.deadlines.mayChangeWith(progress) {
		w.deadlines = nil
	}
	w.isLowerBound = w.isLowerBound || w.cohort.isSuccessorLowerBound || progress.mayHaveChanged(view, w.slots, walletversions.CoverageGain)
	if w.cohort = w.cohort.successor; w.cohort != nil {
		w.cohort.hasMembers = true
	}
}

// findKnownOutcome returns the outcome of a wallet without a proven event, unless it needs a search.
func (m *Monitor) findKnownOutcome(run *evaluation, w *monitoredWallet) (_ outcome, isKnown bool) {
	switch {
	case run.head.isRefused():
		return explainReason(run.head.refusal), true
	case w.cohort == nil, w.eventEndHeight > w.cohort.startHeight:
		return outcome{}, false
	case w.isLowerBound:
		return w.cohort.outcome, w.cohort.kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN && !run.policy.isInFuture(frontier{lastTimestamp: m.maxTimestamp})
	case w.cohort.expiry == nil:
		return w.cohort.outcome, true
	case w.deadlines == nil || !w.deadlines.isCurrent(w.cohort.expiry.history, run.getClockOffset()):
		return outcome{}, false
	case run.policy.isReachedBy(w.deadlines.end):
		return w.cohort.outcome, true
	default:
		return w.cohort.expiry.outcome, true
	}
}

// resolveWallet records the verdict of a wallet whose events are current, or queues its search.
func (m *Monitor) resolveWallet(run *evaluation, index int) {
	wallet := &m.wallets[index]
	if wallet.hasEvent {
		return
	}
	if decided, isKnown := m.findKnownOutcome(run, wallet); isKnown {
		wallet.pendingSince = m.elapsedTime
		m.recordVerdict(wallet, decided, nil)
	} else if !wallet.isQueued[slowQueue] {
		m.enqueueWallet(index, searchQueue)
	}
}

// searchQueuedWallets updates the first wallets of searchQueue, or moves them to slowQueue.
func (m *Monitor) searchQueuedWallets(ctx context.Context, run *evaluation) error {
	startTime, yield := time.Now(), run.yield
	defer func() { run.yield = yield }()
	for range min(len(m.queues[searchQueue]), walletsPerUpdate) {
		index, searchStartTime, yieldCount := int(m.queues[searchQueue][0]), time.Now(), 0
		run.yield = func() error {
			if yieldCount++; yieldCount > maxQuickYieldCount || time.Since(searchStartTime) > updateDuration {
				return errSearchAbandoned
			}
			return yield()
		}
		switch err := m.updateWallet(ctx, run, &m.wallets[index]); {
		case errors.Is(err, errSearchAbandoned):
			m.enqueueWallet(index, slowQueue)
		case isRefusal(err):
			m.rotateQueue(searchQueue)
			return nil
		case err != nil:
			return err
		}
		if m.dequeueWallet(searchQueue); time.Since(startTime) > updateDuration {
			break
		}
	}
	return nil
}

// isRefusal reports whether err denies a worker or memory to one search, which can be repeated later.
func isRefusal(err error) bool {
	reason := apierror.ReasonOf(err)
	return reason == apierror.Overloaded || reason == apierror.LimitExceeded
}

// rotateQueue moves the first wallet of a queue to its end.
func (m *Monitor) rotateQueue(kind queueKind) {
	m.queues[kind] = append(m.queues[kind][1:], m.queues[kind][0])
}

// withdrawOutdatedVerdicts replaces the clean verdicts that have been pending for maxPendingDuration. Any other is safe to keep.
func (m *Monitor) withdrawOutdatedVerdicts() {
	for _, queue := range m.queues {
		for _, index := range queue {
			if wallet := &m.wallets[index]; wallet.cursor == cleanCursor && m.elapsedTime-wallet.pendingSince > maxPendingDuration {
				behind := explainReason(bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND)
				behind.needsWalletClaim = wallet.isQueued[slowQueue] // The other wallets are current, so this is no outage.
				m.recordVerdict(wallet, behind, nil)
			}
		}
	}
}

// updateEvent records the latest proven event of wallet, if there is one. If needsReplay stays set, it has recorded earlier ones instead.
func (m *Monitor) updateEvent(ctx context.Context, run *evaluation, wallet *monitoredWallet) error {
	proven, err := run.findEvent(ctx, wallet.address)
	if err != nil {
		return err
	}
	if wallet.needsReplay && proven != nil {
		if isDone, err := m.replayEvents(run, wallet, &proven.Event); err != nil || !isDone {
			return err
		}
	}
	delete(m.replayStarts, wallet.address)
	wallet.eventEndHeight = run.eventEndHeight
	if wallet.hasEvent, wallet.needsReplay = proven != nil, false; wallet.hasEvent {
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
	decided, isKnown := m.findKnownOutcome(run, wallet)
	if !isKnown {
		if err := m.searchClaims(run, wallet, m.cohorts); err != nil {
			return err
		}
		decided, _ = m.findKnownOutcome(run, wallet)
	}
	wallet.pendingSince = m.elapsedTime
	m.recordVerdict(wallet, decided, nil)
	return nil
}

// searchClaims moves w, which is selected in the reader of run, to its exact cohort among cohorts.
func (m *Monitor) searchClaims(run *evaluation, w *monitoredWallet, cohorts map[cohortKey]*cohort) error {
	key, err := run.findCohortKey(w.address)
	if err != nil {
		return err
	}
	for i := range run.walletSpans {
		w.claimsEndHeight = max(w.claimsEndHeight, run.walletSpans[i].ThroughHeight+1)
		m.maxTimestamp = max(m.maxTimestamp, run.walletSpans[i].ThroughTimestamp)
	}
	m.maxTimestamp = max(m.maxTimestamp, run.series.end.lastTimestamp)
	var deadlines *deadlineCheck
	if run.dependsOnDeadlines(&key.frontiers) {
		if deadlines, err = run.checkDeadlines(&key.frontiers); err != nil {
			return err
		}
	}
	w.cohort, w.isLowerBound, w.deadlines = run.joinCohort(cohorts, key), false, deadlines
	return nil
}

// recordVerdict adds wallet to the changes, unless the subscriber has its verdict. proven may be nil.
func (m *Monitor) recordVerdict(wallet *monitoredWallet, decided outcome, proven *registry.ProvenEvent) {
	cursor := uint64(decided.reason) + cleanCursor
	if decided.needsWalletClaim {
		cursor |= 1 << 16 // No reason has this bit.
	}
	if proven != nil {
		cursor = computeEventCursor(&proven.Event)
	}
	if wallet.isEvaluated = true; wallet.cursor == cursor {
		return
	}
	if count := len(m.changes); count == 0 || m.changes[count-1].GetCursor() != cursor || m.changes[count-1].GetRemedy() != decided.remedy || proven != nil {
		m.changes = append(m.changes, &bcrv1.VerdictChange{
			Cursor: cursor, Kind: decided.kind, Reason: decided.reason, Remedy: decided.remedy, NeedsWalletClaim: decided.needsWalletClaim,
		})
	}
	last := m.changes[len(m.changes)-1]
	if wallet.cursor, last.Wallets = cursor, append(last.Wallets, hexfield.FormatAddress(wallet.address)); proven != nil {
		last.Event, last.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
	}
}
