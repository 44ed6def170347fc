package quorummodel

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

const defaultSlotCount = 1 << 20

var (
	replicaCount  = flag.Uint("replicas", 3, "odd number of replicas of TestBoundedHistoriesAreSafe")
	isSuspended   = flag.Bool("suspended", true, "start after a suspension, whose two entries do not count")
	entryCount    = flag.Uint("entries", 2, "number of entries")
	campaignCount = flag.Uint("campaigns", 1, "number of campaigns")
	restartCount  = flag.Uint("restarts", 1, "number of restarts")
	slotCount     = flag.Int("slots", defaultSlotCount, "capacity for states, at 8 bytes each")
)

func TestBoundedHistoriesAreSafe(t *testing.T) {
	initial := createInitialState(uint8(*replicaCount), *isSuspended)
	bounds := model{entryCount: initial.entryCount + uint8(*entryCount), campaignCount: uint8(*campaignCount), restartCount: uint8(*restartCount)}
	e := &search{model: bounds}
	require.NoError(t, e.run(t.Context(), initial, *slotCount))
	t.Logf("%d states", e.stateCount.Load())
	if *isSuspended || *entryCount >= 2 { // A suspension takes two entries.
		require.NotZero(t, e.witnessCounts.Load()&(1<<(*replicaCount/2)), "no replica recovered beside a bare majority")
	}
}

func TestSearchFindsPlantedBugs(t *testing.T) {
	for planted, initial := range map[bug]state{
		bugOneWitnessFewer:     createInitialState(5, false),
		bugNoPreviousVoters:    createInitialState(3, false),
		bugOwnConfiguration:    createInitialState(3, true),
		bugNoUncommittedVoters: createInitialState(3, true),
		bugNoExclusion:         createInitialState(5, false),
	} {
		t.Run(string(planted), func(t *testing.T) {
			bounds := model{entryCount: initial.entryCount + 2, campaignCount: 1, restartCount: 1, bug: planted}
			if initial.replicaCount == 5 {
				bounds.entryCount--
			}
			err := (&search{model: bounds}).run(t.Context(), initial, defaultSlotCount)
			require.ErrorIs(t, err, errViolation)
			t.Log(err)
		})
	}
}
