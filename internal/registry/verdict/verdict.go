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
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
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
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.reader.Close()
	run.prepareVerdicts(now)
	run.page = page
	order := make([]int, len(wallets))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return wallets[i].Cmp(wallets[j]) })
	verdicts := make([]*bcrv1.Verdict, len(wallets))
	for _, i := range order {
		verdicts[i] = &bcrv1.Verdict{Wallet: hexfield.FormatAddress(wallets[i]), Frozen: view.IsFrozen(), ChainId: view.Source().ChainID}
		if err := run.evaluateWallet(ctx, wallets[i], verdicts[i]); err != nil {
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
	query    registry.EventQuery
	page     Page
	// refusesLargeScans is set by WithoutLargeScans.
	refusesLargeScans bool

	// These are the results of the latest loadSeriesCoverage and buildGapFilter.
	series        *seriesCoverage
	lastGapTerms  termSet
	lastGapFilter *claim.Filter
}

func (e *Evaluator) beginEvaluation(ctx context.Context, view *registry.View, required *Policy) (*evaluation, error) {
	reader, err := view.NewWalletReader()
	if err != nil {
		return nil, err
	}
	allTerms := newFullTermSet(len(required.Filter.Terms()))
	return &evaluation{
		Evaluator: e, view: view, policy: required, reader: reader, allTerms: allTerms, series: e.lastSeries.Load(),
		refusesLargeScans: ctx.Value(withoutLargeScansKey{}) != nil,
	}, nil
}

// prepareVerdicts sets the head that is required at now, and the query for events.
func (e *evaluation) prepareVerdicts(now time.Time) {
	prepared, isCached := e.recentPolicies.Get(e.policy.getKey())
	if !isCached {
		prepared = preparedPolicy{policy: e.policy, query: registry.NewEventQuery(e.policy.Filter)}
		e.recentPolicies.Add(e.policy.getKey(), prepared)
	}
	e.head, e.query = e.heads.findRequiredHead(e.view, e.policy, now), prepared.query
}

// findEvent returns a proven event of wallet that the policy matches, or nil.
func (e *evaluation) findEvent(ctx context.Context, wallet common.Address) (*registry.ProvenEvent, error) {
	proven, hasRevokedMatch, err := e.reader.FindEvent(e.query, e.policy.FirstHeight)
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
func (e *evaluation) evaluateWallet(ctx context.Context, wallet common.Address, verdict *bcrv1.Verdict) error {
	e.reader.SelectWallet(wallet)
	proven, err := e.findEvent(ctx, wallet)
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
	a, err := e.assessCoverage(covered)
	if err != nil {
		return err
	}
	verdict.Reason, verdict.FinalHeight, verdict.SweptHeight, verdict.RequiredHeight = a.reason, a.final.getLastHeight(), a.swept.getLastHeight(), a.head.height
	if a.swept.last != nil {
		verdict.SweptTimestamp = a.swept.last.ThroughTimestamp
	}
	if explanations[a.reason].kind == bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN {
		return e.describeGaps(e.listGaps(covered, a.history.frontier, claimedLayer, a.head), verdict)
	}
	verdict.Coverage = covered.describeCoverage(e.policy, a.historyLayer, a.history, e.page)
	return nil
}

// assessment is the reason of a verdict on a wallet without a proven event, with what it follows from.
type assessment struct {
	reason       bcrv1.VerdictReason
	final, swept frontier
	head         requiredHead
	// history is the chain of finalLayer if that reaches the target, and otherwise that of claimedLayer.
	history      chain
	historyLayer layer
}

// assessCoverage decides the reason. findDependencies must account for every comparison that it makes.
func (e *evaluation) assessCoverage(covered *coverage) (a assessment, err error) {
	a.historyLayer, a.history = finalLayer, covered.buildChain(e.policy, finalLayer, e.policy.MinBond)
	a.final = a.history.frontier
	if a.swept, err = e.findSweptFrontier(covered, a.final); err != nil {
		return a, err
	}
	if !e.policy.isReachedBy(a.final) {
		a.historyLayer, a.history = claimedLayer, covered.buildChain(e.policy, claimedLayer, e.policy.MinBond)
	}
	switch a.head = e.applyHeadAge(covered, a.swept); {
	case a.head.refusal != bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED:
		a.reason = a.head.refusal
	case e.policy.isInFuture(a.swept):
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_HEAD_IN_FUTURE
	case !e.policy.isReachedBy(a.history.frontier):
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED
	case !a.head.isReachedBy(a.swept) && !a.head.isReachedBy(covered.extendChain(chain{frontier: a.swept}, tailLayer, unsweptRank).frontier):
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED
	case a.historyLayer == claimedLayer:
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN
	case !a.head.isReachedBy(a.swept):
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT
	case !a.head.isConfirmed(a.swept):
		a.reason = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
	}
	return a, nil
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
