package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/endpoint"
)

// A source that fails where another succeeds is asked last for a time that doubles with each such failure.
const minDemotion, maxDemotion = time.Second, 16 * time.Second

// sourceHealth is what a SourceSet remembers of one source.
type sourceHealth struct {
	demotion endpoint.Demotion
	// mutex guards demotionDuration and succeededAt.
	mutex            sync.Mutex
	demotionDuration time.Duration
	succeededAt      time.Time
	// wrongAnswerAt is the time of the latest ReportWrongAnswer, or nil.
	wrongAnswerAt atomic.Pointer[time.Time]
	failureCount  atomic.Uint64
}

func (h *sourceHealth) demote(minDuration time.Duration) {
	h.failureCount.Add(1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if h.demotion.GetRemaining(now) == 0 { // Concurrent calls that fail together count once.
		h.demotionDuration *= 2
	}
	h.demotionDuration = min(max(h.demotionDuration, minDuration), maxDemotion)
	h.demotion.Start(now, h.demotionDuration)
}

func (h *sourceHealth) recordSuccess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.demotionDuration, h.succeededAt = 0, time.Now()
}

func (h *sourceHealth) hasSucceededWithin(duration time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.succeededAt) < duration
}
