package api

import (
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// appendHistoryEvent adds event, with its mark, to the events and the totals of response.
func appendHistoryEvent(response *bcrv1.GetHistoryResponse, chainID uint64, event *ledger.Event, timestamp uint64) {
	mark := policy.Chain(chainID).MarkEvent(event)
	response.Events = append(response.Events, &bcrv1.HistoryEvent{Event: event.ToProto(), Timestamp: timestamp, Mark: mark})
	if !policy.IsCounted(mark) {
		response.UncountedEventCount++
		return
	}
	if response.EventCount++; response.GetEventCount() == 1 {
		response.FirstTimestamp = timestamp
	}
	response.LastTimestamp = timestamp
}
