package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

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

func (a assessment) assessArchive() *bcrv1.Link {
	link := newLink(archiveLink, nil, 0)
	link.Detail = fmt.Sprintf("A restore would lose the writes of the last %v.", a.archiveLag.Round(time.Second))
	if a.archiveLag > maxArchiveLag {
		link.State = bcrv1.LinkState_LINK_STATE_DEGRADED
		link.Detail = fmt.Sprintf("It has no restorable position of the last %v. Read the replicas' logs.", a.archiveLag.Round(time.Second))
	}
	return link
}
