package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordedRunEnd follows the load of the recorded history.
const recordedRunEnd = 7 * time.Second

// answerAsV030 uses the forms of v0.3.0 in each response: the first height after a series' tip is a skipped block, and a
// history has only the events of complete ranges.
func answerAsV030(op *operation) {
	switch response := op.Response.Message.(type) {
	case *bcrv1.ListSeriesResponse:
		for _, series := range response.GetSeries() {
			if series.TipHeight != nil {
				*series.TipHeight++
				series.SkippedHeights = []uint64{series.GetTipHeight()} //nolint:staticcheck // v0.3.0 sets it.
			}
		}
	case *bcrv1.GetHistoryResponse:
		var events []*bcrv1.HistoryEvent
		for _, item := range response.GetEvents() {
			for _, complete := range response.GetCompleteRanges() {
				if height := item.GetEvent().GetPosition().GetHeight(); complete.GetFromHeight() <= height && height <= complete.GetThroughHeight() {
					events = append(events, item)
				}
			}
		}
		response.Events, response.EventCount = events, uint64(len(events))
	}
}

func TestFormsOfV030AreValidOnlyBeforeAnUpgradeFromIt(t *testing.T) {
	for name, test := range map[string]struct {
		// Replicas have a policy date from upgradeTime on, and use the old forms until formsEndTime.
		upgradeTime, formsEndTime time.Duration
		isValid                   bool
	}{
		"before the upgrade":   {recordedRunEnd, recordedRunEnd, true},
		"after the upgrade":    {time.Second, recordedRunEnd, false},
		"from a later release": {0, recordedRunEnd, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			violations := checkTamperedHistory(t, func(op *operation) {
				if op.End < test.formsEndTime {
					answerAsV030(op)
				}
				if response, ok := op.Response.Message.(*bcrv1.GetRegistryResponse); ok && op.Start >= test.upgradeTime {
					response.PolicyDate = "2026-01-01"
				}
			}).violations
			if test.isValid {
				require.Empty(t, violations)
			} else {
				require.NotEmpty(t, violations[ruleSeriesRead])
				require.NotEmpty(t, violations[ruleHistoryRead])
			}
		})
	}
}
