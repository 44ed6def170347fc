package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/endpoint"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/base/shardhash"
	"github.com/wuyan-lending/bcr/internal/urllist"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// The next source is also asked once a call has taken minSourceHedgeDelay, plus hedgeDelayPerBlock for each block
	// that the call reads.
	minSourceHedgeDelay = 250 * time.Millisecond
	hedgeDelayPerBlock  = 2 * time.Millisecond
	maxSourceHedgeDelay = 5 * time.Second
	// searchBlockCount stands for the blocks that a search reads, whose number the caller does not know.
	searchBlockCount = 256
)

var errNotForwarded = apierror.New(apierror.Overloaded, "not asked, because it would forward the call to an overloaded shard")

// Source is one member of a SourceSet.
type Source struct {
	bcrv1connect.SourceServiceClient
	// URL is empty unless NewSources created the client. Name identifies the source without the secrets of its URL.
	URL, Name string
	urlHash   uint64
	// onlyForwards marks, in a result of selectClaimSources, a shard that needs the preferred one for its answer.
	onlyForwards bool
	health       *sourceHealth
	// callCount counts the calls in progress, of every set that has this source.
	callCount *atomic.Int64
	// These are nil unless NewSources created the client. guard and membersInProgress are shared by the results of one call.
	guard             *urllist.Guard
	membersInProgress *semaphore.Weighted
	parts             *partProver
}

// ReportWrongAnswer makes the set ask s last, because an answer that CallSources returned has proven wrong. For
// 16 s, s is asked only when no other call is running, since a wrong answer can always be the fastest.
func (s Source) ReportWrongAnswer() {
	if s.health != nil {
		s.health.demote(maxDemotion)
		s.health.wrongAnswerAt.Store(new(time.Now()))
	}
}

// IsProofRefusal reports whether a registry refused a claim for the members that a source had prepared.
func IsProofRefusal(err error) bool {
	return slices.Contains([]apierror.Reason{
		apierror.InvalidProof, apierror.MembersMismatch, apierror.MemberUnordered, apierror.MemberDuplicate, apierror.OutOfScope,
		apierror.TooManyMembers, apierror.LimitExceeded,
	}, apierror.ReasonOf(err))
}

// NewSources returns a client of each source URL. NewSourceSet combines them.
func NewSources(urls []string, caCertificate string) ([]bcrv1connect.SourceServiceClient, error) {
	httpClient, err := NewHTTPClient(caCertificate)
	if err != nil {
		return nil, err
	}
	var sources []Source
	membersInProgress := semaphore.NewWeighted(maxMembersInProgress)
	for _, url := range urls {
		parsed, err := genesis.ParseURL(url)
		if err != nil {
			return nil, fmt.Errorf("source %w", err)
		}
		service := newSourceClient(httpClient, url)
		source := Source{
			SourceServiceClient: &shardDirectory{SourceServiceClient: service, lookups: rate.NewLimiter(rate.Every(maxDemotion), 1)},
			URL:                 url, Name: url, urlHash: shardhash.HashURL(url),
			callCount: new(atomic.Int64), parts: service.parts, membersInProgress: membersInProgress,
		}
		if secret.IsPossiblySecret(url) {
			source.Name = parsed.Scheme + "://" + parsed.Host
		}
		sources = append(sources, source)
	}
	var clients []bcrv1connect.SourceServiceClient
	guard := newSourceGuard(sources)
	for _, source := range sources {
		source.guard = guard
		clients = append(clients, source)
	}
	return clients, nil
}

// SourceSet is a SourceServiceClient over several untrusted sources of one ledger. It prefers the first, uses the next
// when that one is dead, silent, behind or wrong, and returns to the first within 16 s of its recovery. It is safe for
// concurrent use.
type SourceSet struct {
	sources []Source
	// slots, unless nil, bounds the concurrent calls. The wait for one does not count against a source.
	slots chan struct{}
	// isForClaims marks a view for the calls of claims, which are many and expensive, so that repeating the slow ones would
	// feed an overload. It waits up to maxSourceHedgeDelay for a source that answers other calls, and demotes none for Overloaded.
	isForClaims bool
	// The first replicaCount sources serve one shard, and are equally trusted.
	replicaCount int
	routes       atomic.Pointer[shardRoutes]
}

// NewSourceSet returns the set of clients, which are in order of preference.
func NewSourceSet(clients ...bcrv1connect.SourceServiceClient) *SourceSet {
	set := new(SourceSet)
	for i, service := range clients {
		source, isNamed := service.(Source)
		if !isNamed {
			source = Source{SourceServiceClient: service, Name: fmt.Sprint(i + 1)}
		}
		source.health, source.callCount = new(sourceHealth), cmp.Or(source.callCount, new(atomic.Int64))
		set.sources = append(set.sources, source)
	}
	return set
}

// AsSourceSet returns service if it is a SourceSet, and otherwise the set that has only service.
func AsSourceSet(service bcrv1connect.SourceServiceClient) *SourceSet {
	if set, isSet := service.(*SourceSet); isSet {
		return set
	}
	return NewSourceSet(service)
}

// ListSources returns the sources in order of preference.
func (s *SourceSet) ListSources() []Source { return slices.Clone(s.sources) }

// CountFailures returns the number of calls that a source has failed, answered wrongly or left to a later source.
func (s *SourceSet) CountFailures() (count uint64) {
	for _, source := range s.sources {
		count += source.health.failureCount.Load()
	}
	return count
}

// CallSources returns the first result of call, and the source that gave it. call reads about blockCount blocks, and
// should verify the answer, so that a wrong one counts as a failure. Calls on several sources can overlap; all have
// returned when CallSources does. Only ctx bounds the time for which it waits if every source is silent.
func CallSources[Result any](
	ctx context.Context, set *SourceSet, blockCount uint64, call func(context.Context, Source) (Result, error),
) (result Result, _ Source, _ error) {
	if len(set.sources) == 0 {
		return result, Source{}, apierror.New(apierror.Unavailable, "no source is configured")
	}
	if err := set.CheckURLs(ctx); err != nil {
		return result, Source{}, err
	}
	if set.slots != nil {
		set.slots <- struct{}{} // The calls that hold the slots end with the same context.
		defer func() { <-set.slots }()
	}
	now := time.Now()
	sources := set.orderSources(now)
	results := make([]Result, len(sources))
	hedgeDelay := minSourceHedgeDelay + time.Duration(min(blockCount, uint64(maxSourceHedgeDelay/hedgeDelayPerBlock)))*hedgeDelayPerBlock
	mayOverlap := func(index int) bool {
		isLate := time.Since(now) >= maxSourceHedgeDelay
		if set.isForClaims && !isLate && sources[index-1].health.hasSucceededWithin(hedgeDelay) ||
			sources[index].onlyForwards && (!isLate || sources[0].health.hasSucceededWithin(maxSourceHedgeDelay)) {
			return false
		}
		wrongAnswerAt := sources[index].health.wrongAnswerAt.Load()
		return wrongAnswerAt == nil || time.Since(*wrongAnswerAt) >= maxDemotion
	}
	var isShardOverloaded atomic.Bool
	hedge := parallel.Hedge{Delay: hedgeDelay, MayOverlap: mayOverlap, MayRepeat: apierror.IsRetryable}
	winnerIndex, failures := hedge.Call(ctx, len(sources), func(ctx context.Context, index int) (err error) {
		if sources[index].onlyForwards && isShardOverloaded.Load() {
			return errNotForwarded
		}
		sources[index].callCount.Add(1)
		defer sources[index].callCount.Add(-1)
		if results[index], err = call(ctx, sources[index]); err != nil && apierror.ReasonOf(err) == apierror.Overloaded {
			isShardOverloaded.Store(true)
		}
		return err
	})
	if winnerIndex < 0 {
		for _, source := range sources {
			source.health.failureCount.Add(1)
		}
		return result, Source{}, joinFailures(sources, failures)
	}
	for i, source := range sources[:winnerIndex] {
		switch {
		case set.isForClaims && apierror.ReasonOf(failures[i]) == apierror.Overloaded:
			source.health.failureCount.Add(1)
		case failures[i] == nil || apierror.IsRetryable(apierror.From(failures[i])):
			source.health.demote(minDemotion)
		default:
			source.health.demote(maxDemotion)
		}
	}
	sources[winnerIndex].health.recordSuccess()
	return results[winnerIndex], sources[winnerIndex], nil
}

// orderSources returns the demoted sources last, and first the replica with the fewest calls in progress.
func (s *SourceSet) orderSources(now time.Time) []Source {
	sources := s.ListSources()
	for i := 1; i < s.replicaCount; i++ {
		if sources[i].callCount.Load() < sources[0].callCount.Load() {
			sources[0], sources[i] = sources[i], sources[0]
		}
	}
	endpoint.Sort(sources, func(source Source) endpoint.Rank {
		return endpoint.Rank{FailureCost: int64(source.health.demotion.GetRemaining(now))}
	})
	return sources
}

// joinFailures names each source in its failure. The refusals of those that answered come first, and give the reason.
func joinFailures(sources []Source, failures []error) error {
	if len(sources) == 1 {
		return failures[0]
	}
	var refusals, outages []error
	for i, failure := range failures {
		if failure = fmt.Errorf("source %s: %w", sources[i].Name, failure); apierror.ReasonOf(failure) == apierror.Unavailable {
			outages = append(outages, failure)
		} else {
			refusals = append(refusals, failure)
		}
	}
	return errors.Join(append(refusals, outages...)...)
}
