package verdict

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// workPerYield is about 0.1 ms of work, whose unit is the examination of one span.
	workPerYield = 128
	// An evaluation is large once it holds maxSmallSpanCount spans of a wallet, about 3 MB.
	maxSmallSpanCount, maxLargeEvaluations = 1 << 14, 2
	// defaultMaxSpanCount bounds the memory of an evaluation to about 200 MB.
	defaultMaxSpanCount = 1 << 20
)

// ErrLargeEvaluation refuses an evaluation that needs much memory while too many others do. See WithoutSizeLimit. The searches
// of a verdict instead continue with little memory.
var ErrLargeEvaluation = apierror.New(apierror.Overloaded, "%d other requests are reading more than %d claims of a wallet", maxLargeEvaluations, maxSmallSpanCount)

var errSpanLimit = apierror.New(apierror.LimitExceeded, "the request needs more than %d claims of the wallet in memory", defaultMaxSpanCount)

type (
	yieldKey     struct{}
	unlimitedKey struct{}
)

// WithoutSizeLimit exempts the Evaluator's calls under ctx from ErrLargeEvaluation. The caller bounds their concurrency.
func WithoutSizeLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, unlimitedKey{}, true)
}

// WithYield makes the Evaluator's calls under ctx call yield several times a millisecond, and fail with its error.
func WithYield(ctx context.Context, yield func() error) context.Context {
	return context.WithValue(ctx, yieldKey{}, yield)
}

func getYield(ctx context.Context) func() error {
	if yield, hasYield := ctx.Value(yieldKey{}).(func() error); hasYield {
		return yield
	}
	return ctx.Err
}

// evaluationBuffers is the memory that evaluations reuse.
type evaluationBuffers struct {
	// spanBuffer has room for the record of most wallets.
	spanBuffer [128]span
	// layerSearches is the result of the latest searchLayers.
	layerSearches [layerCount]search
}

var bufferPool = sync.Pool{New: func() any { return new(evaluationBuffers) }}

// evaluation applies one policy to one wallet after another. One goroutine owns it, and must call releaseResources.
//
// All wallets see one view and one head. For each, findEvent selects it in reader, and loadSpans then makes it the subject of
// searches. recordWork bounds the time between yields, and reserveSpans the memory, however many claims the wallet has.
type evaluation struct {
	*Evaluator
	*evaluationBuffers
	view     *registry.View
	policy   *Policy
	reader   *registry.WalletReader
	allTerms termSet
	query    registry.EventQuery
	// head is unset unless the evaluation decides verdicts.
	head requiredHead
	// lookback is nil, and start and eventEndHeight are zero, unless the policy has one. eventEndHeight is above the latest event
	// that findEvent has seen, even if that precedes start.
	lookback       *lookback
	start          lookbackStart
	eventEndHeight uint64

	yield     func() error
	workCount int
	// isLarge reports that the evaluation holds a unit of largeEvaluations.
	isLarge     bool
	isUnlimited func() bool
	// needsRepeatablePath forbids a search to continue with little memory, which can select other claims for the same coverage.
	needsRepeatablePath bool
	// page selects the claims that a path retains.
	page Page

	// These describe the selected wallet. spanCount includes the children of groups.
	seriesSpans, walletSpans []span
	spanCount                int

	// These are the results of the latest selectSeries and buildGapFilter.
	series        *seriesCoverage
	lastGapTerms  termSet
	lastGapFilter *claim.Filter
}

func (e *Evaluator) beginEvaluation(ctx context.Context, view *registry.View, required *Policy) (*evaluation, error) {
	if err := required.checkPolicyDate(view); err != nil {
		return nil, err
	}
	reader, err := view.NewWalletReader()
	if err != nil {
		return nil, err
	}
	buffers := bufferPool.Get().(*evaluationBuffers)
	run := &evaluation{
		Evaluator: e, view: view, policy: required, reader: reader, allTerms: newFullTermSet(len(required.Filter.Terms())),
		query: e.getEventQuery(required.Filter), yield: getYield(ctx), series: e.lastSeries.Load(),
		isUnlimited: func() bool { return ctx.Value(unlimitedKey{}) != nil }, evaluationBuffers: buffers, walletSpans: buffers.spanBuffer[:0],
	}
	if required.Lookback != 0 {
		if err := run.beginLookback(ctx); err != nil {
			run.releaseResources()
			return nil, err
		}
	}
	return run, nil
}

func (e *Evaluator) getEventQuery(filter *claim.Filter) registry.EventQuery {
	query, isCached := e.eventQueries.Get(filter.Hash())
	if !isCached {
		query = registry.NewEventQuery(filter)
		e.eventQueries.Add(filter.Hash(), query)
	}
	return query
}

func (e *evaluation) releaseResources() {
	clear(e.layerSearches[:]) // They would retain the view.
	bufferPool.Put(e.evaluationBuffers)
	if e.reader.Close(); e.isLarge {
		e.largeEvaluations.Release(1)
	}
}

// recordWork yields after each workPerYield units of work.
func (e *evaluation) recordWork(unitCount int) error {
	if e.workCount += unitCount; e.workCount < workPerYield {
		return nil
	}
	e.workCount = 0
	return e.yield()
}

// findEvent selects wallet in the reader, and returns its latest proven event that the policy matches, or nil.
func (e *evaluation) findEvent(ctx context.Context, wallet common.Address) (*registry.ProvenEvent, error) {
	if e.lookback != nil {
		return e.findEventInLookback(ctx, wallet)
	}
	return e.findEventFrom(ctx, wallet, e.policy.FirstHeight)
}

func (e *evaluation) findEventFrom(ctx context.Context, wallet common.Address, firstHeight uint64) (*registry.ProvenEvent, error) {
	if err := e.recordWork(workPerYield / 16); err != nil {
		return nil, err
	}
	e.reader.SelectWallet(wallet)
	proven, hasRevokedMatch, err := e.reader.FindEvent(e.query, firstHeight)
	if err != nil || !hasRevokedMatch {
		return proven, err
	}
	from := claim.Bound{Height: firstHeight}
	if proven != nil {
		from = claim.Bound{Height: proven.Event.Height, LogIndex: proven.Event.LogIndex + 1}
	}
	query := e.newProvenQuery(ctx, wallet, e.policy.Filter, 0)
	query.Yield = e.yield
	uncovered, err := e.proven.FindUncoveredEvent(e.view, *query, from)
	return cmp.Or(uncovered, proven), err
}

// loadSpans makes wallet, which is selected in the reader, the subject of searches. No series' stage is below minSeriesStage.
func (e *evaluation) loadSpans(wallet common.Address, minSeriesStage registry.Stage) error {
	if err := e.selectSeries(claim.IsIndexedInData(&wallet), minSeriesStage); err != nil {
		return err
	}
	if err := e.reader.VisitRecord(func(stored *registry.Span) error { return e.appendSpan(&e.walletSpans, stored) }); err != nil {
		return err
	}
	return e.selectStart()
}

// loadChildren returns the spans that parent summarizes, or nil if it is no group.
func (e *evaluation) loadChildren(parent *span) ([]span, error) {
	if parent.IsGroup() && parent.children == nil {
		children := make([]span, 0, registry.GroupSize)
		if err := e.reader.VisitChildren(&parent.Span, func(stored *registry.Span) error { return e.appendSpan(&children, stored) }); err != nil {
			return nil, err
		}
		parent.children = children
	}
	return parent.children, nil
}

// readChildren is loadChildren while the evaluation has memory to retain the children. After that, each call reads them again.
func (e *evaluation) readChildren(group *span) ([]span, error) {
	if group.children != nil {
		return group.children, nil
	}
	if e.reserveSpans(2*(e.spanCount+registry.GroupSize)) == nil { // The other half is for the heaps of a search.
		return e.loadChildren(group)
	}
	children := make([]span, 0, registry.GroupSize)
	err := e.reader.VisitChildren(&group.Span, func(stored *registry.Span) error {
		children = append(children, span{Span: *stored, isTransient: true})
		return e.recordWork(1)
	})
	return children, err
}

// reserveSpans returns an error unless the evaluation may hold spanCount spans.
func (e *evaluation) reserveSpans(spanCount int) error {
	if spanCount > e.maxSpanCount {
		return errSpanLimit
	}
	if spanCount > maxSmallSpanCount && !e.isLarge && !e.isUnlimited() {
		if e.isLarge = e.largeEvaluations.TryAcquire(1); !e.isLarge {
			return ErrLargeEvaluation
		}
	}
	return nil
}

// isHeapFull reports whether spans has its quarter of the memory that the evaluation can get.
func (e *evaluation) isHeapFull(spans *spanHeap) (bool, error) {
	err := e.reserveSpans(4 * spans.Len())
	if e.needsRepeatablePath && errors.Is(err, ErrLargeEvaluation) {
		return true, err
	}
	return err != nil, nil
}

func (e *evaluation) appendSpan(spans *[]span, stored *registry.Span) error {
	if err := e.reserveSpans(e.spanCount + 1); err != nil {
		return err
	}
	e.spanCount++
	*spans = append(*spans, span{Span: *stored})
	return e.recordWork(1)
}

// findTerms returns the terms of the policy that a claim of candidate may cover.
func (e *evaluation) findTerms(candidate *span) (_ *termSet, err error) {
	if candidate.FilterID == 0 {
		return &e.allTerms, nil
	}
	if candidate.terms == nil {
		candidate.terms, err = e.findOverlap(candidate.FilterID)
	}
	return candidate.terms, err
}
