package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/confirm"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The names of the links.
const (
	chainLink      = "chain"
	attestorsLink  = "attestors"
	sourcesLink    = "sources"
	checkpointLink = "checkpoint"
	replicasLink   = "replicas"
	keepersLink    = "keepers"
	indexesLink    = "indexes"
	watchersLink   = "watchers"
	// No verdict depends on archiveLink, so it is degraded at worst.
	archiveLink = "archive"
)

// causalOrder puts each link before those that its failure makes look failed. A replica reaches the attestors only through
// the sources, and sees the chain only through checkpoints.
var causalOrder = []string{replicasLink, sourcesLink, attestorsLink, checkpointLink, chainLink, indexesLink, keepersLink, watchersLink}

// overdueAge is the age at which unfinished work or a process's silence counts as a failure.
const overdueAge = policy.DefaultMaxLag

// reportLag is how long a daemon can still report the loss of a source that answers again.
const reportLag = overdueAge / 2

// maxArchiveLag is the period of writes that the loss of the site may cost.
const maxArchiveLag = 5 * time.Second

// observation is what a replica knew at one time. It is immutable.
type observation struct {
	time time.Time
	// voters has the outcome of the latest call to each voter.
	voters []*bcrv1.LinkMember

	// registry is nil, and the remaining fields are zero, if the replica could not read its state.
	registry     *bcrv1.GetRegistryResponse
	series       []*bcrv1.Series
	defaultTerms []claim.Term
	// isSourceTooLate reports that a contract of defaultTerms may precede the source's first height.
	isSourceTooLate bool
	// lastSealIndex is the commit index of the last claim, and oldestOpenIndex that of the oldest open one. Both are 0 if
	// no claim is open.
	lastSealIndex, oldestOpenIndex uint64
	hasCurrentCheckpoint           bool
	// headTimestamp is that of the latest attested block whose header the replica has, or 0.
	headTimestamp uint64
	confirmations confirm.Status
	sources       []sourceState
	reports       map[reporter]report
	hasArchive    bool
	archiveLag    time.Duration
}

// sourceState is a source's latest answer to GetSource.
type sourceState struct {
	name       string
	answeredAt time.Time
	// nextHeight follows its checkpoint, and is 0 without one.
	nextHeight  uint64
	stallReason string
	// hasFailedCall reports that a later call got no answer.
	hasFailedCall bool
	// requestedAt is the start of the call that the answer ended, and failedAt the end of the latest call without an answer.
	requestedAt, failedAt time.Time
}

type reporter struct {
	role    bcrv1.DaemonRole
	account common.Address
}

// report is a daemon's latest heartbeat.
type report struct {
	receivedAt            time.Time
	problem, indexProblem string
	// problemSince is when the first of the consecutive heartbeats with either problem was received.
	problemSince time.Time
}

func (r report) hasProblem() bool { return r.problem != "" || r.indexProblem != "" }

// assessment compares the latest observation with earlier ones, whose work should be finished.
type assessment struct {
	*observation
	// due is overdueAge older, and confirmationDue ledger.MaxConfirmationAge. Each is zero until the history is that long.
	due, confirmationDue *observation
}

// newAssessment takes at least one observation, oldest first.
func newAssessment(history []*observation) assessment {
	latest := history[len(history)-1]
	findOlder := func(age time.Duration) *observation {
		for _, earlier := range slices.Backward(history) {
			if earlier.registry != nil && latest.registry != nil && earlier.registry.GetUnfreezeEpoch() != latest.registry.GetUnfreezeEpoch() {
				break // Its heights may be those of a revoked chain.
			}
			if latest.time.Sub(earlier.time) >= age {
				return earlier
			}
		}
		return new(observation)
	}
	return assessment{latest, findOlder(overdueAge), findOlder(ledger.MaxConfirmationAge)}
}

func (a assessment) describeHealth() *bcrv1.Health {
	health := &bcrv1.Health{Links: []*bcrv1.Link{a.assessReplicas()}}
	if a.registry != nil {
		health.Links = []*bcrv1.Link{
			a.assessChain(), a.assessAttestors(), a.assessSources(), a.assessCheckpoint(),
			a.assessReplicas(), a.assessKeepers(), a.assessIndexes(), a.assessWatchers(),
		}
	}
	if a.hasArchive {
		health.Links = append(health.Links, a.assessArchive())
	}
	for _, name := range causalOrder {
		if slices.ContainsFunc(health.GetLinks(), func(link *bcrv1.Link) bool { return link.GetName() == name && isFailed(link) }) {
			health.BlockingLink = name
			break
		}
	}
	return health
}

func isFailed(link *bcrv1.Link) bool { return link.GetState() == bcrv1.LinkState_LINK_STATE_FAILED }

// newLink returns a link that works while requiredCount of its members do.
func newLink(name string, members []*bcrv1.LinkMember, requiredCount uint32) *bcrv1.Link {
	link := &bcrv1.Link{Name: name, State: bcrv1.LinkState_LINK_STATE_OK, Members: members, RequiredCount: requiredCount}
	for _, member := range members {
		if member.GetProblem() == "" {
			link.HealthyCount++
		} else {
			link.State = bcrv1.LinkState_LINK_STATE_DEGRADED
		}
	}
	link.Detail = fmt.Sprintf("%d of %d work, and %d must.", link.GetHealthyCount(), len(members), requiredCount)
	if link.GetHealthyCount() < requiredCount {
		link.State = bcrv1.LinkState_LINK_STATE_FAILED
	} else {
		link.SpareCount = link.GetHealthyCount() - requiredCount
	}
	return link
}

func markFailed(link *bcrv1.Link, format string, arguments ...any) *bcrv1.Link {
	link.State, link.SpareCount, link.Detail = bcrv1.LinkState_LINK_STATE_FAILED, 0, fmt.Sprintf(format, arguments...)
	return link
}

// describeSilence returns "" if the latest event of that kind, at latest, is recent.
func (a assessment) describeSilence(event string, latest time.Time) string {
	switch age := a.time.Sub(latest); {
	case latest.IsZero():
		return "no " + event + " since this replica started"
	case age > overdueAge:
		return fmt.Sprintf("no %s for %v", event, age.Round(time.Second))
	default:
		return ""
	}
}

// getDueHeight returns the height that every link should have passed. An unfreeze can lower the checkpoint.
func (a assessment) getDueHeight() (height uint64, isKnown bool) {
	earlier, latest := a.due.registry.GetCheckpoint(), a.registry.GetCheckpoint()
	return min(earlier.GetHeight(), latest.GetHeight()), earlier != nil && latest != nil
}

func (a assessment) getHeadAge() time.Duration {
	return a.time.Sub(time.Unix(int64(a.headTimestamp), 0)).Round(time.Second)
}

func (a assessment) assessChain() *bcrv1.Link {
	link, age := newLink(chainLink, nil, 0), a.getHeadAge()
	switch {
	case a.headTimestamp == 0:
		return markFailed(link, "This replica has no attested block yet.")
	case a.headTimestamp > ledger.GetMaxTimestamp(uint64(a.time.Unix())):
		return markFailed(link, "The attested head is dated %v after this replica's clock.", -age)
	case age > policy.DefaultMaxHeadAge:
		return markFailed(link, "The attested head is %v old, and the limit is %v. The chain does not finalize, or the endpoints are stuck.", age, policy.DefaultMaxHeadAge)
	default:
		link.Detail = fmt.Sprintf("The attested head is %v old.", max(0, age))
		if a.isSourceTooLate {
			link.Detail += fmt.Sprintf(" The source starts too late for %s, so its CLEAN needs --first-height %d.", policy.NeverLiquidated, a.registry.GetSource().GetFirstHeight())
		}
		return link
	}
}

func (a assessment) assessAttestors() *bcrv1.Link {
	var members []*bcrv1.LinkMember
	for _, attestor := range a.confirmations.Attestors {
		problem := a.describeSilence("head confirmation", attestor.ConfirmedAt)
		if dueHeight, _ := a.getDueHeight(); problem == "" && attestor.Height < dueHeight {
			problem = fmt.Sprintf("its head is at height %d, below the checkpoint", attestor.Height)
		}
		members = append(members, &bcrv1.LinkMember{Name: hexutil.Encode(attestor.PublicKey), Problem: problem})
	}
	return newLink(attestorsLink, members, a.getAttestorThreshold())
}

func (o *observation) getAttestorThreshold() uint32 {
	return o.registry.GetSource().GetAttestors().GetThreshold()
}

func (a assessment) assessSources() *bcrv1.Link {
	var members []*bcrv1.LinkMember
	for _, source := range a.sources {
		problem := a.describeSilence("answer", source.answeredAt)
		// A daemon reports the loss of its sources at once. Until overdueAge, its own link would otherwise count as the cause.
		if source.hasFailedCall && a.hasReportedProblem() {
			problem = cmp.Or(problem, "no answer") + ": the latest call failed"
		} else if problem == "" && a.time.Sub(source.failedAt) < reportLag && a.hasReportedProblem() {
			problem = "it answers again, but a keeper or watcher has yet to recover"
		}
		if dueHeight, isKnown := a.getDueHeight(); problem == "" && isKnown && source.nextHeight <= dueHeight {
			problem = fmt.Sprintf("it has not attested height %d: %s", dueHeight, cmp.Or(source.stallReason, "it is catching up"))
		}
		members = append(members, &bcrv1.LinkMember{Name: source.name, Problem: problem})
	}
	return newLink(sourcesLink, members, 1)
}

func (o *observation) hasReportedProblem() bool {
	for _, latest := range o.reports {
		if latest.hasProblem() && o.time.Sub(latest.receivedAt) <= overdueAge {
			return true
		}
	}
	return false
}

// getAttestableHeight returns the highest head that the threshold of attestors had reached, or 0.
func (o *observation) getAttestableHeight() uint64 {
	var heights []uint64
	for _, attestor := range o.confirmations.Attestors {
		heights = append(heights, attestor.Height)
	}
	slices.Sort(heights)
	if index := len(heights) - int(o.getAttestorThreshold()); index >= 0 && index < len(heights) {
		return heights[index]
	}
	return 0
}

func (a assessment) assessCheckpoint() *bcrv1.Link {
	link, height := newLink(checkpointLink, nil, 0), a.registry.GetCheckpoint().GetHeight()
	advice := "Read the sources' /readyz."
	if index := slices.IndexFunc(a.sources, func(source sourceState) bool { return source.stallReason != "" }); index >= 0 {
		advice = fmt.Sprintf("Source %s is stalled: %s.", a.sources[index].name, a.sources[index].stallReason)
	}
	switch {
	case a.registry.GetFrozen():
		return markFailed(link, "Conflicting checkpoints have frozen the registry: see bcr cluster unfreeze.")
	case !a.hasCurrentCheckpoint:
		return markFailed(link, "No source has relayed a checkpoint yet. %s", advice)
	case min(a.getAttestableHeight(), a.confirmationDue.getAttestableHeight()) > height:
		return markFailed(link, "The attestors have reached height %d, but no source has relayed a checkpoint above height %d. %s", a.getAttestableHeight(), height, advice)
	case a.confirmations.ConfirmedHeight == nil:
		return markFailed(link, "The threshold of attestors has confirmed no head under the checkpoint at height %d.", height)
	default:
		link.Detail = fmt.Sprintf("The checkpoint is at height %d.", height)
		return link
	}
}

func (a assessment) assessReplicas() *bcrv1.Link {
	link := newLink(replicasLink, a.voters, uint32(len(a.voters)/2+1))
	if a.registry == nil && !isFailed(link) {
		markFailed(link, "This replica cannot read its state yet, so ask another one.")
	}
	return link
}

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

func (a assessment) assessArchive() *bcrv1.Link {
	link := newLink(archiveLink, nil, 0)
	link.Detail = fmt.Sprintf("A restore would lose the writes of the last %v.", a.archiveLag.Round(time.Second))
	if a.archiveLag > maxArchiveLag {
		link.State = bcrv1.LinkState_LINK_STATE_DEGRADED
		link.Detail = fmt.Sprintf("It has no restorable position of the last %v. Read the replicas' logs.", a.archiveLag.Round(time.Second))
	}
	return link
}
