package main

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const streamDuration = 7 * time.Second

// repeatStream calls record until it returns true or ctx ends. Each call gets streamDuration, the next
// protocol, and the replica that is stride further. The stride of a gateway is 0.
func (c *cluster) repeatStream(ctx context.Context, replica, stride int, record func(context.Context, endpoint) bool) {
	to := endpoint{cluster: c, replica: replica, protocol: max(replica, -replica) % len(protocolNames)}
	retryUntil(ctx, func() bool {
		streamContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(streamDuration, cancel).Stop()
		isComplete := record(streamContext, to)
		if to.protocol = (to.protocol + 1) % len(protocolNames); stride != 0 {
			to.replica = (to.replica + stride) % len(c.replicas)
		}
		return isComplete
	})
}

// recordStreamError ends call, which began before its stream, unless the checker itself canceled the stream.
func (c *cluster) recordStreamError(ctx context.Context, call *operation, err error) {
	if err != nil && ctx.Err() == nil {
		c.endOperation(call, nil, err)
	}
}

// followFeed records the decisions from genesis through throughIndex or, if that is 0, until ctx ends. Each
// message is recorded with the request that would resume the stream just before it.
func (c *cluster) followFeed(ctx context.Context, replica, stride int, throughIndex uint64) {
	request := &bcrv1.StreamDecisionsRequest{ThroughCommitIndex: throughIndex}
	c.repeatStream(ctx, replica, stride, func(ctx context.Context, to endpoint) bool {
		call := to.beginOperation(request)
		stream, err := to.getClient().StreamDecisions(ctx, request)
		if err != nil {
			return false
		}
		defer stream.Close()
		for stream.Receive() {
			c.endOperation(to.beginOperation(request), stream.Msg(), nil)
			if decisions := stream.Msg().GetDecisions(); len(decisions) > 0 {
				next := proto.CloneOf(decisions[len(decisions)-1].GetCursor())
				next.Ordinal++
				request = &bcrv1.StreamDecisionsRequest{From: next, ThroughCommitIndex: throughIndex}
			}
		}
		c.recordStreamError(ctx, call, stream.Err())
		return stream.Err() == nil && throughIndex != 0
	})
}

// followSweep records the sweep feed from sequence 1 through throughIndex or, if that is 0, until ctx ends.
func (l *load) followSweep(ctx context.Context, replica, stride int, throughIndex uint64) {
	sequence := uint64(1)
	l.repeatStream(ctx, replica, stride, func(ctx context.Context, to endpoint) bool {
		return l.recordSweep(ctx, to, sequence, func(response *bcrv1.StreamSweepResponse) bool {
			sequence = response.GetNextSequence()
			return throughIndex != 0 && response.GetCommitIndex() >= throughIndex
		})
	})
}

// sampleSweeps records short streams until ctx ends. Half of them start at the oldest open claim, and half at
// a random sequence of this run.
func (l *load) sampleSweeps(ctx context.Context, random *rand.Rand) {
	const meanMessageCount = 8
	l.repeatStream(ctx, 0, 1, func(ctx context.Context, to endpoint) bool {
		sequence := l.initial.GetClaimCount() + 1 + random.Uint64N(uint64(len(l.sealed.getElements()))+1)
		l.recordSweep(ctx, to, pickElement(random, []uint64{0, sequence}),
			func(*bcrv1.StreamSweepResponse) bool { return random.IntN(meanMessageCount) == 0 })
		return false
	})
}

// recordSweep records one stream from sequence. It returns true if isLast ended the stream.
func (l *load) recordSweep(
	ctx context.Context, to endpoint, sequence uint64, isLast func(*bcrv1.StreamSweepResponse) bool,
) bool {
	request := &bcrv1.StreamSweepRequest{FromSequence: sequence}
	if sequence > 1 {
		request.RegistryEpoch = l.initial.GetRegistryEpoch()
	}
	call := to.beginOperation(request)
	stream, err := to.getClient().StreamSweep(ctx, request)
	if err != nil {
		return false
	}
	defer stream.Close()
	for streamID := l.lastStreamID.Add(1); stream.Receive(); {
		op := to.beginOperation(request)
		op.StreamID = streamID
		l.endOperation(op, stream.Msg(), nil)
		if isLast(stream.Msg()) {
			return true
		}
	}
	l.recordStreamError(ctx, call, stream.Err())
	return false
}
