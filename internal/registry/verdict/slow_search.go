package verdict

import (
	"context"
	"iter"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// slowSearch is the search of one wallet as a coroutine, which each update of a Monitor continues for updateDuration. It keeps
// the view of the update that began it, so it ends however many claims the wallet has or gets.
type slowSearch struct {
	// resume runs the search until its next yield, and returns false once it has ended. stop releases its resources.
	resume func() (struct{}, bool)
	stop   func()
	run    *evaluation
	// shared and elapsedTime are those of the Monitor when the search began.
	shared      sharedState
	elapsedTime time.Duration

	// These are the result. wallet is a copy, whose cohort is the only one in cohorts.
	wallet  monitoredWallet
	cohorts map[cohortKey]*cohort
	outcome outcome
	err     error
}

// Close releases the view of an unfinished search. A later Update would begin that search again.
func (m *Monitor) Close() {
	if m.slow != nil {
		m.slow.stop()
		m.slow.run.releaseResources()
		m.slow.run.view.Release()
		m.slow = nil
	}
}

func (m *Monitor) beginSlowSearch(ctx context.Context, current *evaluation, wallet *monitoredWallet) error {
	required := current.policy
	if current.lookback != nil {
		required = current.lookback.required
	}
	run, err := m.evaluator.beginEvaluation(ctx, current.view, new(*required))
	if err != nil {
		return err
	}
	run.view.Retain()
	run.head = current.head
	run.reader.SelectWallet(wallet.address)
	slow := &slowSearch{run: run, shared: m.shared, elapsedTime: m.elapsedTime, wallet: *wallet, cohorts: make(map[cohortKey]*cohort)}
	slow.wallet.eventEndHeight = 0 // recordSlowSearch reads the events.
	slow.resume, slow.stop = iter.Pull(func(suspend func(struct{}) bool) {
		run.yield = func() error {
			if !suspend(struct{}{}) {
				return errSearchAbandoned
			}
			return nil
		}
		slow.err = m.searchClaims(run, &slow.wallet, slow.cohorts)
		slow.outcome, _ = m.findKnownOutcome(run, &slow.wallet)
	})
	m.slow = slow
	return nil
}

// searchSlowWallets works on the first wallets of slowQueue for updateDuration.
func (m *Monitor) searchSlowWallets(ctx context.Context, run *evaluation) error {
	for startTime := time.Now(); len(m.queues[slowQueue]) > 0 && time.Since(startTime) <= updateDuration; {
		switch err := m.continueSlowSearch(ctx, run); {
		case isRefusal(err):
			return nil
		case err != nil:
			return err
		}
	}
	return nil
}

// continueSlowSearch does the work between two yields for the first wallet of slowQueue.
func (m *Monitor) continueSlowSearch(ctx context.Context, run *evaluation) error {
	wallet, slow := &m.wallets[m.queues[slowQueue][0]], m.slow
	if _, isKnown := m.findKnownOutcome(run, wallet); isKnown || wallet.hasEvent {
		m.Close()
		m.dequeueWallet(slowQueue) // Its verdict is recorded, or follows the read of its events.
		return nil
	}
	if slow == nil {
		return m.beginSlowSearch(ctx, run, wallet)
	}
	if _, isSuspended := slow.resume(); isSuspended {
		return run.yield()
	}
	if m.Close(); slow.err != nil {
		m.rotateQueue(slowQueue)
		return slow.err
	}
	return m.recordSlowSearch(ctx, run, wallet, slow)
}

// recordSlowSearch advances the result of finished to the view of run, and records the verdict of wallet. If entries after the
// search's view leave that verdict open, the search's own counts unless it is clean, so that constant claims withhold no alert.
func (m *Monitor) recordSlowSearch(ctx context.Context, run *evaluation, wallet *monitoredWallet, finished *slowSearch) error {
	if err := m.updateEvent(ctx, run, wallet); err != nil || wallet.hasEvent {
		return err
	}
	progress, searched := m.shared.compareWith(&finished.shared), &finished.wallet
	successors, err := run.advanceCohorts(finished.cohorts, &progress)
	if err != nil {
		return err
	}
	for key := range successors {
		searched.cohort.successor = run.joinCohort(m.cohorts, key)
	}
	wallet.cohort, wallet.isLowerBound, wallet.claimsEndHeight, wallet.deadlines = searched.cohort, false, searched.claimsEndHeight, searched.deadlines
	wallet.advanceCohort(run.view, &progress)
	decided, isKnown := m.findKnownOutcome(run, wallet)
	if !isKnown {
		if decided = finished.outcome; decided.kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
			wallet.pendingSince = finished.elapsedTime
			m.rotateQueue(slowQueue)
			return nil
		}
	}
	wallet.pendingSince = m.elapsedTime
	m.recordVerdict(wallet, decided, nil)
	m.dequeueWallet(slowQueue)
	return nil
}
