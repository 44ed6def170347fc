// Package snapshot copies the state of one replica to another, together with the entries that commit meanwhile.
//
// Both share one stream, on which entries have priority, and the receiver spools the entries to its disk. A copy of any
// size therefore needs no retained log at the source, and converges whenever the link is faster than the writes. The
// alternatives are in journal/log-retention.md.
//
// The source sends a SnapshotOffer, the receiver accepts it with its state's base as a BytesValue or closes the stream, and the source sends
// SnapshotChunk messages until the receiver closes the stream. Each message has a varint length prefix.
package snapshot

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

const (
	stateChunkBytes = 256 << 10
	// queuedChunkCount lets the source's reads, the link and the receiver's writes overlap. See journal/rebuild.md.
	queuedChunkCount = 32
	// logPollInterval separates the reads of the log. Each waits for the source's event loop, and the state waits meanwhile.
	logPollInterval = 20 * time.Millisecond
)

// ReadLogFunc returns a batch of the committed entries after afterIndex.
type ReadLogFunc func(afterIndex uint64) (*pb.LogChunk, error)

// Serve answers Receiver.StartDownload at the other end of stream.
func Serve(ctx context.Context, stream io.ReadWriter, machine statemachine.StateMachine, readLog ReadLogFunc) error {
	offer := &pb.SnapshotOffer{AppliedIndex: uint64(machine.GetApplied().Index), StateBytes: machine.GetSizeBytes()}
	if _, err := protodelim.MarshalTo(stream, offer); err != nil {
		return err
	}
	base := new(wrapperspb.BytesValue)
	if protodelim.UnmarshalFrom(bufio.NewReader(stream), base) != nil {
		return nil // The receiver declined, and reports why.
	}
	sender := &sender{stream: stream, readLog: readLog, sentIndex: offer.GetAppliedIndex()}
	if err := sender.sendState(ctx, machine, base.GetValue()); err != nil {
		return err
	}
	for {
		if sender.sendNewEntries() != nil || wait.Sleep(ctx, logPollInterval) != nil {
			return nil // The receiver closes the stream once it has applied every entry.
		}
	}
}

type sender struct {
	stream    io.Writer
	readLog   ReadLogFunc
	sentIndex uint64
	// pollTime is when the last read had no entries left.
	pollTime time.Time
}

// sendState sends the newly committed entries before the first chunk in each logPollInterval.
func (s *sender) sendState(ctx context.Context, machine statemachine.StateMachine, base []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan []byte, queuedChunkCount)
	var readErr, sendErr error
	go func() {
		defer close(chunks)
		writer := &chunkWriter{ctx: ctx, chunks: chunks}
		if readErr = machine.WriteSnapshotFrom(writer, base); readErr == nil {
			readErr = writer.Flush()
		}
	}()
	for chunk := range chunks {
		if sendErr != nil {
			continue // The state must be released before the call returns.
		}
		if time.Since(s.pollTime) >= logPollInterval {
			sendErr = s.sendNewEntries()
		}
		if sendErr == nil {
			_, sendErr = protodelim.MarshalTo(s.stream, &pb.SnapshotChunk{State: chunk})
		}
		if sendErr != nil {
			cancel()
		}
	}
	return cmp.Or(sendErr, readErr)
}

// chunkWriter divides a stream into chunks of stateChunkBytes.
type chunkWriter struct {
	ctx    context.Context
	chunks chan<- []byte
	buffer []byte
}

func (w *chunkWriter) Write(content []byte) (writtenBytes int, err error) {
	for writtenBytes < len(content) && err == nil {
		size := min(len(content)-writtenBytes, stateChunkBytes-len(w.buffer))
		w.buffer = append(slices.Grow(w.buffer, stateChunkBytes-len(w.buffer)), content[writtenBytes:][:size]...)
		if writtenBytes += size; len(w.buffer) == stateChunkBytes {
			err = w.Flush()
		}
	}
	return writtenBytes, err
}

// Flush ends the chunk, which may be empty. A state machine that scans what it omits calls it, so that entries are sent meanwhile.
func (w *chunkWriter) Flush() error {
	w.chunks <- w.buffer
	w.buffer = nil
	return w.ctx.Err()
}

func (s *sender) sendNewEntries() error {
	for {
		chunk, err := s.readLog(s.sentIndex)
		if err != nil {
			return err
		}
		if _, err := protodelim.MarshalTo(s.stream, &pb.SnapshotChunk{Log: chunk}); err != nil {
			return err
		}
		if chunk.GetCompacted() {
			return fmt.Errorf("the copy is slower than the writes: the log after index %d is compacted", s.sentIndex)
		}
		if s.sentIndex += uint64(len(chunk.GetEntries())); chunk.GetRemainingBytes() == 0 {
			s.pollTime = time.Now()
			return nil
		}
	}
}
