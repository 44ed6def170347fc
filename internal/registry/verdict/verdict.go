// Package verdict answers a lender: it evaluates a policy against the series, and the claims and proven events of a wallet.
//
// A search finds how far the series and the wallet's record cover every term of the policy, and reads only the groups of
// claims that it needs. decideOutcome turns the ends of four such searches into a verdict.
package verdict

import (
	"context"
	"slices"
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

const maxCachedEventQueries = 256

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
func (e *Evaluator) Evaluate(ctx context.Context, view *registry.View, required *Policy, now time.Time, wallets ...common.Address) ([]*bcrv1.Verdict, error) {
	return e.evaluatePage(ctx, view, required, now, nil, wallets)
}

// ListClaims returns the coverage of the verdict on wallet with one page of its claims, whatever the tail. It returns
// nil if there is no coverage.
func (e *Evaluator) ListClaims(ctx context.Context, view *registry.View, required *Policy, wallet common.Address, page Page) (*bcrv1.Coverage, error) {
	withoutTail := *required
	withoutTail.MaxLag = 0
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
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.head = e.heads.findRequiredHead(view, required, now)
	if run.page.Size = maxNamedIDs; page != nil {
		run.page, run.needsRepeatablePath = *page, true
	}
	order := make([]int, len(wallets))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return wallets[i].Cmp(wallets[j]) })
	verdicts := make([]*bcrv1.Verdict, len(wallets))
	for _, i := range order {
		verdicts[i] = &bcrv1.Verdict{Wallet: hexfield.FormatAddress(wallets[i]), Frozen: view.IsFrozen(), ChainId: view.Source().ChainID, PolicyVersion: required.version}
		decided, err := run.evaluateWallet(ctx, wallets[i], verdicts[i])
		if err != nil {
			return nil, err
		}
		verdicts[i].Kind, verdicts[i].Reason, verdicts[i].Remedy = decided.kind, decided.reason, decided.remedy
	}
	return verdicts, nil
}

// evaluateWallet sets the event of verdict, or else its heights and its coverage or gaps. A claim that holds a match has
// recorded it as a proven event, so once no event is found, every claim is free of matches.
func (e *evaluation) evaluateWallet(ctx context.Context, wallet common.Address, verdict *bcrv1.Verdict) (outcome, error) {
	proven, err := e.findEvent(ctx, wallet)
	if err != nil {
		return outcome{}, err
	}
	if proven != nil {
		verdict.Event, verdict.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
		return explainReason(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN), nil
	}
	if err := e.loadSpans(wallet, registry.StageOpen); err != nil {
		return outcome{}, err
	}
	frontiers, searches, err := e.searchLayers()
	if err != nil {
		return outcome{}, err
	}
	claimed := e.policy.getSelection(claimedLayer)
	if e.dependsOnDeadlines(&frontiers) {
		if claimed.deadlines, err = e.checkDeadlines(&frontiers); err != nil {
			return outcome{}, err
		}
		frontiers[claimedLayer] = claimed.deadlines.end
	}
	decided, swept, history := e.decideOutcome(&frontiers), frontiers[sweptLayer], searches[finalLayer]
	head := e.applyHeadAge(swept, frontiers[tailLayer])
	verdict.FinalHeight, verdict.RequiredHeight = history.getLastHeight(), head.height
	verdict.SweptHeight, verdict.SweptTimestamp = swept.getLastHeight(), swept.lastTimestamp
	if decided.kind == bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
		gaps, err := e.listGaps(frontiers[claimedLayer], claimed, head)
		if err == nil {
			err = e.describeGaps(gaps, verdict)
		}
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
