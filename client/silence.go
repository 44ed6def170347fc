package client

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// Together these take about as long as an election. The measurements are in journal/client-failover.md.
const (
	// probeDelay is the silence after which a replica is probed, and the further silence after which the others are.
	probeDelay = 150 * time.Millisecond
	// probeTimeout is the time that a replica has to answer after the first of the others has.
	probeTimeout = 200 * time.Millisecond
	// lateAnswerLifetime exceeds the timeout of a probe and a round of attempts.
	lateAnswerLifetime = 10 * time.Second
	// maxProbeConnections to one replica lets a probe pass one that was lost.
	maxProbeConnections = 2
)

var errSilent = errors.New("the replica is silent while others answer")

// silenceDetector tells a paused or unreachable replica from one that is working on a slow request, long before the
// attempt times out. Unlike a hedged request, a probe adds no work to a cluster that is overloaded.
type silenceDetector struct {
	// httpClient has its own connections, so that a probe never waits behind calls.
	httpClient *http.Client
	// heardAt holds the time of each replica's last data, as a duration since processStartTime.
	heardAt []*atomic.Int64
	// silentAt holds the start of the last round of probes that each replica did not answer, or nil.
	silentAt []*atomic.Pointer[time.Time]
	checks   singleflight.Group
}

var (
	processStartTime = time.Now()
	// sharedHeardAt maps a replica's URL to its element of heardAt in every client that has the default dialer. Otherwise each client of
	// a busy process would probe a replica that is answering the others, and the probes would slow the process further.
	sharedHeardAt sync.Map
)

func (d *silenceDetector) addReplica(replicaURL *url.URL, hasDefaultDialer bool) {
	heardAt := new(atomic.Int64)
	heardAt.Store(math.MinInt64)
	if hasDefaultDialer {
		shared, _ := sharedHeardAt.LoadOrStore(replicaURL.String(), heardAt)
		heardAt = shared.(*atomic.Int64)
	}
	d.heardAt, d.silentAt = append(d.heardAt, heardAt), append(d.silentAt, new(atomic.Pointer[time.Time]))
}

func (d *silenceDetector) recordData(index int64) {
	d.heardAt[index].Store(int64(time.Since(processStartTime)))
}

func (d *silenceDetector) isHeardSince(index int64, cutoff time.Time) bool {
	return time.Duration(d.heardAt[index].Load()) >= cutoff.Sub(processStartTime)
}

// isKnownSilent reports whether the replica at index has sent nothing since a round of probes within the last failurePenalty.
func (d *silenceDetector) isKnownSilent(index int64) bool {
	roundTime := d.silentAt[index].Load()
	return roundTime != nil && time.Since(*roundTime) < failurePenalty && !d.isHeardSince(index, *roundTime)
}

// hasAnsweredLate reports whether the replica at index missed a round of probes within the last lateAnswerLifetime, and has
// sent data since.
func (d *silenceDetector) hasAnsweredLate(index int64) bool {
	roundTime := d.silentAt[index].Load()
	return roundTime != nil && time.Since(*roundTime) < lateAnswerLifetime && d.isHeardSince(index, *roundTime)
}

// cancelOnSilence calls cancel, which belongs to ctx, with errSilent if the current replica sends nothing for delay and then
// fails a probe. After a failure, it spares a replica that has answered late: that one may be farther away than a near one
// that answers probes but has no quorum. The caller must call the result, which also cancels ctx.
func (f *failover) cancelOnSilence(ctx context.Context, cancel context.CancelCauseFunc, delay time.Duration) context.CancelFunc {
	replicas, index, isRetry := f.replicas, f.index, f.failureCount > 0
	if len(replicas.urls) == 1 || f.waitsForTimeout {
		return func() { cancel(nil) }
	}
	timer := time.AfterFunc(delay, func() {
		for isRetry && replicas.silence.hasAnsweredLate(index) || replicas.silence.isHeardSince(index, time.Now().Add(-delay)) || !replicas.isSilent(index) {
			if wait.Sleep(ctx, probeDelay) != nil {
				return
			}
		}
		cancel(errSilent)
	})
	return func() {
		timer.Stop()
		cancel(nil)
	}
}

// isSilent shares one call of probeReplicas among all attempts that wait for the replica at index.
func (s *replicaSet) isSilent(index int64) bool {
	result, _, _ := s.silence.checks.Do(strconv.FormatInt(index, 10), func() (any, error) { return s.probeReplicas(index), nil })
	return result.(bool)
}

// probeReplicas reports whether the replica at suspectIndex is silent while another answers. It then records a failure of
// every silent replica, so that a call does not wait for several of them in turn.
func (s *replicaSet) probeReplicas(suspectIndex int64) (isSilent bool) {
	startTime, answers := time.Now(), make(chan struct{}, len(s.urls))
	waitForAnswer := func(timeout time.Duration) bool {
		select {
		case <-answers:
			return true
		case <-time.After(timeout):
			return false
		}
	}
	go s.sendProbe(suspectIndex, answers)
	if waitForAnswer(probeDelay) || s.silence.isHeardSince(suspectIndex, startTime) {
		return false
	}
	roundTime := time.Now()
	for index := range int64(len(s.urls)) {
		if index != suspectIndex {
			go s.sendProbe(index, answers)
		}
	}
	if !waitForAnswer(dialTimeout) {
		return false
	}
	time.Sleep(probeTimeout)
	if s.silence.isHeardSince(suspectIndex, startTime) {
		return false
	}
	for index := range int64(len(s.urls)) {
		if !s.silence.isHeardSince(index, roundTime) {
			s.silence.silentAt[index].Store(&roundTime)
			s.load.recordFailure(index)
		}
	}
	return true
}

// sendProbe sends to answers if the replica at index responds, with any status.
func (s *replicaSet) sendProbe(index int64, answers chan<- struct{}) {
	const maxBodyBytes = 4 << 10
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	request := &http.Request{Method: http.MethodGet, URL: s.urls[index].JoinPath("readyz"), Header: http.Header{}}
	request.URL.Path = path.Join("/", request.URL.Path)
	response, err := s.silence.httpClient.Do(request.WithContext(ctx))
	if err != nil {
		return
	}
	defer response.Body.Close()
	s.silence.recordData(index)
	answers <- struct{}{}
	_, _ = io.CopyN(io.Discard, response.Body, maxBodyBytes) // Reading to the end keeps the connection.
}
