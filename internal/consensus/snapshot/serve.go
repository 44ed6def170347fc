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
	// logPollInterval separates the chunks of entries that follow the end of the state.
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
	writer := bufio.NewWriterSize(sender, stateChunkBytes)
	if err := machine.WriteSnapshotFrom(writer, base.GetValue()); err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	for {
		if sender.sendNewEntries() != nil || wait.Sleep(ctx, logPollInterval) != nil {
			return nil // The receiver closes the stream once it has applied every entry.
		}
	}
}

// sender is an io.Writer of state that sends the newly committed entries before each chunk.
type sender struct {
	stream    io.Writer
	readLog   ReadLogFunc
	sentIndex uint64
}

func (s *sender) Write(state []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(state, stateChunkBytes) {
		if err := s.sendNewEntries(); err != nil {
			return writtenBytes, err
		}
		if _, err := protodelim.MarshalTo(s.stream, &pb.SnapshotChunk{State: chunk}); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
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
			return nil
		}
	}
}
