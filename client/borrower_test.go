package client_test

import (
	"cmp"
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// splittingSource ends each claim at its first height, and raises its bond.
type splittingSource struct {
	bcrv1connect.SourceServiceClient
	memberCount uint32
}

func (s splittingSource) PrepareClaim(_ context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	prepared := request.GetClaim()
	prepared.Scope.ThroughHeight, prepared.MemberCount, prepared.Bond = prepared.GetScope().GetFromHeight(), s.memberCount, 1e9
	return &bcrv1.PrepareClaimResponse{Claim: prepared}, nil
}

func (*fakeReplica) SubmitClaim(_ context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	return &bcrv1.SubmitClaimResponse{BurnIfRefuted: request.GetClaim().GetBond() / 2}, nil
}

func claimThreeBlocks(t *testing.T, source bcrv1connect.SourceServiceClient) ([]*bcrv1.SubmitClaimResponse, error) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}}})
	require.NoError(t, err)
	account := client.NewAccount(newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, &fakeReplica{})}}), key)
	return account.ClaimScope(t.Context(), source, claim.Scope{SourceID: common.Hash{1}, ThroughHeight: 2, Filter: filter}, 10, 1000)
}

func TestClaimScopeFollowsNecessarySplitsWithItsOwnBond(t *testing.T) {
	seals, err := claimThreeBlocks(t, splittingSource{memberCount: 5001})
	require.NoError(t, err)
	require.Len(t, seals, 3)
	require.EqualValues(t, 5, seals[0].GetBurnIfRefuted())
}

func TestClaimScopeStopsAtANeedlessSplit(t *testing.T) {
	seals, err := claimThreeBlocks(t, splittingSource{memberCount: 5000})
	require.ErrorContains(t, err, "without need")
	require.Len(t, seals, 1)
}

// busySource refuses every other call.
type busySource struct {
	splittingSource
	reason    apierror.Reason
	callCount int
}

func (s *busySource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	if s.callCount++; s.callCount%2 == 1 {
		return nil, apierror.New(s.reason, "busy")
	}
	return s.splittingSource.PrepareClaim(ctx, request)
}

func TestClaimScopeRetriesASourceThatIsOverloadedOrBehind(t *testing.T) {
	for _, reason := range []apierror.Reason{apierror.Overloaded, apierror.HeadersMissing, apierror.RangeNotCovered} {
		seals, err := claimThreeBlocks(t, &busySource{splittingSource: splittingSource{memberCount: 5001}, reason: reason})
		require.NoError(t, err)
		require.Len(t, seals, 3)
	}
}

// omittingSource leaves out every member.
type omittingSource struct {
	bcrv1connect.SourceServiceClient
}

func (omittingSource) PrepareClaim(_ context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	request.Claim.MembersRoot = claim.EmptyMembersRoot.Hex()
	return &bcrv1.PrepareClaimResponse{Claim: request.GetClaim()}, nil
}

func TestClaimHistorySignsNoClaimThatOmitsAProvenEvent(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1})
	account := client.NewAccount(devnettest.NewClient(t, cluster), devnettest.LoadFundedKey(t, cluster))
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, cmp.Or(sourcesErr, policyErr))
	history := client.History{Wallet: liquidatedWallet, Filter: builtin.Filter, Bond: 10}
	_, err := account.ClaimHistory(t.Context(), sources[0], history)
	require.NoError(t, err)

	history.Bond = 20
	seals, err := account.ClaimHistory(t.Context(), omittingSource{}, history)
	require.ErrorContains(t, err, "which the registry already holds")
	require.Empty(t, seals)
	seals, err = account.ClaimHistory(t.Context(), sources[0], history)
	require.NoError(t, err)
	require.Len(t, seals, 1)
}
