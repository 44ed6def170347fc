// Package verdict answers a lender: it evaluates a policy against the series, and the claims and proven events of a wallet.
//
// The ranges of the claims form envelopes, in which one step follows a chain of hundreds of claims.
// A wallet with many claims keeps its envelopes in a cache that follows the state.
package verdict

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxRecentPolicies = 256

// preparedPolicy is a policy with its filter in the order of the match keys.
type preparedPolicy struct {
	policy *Policy
	query  registry.EventQuery
}

// MemberLoader returns the members of a sealed claim. A verdict needs them only if an unfreeze has revoked one of
// the wallet's matching events.
type MemberLoader func(context.Context, registry.Body) (claim.Members, error)

// Evaluator evaluates policies against views of one registry. It is safe for concurrent use.
type Evaluator struct {
	recentPolicies *lru.Cache[policyKey, preparedPolicy]
	overlaps       overlapCache
	summaries      *summaryCache
	lastSeries     atomic.Pointer[seriesCoverage]
	heads          headTracker
	loadMembers    MemberLoader
}

// NewEvaluator returns an Evaluator with empty caches. No verdict with a tail is clean before a call of RecordHead.
func NewEvaluator(loadMembers MemberLoader) *Evaluator {
	recentPolicies, _ := lru.New[policyKey, preparedPolicy](maxRecentPolicies) // Fails only for a size below 1.
	return &Evaluator{recentPolicies: recentPolicies, summaries: newSummaryCache(), loadMembers: loadMembers}
}

// Evaluate returns the verdicts on wallets, in the same order. The lag of the head is measured back from now.
func (e *Evaluator) Evaluate(ctx context.Context, view *registry.View, required *Policy, now time.Time, wallets ...common.Address) ([]*bcrv1.Verdict, error) {
	return e.evaluatePage(ctx, view, required, now, Page{Size: maxNamedIDs}, wallets)
}

// ListClaims returns the coverage of the verdict on wallet with one page of its claims, whatever the tail. It returns
// nil if there is no coverage.
func (e *Evaluator) ListClaims(ctx context.Context, view *registry.View, required *Policy, wallet common.Address, page Page) (*bcrv1.Coverage, error) {
	withoutTail := *required
	withoutTail.MaxLag = 0
	verdicts, err := e.evaluatePage(ctx, view, &withoutTail, time.Time{}, page, []common.Address{wallet})
	if err != nil {
		return nil, err
	}
	return verdicts[0].GetCoverage(), nil
}

func (e *Evaluator) evaluatePage(
	ctx context.Context, view *registry.View, required *Policy, now time.Time, page Page, wallets []common.Address,
) ([]*bcrv1.Verdict, error) {
	run, err := e.beginEvaluation(view, required)
	if err != nil {
		return nil, err
	}
	defer run.reader.Close()
	run.page, run.head = page, e.heads.findRequiredHead(view, required, now)
	prepared, isCached := e.recentPolicies.Get(required.getKey())
	if !isCached {
		prepared = preparedPolicy{policy: required, query: registry.NewEventQuery(required.Filter)}
		e.recentPolicies.Add(required.getKey(), prepared)
	}
	order := make([]int, len(wallets))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return wallets[i].Cmp(wallets[j]) })
	verdicts := make([]*bcrv1.Verdict, len(wallets))
	for _, i := range order {
		verdicts[i] = &bcrv1.Verdict{Wallet: ledger.FormatAddress(wallets[i]), Frozen: view.IsFrozen(), ChainId: view.Source().ChainID}
		if err := run.evaluateWallet(ctx, prepared.query, wallets[i], verdicts[i]); err != nil {
			return nil, err
		}
		explainReason(verdicts[i])
	}
	return verdicts, nil
}

// evaluation applies one policy to one wallet after another.
type evaluation struct {
	*Evaluator
	view     *registry.View
	policy   *Policy
	reader   *registry.WalletReader
	allTerms termSet
	head     requiredHead
	page     Page

	// These are the results of the latest loadSeriesCoverage and buildGapFilter.
	series        *seriesCoverage
	lastGapTerms  termSet
	lastGapFilter *claim.Filter
}

func (e *Evaluator) beginEvaluation(view *registry.View, required *Policy) (*evaluation, error) {
	reader, err := view.NewWalletReader()
	if err != nil {
		return nil, err
	}
	allTerms := newFullTermSet(len(required.Filter.Terms()))
	return &evaluation{Evaluator: e, view: view, policy: required, reader: reader, allTerms: allTerms, series: e.lastSeries.Load()}, nil
}

// findEvent returns a proven event of wallet that the policy matches, or nil.
func (e *evaluation) findEvent(ctx context.Context, query registry.EventQuery, wallet common.Address) (*registry.ProvenEvent, error) {
	proven, hasRevokedMatch, err := e.reader.FindEvent(query, e.policy.FirstHeight)
	if proven != nil || err != nil || !hasRevokedMatch {
		return proven, err
	}
	return e.view.FindUnrevokedMember(wallet, e.policy.Filter, e.policy.FirstHeight, func(body registry.Body) (claim.Members, error) {
		return e.loadMembers(ctx, body)
	})
}

// loadCoverage returns the coverage of wallet by the series, at no less than minSeriesStage, and by the claims on it.
func (e *evaluation) loadCoverage(wallet common.Address, minSeriesStage registry.Stage) (coverage, error) {
	series, err := e.loadSeriesCoverage(wallet, minSeriesStage)
	if err != nil {
		return coverage{}, err
	}
	claims, err := e.loadSummary(wallet)
	if err != nil {
		return coverage{}, err
	}
	return joinCoverage(series, &claims.coverage), nil
}

// evaluateWallet sets the reason of verdict, and its event or else its heights and its coverage or gaps. A claim that
// holds a match has recorded it as a proven event, so once no event is found, every claim is free of matches.
func (e *evaluation) evaluateWallet(ctx context.Context, query registry.EventQuery, wallet common.Address, verdict *bcrv1.Verdict) error {
	e.reader.SelectWallet(wallet)
	proven, err := e.findEvent(ctx, query, wallet)
	if err != nil {
		return err
	}
	if proven != nil {
		verdict.Reason = bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN
		verdict.Event, verdict.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
		return nil
	}
	covered, err := e.loadCoverage(wallet, registry.StageOpen)
	if err != nil {
		return err
	}
	return e.evaluateCoverage(&covered, verdict)
}

func (e *evaluation) evaluateCoverage(covered *coverage, verdict *bcrv1.Verdict) error {
	selected, history := finalLayer, covered.buildChain(e.policy, finalLayer, e.policy.MinBond)
	swept, err := e.findSweptFrontier(covered, history.frontier)
	if err != nil {
		return err
	}
	head := e.applyHeadAge(covered, swept)
	verdict.FinalHeight, verdict.SweptHeight, verdict.RequiredHeight = history.getLastHeight(), swept.getLastHeight(), head.height
	if swept.last != nil {
		verdict.SweptTimestamp = swept.last.ThroughTimestamp
	}
	if !e.policy.isReachedBy(history.frontier) {
		selected, history = claimedLayer, covered.buildChain(e.policy, claimedLayer, e.policy.MinBond)
	}
	switch {
	case head.refusal != bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED:
		verdict.Reason = head.refusal
	case !e.policy.isReachedBy(history.frontier):
		verdict.Reason = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED
	case !head.isReachedBy(swept) && !head.isReachedBy(covered.extendChain(chain{frontier: swept}, tailLayer, unsweptRank).frontier):
		verdict.Reason = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED
	case selected == claimedLayer:
		verdict.Reason = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN
	case !head.isReachedBy(swept):
		verdict.Reason = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT
	}
	if explanations[verdict.GetReason()].kind == bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
		return e.describeGaps(e.listGaps(covered, history.frontier, claimedLayer, head), verdict)
	}
	verdict.Coverage = covered.describeCoverage(e.policy, selected, history, e.page)
	return nil
}

// findSweptFrontier returns how far swept claims continue from start.
func (e *evaluation) findSweptFrontier(covered *coverage, start frontier) (frontier, error) {
	claimed := covered.extendChain(chain{frontier: start}, tailLayer, unsweptRank)
	if claimed.getMinRank() == sweptRank {
		return claimed.frontier, nil
	}
	sweptSequence, err := e.view.GetSweptSequence()
	return covered.extendChain(chain{frontier: start}, tailLayer, uint64(^sweptSequence)).frontier, err
}
