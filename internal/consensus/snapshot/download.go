package snapshot

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// maxChunkBytes exceeds the largest command.
	maxChunkBytes = 16 << 20
	// slowCopyBacklogBytes is the unsent log at the source from which the copy is described as too slow.
	slowCopyBacklogBytes = 16 << 20
)

// Download is a snapshot in transit. It implements core.Snapshot.
//
// The stream interleaves chunks of the state with the log that follows it. The state passes through a bounded queue to its
// reader, while the log accumulates in spool. The first error ends the stream, and reaches the reader after the queued chunks.
type Download struct {
	ctx                   context.Context
	receiver              *Receiver
	stream                io.Closer
	offer                 *pb.SnapshotOffer
	initialAvailableBytes uint64
	startTime             time.Time

	// One goroutine reads the stream, and writes spool and the counters. It sets streamErr before it closes stateChunks, and
	// discards the state once stateContext has ended.
	goroutines   sync.WaitGroup
	stateChunks  chan []byte
	streamErr    error
	stateContext context.Context
	endState     context.CancelFunc
	spool        spool
	// unreadState is the rest of the chunk that Read took last.
	unreadState []byte

	receivedIndex, receivedBytes, sourceBacklogBytes atomic.Uint64
	isStateRestored                                  atomic.Bool
}

func (d *Download) startReading(reader *bufio.Reader) {
	d.receivedIndex.Store(d.offer.GetAppliedIndex())
	d.stateChunks = make(chan []byte, queuedChunkCount)
	d.stateContext, d.endState = context.WithCancel(d.ctx)
	d.goroutines.Go(func() {
		defer close(d.stateChunks)
		for d.streamErr == nil {
			d.streamErr = d.receiveChunk(reader)
		}
	})
}

func (d *Download) receiveChunk(reader *bufio.Reader) error {
	chunk := &pb.SnapshotChunk{}
	if err := (protodelim.UnmarshalOptions{MaxSize: maxChunkBytes}).UnmarshalFrom(reader, chunk); err != nil {
		return err
	}
	d.receivedBytes.Add(uint64(proto.Size(chunk)))
	if err := d.checkRemainingSpace(); err != nil {
		return err
	}
	log := chunk.GetLog()
	switch {
	case log == nil:
		select {
		case d.stateChunks <- chunk.GetState():
		case <-d.stateContext.Done():
		}
		return nil
	case log.GetCompacted():
		return errors.New(d.describeSlowCopy())
	}
	d.sourceBacklogBytes.Store(log.GetRemainingBytes())
	d.receivedIndex.Store(log.GetAfterIndex() + uint64(len(log.GetEntries())))
	if len(log.GetEntries()) == 0 {
		return nil
	}
	return d.spool.pushChunk(log)
}

// checkRemainingSpace ends a download that fills the disk, and makes the next ones require more than it began with.
func (d *Download) checkRemainingSpace() error {
	usage, err := d.receiver.fs.GetDiskUsage(d.receiver.directory)
	if err != nil || usage.AvailBytes >= minAvailableBytes {
		return err
	}
	d.receiver.recordExhaustion(d.initialAvailableBytes)
	return d.receiver.checkSpace(d.offer.GetStateBytes(), d.initialAvailableBytes)
}

// Read returns the bytes that the source's WriteSnapshotFrom wrote.
func (d *Download) Read(buffer []byte) (int, error) {
	for len(d.unreadState) == 0 {
		chunk, isOpen := <-d.stateChunks // The stream ends with ctx.
		if err := d.stateContext.Err(); err != nil {
			return 0, err
		}
		if d.unreadState = chunk; !isOpen {
			return 0, d.streamErr
		}
	}
	count := copy(buffer, d.unreadState)
	d.unreadState = d.unreadState[count:]
	return count, nil
}

// ReadLog ends the reading of the state. It returns the oldest received entries, or nil if none is left.
func (d *Download) ReadLog() (*pb.LogChunk, error) {
	d.isStateRestored.Store(true)
	d.endState()
	if d.ctx.Err() != nil {
		return nil, nil // A long spool must not delay a shutdown.
	}
	return d.spool.popChunk()
}

// GetReceivedIndex returns the index after which the replica still needs the cluster's log.
func (d *Download) GetReceivedIndex() uint64 { return d.receivedIndex.Load() }

// DescribeProgress returns a phrase for the replica's status.
func (d *Download) DescribeProgress() string {
	switch {
	case d.sourceBacklogBytes.Load() >= slowCopyBacklogBytes:
		return d.describeSlowCopy()
	case d.isStateRestored.Load():
		return "applying the entries that were committed during the copy"
	default:
		return fmt.Sprintf("received %d MiB for a state of %d MiB on disk", d.receivedBytes.Load()>>20, d.offer.GetStateBytes()>>20)
	}
}

func (d *Download) describeSlowCopy() string {
	megabitsPerSecond := float64(d.receivedBytes.Load()) * 8 / 1e6 / time.Since(d.startTime).Seconds()
	return fmt.Sprintf("the copy, at %.1f Mbit/s, is slower than the cluster's writes; it needs a faster link or disk, or less load", megabitsPerSecond)
}

// Close ends the stream and removes the spool.
func (d *Download) Close() error {
	d.stream.Close()
	d.endState()
	d.goroutines.Wait()
	return d.receiver.fs.RemoveAll(d.receiver.directory)
}
