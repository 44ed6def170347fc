package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

func TestSealIsArchivedOnceEveryEarlierEntryIs(t *testing.T) {
	recorded := new(history.History)
	recorded.SealWrites = make([]history.Write, 1)
	recorded.SealWrites[0].CommitIndex, recorded.SealWrites[0].End = 25, time.Second
	getTime := func(second time.Duration) time.Time { return recorded.Setup.StartTime.Add(second * time.Second) }
	var report ArchiveReport
	report.addDelays(recorded, []Fault{{EndMs: 500}, {EndMs: 3000}}, joinRanges([]faults.ArchivedRange{
		{LastIndex: 10, Time: getTime(1)}, {AfterIndex: 20, LastIndex: 30, Time: getTime(2)}, {AfterIndex: 10, LastIndex: 20, Time: getTime(5)},
	}))
	require.Equal(t, []float64{0, 2000}, report.RecoveryMs)
	require.InDelta(t, 4000, report.Delay.Max, 1)
}
