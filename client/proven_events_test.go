package client_test

import (
	"cmp"
	"context"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// partialSource proves only the events from fromHeight through throughHeight, whatever the requested range.
type partialSource struct {
	bcrv1connect.SourceServiceClient
	fromHeight, throughHeight uint64
}

func (s partialSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	narrowed := proto.CloneOf(request)
	narrowed.Claim.Scope.FromHeight, narrowed.Claim.Scope.ThroughHeight = s.fromHeight, s.throughHeight
	response, err := s.SourceServiceClient.PrepareClaim(ctx, narrowed)
	if err == nil {
		response.Claim.Scope = request.GetClaim().GetScope()
	}
	return response, err
}

func TestClaimHistoryChecksEveryMemberOfAnEarlierClaim(t *testing.T) {
	t.Parallel()
	config := devnet.Config{ReplicaCount: 1, SourceDirectory: t.TempDir()}
	cluster := devnettest.Start(t, config)
	registry := devnettest.NewClient(t, cluster)
	account := client.NewAccount(registry, devnettest.LoadFundedKey(t, cluster))
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin("repayments")
	chain, chainErr := simulated.Load(config.SourceDirectory)
	state, stateErr := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(t, cmp.Or(sourcesErr, policyErr, chainErr, stateErr))
	headHeight := state.GetCheckpoint().GetHeight()
	history := client.History{Wallet: chain.Wallet(0), Filter: builtin.Filter, Bond: 10_000, ThroughHeight: &headHeight}
	_, err := account.ClaimHistory(t.Context(), sources[0], history)
	require.NoError(t, err)

	history.Bond++
	required := policy.Policy{Filter: builtin.Filter, MinBond: history.Bond}.ToProtoAtHeight(headHeight)
	held, heldErr := registry.GetFullHistory(t.Context(), &bcrv1.GetHistoryRequest{Wallet: history.Wallet.Hex(), Policy: required})
	gaps, gapsErr := registry.GetGaps(t.Context(), &bcrv1.GetGapsRequest{Wallet: history.Wallet.Hex(), Policy: required})
	require.NoError(t, cmp.Or(heldErr, gapsErr))
	getHeight := func(index int) uint64 { return held.GetEvents()[index].GetEvent().GetPosition().GetHeight() }
	lastHeight := getHeight(len(held.GetEvents()) - 1)
	withoutFirst, withoutLast := partialSource{sources[0], getHeight(0) + 1, headHeight}, partialSource{sources[0], getHeight(0), lastHeight - 1}
	for _, source := range []partialSource{withoutFirst, withoutLast} {
		seals, err := account.ClaimHistory(t.Context(), source, history)
		require.ErrorContains(t, err, "which the registry already holds")
		require.Empty(t, seals)
	}
	require.Len(t, gaps.GetProvenPositions(), 64)
	require.Equal(t, getHeight(0), gaps.GetProvenPositions()[0].GetHeight())
	require.Less(t, gaps.GetProvenPositions()[63].GetHeight(), lastHeight)

	seals, err := account.ClaimHistory(t.Context(), client.NewSourceSet(withoutLast, sources[0]), history)
	require.NoError(t, err, "the second source is complete")
	require.Len(t, seals, 1)
}

// delayedSource omits every member, and answers after beforeResponse has returned.
type delayedSource struct {
	omittingSource
	beforeResponse func()
}

func (s delayedSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	s.beforeResponse()
	return s.omittingSource.PrepareClaim(ctx, request)
}

// newAccountThatMustNotSubmit fails t at any claim that it sends. Whoever sees a signed claim can have it sealed, so a refusal by the
// registry would come too late.
func newAccountThatMustNotSubmit(t *testing.T, cluster *devnet.Cluster) *client.Account {
	forbidSubmissions := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			assert.IsNotType(t, &bcrv1.SubmitClaimRequest{}, request.Any())
			return next(ctx, request)
		}
	})
	registry := newClient(t, client.Config{ReplicaURLs: cluster.ListClientURLs(), Interceptors: []connect.Interceptor{forbidSubmissions}})
	return client.NewAccount(registry, devnettest.LoadFundedKey(t, cluster))
}

func TestClaimHistoryChecksAnEventProvenDuringTheSourceCall(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1})
	account := newAccountThatMustNotSubmit(t, cluster)
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, cmp.Or(sourcesErr, policyErr))
	otherKey, err := crypto.GenerateKey()
	require.NoError(t, err)
	otherAccount := client.NewAccount(devnettest.NewClient(t, cluster), otherKey)
	_, err = account.Transfer(t.Context(), otherAccount.Address(), 10)
	require.NoError(t, err)
	source := delayedSource{beforeResponse: sync.OnceFunc(func() {
		_, err := otherAccount.ClaimHistory(t.Context(), sources[0], client.History{Wallet: liquidatedWallet, Filter: builtin.Filter, Bond: 10})
		assert.NoError(t, err)
	})}
	seals, err := account.ClaimHistory(t.Context(), source, client.History{Wallet: liquidatedWallet, Filter: builtin.Filter, Bond: 20})
	require.ErrorContains(t, err, "which the registry already holds")
	require.Empty(t, seals)
}

// emptyRootSource proves every member, but returns the count and the root of a claim without members.
type emptyRootSource struct {
	bcrv1connect.SourceServiceClient
}

func (s emptyRootSource) PrepareClaim(ctx context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	response, err := s.SourceServiceClient.PrepareClaim(ctx, request)
	if err == nil {
		response.Claim.MemberCount, response.Claim.MembersRoot = 0, claim.EmptyMembersRoot.Hex()
	}
	return response, err
}

func TestClaimHistorySignsNoRootThatOmitsAProvenEvent(t *testing.T) {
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
	_, err = newAccountThatMustNotSubmit(t, cluster).ClaimHistory(t.Context(), emptyRootSource{sources[0]}, history)
	require.ErrorContains(t, err, "the claim was not signed")
	seals, err := account.ClaimHistory(t.Context(), client.NewSourceSet(emptyRootSource{sources[0]}, sources[0]), history)
	require.NoError(t, err, "the second source is honest")
	require.Len(t, seals, 1)
}
