package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/harness/history"
)

// P2: the window advances only while a quorum accepts refutations. A valid refutation acknowledged before the
// window closes wins, and a claim is never reported final and later refuted.

const (
	// maxPendingCredit bounds the available time that has passed, but that no committed tick has credited yet.
	// checkClock allows for it, because a reading does not show it. checkWindows allows for nothing.
	maxPendingCredit = 500 * time.Millisecond
	// driftDivisor allows for monotonic clocks on separate machines whose rates differ by up to 0.1%.
	driftDivisor = 1000
)

// checkRefutations requires each valid refutation to win, or to lose to an earlier settlement.
func (a *Analysis) checkRefutations(result *Result) {
	for i := range a.RefutationWrites {
		write := &a.RefutationWrites[i]
		outcome, id := &a.Outcomes[write.Target], &a.Claims[write.Target].ID
		isWinner := outcome.IsRefuted() && outcome.Settlement.Counterparty == write.Payee
		switch {
		case write.IsSuccess():
			result.require(isWinner && outcome.Settlement.CommitIndex == write.CommitIndex,
				"the refutation %+v of claim %v was acknowledged, but the settlement is %+v", write, id, outcome.Settlement)
		case !write.IsRetryable():
			hasLost := write.Reason == apierror.ClaimSettled && outcome.Settlement != nil && !isWinner &&
				a.FindCommitInterval(outcome.Settlement.CommitIndex).Start <= write.End
			result.require(hasLost, "the valid refutation %+v of claim %v was refused, and the settlement is %+v", write, id, outcome.Settlement)
		}
	}
}

// checkSettledStatuses requires that no reported settlement changes afterwards.
func (a *Analysis) checkSettledStatuses(result *Result) {
	for i := range a.ClaimReads {
		if read := &a.ClaimReads[i]; read.IsSuccess() && read.Status != statusOpen {
			settlement := a.Outcomes[read.ClaimIndex].Settlement
			result.require(settlement != nil && settlement.Status == read.Status && settlement.Counterparty == read.Payee,
				"claim %v was reported as %+v, but the settlement is %+v", &a.Claims[read.ClaimIndex].ID, read, settlement)
		}
	}
}

// checkWindows requires each final claim to have been refutable for its whole window, on the challenge clock and
// also in real time with a quorum.
func (a *Analysis) checkWindows(result *Result) {
	attempts := summarizeAttempts(a.SealWrites, len(a.Claims))
	window := time.Duration(a.Setup.WindowMs) * time.Millisecond
	for i := range a.Outcomes {
		outcome, id := &a.Outcomes[i], &a.Claims[i].ID
		if outcome.Seal == nil || !outcome.IsFinal() {
			continue
		}
		result.require(outcome.Settlement.ClockMs >= outcome.Seal.ClockMs+a.Setup.WindowMs,
			"claim %v became final before its window of %v had elapsed: %+v, %+v", id, &window, outcome.Seal, outcome.Settlement)
		open := history.Interval{
			Start: max(0, attempts[i].firstEffectiveStart, a.FindCommitInterval(outcome.Seal.CommitIndex).Start),
			End:   a.FindCommitInterval(outcome.Settlement.CommitIndex).End,
		}
		available := a.MeasureAvailableTime(open)
		result.require(available >= window-window/driftDivisor,
			"claim %v (commit indexes %d to %d) was open at most during %+v, of which a quorum was available for %v, less than its window of %v",
			id, outcome.Seal.CommitIndex, outcome.Settlement.CommitIndex, open, available, &window)
	}
}

// checkClock requires that the clock never runs backwards, and that between any two readings it advances by no
// more than the time with a quorum.
func (a *Analysis) checkClock(result *Result) {
	reads := slices.DeleteFunc(slices.Clone(a.ClockReads), func(read history.ClockRead) bool { return !read.IsSuccess() })
	slices.SortFunc(reads, func(left, right history.ClockRead) int {
		return cmp.Or(cmp.Compare(left.CommitIndex, right.CommitIndex), cmp.Compare(left.Start, right.Start))
	})
	// A reading's lead is the clock minus the available time so far. The earlier reading with the smallest lead
	// is the one that a later reading exceeds by most.
	measureLead := func(read *history.ClockRead, at time.Duration) time.Duration {
		return time.Duration(read.ClockMs)*time.Millisecond - a.MeasureAvailableTime(history.Interval{End: at})
	}
	var earlier *history.ClockRead
	var smallestLead time.Duration
	for i := range reads {
		read := &reads[i]
		isWithinBound := false
		if earlier != nil {
			result.require(read.ClockMs >= reads[i-1].ClockMs, "the clock ran backwards from %+v to %+v", &reads[i-1], read)
			excess := measureLead(read, read.End) - smallestLead
			isWithinBound = result.require(excess <= maxPendingCredit+(read.End-earlier.Start)/driftDivisor,
				"the clock advanced by %v more than the time with a quorum from %+v to %+v", excess, earlier, read)
		}
		// Starting again after a violation reports each jump once.
		if lead := measureLead(read, read.Start); !isWithinBound || lead < smallestLead {
			earlier, smallestLead = read, lead
		}
	}
}

// checkSweep requires that no false claim becomes final, and that no claim does without the sweep quorum.
func (a *Analysis) checkSweep(result *Result) {
	for i := range a.Outcomes {
		outcome, planned := &a.Outcomes[i], &a.Claims[i]
		if outcome.Seal == nil {
			continue
		}
		if planned.Truth.HasOmission() && !a.Setup.AllowsFalseFinals {
			result.require(!outcome.IsFinal(), "the false claim %+v, sealed during %+v, became final: %+v",
				planned, a.FindCommitInterval(outcome.Seal.CommitIndex), outcome.Settlement)
		}
		for _, outage := range a.SweepOutages {
			if sealTime := max(0, a.FindCommitInterval(outcome.Seal.CommitIndex).Start); sealTime >= outage.Start && sealTime < outage.End {
				result.require(!outcome.IsFinal() || a.FindCommitInterval(outcome.Settlement.CommitIndex).End >= outage.End,
					"claim %v was sealed and became final during the sweep outage %+v", &planned.ID, outage)
			}
		}
	}
}
