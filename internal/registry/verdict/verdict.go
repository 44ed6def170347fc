// Package verdict answers a lender: it evaluates a policy against the series, and the claims and proven events of a wallet.
//
// A search finds how far the series and the wallet's record cover every term of the policy, and reads only the groups of
// claims that it needs. decideOutcome turns the ends of four such searches into a verdict.
package verdict

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxCachedEventQueries = 256
	// prefetchedWalletCount is the number of the wallets whose cache misses overlap.
	prefetchedWalletCount = 32
)

// MemberLoader returns the members of a sealed claim. A verdict needs them only if an unfreeze has revoked one of
// the wallet's matching events.
type MemberLoader func(context.Context, registry.Body) (claim.Members, error)

// Evaluator evaluates policies against views of one registry. It is safe for concurrent use.
type Evaluator struct {
	// eventQueries is keyed by the hash of a filter.
	eventQueries     *lru.Cache[common.Hash, registry.EventQuery]
	overlaps         overlapCache
	largeEvaluations *semaphore.Weighted
	maxSpanCount     int
	lastSeries       atomic.Pointer[seriesCoverage]
	heads            headTracker
	loadMembers      MemberLoader
	loadBlockTimes   BlockTimesLoader
	// proven is nil before UseProvenSet.
	proven *provenset.Set
}

// NewEvaluator returns an Evaluator with empty caches. No verdict with a tail is clean before a call of RecordHead.
func NewEvaluator(loadMembers MemberLoader) *Evaluator {
	eventQueries, _ := lru.New[common.Hash, registry.EventQuery](maxCachedEventQueries) // Fails only for a size below 1.
	return &Evaluator{
		eventQueries: eventQueries, largeEvaluations: semaphore.NewWeighted(maxLargeEvaluations), maxSpanCount: defaultMaxSpanCount, loadMembers: loadMembers,
	}
}

// Evaluate returns the verdicts on wallets, in the same order. The lag of the head is measured back from now.
// The verdicts may share the messages in their fields, so the caller must not modify those.
func (e *Evaluator) Evaluate(ctx context.Context, view *registry.View, required *Policy, now time.Time, wallets ...common.Address) ([]*bcrv1.Verdict, error) {
	return e.evaluatePage(ctx, view, required, now, nil, wallets)
}

// ListClaims returns the coverage of the verdict on wallet with one page of its claims, whatever the tail. It returns
// nil if there is no coverage.
func (e *Evaluator) ListClaims(ctx context.Context, view *registry.View, required *Policy, wallet common.Address, page Page) (*bcrv1.Coverage, error) {
	withoutTail := *required
	withoutTail.MaxLag, withoutTail.isTailOmitted = 0, required.MaxLag != 0
	verdicts, err := e.evaluatePage(ctx, view, &withoutTail, time.Time{}, &page, []common.Address{wallet})
	if err != nil {
		return nil, err
	}
	return verdicts[0].GetCoverage(), nil
}

// evaluatePage names the claims in page, or the first maxNamedIDs if it is nil.
func (e *Evaluator) evaluatePage(
	ctx context.Context, view *registry.View, required *Policy, now time.Time, page *Page, wallets []common.Address,
) ([]*bcrv1.Verdict, error) {
	messages := make([]bcrv1.Verdict, len(wallets))
	// unclaimed has the verdict on the wallets without claims and events, by the result of claim.IsIndexedInData.
	unclaimed := map[bool]*bcrv1.Verdict{}
	return evaluateWallets(ctx, e, view, required, now, wallets, func(run *evaluation, index int) (*bcrv1.Verdict, error) {
		if run.page.Size = maxNamedIDs; page != nil {
			run.page, run.needsRepeatablePath = *page, true
		}
		return &messages[index], run.describeWallet(ctx, wallets[index], &messages[index], unclaimed)
	})
}

// evaluateWallets returns the result of evaluate for the index of each of wallets. The lag of the head is measured back from now.
func evaluateWallets[T any](
	ctx context.Context, e *Evaluator, view *registry.View, required *Policy, now time.Time, wallets []common.Address, evaluate func(*evaluation, int) (T, error),
) ([]T, error) {
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.head = e.heads.findRequiredHead(view, required, now)
	results := make([]T, len(wallets))
	for i := range wallets {
		if i%prefetchedWalletCount == 0 && len(wallets) > 1 {
			run.reader.PrefetchWallets(wallets[i:min(i+prefetchedWalletCount, len(wallets))])
		}
		if results[i], err = evaluate(run, i); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// describeWallet fills verdict. Only the series decide the verdict on a wallet without claims and events, so it is copied from unclaimed.
func (e *evaluation) describeWallet(ctx context.Context, wallet common.Address, verdict *bcrv1.Verdict, unclaimed map[bool]*bcrv1.Verdict) error {
	proven, err := e.findEvent(ctx, wallet)
	if err == nil && proven == nil {
		err = e.loadSpans(wallet, registry.StageOpen)
	}
	if err != nil {
		return err
	}
	decided := explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN)
	switch {
	case proven != nil:
		verdict.Event, verdict.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
	case len(e.walletSpans) > 0:
		decided, err = e.evaluateClaims(verdict)
	case unclaimed[e.series.key.coversDataSlots] == nil:
		decided, err = e.evaluateClaims(verdict)
		unclaimed[e.series.key.coversDataSlots] = verdict
	default:
		first := unclaimed[e.series.key.coversDataSlots]
		*verdict = bcrv1.Verdict{
			Coverage: first.GetCoverage(), Gaps: first.GetGaps(), GapsTruncated: first.GetGapsTruncated(),
			FinalHeight: first.FinalHeight, RequiredHeight: first.RequiredHeight, SweptHeight: first.SweptHeight, SweptTimestamp: first.GetSweptTimestamp(),
		}
		decided = outcome{kind: first.GetKind(), reason: first.GetReason(), remedy: first.GetRemedy()}
	}
	verdict.Wallet = hexfield.FormatAddress(wallet)
	e.setOutcome(verdict, decided)
	return err
}

// setOutcome sets the fields that every verdict has, except the wallet.
func (e *evaluation) setOutcome(verdict *bcrv1.Verdict, decided outcome) {
	verdict.Frozen, verdict.ChainId, verdict.PolicyVersion = e.view.IsFrozen(), e.view.Source().ChainID, e.policy.version
	verdict.Kind, verdict.Reason, verdict.Remedy, verdict.LookbackHeight = decided.kind, decided.reason, decided.remedy, e.start.height
}

// evaluateClaims sets the heights of verdict, and its coverage or gaps, from the loaded spans of a wallet without a proven event.
// A claim that holds a match has recorded it as such an event, so every claim is free of matches.
func (e *evaluation) evaluateClaims(verdict *bcrv1.Verdict) (outcome, error) {
	frontiers, claimed, err := e.searchCountedLayers()
	if err != nil {
		return outcome{}, err
	}
	history := &e.layerSearches[finalLayer]
	verdict.FinalHeight = history.getLastHeight()
	decided, err := e.describeHeights(verdict, &frontiers, claimed)
	if err != nil || decided.kind == bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
		return decided, err
	}
	if !e.policy.isReachedBy(history.frontier) {
		history, err = e.findLongestPath(e.policy.getEmptyPath(), claimed)
	}
	if err == nil {
		verdict.Coverage, err = e.describeCoverage(history)
	}
	return decided, err
}

// describeHeights is evaluateClaims after its searches, without the final height and the coverage.
func (e *evaluation) describeHeights(verdict *bcrv1.Verdict, frontiers *frontierSet, claimed selection) (outcome, error) {
	decided, swept := e.decideOutcome(frontiers), frontiers[sweptLayer]
	head := e.applyHeadAge(swept, frontiers[tailLayer])
	verdict.RequiredHeight, verdict.SweptHeight, verdict.SweptTimestamp = head.height, swept.getLastHeight(), swept.lastTimestamp
	if decided.kind != bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
		return decided, nil
	}
	gaps, err := e.listGaps(frontiers[claimedLayer], claimed, head)
	if err == nil {
		err = e.describeGaps(gaps, verdict)
	}
	return decided, err
}
