package confirm

import (
	"flag"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	m.Run()
}

// answer is one confirmation in the model.
type answer struct {
	attestorIndex  int
	epoch, height  uint64
	isOnFalseChain bool
	issuedAt       time.Time
}

// isConfirmed states the rule for a tail through height, without the tracker's merging and caching.
func isConfirmed(answers []answer, threshold int, height uint64, now time.Time) bool {
	attestorsByEpoch := map[uint64]map[int]bool{}
	for _, given := range answers {
		if given.isOnFalseChain || given.height > height || now.Sub(given.issuedAt) > 30*time.Second {
			continue
		}
		if attestorsByEpoch[given.epoch] == nil {
			attestorsByEpoch[given.epoch] = map[int]bool{}
		}
		if attestorsByEpoch[given.epoch][given.attestorIndex] = true; len(attestorsByEpoch[given.epoch]) == threshold {
			return true
		}
	}
	return false
}

func TestTrackerAgreesWithTheRule(t *testing.T) {
	const maxHeight = 5
	blocks, outcomeCounts := sourcetest.NewChain(maxHeight+1), map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		var tracked tracker
		var answers []answer
		set, now := blocks.Attestors, time.Unix(1000, 0)
		set.Threshold = 2
		current := chain{checkpoint: blocks.SignCheckpoint(2).Checkpoint}
		addAnswer := func(t *rapid.T) {
			given := answer{
				attestorIndex: rapid.IntRange(0, 2).Draw(t, "attestor"), epoch: set.Epoch, height: rapid.Uint64Range(0, maxHeight).Draw(t, "height"),
				isOnFalseChain: rapid.IntRange(0, 4).Draw(t, "chain") == 4, issuedAt: now.Add(-time.Duration(rapid.IntRange(0, 10).Draw(t, "delay")) * time.Second),
			}
			headerHash := blocks.Header(given.height).Hash()
			if given.isOnFalseChain {
				headerHash = common.Hash{1}
			}
			answers = append(answers, given)
			tracked.addConfirmation(current, set, ledger.HeadChallenge{}.Sign(blocks.Keys[given.attestorIndex], given.height, headerHash), given.issuedAt)
		}
		t.Repeat(map[string]func(*rapid.T){
			"answer":      addAnswer,
			"two answers": func(t *rapid.T) { addAnswer(t); addAnswer(t) },
			"wait":        func(t *rapid.T) { now = now.Add(time.Duration(rapid.IntRange(1, 31).Draw(t, "seconds")) * time.Second) },
			"checkpoint": func(t *rapid.T) {
				current.checkpoint = blocks.SignCheckpoint(rapid.Uint64Range(current.checkpoint.Height, maxHeight).Draw(t, "height")).Checkpoint
			},
			"rotate or unfreeze": func(t *rapid.T) {
				if set.Epoch++; rapid.Bool().Draw(t, "is_unfreeze") {
					current.unfreezeEpoch, answers = set.Epoch, nil
				}
			},
			"": func(t *rapid.T) {
				for _, height := range tracked.listUncheckedHeights(current) {
					tracked.recordHeader(current, height, blocks.Header(height).Hash())
				}
				lowestHeight, hasQuorum := tracked.findConfirmedHeight(current, now)
				outcomeCounts[hasQuorum]++
				for height := range current.checkpoint.Height + 1 {
					require.Equal(t, isConfirmed(answers, set.Threshold, height, now), hasQuorum && lowestHeight <= height, "height %d", height)
				}
			},
		})
	})
	require.Len(t, outcomeCounts, 2)
}
