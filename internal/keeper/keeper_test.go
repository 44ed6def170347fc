package keeper_test

import (
	"context"
	"math/big"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/keeper"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestRacingKeepersSealOneClaimForEachRange(t *testing.T) {
	cluster := startCluster(t, shortInterval)
	cluster.addSeries("tail", nil, firstTerm)
	keepers := []testKeeper{cluster.startKeeper(), cluster.startKeeper(), cluster.startKeeper()}
	for _, next := range keepers {
		cluster.waitForNewBlocks(10)
		next.waitForReadiness(http.StatusOK, "")
		next.stop()
	}
	claims := cluster.listClaims()
	require.GreaterOrEqual(t, len(claims), len(keepers))
	for i, later := range claims[1:] {
		require.Equal(t, claims[i].throughHeight+1, later.fromHeight)
	}
}

func TestRangeIsSplitAtTheMatchLimit(t *testing.T) {
	const eventsPerBlock = claim.MaxSeriesMatches / 4
	events := slices.Concat(newEvents(100, eventsPerBlock), newEvents(300, eventsPerBlock), newEvents(500, eventsPerBlock),
		newEvents(700, eventsPerBlock), newEvents(990, 1))
	for name, test := range map[string]struct {
		terms    []claim.Term
		expected []claimSummary
	}{
		"one slot":  {[]claim.Term{firstTerm}, []claimSummary{{0, 989, 4 * eventsPerBlock}, {990, lastHeight, 1}}},
		"two slots": {[]claim.Term{firstTerm, secondTerm}, []claimSummary{{0, 499, 2 * eventsPerBlock}, {500, 989, 2 * eventsPerBlock}, {990, lastHeight, 1}}},
	} {
		for variant, hasIndex := range map[string]bool{" with an index": true, " without an index": false} {
			t.Run(name+variant, func(t *testing.T) {
				cluster := startCluster(t, staticInterval, events...)
				cluster.addSeries("book", new(uint64), test.terms...)
				if hasIndex {
					cluster.startKeeper(cluster.useIndex)
				} else {
					cluster.startKeeper()
				}
				cluster.waitUntilSwept(lastHeight)
				require.Equal(t, test.expected, cluster.listClaims())
			})
		}
	}
}

func TestOversizedBlocksAreSplit(t *testing.T) {
	cluster := startCluster(t, staticInterval, slices.Concat(newEvents(10, 3), newEvents(500, 10_001), newEvents(600, 2000),
		newEvents(700, 2001), newEvents(lastHeight, 2001))...)
	cluster.addSeries("book", new(uint64), firstTerm)
	running := cluster.startKeeper(cluster.useIndex)

	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, 500, 4000}, {500, 500, 4000}, {500, 599, 2004}, {600, 700, 4000}, {700, lastHeight, 2002}}, cluster.listClaims())
	running.waitForReadiness(http.StatusOK, "")
}

func TestOversizedBlockThatFitsOneClaimEndsIt(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(lastHeight, 1001)...)
	cluster.addSeries("book", new(uint64), firstTerm, secondTerm)
	cluster.startKeeper()

	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, lastHeight, 1001}, {lastHeight, lastHeight, 0}}, cluster.listClaims())
}

func TestRefutedPartOfABlockIsClaimedAgain(t *testing.T) {
	const eventCount = 25_000
	getWallet := func(index int64) common.Address { return common.BigToAddress(big.NewInt(1 + index)) }
	cluster := startCluster(t, staticInterval, simulated.ExtraEvent{
		Height: 500, Contract: firstTerm.Contract, Topics: []common.Hash{firstTerm.Topic0, common.BigToHash(common.Big1)}, Count: eventCount,
	})
	definition := cluster.addSeries("book", new(uint64), firstTerm)
	account := client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, cluster.Cluster))
	submitPart := func(from claim.Bound, provenEnd, claimedEnd uint32) string {
		statement := claim.Claim{Scope: claim.Scope{SourceID: cluster.Genesis.Source.ID, Filter: definition.Filter}, Bond: bond, WindowMs: definition.WindowMs}
		statement.SetRange(claim.Range{From: from, End: claim.Bound{Height: 500, LogIndex: provenEnd}})
		prepared, err := cluster.source.PrepareClaim(t.Context(), &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto()})
		require.NoError(t, err)
		statement.MemberCount, statement.MembersRoot = prepared.GetClaim().GetMemberCount(), common.HexToHash(prepared.GetClaim().GetMembersRoot())
		statement.EndLogIndex = claimedEnd
		response, err := account.SubmitClaim(t.Context(), statement, prepared.GetProvenMembers())
		require.NoError(t, err)
		return response.GetClaimId()
	}
	blocks, err := cluster.source.GetBlocks(t.Context(), &bcrv1.GetBlocksRequest{FromHeight: 500, ThroughHeight: 500})
	require.NoError(t, err)
	var block ledger.Block
	require.NoError(t, block.Decode(blocks.GetBlocks()[0]))
	offset := uint32(len(block.Events) - eventCount)
	submitPart(claim.Bound{}, offset+3000, offset+3000)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	settled, err := cluster.registry.WaitForSettlement(ctx, submitPart(claim.Bound{Height: 500, LogIndex: offset + 3000}, offset+6000, offset+6001))
	require.NoError(t, err)
	require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, settled.GetStatus())

	cluster.startKeeper(cluster.useIndex)
	cluster.waitUntilSwept(lastHeight)
	for index, isLiquidated := range map[int64]bool{0: true, 6000: true, eventCount - 1: true, eventCount: false} {
		response, err := cluster.registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: getWallet(index).Hex(), Policy: &bcrv1.Policy{Filter: definition.Filter.ToProto()}})
		require.NoError(t, err)
		require.Equal(t, isLiquidated, response.GetVerdict().GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, "wallet %d", index)
		require.Empty(t, response.GetVerdict().GetGaps())
	}
}

func TestLoweredFirstHeightIsClaimed(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 3)...)
	cluster.startKeeper()
	cluster.addSeries("book", nil, firstTerm)
	cluster.waitUntilSwept(lastHeight)
	cluster.addSeries("book", new(uint64), firstTerm)
	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{lastHeight, lastHeight, 0}, {0, lastHeight - 1, 3}}, cluster.listClaims())
}

func TestRangeOfARefutedClaimIsClaimedAgain(t *testing.T) {
	cluster := startCluster(t, shortInterval, newEvents(10, 1)...)
	definition := cluster.addSeries("book", new(uint64), firstTerm)
	require.NoError(t, cluster.Watchers[0].Pause())
	scope := claim.Scope{SourceID: cluster.Genesis.Source.ID, ThroughHeight: cluster.getRegistry().GetCheckpoint().GetHeight(), Filter: definition.Filter}
	falseClaim, err := client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, cluster.Cluster)).SubmitClaim(t.Context(),
		claim.Claim{Scope: scope, Bond: bond, WindowMs: definition.WindowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	require.NoError(t, err)
	cluster.startKeeper().waitForMetric("bcr_keeper_sealed_claims_total", 1)

	require.NoError(t, cluster.Watchers[0].Resume())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	settled, err := cluster.registry.WaitForSettlement(ctx, falseClaim.GetClaimId())
	require.NoError(t, err)
	require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, settled.GetStatus())
	cluster.waitForNewBlocks(1)
}

func TestRetiredSeriesGetsNoFurtherClaim(t *testing.T) {
	cluster := startCluster(t, shortInterval)
	running := cluster.startKeeper()
	running.waitForReadiness(http.StatusServiceUnavailable, "no active series")
	cluster.addSeries("old", nil, firstTerm)
	cluster.waitForNewBlocks(1)
	_, err := cluster.admin.RetireSeries(t.Context(), &bcrv1.RetireSeriesRequest{Name: "old"})
	require.NoError(t, err)
	cluster.addSeries("new", nil, secondTerm)

	cluster.waitForNewBlocks(3)
	running.waitForReadiness(http.StatusOK, "")
	running.waitForMetric(`bcr_keeper_gap_blocks{series="new"}`, 0)
	_, page := running.getPage(t, "/metrics")
	require.NotContains(t, page, `series="old"`)
}

func TestRetiredSeriesRegainsItsLostCoverageAndNoMore(t *testing.T) {
	cluster := startCluster(t, shortInterval, newEvents(10, 1)...)
	definition := cluster.addSeries("history", new(uint64), firstTerm)
	require.NoError(t, cluster.Watchers[0].Pause())
	scope := claim.Scope{SourceID: cluster.Genesis.Source.ID, ThroughHeight: cluster.getRegistry().GetCheckpoint().GetHeight(), Filter: definition.Filter}
	_, err := client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, cluster.Cluster)).SubmitClaim(t.Context(),
		claim.Claim{Scope: scope, Bond: bond, WindowMs: definition.WindowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	require.NoError(t, err)
	_, err = cluster.admin.RetireSeries(t.Context(), &bcrv1.RetireSeriesRequest{Name: "history"})
	require.NoError(t, err)
	running := cluster.startKeeper()

	require.NoError(t, cluster.Watchers[0].Resume())
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		listed, err := cluster.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		require.NoError(collect, err)
		require.Equal(collect, scope.ThroughHeight, listed.GetSeries()[0].GetSweptHeight())
	}, waitTimeout, 20*time.Millisecond)
	cluster.addSeries("new", nil, firstTerm)
	cluster.waitForNewBlocks(3)
	running.waitForReadiness(http.StatusOK, "")
	listed, err := cluster.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
	require.NoError(t, err)
	require.Equal(t, scope.ThroughHeight, listed.GetSeries()[0].GetTipHeight())
	require.Empty(t, listed.GetSeries()[0].GetGaps())
}

func TestKeeperWithoutFundsResumesAfterATransfer(t *testing.T) {
	cluster := startCluster(t, staticInterval)
	cluster.addSeries("tail", nil, firstTerm)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	running := cluster.startKeeper(func(config *keeper.Config) { config.Key = key })
	running.waitForReadiness(http.StatusServiceUnavailable, "needs a bond of 1000")

	_, err = client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, cluster.Cluster)).Transfer(t.Context(), crypto.PubkeyToAddress(key.PublicKey), 2*bond)
	require.NoError(t, err)
	cluster.waitUntilSwept(lastHeight)
	running.waitForReadiness(http.StatusOK, "")
}

func TestKeeperResumesAfterAnOutageOfTheRegistry(t *testing.T) {
	cluster := startCluster(t, shortInterval)
	cluster.addSeries("tail", nil, firstTerm)
	running := cluster.startKeeper(func(config *keeper.Config) {
		var err error
		config.Registry, err = client.New(client.Config{ReplicaURLs: cluster.ListClientURLs(), RetryTimeout: pollInterval})
		require.NoError(t, err)
	})
	cluster.waitForNewBlocks(1)
	cluster.GetReplica(1).Kill()
	running.waitForReadiness(http.StatusServiceUnavailable, "registry: ")

	require.NoError(t, cluster.GetReplica(1).Start())
	cluster.waitForNewBlocks(3)
	running.waitForReadiness(http.StatusOK, "")
}

func TestEmptyIndexOnlySlowsTheKeeper(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 3)...)
	cluster.addSeries("book", new(uint64), firstTerm)
	reader, err := index.OpenReader(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	running := cluster.startKeeper(func(config *keeper.Config) { config.Index = reader })

	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, lastHeight, 3}}, cluster.listClaims())
	running.waitForMetric("bcr_keeper_index_failures_total", 1)
}

// otherEpochRegistry reports the checkpoint of another attestor epoch, as a read before an unfreeze does.
type otherEpochRegistry struct {
	bcrv1connect.RegistryServiceClient
}

func (r otherEpochRegistry) ListSeries(ctx context.Context, request *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	response, err := r.RegistryServiceClient.ListSeries(ctx, request)
	if err == nil {
		response.Checkpoint.AttestorEpoch++
	}
	return response, err
}

func TestClaimCountedInAnotherAttestorEpochIsNotSealed(t *testing.T) {
	cluster := startCluster(t, staticInterval)
	cluster.addSeries("tail", nil, firstTerm)
	running := cluster.startKeeper(func(config *keeper.Config) { config.Registry = otherEpochRegistry{cluster.registry} })
	running.waitForReadiness(http.StatusServiceUnavailable, "attestor_epoch")
	require.Empty(t, cluster.listClaims())
}

// faultySource has one of the faults of TestFaultySourceCostsNoBond.
type faultySource struct {
	bcrv1connect.SourceServiceClient
	fault string
}

func (s faultySource) GetBlocks(ctx context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if s.fault == "unavailable" {
		return nil, apierror.New(apierror.Unavailable, "connection refused")
	}
	response, err := s.SourceServiceClient.GetBlocks(ctx, request)
	for i, packed := range response.GetBlocks() {
		var block ledger.Block
		if s.fault == "event omitted from a block" && block.Decode(packed) == nil {
			block.Events = slices.DeleteFunc(block.Events, func(event ledger.Event) bool { return event.Contract == firstTerm.Contract })
			response.Blocks[i] = block.AppendPacked(nil)
		}
	}
	return response, err
}

func (s faultySource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	statement, err := claim.FromProto(request.GetClaim())
	if err != nil {
		return nil, err
	}
	switch s.fault {
	case "no response":
		<-ctx.Done()
	case "member omitted", "member omitted but counted":
		statement.ThroughHeight = 10
	}
	response, err := s.SourceServiceClient.PrepareClaim(ctx, &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto()})
	if err != nil {
		return nil, err
	}
	switch response.Claim.Scope.ThroughHeight = lastHeight; s.fault {
	case "member omitted but counted":
		response.Claim.MemberCount++
	case "invalid proof":
		response.ProvenMembers[len(response.ProvenMembers)-1] ^= 1
	}
	return response, nil
}

func TestFaultySourceCostsNoBond(t *testing.T) {
	for _, fault := range []string{"unavailable", "no response", "event omitted from a block", "member omitted", "member omitted but counted", "invalid proof"} {
		t.Run(fault, func(t *testing.T) {
			cluster := startCluster(t, staticInterval, slices.Concat(newEvents(10, 1), newEvents(20, 1))...)
			cluster.addSeries("book", new(uint64), firstTerm)
			sources := []bcrv1connect.SourceServiceClient{faultySource{cluster.source, fault}, cluster.source}
			misled := cluster.startKeeper(func(config *keeper.Config) { config.Sources = sources[:1] })
			misled.waitForReadiness(http.StatusServiceUnavailable, "tail of series 1")
			misled.waitForMetric("bcr_keeper_source_failures_total", 1)
			require.Empty(t, cluster.listClaims())

			cluster.startKeeper(func(config *keeper.Config) { config.Sources = sources })
			cluster.waitUntilSwept(lastHeight)
			require.Equal(t, []claimSummary{{0, lastHeight, 2}}, cluster.listClaims())
		})
	}
}

// unfrozenRegistry reports an unfreeze to attestor epoch 2.
type unfrozenRegistry struct {
	bcrv1connect.RegistryServiceClient
}

func (r unfrozenRegistry) ListSeries(ctx context.Context, request *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	response, err := r.RegistryServiceClient.ListSeries(ctx, request)
	if err == nil {
		response.UnfreezeEpoch = 2
	}
	return response, err
}

// revokedIndex is of a chain of attestor epoch 1 without events.
type revokedIndex struct{}

func (revokedIndex) CountEvents(_ context.Context, _ []claim.Scope, results []index.CountResult) {
	results[0] = index.CountResult{AttestorEpoch: 1}
}

func (revokedIndex) ListHeights(context.Context, claim.Scope, index.Limit) ([]index.HeightCount, error) {
	return nil, nil
}

func TestIndexOfARevokedChainIsNotUsed(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 3)...)
	cluster.addSeries("book", new(uint64), firstTerm)
	cluster.startKeeper(func(config *keeper.Config) {
		config.Registry, config.Index = unfrozenRegistry{cluster.registry}, revokedIndex{}
	})
	cluster.waitUntilSwept(lastHeight)
	require.Equal(t, []claimSummary{{0, lastHeight, 3}}, cluster.listClaims())
}
