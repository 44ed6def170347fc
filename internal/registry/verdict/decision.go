package verdict

import (
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// layer names one of the four selections of spans on which a verdict depends.
type layer int

const (
	// finalLayer has the final spans with the policy's bond and window, and claimedLayer has the open ones too.
	finalLayer layer = iota
	claimedLayer
	// sweptLayer has the swept and final spans of any bond and window, and tailLayer has every span.
	sweptLayer
	tailLayer
	layerCount
)

// frontierSet is how far each layer covers a wallet from the policy's first height.
type frontierSet [layerCount]frontier

// layerStages has the lowest stage that counts in each layer.
var layerStages = [layerCount]registry.Stage{
	finalLayer: registry.StageFinal, claimedLayer: registry.StageOpen, sweptLayer: registry.StageSwept, tailLayer: registry.StageOpen,
}

func (p *Policy) getSelection(selected layer) selection {
	if selected == sweptLayer || selected == tailLayer {
		return selection{minStage: layerStages[selected]}
	}
	return selection{minStage: layerStages[selected], minBond: p.MinBond, minWindowMs: p.MinWindowMs, maxAgeMs: uint64(p.maxAge.Milliseconds())}
}

func (p *Policy) getEmptyPath() path { return path{frontier: frontier{nextHeight: p.FirstHeight}} }

// searchLayers returns the frontiers of the selected wallet, and sets layerSearches. A layer continues from the
// frontier of a subset of its spans, so only the path of finalLayer begins at the first height.
func (e *evaluation) searchLayers() (frontiers frontierSet, err error) {
	frontiers[finalLayer] = e.policy.getEmptyPath().frontier
	for selected, subset := range [layerCount]layer{claimedLayer: finalLayer, sweptLayer: finalLayer, tailLayer: sweptLayer} {
		next := &e.layerSearches[selected]
		if err = next.runToEnd(e, path{frontier: frontiers[subset]}, e.policy.getSelection(layer(selected))); err != nil {
			break
		}
		frontiers[selected] = next.frontier
	}
	return frontiers, err
}

// searchCountedLayers is searchLayers without the open claims that become final too late. claimed selects the remaining ones.
func (e *evaluation) searchCountedLayers() (frontiers frontierSet, claimed selection, err error) {
	claimed = e.policy.getSelection(claimedLayer)
	if frontiers, err = e.searchLayers(); err == nil && e.dependsOnDeadlines(&frontiers) {
		claimed.deadlines, err = e.checkDeadlines(&frontiers)
		frontiers[claimedLayer] = claimed.deadlines.end
	}
	return frontiers, claimed, err
}

// decideOutcome returns the outcome for a wallet without a proven event. It is the only encoding of P6: single verdicts,
// streams and certificates all call it.
func (e *evaluation) decideOutcome(frontiers *frontierSet) outcome {
	swept := frontiers[sweptLayer]
	head := e.applyHeadAge(swept, frontiers[tailLayer])
	hasHistory, hasTail := e.policy.isReachedBy(frontiers[finalLayer]), head.isReachedBy(swept)
	switch {
	case head.isRefused():
		return explainReason(head.refusal)
	case e.start.precedesSource:
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_LOOKBACK_PRECEDES_SOURCE)
	case e.policy.isInFuture(swept):
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_HEAD_IN_FUTURE)
	case hasHistory && hasTail && head.isConfirmed(swept):
		return outcome{kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN}
	case !e.policy.isReachedBy(frontiers[claimedLayer]):
		return e.explainGaps(bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED)
	case !head.isReachedBy(frontiers[tailLayer]):
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED)
	case !hasHistory:
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN)
	case !hasTail:
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT)
	default:
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED)
	}
}

// explainGaps is explainReason with a remedy that also works if no valid claim can meet the policy.
func (e *evaluation) explainGaps(reason bcrv1.VerdictReason) outcome {
	explained := explainReason(reason)
	if e.policy.FirstHeight < e.view.Source().FirstHeight {
		explained.remedy = "no claim can cover the blocks before the source's first height: accept that with --first-height, or use a policy of later contracts"
	} else if !e.series.key.coversDataSlots && *e.removeDataSlots(&e.allTerms) != e.allTerms {
		explained.remedy = "no claim can cover a wallet below 2^96 in an event's data: use a policy whose terms have only topic slots"
	}
	return explained
}

// applyHeadAge returns the required head for a wallet with the given frontiers. If the last swept block is older than the
// policy allows, only the latest checkpoint can do. A checkpoint has no timestamp, but coverage that ends at it has.
func (e *evaluation) applyHeadAge(swept, tail frontier) requiredHead {
	isOld := func(end frontier) bool { return end.hasCoverage && end.lastTimestamp < e.policy.MinHeadTimestamp }
	if e.head.height == nil || swept.hasCoverage && !isOld(swept) {
		return e.head
	}
	checkpoint, _ := e.view.LatestCheckpoint()
	switch {
	case isOld(tail) && tail.nextHeight > checkpoint.Height, isOld(e.series.end) && e.series.end.nextHeight > checkpoint.Height:
		return requiredHead{refusal: bcrv1.VerdictReason_VERDICT_REASON_HEAD_TOO_OLD}
	case e.head.isReachedBy(swept), e.head.isReachedBy(tail) && isOld(tail):
		latest := e.head
		latest.height = new(checkpoint.Height)
		return latest
	default:
		return e.head
	}
}
