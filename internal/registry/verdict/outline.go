package verdict

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// outlineKey is all that an outline without an event or gaps depends on.
type outlineKey struct {
	frontiers       frontierSet
	start           lookbackStart
	coversDataSlots bool
}

// sharedOutlines has the outlines of one evaluation that several wallets can get.
type sharedOutlines struct {
	withoutGaps map[outlineKey]*bcrv1.Verdict
	// unclaimed is as in evaluatePage.
	unclaimed map[bool]*bcrv1.Verdict
}

// EvaluateOutlines is Evaluate without any wallet, coverage and final height. Most wallets of a book get the same message, which
// the caller must not modify.
func (e *Evaluator) EvaluateOutlines(ctx context.Context, view *registry.View, required *Policy, now time.Time, wallets ...common.Address) ([]*bcrv1.Verdict, error) {
	shared := sharedOutlines{map[outlineKey]*bcrv1.Verdict{}, map[bool]*bcrv1.Verdict{}}
	return evaluateWallets(ctx, e, view, required, now, wallets, func(run *evaluation, index int) (*bcrv1.Verdict, error) {
		return run.findOutline(ctx, wallets[index], shared)
	})
}

func (e *evaluation) findOutline(ctx context.Context, wallet common.Address, shared sharedOutlines) (*bcrv1.Verdict, error) {
	proven, err := e.findEvent(ctx, wallet)
	if proven != nil {
		outline := &bcrv1.Verdict{Event: proven.Event.ToProto(), EventClaimId: proven.ClaimID.Hex()}
		e.setOutcome(outline, explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN))
		return outline, err
	}
	if err == nil {
		err = e.loadSpans(wallet, registry.StageOpen)
	}
	if err != nil {
		return nil, err
	}
	hasClaims, coversDataSlots := len(e.walletSpans) > 0, e.series.key.coversDataSlots
	if outline := shared.unclaimed[coversDataSlots]; outline != nil && !hasClaims {
		return outline, nil
	}
	frontiers, claimed, err := e.searchCountedLayers()
	key := outlineKey{frontiers, e.start, coversDataSlots}
	outline := shared.withoutGaps[key]
	if outline == nil && err == nil {
		var decided outcome
		outline = new(bcrv1.Verdict)
		decided, err = e.describeHeights(outline, &frontiers, claimed)
		if e.setOutcome(outline, decided); decided.kind != bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
			shared.withoutGaps[key] = outline
		}
	}
	if !hasClaims {
		shared.unclaimed[coversDataSlots] = outline
	}
	return outline, err
}
