package api

import (
	"bufio"
	"context"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodysync"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// backupChunkBytes is small enough that a slow connection sends each message within the write timeout.
const backupChunkBytes = 256 << 10

// StreamBackup implements AdminService. It holds one view throughout, which delays no write but keeps the
// replica from reclaiming the disk space of values that are overwritten meanwhile.
func (s *Server) StreamBackup(ctx context.Context, _ *bcrv1.StreamBackupRequest, stream *connect.ServerStream[bcrv1.StreamBackupResponse]) error {
	sender := &backupWriter{server: s, stream: stream}
	writer := bufio.NewWriterSize(sender, backupChunkBytes)
	report, err := readConsistent(ctx, s, nil, func(view *registry.View) (*bcrv1.BackupReport, error) {
		sender.lastSequence = view.LastSequence()
		getBody := func(ctx context.Context, reference bodysync.Reference) (body []byte, err error) {
			if sender.sentSequence, err = view.FindClaim(reference.ClaimID); err != nil {
				return nil, err
			}
			return s.config.Bodies.GetBody(ctx, reference)
		}
		return backup.BuildReport(view), backup.Write(ctx, writer, s.config.Genesis, view, getBody)
	})
	if err == nil {
		err = writer.Flush()
	}
	if err != nil {
		return err
	}
	return stream.Send(&bcrv1.StreamBackupResponse{Report: report})
}

// backupWriter sends what is written to it as chunks, until the server drains.
type backupWriter struct {
	server *Server
	stream *connect.ServerStream[bcrv1.StreamBackupResponse]

	sentSequence, lastSequence registry.Sequence
}

func (w *backupWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); offset += backupChunkBytes {
		if w.server.isDraining() {
			return offset, errDraining
		}
		chunk := data[offset:min(offset+backupChunkBytes, len(data))]
		if err := w.stream.Send(&bcrv1.StreamBackupResponse{Chunk: chunk, SentClaimCount: uint64(w.sentSequence), TotalClaimCount: uint64(w.lastSequence)}); err != nil {
			return offset, err
		}
	}
	return len(data), nil
}
