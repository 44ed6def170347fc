package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// P2: the window advances only while a quorum accepts refutations. A valid refutation acknowledged before the
// window closes wins, and a claim is never reported final and later refuted.

const (
	// A reading lacks the credit that no committed tick has carried yet, so a slow cluster's clock falls behind and
	// then catches up. checkClock therefore measures from the best reading within baselineSpan, and allows that one
	// to lack maxPendingCredit. checkWindows and checkDeadlines allow for nothing.
	baselineSpan     = 2 * time.Second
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
			result.CheckCondition(isWinner && outcome.Settlement.CommitIndex == write.CommitIndex,
				"the refutation %+v of claim %v was acknowledged, but the settlement is %+v", write, id, outcome.Settlement)
		case !write.IsRetryable():
			hasLost := write.Reason == apierror.ClaimSettled && outcome.Settlement != nil && !isWinner &&
				a.FindCommitInterval(outcome.Settlement.CommitIndex).Start <= write.End
			result.CheckCondition(hasLost, "the valid refutation %+v of claim %v was refused, and the settlement is %+v", write, id, outcome.Settlement)
		}
	}
}

// checkSettledStatuses requires that no reported settlement changes afterwards.
func (a *Analysis) checkSettledStatuses(result *Result) {
	for i := range a.ClaimReads {
		if read := &a.ClaimReads[i]; read.IsSuccess() && read.Status != statusOpen {
			settlement := a.Outcomes[read.ClaimIndex].Settlement
			result.CheckCondition(settlement != nil && settlement.Status == read.Status && settlement.Counterparty == read.Payee,
				"claim %v was reported as %+v, but the settlement is %+v", &a.Claims[read.ClaimIndex].ID, read, settlement)
		}
	}
}

// checkWindows requires each final claim to have been refutable for its whole window, on the challenge clock and
// also in real time with a quorum.
func (a *Analysis) checkWindows(result *Result) {
	for i := range a.Outcomes {
		if outcome := &a.Outcomes[i]; outcome.Seal != nil && outcome.IsFinal() {
			requireElapsedWindow(result, outcome, a.Setup.WindowMs)
			a.requirePlannedWindow(result, i, "became final", outcome.Settlement.CommitIndex)
		}
	}
}

func requireElapsedWindow(result *Result, outcome *Outcome, windowMs uint64) {
	result.CheckCondition(outcome.Settlement.ClockMs >= outcome.Seal.ClockMs+windowMs,
		"a claim became final before its window had elapsed: %+v, %+v", outcome.Seal, outcome.Settlement)
}

// checkDeadlines requires the clock to reach each reported deadline no sooner than a window with a quorum after the
// seal. Unlike finality, that does not wait for the sweep quorum, which could hide a fast clock.
func (a *Analysis) checkDeadlines(result *Result) {
	readings := a.listClockReadings()
	for i := range a.ClaimReads {
		read := &a.ClaimReads[i]
		first := sort.Search(len(readings), func(i int) bool { return readings[i].ClockMs >= read.DeadlineClockMs })
		if read.DeadlineClockMs > 0 && first < len(readings) && a.Outcomes[read.ClaimIndex].Seal != nil {
			a.requirePlannedWindow(result, read.ClaimIndex, "reached its deadline", readings[first].CommitIndex)
		}
	}
}

func (a *Analysis) requirePlannedWindow(result *Result, claimIndex int, event string, eventCommitIndex uint64) {
	a.requireFullWindow(result, a.Outcomes[claimIndex].Seal, a.sealAttempts[claimIndex].firstEffectiveStart, a.Setup.WindowMs, event, eventCommitIndex)
}

// requireFullWindow requires windowMs with a quorum between a seal, which followed sendTime, and an event.
func (a *Analysis) requireFullWindow(result *Result, seal *history.Decision, sendTime time.Duration, windowMs uint64, event string, eventCommitIndex uint64) {
	window := time.Duration(windowMs) * time.Millisecond
	open := history.Interval{
		Start: max(0, sendTime, a.FindCommitInterval(seal.CommitIndex).Start),
		End:   a.FindCommitInterval(eventCommitIndex).End,
	}
	available := a.MeasureAvailableTime(open)
	result.CheckCondition(available >= window-window/driftDivisor,
		"claim %v was sealed at commit index %d and %s at %d, both within %+v, which had a quorum for only %v of its window of %v",
		&seal.ID, seal.CommitIndex, event, eventCommitIndex, open, available, window)
}

// listClockReadings returns the successful clock reads in log order.
func (a *Analysis) listClockReadings() []history.ClockRead {
	readings := slices.DeleteFunc(slices.Clone(a.ClockReads), func(read history.ClockRead) bool { return !read.IsSuccess() })
	slices.SortFunc(readings, func(left, right history.ClockRead) int {
		return cmp.Or(cmp.Compare(left.CommitIndex, right.CommitIndex), cmp.Compare(left.Start, right.Start))
	})
	return readings
}

// checkClock requires that the clock never runs backwards, and never gains on the time with a quorum.
func (a *Analysis) checkClock(result *Result) {
	readings := a.listClockReadings()
	// A reading's lead is the clock minus the available time so far.
	measureLead := func(reading *history.ClockRead, at time.Duration) time.Duration {
		return time.Duration(reading.ClockMs)*time.Millisecond - a.MeasureAvailableTime(history.Interval{End: at})
	}
	compareLeads := func(left, right history.ClockRead) int {
		return cmp.Compare(measureLead(&left, left.Start), measureLead(&right, right.Start))
	}
	// baseline is the lowest of the best readings of all earlier spans.
	var baseline *history.ClockRead
	spanStart := 0
	for i := 1; i < len(readings); i++ {
		reading := &readings[i]
		result.CheckCondition(reading.ClockMs >= readings[i-1].ClockMs, "the clock ran backwards from %+v to %+v", &readings[i-1], reading)
		for ; reading.Start-readings[spanStart].Start > baselineSpan; spanStart++ {
			if best := slices.MaxFunc(readings[spanStart:i], compareLeads); baseline == nil || compareLeads(best, *baseline) < 0 {
				baseline = &best
			}
		}
		if baseline == nil {
			continue
		}
		gain := measureLead(reading, reading.End) - measureLead(baseline, baseline.Start)
		if !result.CheckCondition(gain <= maxPendingCredit+(reading.End-baseline.Start)/driftDivisor,
			"the clock advanced by %v more than the time with a quorum from %+v to %+v", gain, baseline, reading) {
			baseline, spanStart = nil, i // This reports each jump once.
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
			result.CheckCondition(!outcome.IsFinal(), "the false claim %+v, sealed during %+v, became final: %+v",
				planned, a.FindCommitInterval(outcome.Seal.CommitIndex), outcome.Settlement)
		}
		a.requireSweepQuorum(result, outcome)
	}
}

func (a *Analysis) requireSweepQuorum(result *Result, outcome *Outcome) {
	if outageEnd := a.findSweepOutageEnd(outcome.Seal); outageEnd > 0 {
		result.CheckCondition(!outcome.IsFinal() || a.FindCommitInterval(outcome.Settlement.CommitIndex).End >= outageEnd,
			"claim %v was sealed and became final during the sweep outage that ended at %v", &outcome.Seal.ID, outageEnd)
	}
}

// findSweepOutageEnd returns the end of the sweep outage during which seal was committed, or 0.
func (a *Analysis) findSweepOutageEnd(seal *history.Decision) (end time.Duration) {
	for _, outage := range a.SweepOutages {
		if sealTime := max(0, a.FindCommitInterval(seal.CommitIndex).Start); sealTime >= outage.Start && sealTime < outage.End {
			end = max(end, outage.End)
		}
	}
	return end
}
