package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// describeOverdueSeries names a series that lacks a claim which was possible overdueAge ago. It excuses a new series that
// is catching up beside a current one. hasAdvanced reports whether any series gained heights in that time.
func (a assessment) describeOverdueSeries() (problem string, hasAdvanced bool) {
	dueHeight, _ := a.getDueHeight()
	problemWithoutCurrent, hasCurrent := "no series is active: see bcr series add", false
	for _, series := range a.series {
		if series.GetRetired() && !series.GetAcceptsRepairs() {
			continue
		}
		var earlier *bcrv1.Series
		if index := slices.IndexFunc(a.due.series, func(other *bcrv1.Series) bool { return other.GetSeriesId() == series.GetSeriesId() }); index >= 0 {
			earlier = a.due.series[index]
		}
		name, isAdvancing := series.GetDefinition().GetName(), earlier != nil && series.GetTipHeight() > earlier.GetTipHeight()
		hasAdvanced = hasAdvanced || isAdvancing
		if gaps, earlierGaps := series.GetGaps(), earlier.GetGaps(); len(gaps) > 0 && len(earlierGaps) > 0 &&
			gaps[0].GetFromHeight() == earlierGaps[0].GetFromHeight() && gaps[0].GetFromHeight() <= dueHeight {
			problem = fmt.Sprintf("series %s has a gap at height %d", name, gaps[0].GetFromHeight())
		}
		if series.GetRetired() {
			continue
		}
		if a.isCurrent(series) {
			hasCurrent = true
			continue
		}
		if problemWithoutCurrent = fmt.Sprintf("series %s has not reached height %d", name, dueHeight); earlier != nil && !isAdvancing {
			problem = problemWithoutCurrent
		}
	}
	if !hasCurrent {
		problem = cmp.Or(problem, problemWithoutCurrent)
	}
	return problem, hasAdvanced
}

// getReport omits a new problem until the replica's own calls show whether the sources are its cause.
func (a assessment) getReport(role bcrv1.DaemonRole, account string) report {
	latest := a.reports[reporter{role, common.HexToAddress(account)}]
	hasAnswer := slices.ContainsFunc(a.sources, func(source sourceState) bool { return !source.requestedAt.Before(latest.problemSince) })
	if !hasAnswer && slices.ContainsFunc(a.sources, func(source sourceState) bool { return !source.hasFailedCall }) {
		latest.problem, latest.indexProblem = "", ""
	}
	return latest
}

func (a assessment) assessKeepers() *bcrv1.Link {
	var members []*bcrv1.LinkMember
	for _, account := range a.registry.GetDesignatedAccounts().GetKeepers() {
		latest := a.getReport(bcrv1.DaemonRole_DAEMON_ROLE_KEEPER, account)
		members = append(members, &bcrv1.LinkMember{Name: account, Problem: cmp.Or(a.describeSilence("heartbeat", latest.receivedAt), latest.problem)})
	}
	link := newLink(keepersLink, members, 1)
	if problem, hasAdvanced := a.describeOverdueSeries(); problem != "" {
		markFailed(link, "New blocks are not covered, because %s.", problem)
	} else if !a.coversDefaultPolicy() {
		markFailed(link, "New blocks are not covered, because the active series lack terms of %s: see bcr series add.", policy.NeverLiquidated)
	} else if index := slices.IndexFunc(a.series, func(series *bcrv1.Series) bool { return series.LostHeight != nil }); index >= 0 {
		markFailed(link, "Retired series %s has a gap from height %d that no keeper repairs: see bcr series list.",
			a.series[index].GetDefinition().GetName(), a.series[index].GetLostHeight())
	} else if hasAdvanced && isFailed(link) {
		link.State, link.Detail = bcrv1.LinkState_LINK_STATE_DEGRADED, "A series advances, but no designated keeper reports that it is ready."
	}
	return link
}

// describeOverdueSweep returns "" unless watcher has yet to pass an open claim that was sealed overdueAge ago.
func (a assessment) describeOverdueSweep(watcher *bcrv1.WatcherProgress) string {
	if dueIndex := a.due.lastSealIndex; a.oldestOpenIndex != 0 && a.oldestOpenIndex <= dueIndex && watcher.GetCommitIndex() < dueIndex {
		return fmt.Sprintf("it has not passed the claim at commit index %d, which was sealed over %v ago", dueIndex, overdueAge)
	}
	return ""
}

// describeWatcherSilence also accepts an advancing watermark as a heartbeat.
func (a assessment) describeWatcherSilence(watcher *bcrv1.WatcherProgress) string {
	if slices.ContainsFunc(a.due.registry.GetDesignatedWatchers(), func(earlier *bcrv1.WatcherProgress) bool {
		return earlier.GetWatcher() == watcher.GetWatcher() && earlier.GetCommitIndex() < watcher.GetCommitIndex()
	}) {
		return ""
	}
	return a.describeSilence("heartbeat", a.getReport(bcrv1.DaemonRole_DAEMON_ROLE_WATCHER, watcher.GetWatcher()).receivedAt)
}

// assessIndexes reports the designated watchers' indexes. A keeper does without its index.
func (a assessment) assessIndexes() *bcrv1.Link {
	var members []*bcrv1.LinkMember
	var unknownCount uint32
	for _, watcher := range a.registry.GetDesignatedWatchers() {
		problem := a.getReport(bcrv1.DaemonRole_DAEMON_ROLE_WATCHER, watcher.GetWatcher()).indexProblem
		if a.describeWatcherSilence(watcher) != "" {
			problem = "unknown, because its watcher sends no heartbeat"
			unknownCount++
		}
		members = append(members, &bcrv1.LinkMember{Name: watcher.GetWatcher(), Problem: problem})
	}
	link := newLink(indexesLink, members, a.registry.GetSweepThreshold())
	if isFailed(link) && link.GetHealthyCount()+unknownCount >= link.GetRequiredCount() {
		link.State = bcrv1.LinkState_LINK_STATE_DEGRADED // The silent watchers are the cause.
	}
	return link
}

func (a assessment) assessWatchers() *bcrv1.Link {
	var members []*bcrv1.LinkMember
	for _, watcher := range a.registry.GetDesignatedWatchers() {
		latest := a.getReport(bcrv1.DaemonRole_DAEMON_ROLE_WATCHER, watcher.GetWatcher())
		problem := cmp.Or(a.describeWatcherSilence(watcher), latest.problem, latest.indexProblem, a.describeOverdueSweep(watcher))
		members = append(members, &bcrv1.LinkMember{Name: watcher.GetWatcher(), Problem: problem})
	}
	link := newLink(watchersLink, members, a.registry.GetSweepThreshold())
	if link.GetRequiredCount() == 0 {
		link.State, link.Detail = bcrv1.LinkState_LINK_STATE_DEGRADED, "The sweep threshold is 0, so claims count even if no watcher has checked them."
	}
	return link
}
