package verdict_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// TestReadsDuringTheSpanMigrationEqualThoseWithoutIt applies one log to two states, of which only one gets rules version 3.
// The claims are one-height renewals that omit a harmless event, so any of them can be disproved.
func TestReadsDuringTheSpanMigrationEqualThoseWithoutIt(t *testing.T) {
	const renewalCount, stepCount = 1000, 12
	legacy, migrated, random := registrytest.New(t), registrytest.New(t), rand.New(rand.NewPCG(1, 2))
	legacy.RulesVersion, migrated.RulesVersion = 2, 2
	wallets, harmless := deriveWallets(12), registrytest.Liquidation
	harmless.Contract[0]++
	var events []ledger.Event
	for _, wallet := range wallets {
		events = append(events, ledgertest.NewEvent(harmless, wallet))
	}
	legacy.AddBlocks(renewalCount+stepCount, events...)
	template, checkpoint := legacy.NewClaim(0, 0), legacy.Chain.SignCheckpoint(legacy.Chain.Head()).Checkpoint
	template.Filter = legacy.NewFilter(harmless, registrytest.Liquidation)
	var seals []*registry.Seal
	renewClaims := func(heightCount int) {
		legacy.Append(legacy.BuildSealEntries(template, heightCount*len(wallets), func(statement *claim.Claim) {
			height := uint64(len(seals) / len(wallets))
			statement.Subject, statement.FromHeight, statement.ThroughHeight = &wallets[len(seals)%len(wallets)], height, height
			seals = append(seals, &registry.Seal{ID: statement.ID(), Checkpoint: checkpoint})
		})...)
	}
	getOmission := func(index int) (*registry.Seal, ledger.Position) {
		return seals[index], ledger.Position{Height: uint64(index / len(wallets)), LogIndex: uint32(index % len(wallets))}
	}
	copyLog := func() {
		migrated.ReplayEntries(slices.Clone(legacy.Log))
		legacy.Log = nil
	}
	renewClaims(renewalCount)
	require.Nil(t, legacy.Refute(getOmission(5)).Err)
	legacy.AdvanceClock(registrytest.WindowMs)
	require.Nil(t, legacy.SubmitEvidence(getOmission(4002)).Err)
	copyLog()

	migrated.RulesVersion = statemachine.RulesVersion
	required := &verdict.Policy{Filter: legacy.NewFilter(registrytest.Liquidation), TargetHeight: legacy.Chain.Head()}
	everyTerm := &verdict.Policy{Filter: template.Filter, TargetTimestamp: 1}
	lender, groupedCounts := newSubscriber(t, *required, wallets), map[uint64]bool{}
	for step := range stepCount {
		renewClaims(1)
		require.Nil(t, legacy.SubmitEvidence(getOmission(random.IntN(renewalCount*len(wallets)))).Err)
		if step%3 == 0 {
			require.Nil(t, legacy.Refute(getOmission(len(seals)-1)).Err)
		}
		legacy.Tick(registrytest.WindowMs / 2)
		if copyLog(); step == 2 {
			require.NoError(t, migrated.Store.Sync())
			migrated.Restart(func() {})
		}
		groupedCounts[countGroupedClaims(t, migrated)] = true
		lender.checkAllVerdicts(t, migrated.View(), time.Now())
		for _, wallet := range wallets {
			expectedHistory, _ := readHistory(t, legacy, everyTerm, wallet, 10)
			actualHistory, _ := readHistory(t, migrated, everyTerm, wallet, 10)
			require.Equal(t, expectedHistory, actualHistory)
			for _, firstHeight := range []uint64{0, 2, random.Uint64N(renewalCount), renewalCount} {
				required.FirstHeight, required.TargetHeight = firstHeight, firstHeight+random.Uint64N(legacy.Chain.Head()-firstHeight)
				expected := readLinearizably(t, verdict.NewEvaluator(loadInlineMembers), legacy, required, wallet)
				actual := readLinearizably(t, verdict.NewEvaluator(loadInlineMembers), migrated, required, wallet)
				require.Equal(t, prototext.Format(expected), prototext.Format(actual))
			}
		}
	}
	require.Greater(t, len(groupedCounts), 4, "the steps must see a partial migration")
	require.Greater(t, countGroupedClaims(t, migrated), uint64(renewalCount/2))
}

// countGroupedClaims returns the number of the claims on the first derived wallet that are in groups.
func countGroupedClaims(t require.TestingT, state *registrytest.Registry) (claimCount uint64) {
	reader, err := state.View().NewWalletReader()
	require.NoError(t, err)
	defer reader.Close()
	reader.SelectWallet(registrytest.DeriveWallet(0))
	require.NoError(t, reader.VisitRecord(func(span *registry.Span) error {
		if span.IsGroup() {
			claimCount += span.ClaimCount
		}
		return nil
	}))
	return claimCount
}
