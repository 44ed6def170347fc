package server

import (
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newRoutedClient returns a client of processes.
func newRoutedClient(t *testing.T, processes ...*shardProcess) *client.SourceSet {
	var urls []string
	for _, process := range processes {
		urls = append(urls, process.URL)
	}
	sources, err := client.NewSources(urls, "")
	require.NoError(t, err)
	_, err = sources[0].GetSource(t.Context(), &bcrv1.GetSourceRequest{}) // On a busy machine, the set's own call may be too late.
	require.NoError(t, err)
	return client.NewSourceSet(sources...)
}

// interceptCalls passes the method of each request of process to intercept, and answers with its error unless that is nil.
func (p *shardProcess) interceptCalls(intercept func(method string) error) {
	next := p.handler
	p.setHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := intercept(path.Base(request.URL.Path)); err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, connecterror.Encode(err))
			return
		}
		next.ServeHTTP(writer, request)
	}))
}

func newPartsDraft(scope claim.Scope, isCompressed bool) *bcrv1.PrepareClaimRequest {
	draft := newDraft(scope)
	draft.CompressMembers, draft.OmitTypedData = isCompressed, true
	return draft
}

// newLargeScope returns a scope whose claim a lone client takes in parts.
func (f *dividedFixture) newLargeScope(t *testing.T) claim.Scope {
	scope := f.newScope(0)
	scope.Subject = nil
	draft := newPartsDraft(scope, true)
	draft.MinMembersInParts = 1000
	listed, err := f.shards[0].PrepareClaim(t.Context(), draft)
	require.NoError(t, err)
	require.NotNil(t, listed.GetMemberBlocks())
	require.Empty(t, listed.GetProvenMembers())
	require.Positive(t, listed.GetClaim().GetMemberCount(), "without its member_blocks, it must not be a valid empty claim")
	return scope
}

func (f *dividedFixture) assertWholeAnswer(t *testing.T, routed *client.SourceSet, draft *bcrv1.PrepareClaimRequest) {
	expected, expectedErr := f.whole.PrepareClaim(t.Context(), draft)
	actual, err := routed.PrepareClaim(t.Context(), draft)
	if assert.NoError(t, expectedErr) && assert.NoError(t, err) {
		assert.True(t, proto.Equal(expected, actual), "request %v", draft)
	}
}

func TestClaimsFromPartsEqualThoseOfUndividedSource(t *testing.T) {
	f := newDividedFixture(t, 1, 40*stripeLength)
	routed := newRoutedClient(t, f.shards...)
	var calls sync.WaitGroup
	for rank := range 100 {
		scope := f.newScope(0)
		if scope.Subject, scope.FromHeight = new(f.chain.Wallet(rank)), uint64(rank); rank%25 == 0 {
			scope.Subject = nil
		}
		calls.Go(func() { f.assertWholeAnswer(t, routed, newPartsDraft(scope, rank%2 == 0)) })
	}
	calls.Wait()
}

func TestClientTakesPartsOnlyFromListedShards(t *testing.T) {
	f := newDividedFixture(t, 1, 40*stripeLength)
	draft := newPartsDraft(f.newLargeScope(t), true)
	var ownPartCount atomic.Int64
	f.shards[0].interceptCalls(func(method string) error {
		if method == "ProveMembers" {
			ownPartCount.Add(1)
		}
		return nil
	})
	f.assertWholeAnswer(t, newRoutedClient(t, f.shards[:2]...), draft)
	require.Zero(t, ownPartCount.Load(), "a client that lacks the URL of a shard")
	f.assertWholeAnswer(t, newRoutedClient(t, f.shards...), draft)
	require.EqualValues(t, 1, ownPartCount.Load())
}

func TestSourceGathersPartsAfterClientFailedTo(t *testing.T) {
	f := newDividedFixture(t, 1, 40*stripeLength)
	draft, routed := newPartsDraft(f.newLargeScope(t), true), newRoutedClient(t, f.shards...)
	var failureCount atomic.Int64
	f.shards[0].interceptCalls(func(method string) error { // Shard 0 proves its own part without a call.
		if method != "ProveMembers" {
			return nil
		}
		failureCount.Add(1)
		return apierror.New(apierror.Unavailable, "no route")
	})
	f.assertWholeAnswer(t, routed, draft)
	require.EqualValues(t, 1, failureCount.Load())
}

func TestMissingShardGivesNoPartialClaim(t *testing.T) {
	f := newDividedFixture(t, 2, 40*stripeLength)
	draft, routed := newPartsDraft(f.newLargeScope(t), true), newRoutedClient(t, f.shards...)
	f.shards[2].stop()
	f.assertWholeAnswer(t, routed, draft)
	f.shards[5].stop()
	_, err := routed.PrepareClaim(t.Context(), draft)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err), err)
}

func TestRefusalOfOverloadedShardIsNotRepeatedOnOthers(t *testing.T) {
	f := newDividedFixture(t, 1, 40*stripeLength)
	draft, routed := newPartsDraft(f.newLargeScope(t), true), newRoutedClient(t, f.shards...)
	var refusedMethod atomic.Value
	var preparationCounts [shardCount]atomic.Int64
	for shardIndex, process := range f.shards {
		process.interceptCalls(func(method string) error {
			if method == "PrepareClaim" {
				preparationCounts[shardIndex].Add(1)
			}
			if shardIndex == 0 && method == refusedMethod.Load() {
				return apierror.New(apierror.Overloaded, "full")
			}
			return nil
		})
	}
	for _, method := range []string{"PrepareClaim", "ProveMembers"} {
		refusedMethod.Store(method)
		_, err := routed.PrepareClaim(t.Context(), draft)
		require.Equal(t, apierror.Overloaded, apierror.ReasonOf(err), err)
	}
	refusedMethod.Store("")
	f.assertWholeAnswer(t, routed, draft)
	require.Equal(t, []int64{3, 0, 0}, []int64{preparationCounts[0].Load(), preparationCounts[1].Load(), preparationCounts[2].Load()})
}
