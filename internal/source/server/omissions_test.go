package server

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func (f *fixture) newOmissionsRequest(members []ledger.Position) *bcrv1.FindOmissionsRequest {
	return &bcrv1.FindOmissionsRequest{Scope: f.scope.ToProto(), CheckpointHeight: f.checkpoint.Height, Positions: claim.EncodePositions(members)}
}

// verifyProofs returns the positions that messages prove.
func (f *fixture) verifyProofs(t *testing.T, messages []*bcrv1.EventProof) []ledger.Position {
	var positions []ledger.Position
	for _, message := range messages {
		proof, err := ledger.EventProofFromProto(message)
		require.NoError(t, err)
		require.NoError(t, proof.Verify(f.source.Headers.Source(), f.checkpoint))
		positions = append(positions, proof.Event.Position)
	}
	return positions
}

func TestFindOmissionsReturnsLatestOmissionOfEverySubset(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch}, nil, []ledger.Event{topicMatch, unrelated, dataMatch, topicMatch}, []ledger.Event{dataMatch})
	matches := []ledger.Position{{}, {Height: 2}, {Height: 2, LogIndex: 2}, {Height: 2, LogIndex: 3}, {Height: 3}}
	for subset := range 1 << len(matches) {
		var members, omitted []ledger.Position
		for i, position := range matches {
			if subset&(1<<i) != 0 {
				members = append(members, position)
			} else {
				omitted = append(omitted, position)
			}
		}
		response, err := fixture.FindOmissions(t.Context(), fixture.newOmissionsRequest(members))
		require.NoError(t, err)
		proven := fixture.verifyProofs(t, response.GetProofs())
		require.Subset(t, omitted, proven)
		if len(omitted) > 0 {
			require.Equal(t, omitted[len(omitted)-1], proven[0])
		}
	}
}

func TestProveEventsReturnsLastRemainingMatchOfEachTerm(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{dataMatch, topicMatch, topicMatch, unrelated, topicMatch})
	response, err := fixture.ProveEvents(t.Context(), &bcrv1.ProveEventsRequest{Scope: fixture.scope.ToProto(), ExcludedLogIndexes: []uint32{4}})
	require.NoError(t, err)
	require.Equal(t, []ledger.Position{{LogIndex: 2}, {LogIndex: 0}}, fixture.verifyProofs(t, response.GetProofs()))
}

func TestProveEventsWithLatestOnlyReturnsOneProof(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{dataMatch, topicMatch, unrelated})
	response, err := fixture.ProveEvents(t.Context(), &bcrv1.ProveEventsRequest{Scope: fixture.scope.ToProto(), LatestOnly: true})
	require.NoError(t, err)
	require.Equal(t, []ledger.Position{{LogIndex: 1}}, fixture.verifyProofs(t, response.GetProofs()))
}

func TestProveEventsStaysWithinTheLogIndexesOfASplitBlock(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{dataMatch, topicMatch, topicMatch, topicMatch})
	scope := fixture.scope
	scope.Subject, scope.FromLogIndex, scope.EndLogIndex = nil, 1, 3
	response, err := fixture.ProveEvents(t.Context(), &bcrv1.ProveEventsRequest{Scope: scope.ToProto()})
	require.NoError(t, err)
	require.Equal(t, []ledger.Position{{LogIndex: 2}}, fixture.verifyProofs(t, response.GetProofs()))
}

func TestProveEventsRejectsInvalidRequest(t *testing.T) {
	fixture := newFixture(t, nil, nil)
	wholeChain, firstBlock := fixture.scope.ToProto(), fixture.scope.ToProto()
	firstBlock.ThroughHeight = 0
	for expectedError, request := range map[string]*bcrv1.ProveEventsRequest{
		"expected one height":    {Scope: wholeChain, CheckpointHeight: 1},
		"not in ascending order": {Scope: firstBlock, ExcludedLogIndexes: []uint32{2, 1}},
		"headers 2 through 9":    {Scope: firstBlock, CheckpointHeight: 9},
	} {
		_, err := fixture.ProveEvents(t.Context(), request)
		require.ErrorContains(t, err, expectedError)
	}
}

// handlerClient is an HTTP client without a network.
type handlerClient struct{ http.Handler }

func (c handlerClient) Do(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	c.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestOmissionIsProvenWhileClaimPreparationIsSaturated(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	synctest.Test(t, func(t *testing.T) {
		service := newService(fixture.source)
		service.prover.Workers = semaphore.NewWeighted(0)
		_, handler := admission.NewGate(admission.Config{}).WrapService(bcrv1connect.NewSourceServiceHandler(service, httpserver.WithDefaults()))
		caller := bcrv1connect.NewSourceServiceClient(handlerClient{handler}, "http://source.invalid", client.WithDefaults())
		const maxBulkRequests = 128
		for range maxBulkRequests {
			go func() { _, _ = caller.PrepareClaim(t.Context(), fixture.newPrepareRequest(0)) }()
		}
		synctest.Wait()

		_, err := caller.PrepareClaim(t.Context(), fixture.newPrepareRequest(0))
		require.Equal(t, apierror.Overloaded, apierror.ReasonOf(err))
		response, err := caller.FindOmissions(t.Context(), fixture.newOmissionsRequest(nil))
		require.NoError(t, err)
		require.Len(t, response.GetProofs(), 1)
	})
}

// blockingReader counts reads, and completes none before released is closed.
type blockingReader struct {
	ledger.BlockReader
	readCount atomic.Int32
	released  chan struct{}
}

func (r *blockingReader) ReadBlock(height uint64, block *ledger.Block) error {
	r.readCount.Add(1)
	<-r.released
	return r.BlockReader.ReadBlock(height, block)
}

func TestConcurrentRequestsOnOneBlockReadItOnce(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch, topicMatch})
	synctest.Test(t, func(t *testing.T) {
		service := newService(fixture.source)
		reader := &blockingReader{BlockReader: fixture.chain, released: make(chan struct{})}
		service.prover.Blocks = reader
		memberSets := [][]ledger.Position{nil, {{LogIndex: 1}}}
		var requests errgroup.Group
		for i := range 300 {
			requests.Go(func() error {
				_, err := service.FindOmissions(t.Context(), fixture.newOmissionsRequest(memberSets[i%len(memberSets)]))
				return err
			})
		}
		synctest.Wait()
		close(reader.released)
		require.NoError(t, requests.Wait())
		require.EqualValues(t, 1, reader.readCount.Load())
	})
}
