// Package verdict answers a lender: it evaluates a policy against the claims and proven events of a wallet.
package verdict

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const queryCacheSize = 256

// Policy is what a lender requires of a wallet's claims.
type Policy struct {
	Filter                            *claim.Filter
	FirstHeight, MinBond, MinWindowMs uint64
	// Coverage must reach both targets. A request sets one of them, and the other is 0.
	TargetHeight, TargetTimestamp uint64
	// OmitFullGapTerms leaves out the terms of a gap if they are all the terms of Filter.
	OmitFullGapTerms bool
}

// PolicyFromProto validates message and resolves its filter.
func PolicyFromProto(message *bcrv1.Policy) (*Policy, error) {
	filter, err := policy.ResolveFilter(message.GetBuiltin(), message.GetFilter())
	if err != nil {
		return nil, err
	}
	switch {
	case !filter.HasSlots():
		return nil, apierror.New(apierror.InvalidArgument, "policy.filter has no slots, so it cannot select the events of a wallet")
	case max(message.GetFirstHeight(), message.GetThroughHeight()) > ledger.MaxHeight:
		return nil, apierror.New(apierror.InvalidArgument, "policy.first_height %d or policy.through_height %d exceeds the largest height %d",
			message.GetFirstHeight(), message.GetThroughHeight(), uint64(ledger.MaxHeight))
	}
	required := &Policy{Filter: filter, FirstHeight: message.GetFirstHeight(), MinBond: message.GetMinBond(), MinWindowMs: message.GetMinWindowMs()}
	switch target := message.GetTarget().(type) {
	case *bcrv1.Policy_ThroughHeight:
		if target.ThroughHeight < required.FirstHeight {
			return nil, apierror.New(apierror.InvalidArgument, "policy.through_height %d is below policy.first_height %d",
				target.ThroughHeight, required.FirstHeight)
		}
		required.TargetHeight = target.ThroughHeight
	case *bcrv1.Policy_ThroughTimestamp:
		required.TargetTimestamp = max(target.ThroughTimestamp, 1) // 0 would leave no target to bound the gaps.
	default:
		now := cmp.Or(message.GetNowTimestamp(), uint64(time.Now().Unix()))
		required.TargetTimestamp = now - min(cmp.Or(message.GetMaxAgeMs(), uint64(policy.DefaultMaxAge.Milliseconds()))/1000, now-1)
	}
	return required, nil
}

// isReachedBy reports whether coverage that ends with last meets the targets.
func (p *Policy) isReachedBy(last *span) bool {
	return last.ThroughHeight >= p.TargetHeight && last.ThroughTimestamp >= p.TargetTimestamp
}

// MemberLoader returns the members of a sealed claim. A verdict needs them only if an unfreeze has revoked one of
// the wallet's matching events.
type MemberLoader func(context.Context, registry.Body) (claim.Members, error)

// Evaluator evaluates policies against views of one registry. It is safe for concurrent use.
type Evaluator struct {
	// queries is keyed by the hash of a policy's filter.
	queries     *lru.Cache[common.Hash, registry.EventQuery]
	overlaps    overlapCache
	loadMembers MemberLoader
}

// NewEvaluator returns an Evaluator with empty caches.
func NewEvaluator(loadMembers MemberLoader) *Evaluator {
	queries, _ := lru.New[common.Hash, registry.EventQuery](queryCacheSize) // Fails only for a size below 1.
	return &Evaluator{queries: queries, loadMembers: loadMembers}
}

// Evaluate returns the verdicts on wallets, in the same order.
func (e *Evaluator) Evaluate(ctx context.Context, view *registry.View, required *Policy, wallets ...common.Address) ([]*bcrv1.Verdict, error) {
	run, err := e.beginEvaluation(view, required)
	if err != nil {
		return nil, err
	}
	defer run.reader.Close()
	query, isCached := e.queries.Get(required.Filter.Hash())
	if !isCached {
		query = registry.NewEventQuery(required.Filter)
		e.queries.Add(required.Filter.Hash(), query)
	}
	order := make([]int, len(wallets))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return wallets[i].Cmp(wallets[j]) })
	verdicts := make([]*bcrv1.Verdict, len(wallets))
	for _, i := range order {
		verdicts[i] = &bcrv1.Verdict{Wallet: ledger.FormatAddress(wallets[i]), Frozen: view.IsFrozen()}
		run.selectWallet(wallets[i])
		if err := run.evaluateWallet(ctx, query, verdicts[i]); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}

// GetGaps returns the heights at which the final and open claims on wallet leave at least one term uncovered.
// It ignores proven events.
func (e *Evaluator) GetGaps(view *registry.View, required *Policy, wallet common.Address) ([]*bcrv1.HeightRange, error) {
	run, err := e.beginEvaluation(view, required)
	if err != nil {
		return nil, err
	}
	defer run.reader.Close()
	run.selectWallet(wallet)
	if err := run.collectSpans(run.reader.ScanFinalSpans); err != nil {
		return nil, err
	}
	if err := run.collectSpans(run.reader.ScanOpenSpans); err != nil {
		return nil, err
	}
	return mergeGaps(run.listGaps()), nil
}

// evaluation applies one policy to one wallet after another.
type evaluation struct {
	*Evaluator
	view     *registry.View
	policy   *Policy
	reader   *registry.WalletReader
	allTerms termSet

	wallet common.Address
	// spans holds the claims on the current wallet that can contribute to its coverage, by ascending FromHeight.
	spans []*span
	// uncoveredHeight is a height such that spans cover every term from the policy's first height up to it.
	uncoveredHeight uint64
}

func (e *Evaluator) beginEvaluation(view *registry.View, required *Policy) (*evaluation, error) {
	reader, err := view.NewWalletReader()
	if err != nil {
		return nil, err
	}
	return &evaluation{Evaluator: e, view: view, policy: required, reader: reader, allTerms: newFullTermSet(len(required.Filter.Terms()))}, nil
}

func (e *evaluation) selectWallet(wallet common.Address) {
	e.reader.SelectWallet(wallet)
	e.wallet, e.spans, e.uncoveredHeight = wallet, e.spans[:0], e.policy.FirstHeight
}

// findEvent returns a proven event of the current wallet that the policy matches, or nil.
func (e *evaluation) findEvent(ctx context.Context, query registry.EventQuery) (*registry.ProvenEvent, error) {
	proven, hasRevokedMatch, err := e.reader.FindEvent(query, e.policy.FirstHeight)
	if proven != nil || err != nil || !hasRevokedMatch {
		return proven, err
	}
	return e.view.FindUnrevokedMember(e.wallet, e.policy.Filter, e.policy.FirstHeight, func(body registry.Body) (claim.Members, error) {
		return e.loadMembers(ctx, body)
	})
}

// evaluateWallet fills in verdict for the current wallet. A claim that holds a match has recorded it as a proven
// event, so once no event is found, any claim that meets the policy is free of matches.
func (e *evaluation) evaluateWallet(ctx context.Context, query registry.EventQuery, verdict *bcrv1.Verdict) error {
	proven, err := e.findEvent(ctx, query)
	if err != nil {
		return err
	}
	if proven != nil {
		verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
		verdict.Event, verdict.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
		return nil
	}
	if err := e.collectSpans(e.reader.ScanFinalSpans); err != nil {
		return err
	}
	if verdict.Coverage = e.findCoverage(); verdict.Coverage != nil {
		verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
		return nil
	}
	if err := e.collectSpans(e.reader.ScanOpenSpans); err != nil {
		return err
	}
	if verdict.Coverage = e.findCoverage(); verdict.Coverage != nil {
		verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_PENDING
		return nil
	}
	verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	verdict.Gaps, err = e.describeGaps(e.listGaps())
	return err
}
