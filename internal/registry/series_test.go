package registry_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// newSeriesRegistry is newRegistry with sweepQuorum and a series from height 0.
func newSeriesRegistry(t testing.TB, edits ...func(*registry.Config)) *registrytest.Registry {
	state := newRegistry(t, append(edits, enableSweepQuorum)...)
	state.AddSeries(0)
	return state
}

func getCoverage(t testing.TB, state *registrytest.Registry) registry.SeriesCoverage {
	coverages, err := state.View().ListSeriesCoverage()
	require.NoError(t, err)
	return coverages[0]
}

// requireRanges compares the first series with a text such as "final 0-9, open 12-20".
func requireRanges(t *testing.T, state *registrytest.Registry, expected string) {
	t.Helper()
	var texts []string
	for _, covered := range getCoverage(t, state).Ranges {
		texts = append(texts, fmt.Sprintf("%s %d-%d", []string{"open", "swept", "final"}[covered.Stage], covered.FromHeight, covered.ThroughHeight))
	}
	require.Equal(t, expected, strings.Join(texts, ", "))
}

func submitClaim(state *registrytest.Registry, statement *claim.Claim) registry.Result {
	return state.Apply(state.EncodeSeals(state.BuildSeal(statement)))
}

func reportSeriesSweep(state *registrytest.Registry, watcherIndexes ...int) {
	for _, watcherIndex := range watcherIndexes {
		watermark := newWatermark(state, watcherIndex)
		watermark.SeriesOnly = true
		state.MustApply(registry.EncodeWatermark(watermark))
	}
}

// findProvenEvent returns the latest proven event of wallet that matches term, or nil.
func findProvenEvent(t testing.TB, state *registrytest.Registry, wallet common.Address, term claim.Term) *registry.ProvenEvent {
	reader, err := state.View().NewWalletReader()
	require.NoError(t, err)
	defer reader.Close()
	reader.SelectWallet(wallet)
	proven, _, err := reader.FindEvent(registry.NewEventQuery(state.NewFilter(term)), 0)
	require.NoError(t, err)
	return proven
}

// newLiquidations returns one event for each of count derived wallets from firstIndex.
func newLiquidations(firstIndex, count int) []ledger.Event {
	events := make([]ledger.Event, count)
	for i := range events {
		events[i] = ledgertest.NewEvent(registrytest.Liquidation, registrytest.DeriveWallet(firstIndex+i))
	}
	return events
}

func TestSeriesWatermarkSweepsAndFinalizesOnlySeriesClaims(t *testing.T) {
	state := newSeriesRegistry(t)
	ordinary, first := state.Seal(state.NewClaim(0, 9)), state.Seal(state.NewSeriesClaim(0, 9))
	reportSeriesSweep(state, 0)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "open 0-9")
	require.Len(t, state.GetClaim(first.ID).GetLaggingWatchers(), 2)
	state.Seal(state.NewSeriesClaim(10, 20))
	reportSweep(state, 1)
	requireRanges(t, state, "swept 0-9, open 10-20")
	reportSeriesSweep(state, 0)
	state.AdvanceClock(windowMs - 1)
	requireRanges(t, state, "final 0-9, swept 10-20")
	state.AdvanceClock(1)
	requireRanges(t, state, "final 0-20")
	require.Equal(t, statusOpen, state.GetClaim(ordinary.ID).GetStatus())
	require.Equal(t, bond, state.GetBalance(borrower).GetEscrowed())
	page, err := state.View().ListClaims(registry.ClaimQuery{SeriesID: 1})
	require.NoError(t, err)
	require.Len(t, page.GetClaims(), 2)
	page, err = state.View().ListClaims(registry.ClaimQuery{ExcludeSeries: true})
	require.NoError(t, err)
	require.Len(t, page.GetClaims(), 1)
}

func TestThresholdZeroSweepsAClaimAfterThreeSeconds(t *testing.T) {
	state := newRegistry(t)
	statement := state.NewClaim(0, 9)
	statement.WindowMs = 60_000
	state.Seal(statement)
	for _, step := range []struct {
		creditMs uint64
		expected bool
	}{{2999, false}, {1, true}} {
		state.AdvanceClock(step.creditMs)
		sweptSequence, err := state.View().GetSweptSequence()
		require.NoError(t, err)
		require.Equal(t, step.expected, sweptSequence == 1)
	}
}

func TestRefusedSeriesClaimStoresNothing(t *testing.T) {
	state := newSeriesRegistry(t)
	state.Seal(state.NewSeriesClaim(0, 9))
	for name, edit := range map[string]func(*claim.Claim){
		"claimed range":    func(statement *claim.Claim) { statement.FromHeight = 0 },
		"after the tip":    func(statement *claim.Claim) { statement.FromHeight = 11 },
		"no checkpoint":    func(statement *claim.Claim) { statement.ThroughHeight = 19 },
		"stale checkpoint": func(statement *claim.Claim) { statement.ThroughHeight = 11 },
		"other bond":       func(statement *claim.Claim) { statement.Bond++ },
		"other window":     func(statement *claim.Claim) { statement.WindowMs++ },
		"other filter":     func(statement *claim.Claim) { statement.Filter = state.NewFilter(claim.Term{Slot: claim.Topic1}) },
	} {
		statement := state.NewSeriesClaim(10, 20)
		edit(statement)
		err := state.View().CheckSeriesMembers(state.BuildSeal(statement))
		require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), name)
		requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, statement))
		_, isStored, err := state.View().GetStoredResult(statement.ID())
		require.NoError(t, err)
		require.False(t, isStored, name)
	}
	require.Equal(t, bond, state.GetBalance(borrower).GetEscrowed())
	requireRanges(t, state, "open 0-9")
}

func TestSeriesIgnoresLaterLimits(t *testing.T) {
	state := newSeriesRegistry(t)
	state.MustApply(registry.EncodeLimits(claim.DefaultLimits()))
	require.Nil(t, submitClaim(state, state.NewSeriesClaim(0, 20)).Err)
}

func TestSubjectlessClaimWithoutSlotsIsNoCoverage(t *testing.T) {
	state := newSeriesRegistry(t)
	statement := state.NewSeriesClaim(0, 20)
	statement.Filter = statement.GetIndexFilter()
	seal := state.Seal(statement)
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	require.Equal(t, statusFinal, state.GetClaim(seal.ID).GetStatus())
	requireRanges(t, state, "")
}

func TestSeriesClaimIndexesTheWalletInEachSlotOfItsFilter(t *testing.T) {
	state := newRegistry(t)
	event := ledgertest.NewEvent(registrytest.Liquidation, registrytest.DeriveWallet(3))
	terms := slices.Repeat([]claim.Term{registrytest.Liquidation}, 4)
	for index := 1; index <= 2; index++ {
		event.Topics[index], terms[index].Slot = common.BytesToHash(registrytest.DeriveWallet(index).Bytes()), claim.Slot(index)
	}
	state.AddBlocks(1, append(newLiquidations(10, 20), event)...)
	definition, statement := state.NewSeriesDefinition(), state.NewSeriesClaim(21, 21)
	definition.Filter = state.NewFilter(terms[2], terms[3])
	state.MustApply(registry.EncodeAddSeries(definition))
	statement.Filter = definition.Filter
	seal := state.Seal(statement)
	require.Nil(t, findProvenEvent(t, state, registrytest.DeriveWallet(1), terms[1]))
	for index := 2; index <= 3; index++ {
		proven := findProvenEvent(t, state, registrytest.DeriveWallet(index), terms[index])
		require.Equal(t, ledger.Position{Height: 21, LogIndex: 20}, proven.Event.Position)
		require.Equal(t, seal.ID, proven.ClaimID)
	}
}

func TestLateEvidenceOpensAGapOnlyOnce(t *testing.T) {
	state := newSeriesRegistry(t)
	disproved := state.Seal(state.NewSeriesClaim(0, 11), firstEvent, secondEvent)
	state.Seal(state.NewSeriesClaim(12, 20))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	require.Nil(t, state.SubmitEvidence(disproved, firstEvent).Err)
	requireRanges(t, state, "final 12-20")
	require.Equal(t, firstEvent, findProvenEvent(t, state, borrower, registrytest.Liquidation).Event.Position)
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, state.NewSeriesClaim(0, 9)))
	state.Seal(state.NewSeriesClaim(0, 11))
	require.Nil(t, state.SubmitEvidence(disproved, secondEvent).Err)
	requireRanges(t, state, "open 0-11, final 12-20")
}

func TestDesignatedKeeperReplacesARefutedClaimBeforeItsAuthorCan(t *testing.T) {
	keeper := common.Address{0xee}
	state := newSeriesRegistry(t, func(config *registry.Config) {
		config.Genesis.Balances[keeper], config.Genesis.DesignatedAccounts.Keepers = supply, []common.Address{keeper}
	})
	require.Nil(t, state.Refute(state.Seal(state.NewSeriesClaim(0, 20), firstEvent), firstEvent).Err)
	state.AdvanceClock(4999)
	statement := state.NewSeriesClaim(0, 11)
	require.ErrorContains(t, submitClaim(state, statement).Err, "reserved")
	statement.Account = keeper
	state.Seal(statement)
	state.AdvanceClock(1)
	state.Seal(state.NewSeriesClaim(12, 20))
}

func TestFragmentedSeriesLetsAnyAccountFillGapsButNotExtend(t *testing.T) {
	state := newSeriesRegistry(t, func(config *registry.Config) { config.Genesis.DesignatedAccounts.Keepers = []common.Address{{0xee}} })
	state.Seal(state.NewSeriesClaim(0, 20))
	for range 31 {
		omitted := ledger.Position{Height: state.Chain.Head() + 1}
		state.AddBlocks(1, newLiquidations(0, 1)...)
		state.AddBlocks(1)
		refuted := state.Seal(state.NewSeriesClaim(omitted.Height, omitted.Height), omitted)
		state.Seal(state.NewSeriesClaim(omitted.Height+1, omitted.Height+1))
		state.Refute(refuted, omitted)
		state.AdvanceClock(5000)
		state.Seal(state.NewSeriesClaim(omitted.Height, omitted.Height))
	}
	state.AddBlocks(1)
	extension := state.NewSeriesClaim(state.Chain.Head(), state.Chain.Head())
	require.ErrorContains(t, submitClaim(state, extension).Err, "reserved")
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-82")
	state.Seal(extension)
}

func TestFullSeriesClaimMayEndAtAnyHeight(t *testing.T) {
	state := newSeriesRegistry(t)
	state.AddBlocks(3, newLiquidations(0, claim.MaxBlockMatches)...)
	requireRefusal(t, apierror.TooManyMembers, submitClaim(state, state.NewSeriesClaim(0, 22)))
	state.Seal(state.NewSeriesClaim(0, 21))
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, state.NewSeriesClaim(22, 22)))
	state.Seal(state.NewSeriesClaim(22, 23))
}

func TestBlockThatFitsOneClaimNeedsNoSplit(t *testing.T) {
	state := newSeriesRegistry(t)
	state.AddBlocks(1, newLiquidations(0, claim.MaxBlockMatches+1)...)
	state.Seal(state.NewSeriesClaim(0, 21))
	requireRanges(t, state, "open 0-21")
}

func TestUnfreezeRevokesSeriesClaimsByCheckpoint(t *testing.T) {
	state := newRegistry(t, enableSweepQuorum)
	state.AddSeries(12)
	state.Seal(state.NewSeriesClaim(12, 20))
	state.AddBlocks(5, newLiquidations(0, 1)...)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 11))
	state.Seal(state.NewSeriesClaim(21, 25))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	state.AddBlocks(1)
	open := state.Seal(state.NewSeriesClaim(26, 26))
	requireRanges(t, state, "final 0-25, open 26-26")

	state.Freeze()
	state.Unfreeze(22)
	requireRanges(t, state, "final 12-20")
	require.Equal(t, statusVoid, state.GetClaim(open.ID).GetStatus())
	require.EqualValues(t, 22, findProvenEvent(t, state, registrytest.DeriveWallet(0), registrytest.Liquidation).Event.Height)
	require.False(t, state.View().HasCurrentCheckpoint())
	state.AddBlocks(1)
	require.True(t, state.View().HasCurrentCheckpoint())
	state.Seal(state.NewSeriesClaim(21, 27))
	requireRanges(t, state, "final 12-20, open 21-27")
}

func TestRestoreLowersTheSweptHeightAndAwaitsACheckpoint(t *testing.T) {
	state := newSeriesRegistry(t)
	state.Seal(state.NewSeriesClaim(0, 9))
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	state.Seal(state.NewSeriesClaim(10, 20))
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs - 1)
	var snapshot bytes.Buffer
	require.NoError(t, state.Store.WriteSnapshot(&snapshot))
	require.NoError(t, state.Store.RestoreSnapshot(&snapshot))
	requireRanges(t, state, "final 0-9, swept 10-20")

	require.NoError(t, state.Store.BeginEpoch(2, false))
	state.Restart(func() {})
	requireRanges(t, state, "final 0-9, open 10-20")
	reportSeriesSweep(state, 0, 1)
	state.AdvanceClock(windowMs - 1)
	requireRanges(t, state, "final 0-9, swept 10-20")
	state.MustApply(state.EncodeCheckpoint(20))
	require.False(t, state.View().HasCurrentCheckpoint())
	state.AddBlocks(1)
	require.True(t, state.View().HasCurrentCheckpoint())
}

func TestGenesisSeriesStartsAtTheFirstCheckpoint(t *testing.T) {
	definition := registrytest.New(t).NewSeriesDefinition()
	state := newRegistry(t, func(config *registry.Config) { config.Genesis.Series = []claim.SeriesDefinition{definition} })
	require.EqualValues(t, 9, *getCoverage(t, state).FirstHeight)
	state.AddSeries(15)
	require.EqualValues(t, 9, *getCoverage(t, state).FirstHeight)
}

func TestAddSeriesRefusesDuplicatesAndExcess(t *testing.T) {
	state := newSeriesRegistry(t)
	sameName, sameClaims := state.NewSeriesDefinition(), state.NewSeriesDefinition()
	sameName.Bond, sameClaims.Name = bond+1, "other"
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeAddSeries(sameName)))
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeAddSeries(sameClaims)))
	addSeries := func(bond uint64) registry.Result {
		sameName.Name, sameName.Bond = fmt.Sprint("bond-", bond), bond
		return state.Apply(registry.EncodeAddSeries(sameName))
	}
	requireRefusal(t, apierror.BondOutOfRange, addSeries(1))
	for i := range uint64(claim.MaxActiveSeries - 1) {
		require.Nil(t, addSeries(2+i).Err)
	}
	requireRefusal(t, apierror.FailedPrecondition, addSeries(1000))
}

func TestRetiredSeriesSettlesItsClaimsAndAcceptsNoMore(t *testing.T) {
	state := newSeriesRegistry(t)
	state.Seal(state.NewSeriesClaim(0, 9))
	requireRefusal(t, apierror.NotFound, state.Apply(registry.EncodeRetireSeries("other")))
	state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, state.NewSeriesClaim(10, 20)))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	requireRanges(t, state, "final 0-9")
	state.AddSeries(10)
	require.EqualValues(t, 2, state.GetClaim(state.Seal(state.NewSeriesClaim(10, 20)).ID).GetSeriesId())
}

func TestRetiredSeriesFollowsATrueChainThatIsShorterThanTheRevokedOne(t *testing.T) {
	state := newSeriesRegistry(t)
	state.Seal(state.NewSeriesClaim(0, 20))
	state.AddBlocks(20)
	state.Seal(state.NewSeriesClaim(21, 40))
	state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
	state.Freeze()
	state.Unfreeze(20)
	state.MustApply(state.EncodeCheckpoint(30))
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, state.NewSeriesClaim(21, 29)))
	state.Seal(state.NewSeriesClaim(21, 30))
	state.AddBlocks(5)
	requireRefusal(t, apierror.FailedPrecondition, submitClaim(state, state.NewSeriesClaim(31, 45)))
	state.Seal(state.NewSeriesClaim(31, 40))
	requireRanges(t, state, "open 0-40")
}

func TestUnfreezeLowersAFirstHeightOfTheRevokedChain(t *testing.T) {
	for firstHeight, expected := range map[uint64]uint64{5: 5, 20: 11, 30: 30} { // The checkpoint is at height 20.
		state := newRegistry(t)
		state.AddSeries(firstHeight)
		state.Freeze()
		state.Unfreeze(10)
		listed, err := state.View().ListSeries()
		require.NoError(t, err)
		require.Equal(t, expected, listed.GetSeries()[0].GetDefinition().GetFirstHeight())
	}
}

// newGrownSeries returns a series with one final claim through height 20, and claimCount more after it.
func newGrownSeries(t testing.TB, claimCount uint64, edits ...func(*registry.Config)) *registrytest.Registry {
	state := newSeriesRegistry(t, edits...)
	state.Seal(state.NewSeriesClaim(0, 20))
	reportSweep(state, 0, 1)
	state.AdvanceClock(windowMs)
	state.GrowSeries(claimCount)
	return state
}

func TestSeriesOfManyFinalClaimsIsOneRange(t *testing.T) {
	state := newGrownSeries(t, 10_000)
	requireRanges(t, state, "final 0-10020")
	last, err := state.View().GetClaim(10_001)
	require.NoError(t, err)
	require.Equal(t, statusFinal, state.GetClaim(common.HexToHash(last.GetClaimId())).GetStatus())
	require.Len(t, state.ListDecisions(nil), 1+2*10_001)
	require.EqualValues(t, 10_002, state.ReplayEntries(state.BuildSealEntries(state.NewClaim(0, 9), 1, func(*claim.Claim) {}))[0].Sequence)
}
