package quorummodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The planted bug supplies violations. The history after canViolate's first false must have none of them.
func TestPrunedStatesReachNoViolation(t *testing.T) {
	for _, m := range []model{
		{entryCount: 1, campaignCount: 1, restartCount: 2, bug: bugOneWitnessFewer},
		{entryCount: 1, campaignCount: 2, restartCount: 1, bug: bugOneWitnessFewer},
	} {
		violationCount, prunedCount := 0, 0
		visited := map[[2]uint64]bool{}
		var visitState func(s state, prunedFlag uint64)
		visitState = func(s state, prunedFlag uint64) {
			if !m.canViolate(&s) {
				prunedFlag = 1
			}
			key := [2]uint64{s.computeFingerprint(), prunedFlag}
			if visited[key] {
				return
			}
			visited[key], prunedCount = true, prunedCount+int(prunedFlag)
			m.listSteps(&s, func(next state, _ step) {
				if violation := findViolation(&s, &next); violation == "" {
					visitState(next, prunedFlag)
				} else if violationCount++; prunedFlag != 0 {
					t.Fatalf("%s after the pruned state %+v", violation, s)
				}
			})
		}
		visitState(createInitialState(3, false), 0)
		require.NotZero(t, violationCount)
		require.NotZero(t, prunedCount)
		t.Log(len(visited), "states, of which", prunedCount, "are pruned;", violationCount, "violations")
	}
}
