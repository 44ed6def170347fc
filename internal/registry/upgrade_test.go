package registry_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// applyBursts seals bursts of false claims with two windows, and disproves some of them while open and when final.
func applyBursts(state *registrytest.Registry, random *rand.Rand) {
	var seals []*registry.Seal
	for range 30 {
		entries, longShare := make([]statemachine.Entry, 1+random.IntN(120)), []float64{0, 0.1, 1}[random.IntN(3)]
		for i := range entries {
			statement := state.NewClaim(0, 20)
			if random.Float64() < longShare {
				statement.WindowMs *= 4
			}
			seals = append(seals, state.BuildSeal(statement))
			entries[i].Command = state.EncodeSeals(seals[len(seals)-1])
		}
		state.Append(entries...)
		for range 3 {
			state.Tick([]uint64{0, 0, 1, 1, windowMs / 2, 4 * windowMs}[random.IntN(6)])
			recent := seals[max(0, len(seals)-200):]
			state.Refute(recent[random.IntN(len(recent))], firstEvent)
			state.SubmitEvidence(recent[random.IntN(len(recent))], secondEvent)
		}
		switch random.IntN(10) {
		case 0:
			state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{}))
		case 1:
			state.Freeze()
			state.Unfreeze(state.Chain.Head() - 1)
			state.AddBlocks(3)
		}
	}
}

// describeState returns the claims, the borrower's spans and the first checkpoint.
func describeState(t *testing.T, view *registry.View) (descriptions []string) {
	for sequence := range view.LastSequence() {
		sealed, err := view.GetClaim(sequence + 1)
		require.NoError(t, err)
		descriptions = append(descriptions, fmt.Sprint(sealed.GetSequence(), sealed.GetStatus(), sealed.GetDeadlineClockMs(),
			sealed.GetHasLateEvidence(), sealed.GetSettlement().GetCommitIndex(), sealed.GetSettlement().GetClockMs()))
	}
	reader, err := view.NewWalletReader()
	require.NoError(t, err)
	defer reader.Close()
	reader.SelectWallet(borrower)
	var spans []registry.Span
	appendSpan := func(span *registry.Span) error {
		spans = append(spans, *span)
		return nil
	}
	scanErr := reader.VisitRecord(appendSpan)
	for ; len(spans) > 0; spans = spans[1:] {
		span := spans[0]
		isCoverage, openErr := reader.CoversRange(&span, registry.StageOpen)
		isFinal, finalErr := reader.CoversRange(&span, registry.StageFinal)
		if require.NoError(t, cmp.Or(openErr, finalErr)); span.IsGroup() {
			require.NoError(t, reader.VisitChildren(&span, appendSpan))
		} else if isCoverage {
			require.Contains(t, descriptions[span.LastSequence-1], map[bool]string{false: "OPEN", true: "FINAL"}[isFinal])
			descriptions[span.LastSequence-1] += fmt.Sprint(span)
		}
	}
	checkpoint, err := view.GetCheckpoint(1, 9)
	require.NoError(t, cmp.Or(scanErr, err))
	return append(descriptions, checkpoint.String(), view.GetSupply().String(), fmt.Sprint(view.OldestOpenSequence()))
}

func TestDecisionsDoNotDependOnTheIndexOfTheUpgrade(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			original, random := newRegistry(t), rand.New(rand.NewPCG(seed, 1))
			applyBursts(original, random)
			released, upgraded := registrytest.New(t), registrytest.New(t)
			released.RulesVersion, upgraded.RulesVersion = 1, 1
			for i, batch := range slices.Collect(slices.Chunk(original.Log, len(original.Log)/8)) {
				if uint64(i) == seed {
					upgraded.Restart(func() { upgraded.RulesVersion = 2 })
				}
				// Version 3 settles more claims in a tick, so both states must reach it at the same entry.
				if uint64(i) == seed+3 {
					released.RulesVersion, upgraded.RulesVersion = statemachine.RulesVersion, statemachine.RulesVersion
				}
				released.ReplayEntries(batch)
				upgraded.ReplayEntries(batch)
				require.Equal(t, describeState(t, released.View()), describeState(t, upgraded.View()))
			}
		})
	}
}
