package client_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// borrowerFixture is a funded account on a growing chain.
type borrowerFixture struct {
	*devnet.Cluster
	registry *client.Client
	account  *client.Account
	source   bcrv1connect.SourceServiceClient
	filter   *claim.Filter
}

func startBorrowerFixture(t *testing.T, keeperCount int) borrowerFixture {
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, KeeperCount: keeperCount, SourceArgs: []string{"--blocks=100", "--block-interval=100ms"}})
	registry := devnettest.NewClient(t, cluster)
	sources, sourcesErr := client.NewSources([]string{cluster.SourceURL}, "")
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, cmp.Or(sourcesErr, policyErr))
	return borrowerFixture{cluster, registry, client.NewAccount(registry, devnettest.LoadFundedKey(t, cluster)), sources[0], builtin.Filter}
}

// claimHistory returns the first and last height of each new claim.
func (f borrowerFixture) claimHistory(t *testing.T, source bcrv1connect.SourceServiceClient, history client.History) (bounds []uint64) {
	seals, err := f.account.ClaimHistory(t.Context(), source, history)
	require.NoError(t, err)
	for _, seal := range seals {
		response, err := f.registry.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: seal.GetClaimId()})
		require.NoError(t, err)
		scope := response.GetClaim().GetClaim().GetScope()
		bounds = append(bounds, scope.GetFromHeight(), scope.GetThroughHeight())
	}
	return bounds
}

// waitForHead returns the checkpoint's height once it is at least minHeight.
func (f borrowerFixture) waitForHead(t *testing.T, minHeight uint64) (height uint64) {
	require.Eventually(t, func() bool {
		state, _ := f.registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
		height = state.GetCheckpoint().GetHeight()
		return height >= minHeight
	}, 2*time.Minute, 20*time.Millisecond)
	return height
}

// waitForFinalSeries has the replica record a head for max_lag, and returns a height at or above it once the series is final there.
func (f borrowerFixture) waitForFinalSeries(t *testing.T) uint64 {
	_, err := f.registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: common.Address{1}.Hex(), Policy: &bcrv1.Policy{Builtin: policy.NeverLiquidated}})
	require.NoError(t, err)
	observedHeight := f.waitForHead(t, 0) // The replica has recorded a head of at most this height.
	require.Eventually(t, func() bool {
		listed, err := f.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		return err == nil && listed.GetSeries()[0].GetFinalHeight() >= observedHeight
	}, 2*time.Minute, 20*time.Millisecond)
	return observedHeight
}

// pauseKeeper pauses the only keeper for the rest of the test, and returns a checkpoint's height above the series' tip.
func (f borrowerFixture) pauseKeeper(t *testing.T) (headHeight uint64) {
	keeper := f.ListDaemons()[slices.IndexFunc(f.ListDaemons(), func(daemon *devnet.Process) bool { return daemon.Name == "keeper-1" })]
	require.NoError(t, keeper.Pause())
	t.Cleanup(func() { require.NoError(t, keeper.Resume()) })
	return f.waitForHead(t, f.waitForHead(t, f.waitForHead(t, 0)+1)+1)
}

// fragmentHistory gives wallet eventCount events at middleHeight, and claims that block and those two before and after it. It
// returns the history from middleHeight-3 through middleHeight+3.
func (f borrowerFixture) fragmentHistory(t *testing.T, wallet common.Address, eventCount int) (_ client.History, middleHeight uint64) {
	terms := f.filter.Terms()
	event := ledgertest.NewEvent(terms[slices.IndexFunc(terms, func(term claim.Term) bool { return term.Slot < claim.Data0 })], wallet)
	middleHeight, err := f.AddEvents(t.Context(), slices.Repeat([]simulated.ExtraEvent{{Contract: event.Contract, Topics: event.Topics}}, eventCount)...)
	require.NoError(t, err)
	f.waitForHead(t, middleHeight+3)
	for _, height := range []uint64{middleHeight - 2, middleHeight, middleHeight + 2} {
		f.claimHistory(t, f.source, client.History{Wallet: wallet, Filter: f.filter, FirstHeight: height, ThroughHeight: &height})
	}
	return client.History{Wallet: wallet, Filter: f.filter, FirstHeight: middleHeight - 3, ThroughHeight: new(middleHeight + 3)}, middleHeight
}

func TestClaimHistoryMergesGaps(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 0)

	t.Run("into one claim with the events between them", func(t *testing.T) {
		history, middle := f.fragmentHistory(t, common.Address{1}, 1)
		seals, err := f.account.ClaimHistory(t.Context(), omittingSource{}, history)
		require.ErrorContains(t, err, "which the registry already holds")
		require.Empty(t, seals)
		require.Equal(t, []uint64{middle - 3, middle + 3}, f.claimHistory(t, f.source, history))
	})

	t.Run("except across events that raise the bond by more", func(t *testing.T) {
		history, middle := f.fragmentHistory(t, common.Address{2}, 500)
		require.Equal(t, []uint64{middle - 3, middle - 1, middle + 1, middle + 3}, f.claimHistory(t, f.source, history))
	})

	t.Run("except across events that would make an empty claim false", func(t *testing.T) {
		history, middle := f.fragmentHistory(t, common.Address{3}, 1)
		history.MayOmitProvenEvents = true
		require.Equal(t, []uint64{middle - 3, middle - 1, middle + 1, middle + 3}, f.claimHistory(t, omittingSource{}, history))
	})
}

func TestClaimHistoryLeavesTheNewestBlocksToASeriesWithinMaxLag(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 1)
	history := client.History{Wallet: common.Address{1}, Filter: f.filter, MaxLagMs: 3_600_000}
	observedHeight := f.waitForFinalSeries(t)
	headHeight := f.pauseKeeper(t)

	bounds := f.claimHistory(t, f.source, history)
	require.Len(t, bounds, 2)
	require.Less(t, bounds[1], observedHeight)
	require.Empty(t, f.claimHistory(t, f.source, history))

	overdue, otherBond := history, history
	overdue.MaxLagMs, otherBond.Bond = 1, 2_000_000 // That is above the bond of the series.
	for _, history := range []client.History{overdue, otherBond} {
		bounds = f.claimHistory(t, f.source, history)
		require.Len(t, bounds, 2)
		require.GreaterOrEqual(t, bounds[1], headHeight)
	}

	// A proven event above the series' final height must not change the last height.
	history.Wallet = common.Address{2}
	f.fragmentHistory(t, history.Wallet, 1)
	bounds = f.claimHistory(t, f.source, history)
	require.Len(t, bounds, 2)
	require.Less(t, bounds[1], observedHeight)
}

func TestClaimHistoryDefersTheBlocksAfterASeries(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 1)
	var series *bcrv1.Series
	require.Eventually(t, func() bool {
		listed, err := f.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		if err == nil {
			series = listed.GetSeries()[0]
		}
		return series.GetTipHeight() > series.GetDefinition().GetFirstHeight()
	}, 2*time.Minute, 20*time.Millisecond)
	headHeight := f.pauseKeeper(t)
	// Both claims stay open, and their checkpoints lie above the series' tip.
	firstRun := client.History{Filter: f.filter, WindowMs: 3_600_000}
	resumedRun := client.History{Filter: f.filter, ThroughHeight: &headHeight, DefersRenewal: true}

	t.Run("while the claim before the series is open", func(t *testing.T) {
		firstRun.Wallet, resumedRun.Wallet = common.Address{1}, common.Address{1}
		firstRun.ThroughHeight = new(series.GetTipHeight() - 1)
		f.claimHistory(t, f.source, firstRun)
		seals, err := f.account.ClaimHistory(t.Context(), f.source, resumedRun)
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
		require.Empty(t, seals)
	})

	t.Run("whose window exceeds max_age, but which the series continues", func(t *testing.T) {
		firstRun.Wallet, firstRun.ThroughHeight = common.Address{5}, new(series.GetDefinition().GetFirstHeight()-1)
		f.claimHistory(t, f.source, firstRun)
		limitedRun := resumedRun
		limitedRun.Wallet, limitedRun.MaxAgeMs = firstRun.Wallet, firstRun.WindowMs/2
		seals, err := f.account.ClaimHistory(t.Context(), f.source, limitedRun)
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
		require.Empty(t, seals)
	})

	t.Run("but not once a final claim has replaced such a claim", func(t *testing.T) {
		firstRun.Wallet, firstRun.ThroughHeight = common.Address{6}, new(series.GetDefinition().GetFirstHeight()-1)
		f.claimHistory(t, f.source, firstRun)
		replacement := client.History{Wallet: firstRun.Wallet, Filter: f.filter, ThroughHeight: firstRun.ThroughHeight, MaxAgeMs: firstRun.WindowMs / 2, IgnoresSeries: true}
		seals, err := f.account.ClaimHistory(t.Context(), f.source, replacement)
		require.NoError(t, err)
		_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
		require.NoError(t, err)
		limitedRun := resumedRun
		limitedRun.Wallet, limitedRun.MaxAgeMs = firstRun.Wallet, replacement.MaxAgeMs
		require.Len(t, f.claimHistory(t, f.source, limitedRun), 2)
	})

	t.Run("even if that claim starts below the first height", func(t *testing.T) {
		firstRun.Wallet, firstRun.ThroughHeight = common.Address{8}, new(series.GetDefinition().GetFirstHeight()-1)
		f.claimHistory(t, f.source, firstRun)
		replacement := client.History{
			Wallet: firstRun.Wallet, Filter: f.filter, FirstHeight: 2, ThroughHeight: firstRun.ThroughHeight, MaxAgeMs: firstRun.WindowMs / 2, IgnoresSeries: true,
		}
		seals, err := f.account.ClaimHistory(t.Context(), f.source, replacement)
		require.NoError(t, err)
		_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
		require.NoError(t, err)
		limitedRun := resumedRun
		limitedRun.Wallet, limitedRun.FirstHeight, limitedRun.MaxAgeMs = firstRun.Wallet, replacement.FirstHeight, replacement.MaxAgeMs
		require.Len(t, f.claimHistory(t, f.source, limitedRun), 2)
	})

	t.Run("but not for a claim that ends below the first height", func(t *testing.T) {
		firstRun.Wallet, firstRun.ThroughHeight = common.Address{9}, new(uint64(2))
		f.claimHistory(t, f.source, firstRun)
		laterRun := resumedRun
		laterRun.Wallet, laterRun.FirstHeight = firstRun.Wallet, series.GetDefinition().GetFirstHeight()
		require.Len(t, f.claimHistory(t, f.source, laterRun), 2)
	})

	t.Run("on both sides of a final claim", func(t *testing.T) {
		firstRun.Wallet, firstRun.ThroughHeight = common.Address{7}, new(series.GetDefinition().GetFirstHeight()-1)
		lastHeight := f.waitForHead(t, headHeight+3)
		f.claimHistory(t, f.source, firstRun)
		f.finalizeClaim(t, firstRun.Wallet, lastHeight-1, lastHeight-1)
		dividedRun := resumedRun
		dividedRun.Wallet, dividedRun.ThroughHeight = firstRun.Wallet, &lastHeight
		seals, err := f.account.ClaimHistory(t.Context(), f.source, dividedRun)
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
		require.Empty(t, seals)
	})

	t.Run("and after a final claim that follows it", func(t *testing.T) {
		firstRun.Wallet, resumedRun.Wallet = common.Address{3}, common.Address{3}
		lastBlock := client.History{Wallet: firstRun.Wallet, Filter: f.filter, FirstHeight: series.GetTipHeight(), ThroughHeight: new(headHeight - 1), IgnoresSeries: true}
		seals, err := f.account.ClaimHistory(t.Context(), f.source, lastBlock)
		require.NoError(t, err)
		_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
		require.NoError(t, err)
		firstRun.ThroughHeight = new(series.GetDefinition().GetFirstHeight() - 1)
		f.claimHistory(t, f.source, firstRun)
		_, err = f.account.ClaimHistory(t.Context(), f.source, resumedRun)
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
	})

	t.Run("and between an open claim and a series that begins later", func(t *testing.T) {
		firstRun.Wallet, resumedRun.Wallet = common.Address{4}, common.Address{4}
		firstRun.ThroughHeight = new(series.GetDefinition().GetFirstHeight() - 3)
		f.claimHistory(t, f.source, firstRun)
		seals, err := f.account.ClaimHistory(t.Context(), f.source, resumedRun)
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
		require.Empty(t, seals)
	})

	t.Run("but not the rest of a history that no series covers", func(t *testing.T) {
		firstRun.Wallet, resumedRun.Wallet = common.Address{2}, common.Address{2}
		firstRun.ThroughHeight, resumedRun.IgnoresSeries = new(uint64(2)), true
		f.claimHistory(t, f.source, firstRun)
		singleBlock := client.History{Wallet: firstRun.Wallet, Filter: f.filter, FirstHeight: 3, ThroughHeight: new(uint64(3))}
		seals, err := f.account.ClaimHistory(t.Context(), f.source, singleBlock)
		require.NoError(t, err)
		_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
		require.NoError(t, err)
		require.Equal(t, []uint64{4, headHeight}, f.claimHistory(t, f.source, resumedRun))
	})
}

func TestClaimHistoryLeavesTheNewestBlocksToASeriesIfTheyAreThe16thGap(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 1)
	history := client.History{Wallet: common.Address{1}, Filter: f.filter, MaxLagMs: 3_600_000}
	for height := uint64(1); height < 2*14; height += 2 {
		f.claimHistory(t, f.source, client.History{Wallet: history.Wallet, Filter: f.filter, FirstHeight: height, ThroughHeight: &height})
	}
	observedHeight := f.waitForFinalSeries(t)
	f.pauseKeeper(t)

	bounds := f.claimHistory(t, f.source, history)
	require.Len(t, bounds, 2)
	require.Less(t, bounds[1], observedHeight)
}

func TestClaimHistoryDefersNoRenewalForAClaimThatIsTooLate(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 0)
	const hourMs = 3_600_000
	firstHeight := f.waitForHead(t, 1)
	history := client.History{Wallet: common.Address{1}, Filter: f.filter, WindowMs: 6 * hourMs, ThroughHeight: &firstHeight, MaxAgeMs: 4 * hourMs}
	f.claimHistory(t, f.source, history)
	headHeight := f.waitForHead(t, firstHeight+1)
	timely := client.History{Wallet: history.Wallet, Filter: f.filter, ThroughHeight: &headHeight, MaxAgeMs: 8 * hourMs, DefersRenewal: true}
	_, err := f.account.ClaimHistory(t.Context(), f.source, timely)
	require.ErrorIs(t, err, client.ErrRenewalDeferred)

	history.WindowMs = 0
	seals, err := f.account.ClaimHistory(t.Context(), f.source, history)
	require.NoError(t, err)
	_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
	require.NoError(t, err)
	history.ThroughHeight, history.DefersRenewal = &headHeight, true
	require.Equal(t, []uint64{firstHeight + 1, headHeight}, f.claimHistory(t, f.source, history))
}

// finalizeClaim claims fromHeight to throughHeight of wallet, and waits until that claim is final.
func (f borrowerFixture) finalizeClaim(t *testing.T, wallet common.Address, fromHeight, throughHeight uint64) {
	seals, err := f.account.ClaimHistory(t.Context(), f.source, client.History{Wallet: wallet, Filter: f.filter, FirstHeight: fromHeight, ThroughHeight: &throughHeight})
	require.NoError(t, err)
	_, err = f.registry.WaitForSettlement(t.Context(), seals[0].GetClaimId())
	require.NoError(t, err)
}

func TestClaimHistoryDefersTheGapsBetweenLaterFinalClaims(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 0)
	f.waitForHead(t, 20)
	sealOpenClaim := func(t *testing.T, wallet common.Address, fromHeight, throughHeight uint64) {
		f.claimHistory(t, f.source, client.History{Wallet: wallet, Filter: f.filter, FirstHeight: fromHeight, ThroughHeight: &throughHeight, WindowMs: 3_600_000})
	}
	resumeRun := func(t *testing.T, wallet common.Address, throughHeight uint64) []*bcrv1.SubmitClaimResponse {
		seals, err := f.account.ClaimHistory(t.Context(), f.source, client.History{Wallet: wallet, Filter: f.filter, ThroughHeight: &throughHeight, DefersRenewal: true})
		require.ErrorIs(t, err, client.ErrRenewalDeferred)
		return seals
	}

	t.Run("whether or not one ends at the last height", func(t *testing.T) {
		wallet := common.Address{1}
		sealOpenClaim(t, wallet, 0, 10)
		f.finalizeClaim(t, wallet, 13, 13)
		f.finalizeClaim(t, wallet, 16, 16)
		require.Empty(t, resumeRun(t, wallet, 16))
		require.Empty(t, resumeRun(t, wallet, 20))
	})

	t.Run("but not the gaps of older history", func(t *testing.T) {
		wallet := common.Address{3}
		sealOpenClaim(t, wallet, 0, 5)
		for _, height := range []uint64{6, 10, 15} {
			f.finalizeClaim(t, wallet, height, height)
		}
		history := client.History{Wallet: wallet, Filter: f.filter, ThroughHeight: new(uint64(20)), DefersRenewal: true}
		require.Equal(t, []uint64{7, 20}, f.claimHistory(t, f.source, history))
	})

	t.Run("but not a gap before another open claim", func(t *testing.T) {
		wallet := common.Address{2}
		sealOpenClaim(t, wallet, 0, 5)
		sealOpenClaim(t, wallet, 10, 15)
		seals := resumeRun(t, wallet, 20)
		require.Len(t, seals, 1)
		response, err := f.registry.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: seals[0].GetClaimId()})
		require.NoError(t, err)
		require.EqualValues(t, 9, response.GetClaim().GetClaim().GetScope().GetThroughHeight())
	})
}

func TestClaimHistoryCoversTheMergedGapsAroundAnOpenClaim(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 0)
	f.waitForHead(t, 60)
	history := client.History{Wallet: common.Address{1}, Filter: f.filter, WindowMs: 3_600_000}
	for height := uint64(1); height < 2*18; height += 2 {
		history.FirstHeight, history.ThroughHeight = height, &height
		f.claimHistory(t, f.source, history)
	}
	history.FirstHeight, history.ThroughHeight = 0, new(uint64(60))
	require.Equal(t, []uint64{0, 60}, f.claimHistory(t, f.source, history))
}

func TestLateClaimBeforeAStalledSeriesIsReplaced(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 1)
	f.waitForFinalSeries(t)
	listed, err := f.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
	require.NoError(t, err)
	f.pauseKeeper(t)
	series := listed.GetSeries()[0].GetDefinition()
	history := client.History{Wallet: common.Address{1}, Filter: f.filter, WindowMs: 3_600_000, ThroughHeight: new(series.GetFirstHeight() - 1)}
	f.claimHistory(t, f.source, history)

	history.WindowMs, history.MaxAgeMs, history.DefersRenewal = 0, series.GetWindowMs()+2000, true
	time.Sleep(time.Duration(history.MaxAgeMs)*time.Millisecond + time.Second)
	history.ThroughHeight = new(f.waitForHead(t, 0))
	require.Equal(t, []uint64{0, *history.ThroughHeight}, f.claimHistory(t, f.source, history))
}

func TestRedundantOpenClaimDefersNoRenewal(t *testing.T) {
	t.Parallel()
	f := startBorrowerFixture(t, 0)
	wallet, finalHeight := common.Address{1}, f.waitForHead(t, 10)
	f.finalizeClaim(t, wallet, 0, finalHeight)
	require.Len(t, f.claimHistory(t, f.source, client.History{Wallet: wallet, Filter: f.filter, ThroughHeight: new(uint64(5)), WindowMs: 3_600_000}), 2)
	sealHeight := f.waitForHead(t, 0)
	f.waitForHead(t, sealHeight+1)
	f.finalizeClaim(t, wallet, 0, sealHeight+1)

	history := client.History{Wallet: wallet, Filter: f.filter, ThroughHeight: new(f.waitForHead(t, sealHeight+2)), DefersRenewal: true}
	require.Equal(t, []uint64{sealHeight + 2, *history.ThroughHeight}, f.claimHistory(t, f.source, history))
}
