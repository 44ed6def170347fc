package api

import (
	"bufio"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/packs"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// backupChunkBytes is small enough that a slow connection sends each message within the write timeout, and the client's idle timeout.
	backupChunkBytes = 64 << 10
	// backupProgressInterval is the time after which a backup that advances without filling a chunk sends an empty one.
	backupProgressInterval = time.Second
	// maxFetchStepDuration exceeds the timeouts of one fetch from a minority of hung peers. A longer step means a hung local disk.
	maxFetchStepDuration = 20 * time.Minute
	indexingRetryDelay   = 50 * time.Millisecond
)

// StreamBackup implements AdminService. It holds one view throughout, which delays no write but keeps the
// replica from reclaiming the disk space of values that are overwritten meanwhile.
func (s *adminService) StreamBackup(ctx context.Context, _ *bcrv1.StreamBackupRequest, stream *connect.ServerStream[bcrv1.StreamBackupResponse]) error {
	sender := &backupWriter{service: s, stream: stream, sendTime: time.Now()}
	writer := bufio.NewWriterSize(sender, backupChunkBytes)
	report, err := readConsistent(ctx, s.backend, nil, func(view *registry.View) (*bcrv1.BackupReport, error) {
		sender.lastSequence = view.LastSequence()
		getPack := func(ctx context.Context, pack registry.Pack) ([]byte, error) {
			sender.sentSequence = pack.FirstSequence
			if content, err := s.config.Packs.ReadLocalPack(pack); err == nil {
				return content, nil
			}
			fetchPack := func(ctx context.Context) ([]byte, error) { return s.config.Packs.FetchPack(ctx, pack) }
			return waitForFetch(ctx, fetchPack, func() error { return sender.sendChunk(nil) })
		}
		return backup.BuildReport(view), backup.Write(ctx, progressWriter{writer, sender}, s.config.Genesis, view, getPack)
	})
	if err == nil {
		err = writer.Flush()
	}
	if err != nil {
		return err
	}
	return stream.Send(&bcrv1.StreamBackupResponse{Report: report})
}

// waitForFetch repeats fetchPack while a replica is indexing its segments. One step can wait for several peers, so it calls
// reportProgress meanwhile.
func waitForFetch(ctx context.Context, fetchPack func(context.Context) ([]byte, error), reportProgress func() error) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		pack []byte
		err  error
	}
	steps := make(chan result, 1)
	runStep := func() {
		pack, err := fetchPack(ctx)
		if packs.IsIndexing(err) {
			_ = wait.Sleep(ctx, indexingRetryDelay) // The caller checks ctx.
		}
		steps <- result{pack, err}
	}
	go runStep()
	for ticks, timeout := time.Tick(backupProgressInterval), time.NewTimer(maxFetchStepDuration); ; {
		select {
		case step := <-steps:
			if !packs.IsIndexing(step.err) || ctx.Err() != nil {
				return step.pack, step.err
			}
			timeout.Reset(maxFetchStepDuration)
			go runStep()
		case <-ticks:
			if err := reportProgress(); err != nil {
				return nil, err
			}
		case <-timeout.C:
			return nil, apierror.New(apierror.Unavailable, "the fetch of a pack did not advance for %v", maxFetchStepDuration)
		}
	}
}

// backupWriter sends what is written to it as chunks, until the server drains.
type backupWriter struct {
	service *adminService
	stream  *connect.ServerStream[bcrv1.StreamBackupResponse]

	sentSequence, lastSequence registry.Sequence
	sendTime                   time.Time
}

func (w *backupWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += backupChunkBytes {
		if err := w.sendChunk(data[offset:min(offset+backupChunkBytes, len(data))]); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func (w *backupWriter) sendChunk(chunk []byte) error {
	if w.service.isDraining() {
		return errDraining
	}
	w.sendTime = time.Now()
	return w.stream.Send(&bcrv1.StreamBackupResponse{Chunk: chunk, SentClaimCount: uint64(w.sentSequence), TotalClaimCount: uint64(w.lastSequence)})
}

// progressWriter lets the client tell a slow backup from a hung disk. A timer would also send while a read hangs.
type progressWriter struct {
	buffer *bufio.Writer
	sender *backupWriter
}

func (w progressWriter) Write(data []byte) (int, error) {
	byteCount, err := w.buffer.Write(data)
	if err == nil && time.Since(w.sender.sendTime) >= backupProgressInterval {
		err = w.sender.sendChunk(nil)
	}
	return byteCount, err
}
