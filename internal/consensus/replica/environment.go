package replica

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	messageMethod = "replica"
	// snapshotMethod streams a snapshot in reply to a minimum applied index of 8 bytes.
	snapshotMethod      = "snapshot"
	snapshotBufferBytes = 256 << 10
)

// environment is the core.Environment of production.
type environment struct {
	replica   *Replica
	transport *transport.Transport
	startTime time.Time
	jobs      [core.WorkerCount]chan job
	// jobContext ends with the event loop. It is set before any job runs.
	jobContext context.Context
}

type job struct {
	work func() error
	done func(error)
}

func newEnvironment(replica *Replica) *environment {
	e := &environment{replica: replica, transport: replica.config.Transport, startTime: time.Now()}
	for i := range e.jobs {
		e.jobs[i] = make(chan job, 1) // The core has one job outstanding for each worker, so StartJob never blocks.
	}
	return e
}

func (e *environment) registerHandlers() {
	replica := e.replica
	e.transport.HandleMessage(messageMethod, func(from uint64, payload []byte) {
		message := &pb.Message{}
		if err := proto.Unmarshal(payload, message); err != nil {
			replica.config.Logger.Warn("dropped a malformed peer message", "from", from, "error", err)
			return
		}
		replica.post(func() { replica.core.HandleMessage(from, message) })
	})
	e.transport.HandleDisconnect(func(peerID uint64) {
		replica.post(func() { replica.core.HandleDisconnect(peerID) })
	})
	e.transport.HandleStream(snapshotMethod, e.serveSnapshot)
}

func (e *environment) startWorkers(ctx context.Context, goroutines *sync.WaitGroup) {
	e.jobContext = ctx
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
			durations.Observe(time.Since(startTime).Seconds())
			e.replica.post(func() { next.done(err) })
		}
	}
}

func (e *environment) Now() time.Duration { return time.Since(e.startTime) }

func (e *environment) Send(to uint64, lane lanes.Lane, message *pb.Message) {
	payload, err := proto.Marshal(message)
	if err != nil || !e.transport.Send(to, lane, messageMethod, payload) {
		e.replica.metrics.droppedMessages.Inc()
	}
}

func (e *environment) SetPeers(addresses map[uint64]string) { e.transport.SetPeers(addresses) }

func (e *environment) StartJob(worker core.Worker, work func() error, done func(error)) {
	e.jobs[worker] <- job{work: work, done: done}
}

func (e *environment) IsAcceptingRefutations() bool { return e.replica.config.IsAcceptingRefutations() }

func (e *environment) CopyBodies() error { return e.replica.config.Bodies.CopyMissing(e.jobContext) }

func (e *environment) OpenSnapshot(source, minIndex uint64) (io.ReadCloser, error) {
	stream, err := e.transport.OpenStream(e.jobContext, source, snapshotMethod)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(stream, binary.LittleEndian, minIndex); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

func (e *environment) serveSnapshot(_ context.Context, _ uint64, stream io.ReadWriter) error {
	var minIndex uint64
	if err := binary.Read(stream, binary.LittleEndian, &minIndex); err != nil {
		return err
	}
	machine := e.replica.config.StateMachine
	if index := machine.GetApplied().Index; index < minIndex {
		return fmt.Errorf("applied index %d is below the requested snapshot index %d", index, minIndex)
	}
	writer := bufio.NewWriterSize(stream, snapshotBufferBytes)
	if err := machine.WriteSnapshot(writer); err != nil {
		return err
	}
	return writer.Flush()
}
