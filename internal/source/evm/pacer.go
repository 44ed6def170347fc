package evm

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// minCallRate is in calls per second.
	minCallRate = 8
	// rateWindow is the period over which the rate of accepted calls is measured.
	rateWindow = 2 * time.Second
	// A rate limit refuses every request for a while, so the refusals of one decreaseInterval lower the rate only once.
	decreaseInterval = time.Second
	decreaseFactor   = 0.9
	// After a decrease, the rate grows by initialGrowth of itself in the first growthDoublingTime, and by twice as much
	// in each further one. So it stays near a real limit for seconds, and soon leaves a wrong estimate.
	initialGrowth      = 0.03
	growthDoublingTime = 2 * time.Second
	// pacingDuration is how long pacing lasts without another refusal.
	pacingDuration = 30 * time.Second
)

// pacer spaces calls at about the rate that an endpoint accepted before it last reported a rate limit. The zero value
// delays nothing. It is safe for concurrent use.
type pacer struct {
	// turn lets only one request reserve a time, so that a new rate applies to those that already wait.
	turn sync.Mutex

	mutex        sync.Mutex
	bucket       *rate.Limiter
	baseRate     float64
	decreaseTime time.Time
	// accepted holds the requests of the last rateWindow, oldest first.
	accepted []acceptedRequest
}

type acceptedRequest struct {
	startTime time.Time
	callCount int
}

// getRate returns the calls per second at now. The caller holds mutex.
func (p *pacer) getRate(now time.Time) float64 {
	elapsed := now.Sub(p.decreaseTime)
	if elapsed > pacingDuration {
		return math.Inf(1)
	}
	return p.baseRate * (1 + initialGrowth*(math.Exp2(float64(elapsed)/float64(growthDoublingTime))-1))
}

// waitForTurn returns once a request of callCount calls may start.
func (p *pacer) waitForTurn(ctx context.Context, callCount int) error {
	p.turn.Lock()
	defer p.turn.Unlock()
	p.mutex.Lock()
	bucket, callRate := p.bucket, p.getRate(time.Now())
	p.mutex.Unlock()
	if math.IsInf(callRate, 1) {
		return nil
	}
	bucket.SetLimit(rate.Limit(callRate))
	return bucket.WaitN(ctx, callCount)
}

func (p *pacer) recordSuccess(startTime time.Time, callCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.accepted) > 0 && startTime.Sub(p.accepted[0].startTime) > rateWindow {
		p.accepted = p.accepted[1:]
	}
	p.accepted = append(p.accepted, acceptedRequest{startTime, callCount})
}

func (p *pacer) recordRateLimit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	callCount := 0
	for _, request := range p.accepted {
		callCount += request.callCount
	}
	// So few calls give no estimate, and the retries' backoff suffices for them.
	if now.Sub(p.decreaseTime) < decreaseInterval || callCount < 2*minCallRate {
		return
	}
	acceptedRate := float64(callCount) / now.Sub(p.accepted[0].startTime).Seconds()
	p.baseRate = max(decreaseFactor*min(acceptedRate, p.getRate(now)), minCallRate)
	p.decreaseTime, p.bucket = now, rate.NewLimiter(rate.Limit(p.baseRate), maxBlocksPerBatch)
}
