package server

import (
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	wallet = common.Address{0xaa}
	terms  = []claim.Term{
		{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1},
		{Contract: common.Address{2}, Topic0: common.Hash{2}, Slot: claim.Data1},
	}
	topicMatch = ledgertest.NewEvent(terms[0], wallet)
	dataMatch  = ledgertest.NewEvent(terms[1], wallet)
	unrelated  = ledgertest.NewEvent(terms[0], common.Address{0xbb})
)

type fixture struct {
	bcrv1connect.SourceServiceClient
	dataDirectory string
	chain         sourcetest.Chain
	source        *source.Source
	checkpoint    ledger.Checkpoint
	// scope has the wallet's events of both terms in the whole chain.
	scope claim.Scope
}

func newFixture(t testing.TB, blocks ...[]ledger.Event) *fixture {
	chain := sourcetest.NewChain(0)
	for _, events := range blocks {
		chain.AddBlock(events...)
	}
	dataDirectory := t.TempDir()
	built := sourcetest.Build(t, dataDirectory, chain)
	server := httptest.NewServer(NewHandler(built, prometheus.NewRegistry()))
	t.Cleanup(server.Close)
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	return &fixture{
		SourceServiceClient: bcrv1connect.NewSourceServiceClient(server.Client(), server.URL, client.WithDefaults()),
		dataDirectory:       dataDirectory,
		chain:               chain,
		source:              built,
		checkpoint:          built.GetCheckpoint().Checkpoint,
		scope:               claim.Scope{SourceID: built.Headers.Source().ID, ThroughHeight: chain.Head(), Subject: &wallet, Filter: filter},
	}
}

func (f *fixture) newPrepareRequest(fromHeight uint64) *bcrv1.PrepareClaimRequest {
	draft := claim.Claim{Scope: f.scope}
	draft.FromHeight = fromHeight
	return &bcrv1.PrepareClaimRequest{Claim: draft.ToProto()}
}

// prepareVerified returns the prepared claim after verifying it as a registry does.
func (f *fixture) prepareVerified(t *testing.T, request *bcrv1.PrepareClaimRequest) claim.Claim {
	response, err := f.PrepareClaim(t.Context(), request)
	require.NoError(t, err)
	prepared, err := claim.FromProto(response.GetClaim())
	require.NoError(t, err)
	require.Equal(t, prepared.ID().Hex(), response.GetClaimId())
	require.Equal(t, prepared.TypedDataJSON(), response.GetTypedDataJson())
	_, err = prepared.VerifyMembers(response.GetProvenMembers(), f.chain.LookupRoot)
	require.NoError(t, err)
	return prepared
}

func TestGetSourceReturnsAttestedHead(t *testing.T) {
	response, err := newFixture(t, nil, nil).GetSource(t.Context(), &bcrv1.GetSourceRequest{})
	require.NoError(t, err)
	identity, attestors, err := ledger.SourceFromProto(response.GetSource())
	require.NoError(t, err)
	signed, err := ledger.SignedCheckpointFromProto(response.GetCheckpoint())
	require.NoError(t, err)
	require.NoError(t, attestors.VerifyCheckpoint(identity.ID, signed))
	require.EqualValues(t, 1, response.GetHead().GetHeight())
}

func TestPrepareClaimSplitsLongHistoryAtBlockBoundary(t *testing.T) {
	blocks := slices.Repeat([][]ledger.Event{slices.Repeat([]ledger.Event{topicMatch, unrelated, dataMatch}, 50), nil}, 101)
	fixture := newFixture(t, blocks...)
	first := fixture.prepareVerified(t, fixture.newPrepareRequest(0))
	require.EqualValues(t, claim.MaxMembers, first.MemberCount)
	require.EqualValues(t, 199, first.ThroughHeight)
	second := fixture.prepareVerified(t, fixture.newPrepareRequest(200))
	require.EqualValues(t, 100, second.MemberCount)
	require.EqualValues(t, 201, second.ThroughHeight)
}

func TestPrepareClaimStopsAtBlockWithTooManyMembers(t *testing.T) {
	fixture := newFixture(t, nil, slices.Repeat([]ledger.Event{topicMatch}, claim.MaxMembers+1))
	require.Zero(t, fixture.prepareVerified(t, fixture.newPrepareRequest(0)).ThroughHeight)
	_, err := fixture.PrepareClaim(t.Context(), fixture.newPrepareRequest(1))
	require.Equal(t, apierror.TooManyMembers, apierror.ReasonOf(err))
}

func TestPrepareClaimCompressesAndOmitsTypedDataOnlyOnRequest(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch, unrelated, dataMatch})
	for _, isRequested := range []bool{false, true} {
		request := fixture.newPrepareRequest(0)
		request.CompressMembers = isRequested
		fixture.prepareVerified(t, request)
		request.OmitTypedData = isRequested
		response, err := fixture.PrepareClaim(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, isRequested, claim.ProvenMembers(response.GetProvenMembers()).IsCompressed())
		require.Equal(t, isRequested, response.GetTypedDataJson() == "")
	}
}

func TestPrepareClaimFillsOmittedFields(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	request := fixture.newPrepareRequest(0)
	request.Builtin, request.Claim.Scope.Filter = policy.NeverLiquidated, nil
	request.Claim.Scope.SourceId, request.Claim.Authorization.Salt, request.Claim.MembersRoot = "", "", ""
	prepared := fixture.prepareVerified(t, request)
	require.Equal(t, fixture.scope.SourceID, prepared.SourceID)
	require.Equal(t, claim.EmptyMembersRoot, prepared.MembersRoot)
	require.NotEqual(t, prepared.Salt, fixture.prepareVerified(t, request).Salt)
}

func TestPrepareClaimRejectsInvalidRequest(t *testing.T) {
	fixture := newFixture(t, nil)
	for expectedReason, edit := range map[apierror.Reason]func(*bcrv1.Claim){
		apierror.InvalidArgument:  func(draft *bcrv1.Claim) { draft.Scope = nil },
		apierror.HeadersMissing:   func(draft *bcrv1.Claim) { draft.Scope.ThroughHeight++ },
		apierror.RangeNotAttested: func(draft *bcrv1.Claim) { draft.Scope.ThroughHeight += 5000 },
		apierror.WrongSource:      func(draft *bcrv1.Claim) { draft.Scope.SourceId = common.Hash{1}.Hex() },
	} {
		request := fixture.newPrepareRequest(0)
		edit(request.Claim)
		_, err := fixture.PrepareClaim(t.Context(), request)
		require.Equal(t, expectedReason, apierror.ReasonOf(err))
	}
}

func TestGetHeadersProvesChunkUnderEarlierCheckpoint(t *testing.T) {
	fixture := newFixture(t, make([][]ledger.Event, 100)...)
	checkpoint, err := fixture.source.Headers.BuildCheckpoint(1, 77)
	require.NoError(t, err)
	response, err := fixture.GetHeaders(t.Context(), &bcrv1.GetHeadersRequest{FromHeight: 5, ThroughHeight: 40, CheckpointHeight: 77})
	require.NoError(t, err)
	headers, err := fixture.source.Headers.Source().VerifyHeaderChunk(checkpoint, response.GetChunk())
	require.NoError(t, err)
	require.Len(t, headers, 36)
	require.EqualValues(t, 5, headers[0].Height)
}

func TestGetHeadersRejectsInvalidRange(t *testing.T) {
	fixture := newFixture(t, nil, nil)
	for expectedReason, request := range map[apierror.Reason]*bcrv1.GetHeadersRequest{
		apierror.InvalidArgument:  {FromHeight: 1},
		apierror.RangeNotAttested: {ThroughHeight: 1},
		apierror.RangeNotCovered:  {CheckpointHeight: 2},
	} {
		_, err := fixture.GetHeaders(t.Context(), request)
		require.Equal(t, expectedReason, apierror.ReasonOf(err))
	}
}

func TestGetBlocksStopsAtResponseLimit(t *testing.T) {
	large := slices.Repeat([]ledger.Event{unrelated}, 1+blocksResponseBytes/len(unrelated.AppendPacked(nil)))
	fixture := newFixture(t, nil, large, nil)
	response, err := fixture.GetBlocks(t.Context(), &bcrv1.GetBlocksRequest{ThroughHeight: 2})
	require.NoError(t, err)
	require.Len(t, response.GetBlocks(), 2)
	var block ledger.Block
	require.NoError(t, block.Decode(response.GetBlocks()[1]))
	require.Equal(t, fixture.chain.Header(1).EventsRoot, block.EventsRoot())
}

func TestGetBlocksRefusesBlockWithoutHeader(t *testing.T) {
	fixture := newFixture(t, nil)
	fixture.chain.AddBlock()
	_, err := fixture.GetBlocks(t.Context(), &bcrv1.GetBlocksRequest{ThroughHeight: 1})
	require.Equal(t, apierror.RangeNotCovered, apierror.ReasonOf(err))
}
