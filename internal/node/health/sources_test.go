package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestUnreachableSourceFailsAsSoonAsADaemonReportsAProblem(t *testing.T) {
	for _, test := range []struct {
		hasFailedCall bool
		problem       string
		expected      bool
	}{
		{true, "source: connection refused", true},
		{true, "", false},
		{false, "the feed has stalled", false},
	} {
		now := time.Now()
		observed := &observation{
			time: now, sources: []sourceState{{answeredAt: now.Add(-2 * time.Second), hasFailedCall: test.hasFailedCall}},
			reports: map[reporter]report{{role: bcrv1.DaemonRole_DAEMON_ROLE_WATCHER}: {receivedAt: now, problem: test.problem}},
		}
		require.Equal(t, test.expected, isFailed(newAssessment([]*observation{observed}).assessSources()), "%+v", test)
	}
}
