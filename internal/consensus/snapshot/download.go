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

	// One goroutine reads the stream, and writes spool and the counters. Another writes state.
	goroutines sync.WaitGroup
	state      *io.PipeReader
	spool      spool

	receivedIndex, receivedBytes, sourceBacklogBytes atomic.Uint64
	isStateRestored                                  atomic.Bool
}

func (d *Download) startReading(reader *bufio.Reader) {
	var stateWriter *io.PipeWriter
	d.state, stateWriter = io.Pipe()
	d.receivedIndex.Store(d.offer.GetAppliedIndex())
	stateChunks := make(chan []byte, queuedChunkCount)
	var err error
	d.goroutines.Go(func() {
		defer close(stateChunks)
		for err == nil {
			err = d.receiveChunk(reader, stateChunks)
		}
	})
	d.goroutines.Go(func() {
		defer context.AfterFunc(d.ctx, func() { stateWriter.CloseWithError(d.ctx.Err()) })()
		for chunk := range stateChunks {
			_, _ = stateWriter.Write(chunk) // It fails only once the reader needs no more state.
		}
		stateWriter.CloseWithError(err)
	})
}

func (d *Download) receiveChunk(reader *bufio.Reader, stateChunks chan<- []byte) error {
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
		stateChunks <- chunk.GetState()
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
func (d *Download) Read(buffer []byte) (int, error) { return d.state.Read(buffer) }

// ReadLog ends the reading of the state. It returns the oldest received entries, or nil if none is left.
func (d *Download) ReadLog() (*pb.LogChunk, error) {
	d.isStateRestored.Store(true)
	d.state.Close()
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
	d.state.Close()
	d.goroutines.Wait()
	return d.receiver.fs.RemoveAll(d.receiver.directory)
}
