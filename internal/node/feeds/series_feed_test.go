package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func TestSeriesFeedSkipsOnlySearchesThatFindNothing(t *testing.T) {
	skippedCount, recordCount := 0, 0
	for seed := range uint64(3) {
		log := registrytest.NewRandomLog(t, seed, statemachine.RulesVersion)
		feed := newSweepFeed(log.Store, true)
		for step := range 500 {
			previous, previousVersion := feed.latest.Load(), feed.readVersion
			batch, _, err := feed.readNextBatch(previous)
			require.NoError(t, err)
			expected, err := feed.readBatch(log.View(), batch.firstSequence, log.View().LastSequence()+1)
			require.NoError(t, err)
			require.Equal(t, expected, batch, "seed %d, step %d", seed, step)
			if recordCount += batch.recordCount; batch.firstSequence < batch.nextSequence && previousVersion.Equals(feed.readVersion) {
				skippedCount++
			}
			if previous.err != nil || batch.recordCount > 0 || step%3 == 0 { // publishBatches discards most empty batches.
				feed.publishBatch(batch)
			}
			log.ApplySteps(1)
		}
	}
	require.Greater(t, recordCount, 10)
	require.Greater(t, skippedCount, 100)
}
