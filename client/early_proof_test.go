package client_test

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// earlyProofFixture records the steps of one account's claims, which run one at a time.
type earlyProofFixture struct {
	account *client.Account
	source  bcrv1connect.SourceServiceClient
	history client.History
	// editPlan, unless nil, changes each plan.
	editPlan    func(*bcrv1.PlanClaimsResponse)
	steps       []string
	walletCount byte
}

const proveStep, planStep, checkStep, submitStep = "PrepareClaim", "PlanClaims", "ListRequiredMembers", "SubmitClaim"

func (f *earlyProofFixture) recordSteps(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if method := path.Base(request.Spec().Procedure); slices.Contains([]string{planStep, checkStep, submitStep}, method) {
			f.steps = append(f.steps, method)
		}
		response, err := next(ctx, request)
		if err == nil && f.editPlan != nil {
			if plan, isPlan := response.Any().(*bcrv1.PlanClaimsResponse); isPlan {
				f.editPlan(plan)
			}
		}
		return response, err
	}
}

// claimWallet returns the steps of the call, without consecutive retries.
func (f *earlyProofFixture) claimWallet(t *testing.T, source bcrv1connect.SourceServiceClient, wallet common.Address) (steps []string, _ error) {
	f.steps, f.history.Wallet = nil, wallet
	_, err := f.account.ClaimHistory(t.Context(), interceptedSource{source, func() error {
		f.steps = append(f.steps, proveStep)
		return nil
	}}, f.history)
	return slices.Compact(f.steps), err
}

func (f *earlyProofFixture) claimNewWallet(t *testing.T) (steps []string) {
	f.walletCount++
	steps, err := f.claimWallet(t, f.source, common.Address{1, f.walletCount})
	require.NoError(t, err)
	return steps
}

// claimUntilProofIsEarly ends with a claim that needs only two calls of the registry.
func (f *earlyProofFixture) claimUntilProofIsEarly(t *testing.T) {
	const maxClaimCount = 20
	for range maxClaimCount {
		steps := f.claimNewWallet(t)
		if steps[0] == proveStep {
			require.Equal(t, []string{proveStep, planStep, submitStep}, steps)
			return
		}
		require.Equal(t, []string{planStep, proveStep, checkStep, submitStep}, steps)
	}
	require.FailNow(t, "no proof preceded its plan")
}

func TestProofBeforeThePlan(t *testing.T) {
	t.Parallel()
	cluster, f := devnettest.Start(t, devnet.Config{ReplicaCount: 1}), new(earlyProofFixture)
	registry := newClient(t, client.Config{ReplicaURLs: cluster.ListClientURLs(), Interceptors: []connect.Interceptor{connect.UnaryInterceptorFunc(f.recordSteps)}})
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	state, stateErr := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	otherKey, keyErr := crypto.GenerateKey()
	require.NoError(t, cmp.Or(sourcesErr, policyErr, stateErr, keyErr))
	f.account, f.source = client.NewAccount(registry, devnettest.LoadFundedKey(t, cluster)), sources[0]
	f.history = client.History{Filter: builtin.Filter, Bond: 20, WindowMs: 3_600_000, ThroughHeight: new(state.GetCheckpoint().GetHeight())}

	t.Run("an event that is proven during the source's call prevents the signature", func(t *testing.T) {
		otherAccount := client.NewAccount(devnettest.NewClient(t, cluster), otherKey)
		_, err := f.account.Transfer(t.Context(), otherAccount.Address(), 10)
		require.NoError(t, err)
		f.claimUntilProofIsEarly(t)
		steps, err := f.claimWallet(t, delayedSource{beforeResponse: sync.OnceFunc(func() {
			_, err := otherAccount.ClaimHistory(t.Context(), f.source, client.History{Wallet: liquidatedWallet, Filter: builtin.Filter, Bond: 10})
			assert.NoError(t, err)
		})}, liquidatedWallet)
		require.ErrorContains(t, err, "which the registry already holds")
		require.Equal(t, proveStep, steps[0])
		require.NotContains(t, steps, submitStep)
	})
	t.Run("a covered wallet locks no second bond, and the next plan comes first", func(t *testing.T) {
		f.claimUntilProofIsEarly(t)
		steps, err := f.claimWallet(t, f.source, f.history.Wallet)
		require.NoError(t, err)
		require.Equal(t, []string{proveStep, planStep}, steps)
		require.Equal(t, planStep, f.claimNewWallet(t)[0])
	})
	for name, editPlan := range map[string]func(*bcrv1.PlanClaimsResponse){
		"another attestor epoch": func(plan *bcrv1.PlanClaimsResponse) { plan.Context.AttestorEpoch++ },
		"a shorter range":        func(plan *bcrv1.PlanClaimsResponse) { plan.Ranges[0].FromHeight++ },
		"no required members":    func(plan *bcrv1.PlanClaimsResponse) { plan.Ranges[0].RequiredMembers = nil },
	} {
		t.Run("a plan with "+name+" discards the proof", func(t *testing.T) {
			f.claimUntilProofIsEarly(t)
			f.editPlan = editPlan
			defer func() { f.editPlan = nil }()
			require.Equal(t, []string{proveStep, planStep, proveStep, checkStep, submitStep}, f.claimNewWallet(t))
		})
	}
}
