package packcore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/endpoint"
)

const (
	// demotionPeriod is how long a peer is asked last after it failed to answer.
	demotionPeriod      = time.Minute
	maxTimeoutDoublings = 8
)

type peer struct {
	pendingCount int
	// demotionEnd is when the last failure stops counting, and callTime is when the last call began.
	demotionEnd, callTime time.Duration
	// timeoutDoublings adapts the timeout to a slow link.
	timeoutDoublings int
}

// peerSet directs fetches away from slow and stalled peers. Unlike hedging, it sends no pack twice over a slow link.
type peerSet map[uint64]*peer

// selectPeer returns one of peerIDs: without a recent failure if possible, then with the fewest pending calls, and then in turn.
func (s peerSet) selectPeer(peerIDs []uint64, now time.Duration) uint64 {
	for _, id := range peerIDs {
		s[id] = cmp.Or(s[id], new(peer))
	}
	return endpoint.Select(peerIDs, func(id uint64) endpoint.Rank {
		return endpoint.Rank{FailureCost: int64(max(s[id].demotionEnd-now, 0)), Load: int64(s[id].pendingCount), LastCallTime: s[id].callTime}
	})
}

// callPeer sets the timeout of call, whose PeerID is from selectPeer.
func (c *Core) callPeer(call Call, done func(getResponse, error)) {
	called, startTime := c.peers[call.PeerID], c.environment.Now()
	doublings := called.timeoutDoublings
	called.pendingCount, called.callTime, call.Timeout = called.pendingCount+1, startTime, c.config.Timeout<<doublings
	c.environment.StartCall(call, func(encoded []byte, err error) {
		var response getResponse
		if called.pendingCount--; err == nil {
			response, err = decodeGetResponse(encoded)
		}
		now := c.environment.Now()
		if called.demotionEnd = 0; err != nil || response.gap == unreadableGap {
			called.demotionEnd = now + demotionPeriod
		}
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			called.timeoutDoublings = max(called.timeoutDoublings, min(doublings+1, maxTimeoutDoublings))
		case len(response.copies) > 0 && called.pendingCount == 0 && now-startTime < call.Timeout/4:
			called.timeoutDoublings = max(doublings-1, 0)
		}
		done(response, err)
	})
}
