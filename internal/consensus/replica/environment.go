package replica

import (
	"context"
	"errors"
	"github.com/wuyan-lending/bcr/internal/base/xp"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/snapshot"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	messageMethod           = "replica"
	snapshotMethod          = "snapshot"
	snapshotAttemptInterval = 500 * time.Millisecond
)

// environment is the core.Environment of production.
type environment struct {
	replica   *Replica
	transport *transport.Transport
	startTime time.Time
	jobs      [core.WorkerCount]chan job
	// jobContext ends with the event loop. It is set before any job runs.
	jobContext       context.Context
	workersStartedAt time.Duration

	snapshots        *snapshot.Receiver
	snapshotAttempts *rate.Limiter
}

type job struct {
	work func() error
	done func(error)
}

func newEnvironment(replica *Replica, snapshots *snapshot.Receiver) *environment {
	e := &environment{
		replica: replica, transport: replica.config.Transport, startTime: time.Now(),
		snapshots: snapshots, snapshotAttempts: rate.NewLimiter(rate.Every(snapshotAttemptInterval), 1),
	}
	for i := range e.jobs {
		e.jobs[i] = make(chan job, 1) // The core has one job outstanding for each worker, so StartJob never blocks.
	}
	return e
}

func (e *environment) registerHandlers() {
	replica := e.replica
	e.transport.HandleMessage(messageMethod, func(from uint64, payload []byte) {
		message, err := decodeMessage(payload)
		if err != nil {
			replica.config.Logger.Warn("dropped a malformed peer message", "from", from, "error", err)
			return
		}
		replica.postEvent(func() { replica.core.HandleMessage(from, message) })
	})
	e.transport.HandleDisconnect(func(peerID uint64) {
		replica.postEvent(func() { replica.core.HandleDisconnect(peerID) })
	})
	e.transport.SetReaderCheck(replica.checkReader)
	e.transport.HandleCall(transitionMethod, replica.confirmTransition)
	e.transport.HandleStream(snapshotMethod, e.serveSnapshot)
}

func (e *environment) startWorkers(ctx context.Context, goroutines *sync.WaitGroup) {
	e.jobContext, e.workersStartedAt = ctx, e.Now()
	for worker := range core.WorkerCount {
		goroutines.Go(func() { e.runWorker(ctx, worker) })
	}
}

func (e *environment) runWorker(ctx context.Context, worker core.Worker) {
	durations := e.replica.metrics.getJobDurations(worker)
	for {
		select {
		case <-ctx.Done():
			return
		case next := <-e.jobs[worker]:
			startTime := time.Now()
			err := next.work()
			xp.Since("job"+string(rune('0'+worker)), 1, startTime)
			durations.Observe(time.Since(startTime).Seconds())
			e.replica.postEvent(func() { next.done(err) })
		}
	}
}

func (e *environment) Now() time.Duration { return time.Since(e.startTime) }

func (e *environment) Send(to uint64, lane lanes.Lane, message *pb.Message) {
	head, tail, err := encodeMessage(message)
	if err != nil || !e.transport.Send(to, lane, messageMethod, head, tail) {
		e.replica.metrics.droppedMessages.Inc()
	}
}

func (e *environment) SetPeers(addresses map[uint64]string) { e.transport.SetPeers(addresses) }

func (e *environment) ListPeers() []uint64 { return e.transport.ListPeers() }

// HasDiscoveredPeers allows for a peer's redial delay and the round trips of its handshake.
func (e *environment) HasDiscoveredPeers() bool {
	return e.Now()-e.workersStartedAt >= 2*max(e.replica.config.ElectionTimeout, DefaultElectionTimeout)
}

func (e *environment) StartJob(worker core.Worker, work func() error, done func(error)) {
	e.jobs[worker] <- job{work: work, done: done}
}

func (e *environment) IsAcceptingRefutations() bool { return e.replica.config.IsAcceptingRefutations() }

func (e *environment) CopyBodies() error { return e.replica.config.Bodies.CopyMissing(e.jobContext) }

func (e *environment) OpenSnapshot(source, minIndex uint64) (core.Snapshot, error) {
	if err := e.snapshotAttempts.Wait(e.jobContext); err != nil {
		return nil, err
	}
	base := e.replica.config.StateMachine.DescribeBase()
	stream, err := e.transport.OpenStream(e.jobContext, source, snapshotMethod)
	if err != nil {
		return nil, err
	}
	download, err := e.snapshots.StartDownload(e.jobContext, stream, minIndex, base)
	if err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return download, nil
}

func (e *environment) serveSnapshot(ctx context.Context, from uint64, stream io.ReadWriter) error {
	replica := e.replica
	if err := replica.checkReader(from); err != nil {
		return err
	}
	return snapshot.Serve(ctx, stream, replica.config.StateMachine, func(afterIndex uint64) (*pb.LogChunk, error) {
		return replica.ReadCommitted(ctx, afterIndex)
	})
}
