package health

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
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

// faultySource fails each call that starts while isDown, after failureDelay.
type faultySource struct {
	bcrv1connect.SourceServiceClient
	isDown       atomic.Bool
	failureDelay time.Duration
}

func (s *faultySource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	if s.isDown.Load() {
		time.Sleep(s.failureDelay)
		return nil, errors.New("no answer")
	}
	return &bcrv1.GetSourceResponse{}, nil
}

func TestWatchersAreTheCauseOnlyWhileASourceAnswers(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, overdueAge / 2} {
		synctest.Test(t, func(t *testing.T) {
			const step = 100 * time.Millisecond
			source := &faultySource{failureDelay: failureDelay}
			monitor := &Monitor{config: Config{Sources: []client.Source{{SourceServiceClient: source}}}, sources: make([]sourceState, 1), reports: map[reporter]report{}}
			go monitor.pollSource(t.Context(), 0)
			state := &bcrv1.GetRegistryResponse{SweepThreshold: 1, DesignatedWatchers: []*bcrv1.WatcherProgress{{Watcher: common.Address{}.Hex()}}}
			// listCauses sends heartbeats with problem for duration, and returns each first failed link.
			listCauses := func(problem string, duration time.Duration) map[string]bool {
				causes := map[string]bool{}
				for range duration / step {
					time.Sleep(step)
					synctest.Wait()
					monitor.RecordReadiness(common.Address{}, &bcrv1.ReportReadinessRequest{Role: bcrv1.DaemonRole_DAEMON_ROLE_WATCHER, Problem: problem})
					monitor.mutex.Lock()
					latest := newAssessment([]*observation{{time: time.Now(), registry: state, sources: monitor.sources, reports: monitor.reports}})
					if isFailed(latest.assessSources()) {
						causes[sourcesLink] = true
					} else if isFailed(latest.assessWatchers()) {
						causes[watchersLink] = true
					}
					monitor.mutex.Unlock()
				}
				return causes
			}
			require.Empty(t, listCauses("", time.Second))
			source.isDown.Store(true)
			require.Equal(t, map[string]bool{sourcesLink: true}, listCauses("source: no answer", 7*time.Second-step))
			source.isDown.Store(false)
			require.Equal(t, map[string]bool{sourcesLink: true}, listCauses("source: no answer", 2*time.Second))
			require.Empty(t, listCauses("", overdueAge))
			require.Equal(t, map[string]bool{watchersLink: true}, listCauses("the feed has stalled", observationInterval+step))
		})
	}
}
