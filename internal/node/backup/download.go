package backup

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Download writes a backup file of the running registry to output. The backup holds every write that was
// acknowledged before the call.
func Download(ctx context.Context, registry *client.Client, operatorToken string, output io.Writer, reportProgress progress.Func) (*bcrv1.BackupReport, error) {
	// A stream does not fail over, so this read first moves the client to a replica with a quorum.
	if _, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); err != nil {
		return nil, err
	}
	stream, err := registry.NewAdmin(operatorToken).StreamBackup(ctx, &bcrv1.StreamBackupRequest{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	var report *bcrv1.BackupReport
	for err == nil && stream.Receive() {
		_, err = compressor.Write(stream.Msg().GetChunk())
		report = stream.Msg().GetReport()
		if report == nil {
			reportProgress.Report("claims", stream.Msg().GetSentClaimCount(), stream.Msg().GetTotalClaimCount())
		}
	}
	if err := cmp.Or(err, stream.Err(), compressor.Close()); err != nil {
		return nil, err
	}
	if report == nil {
		return nil, errors.New("backup stream ended without its report")
	}
	return report, nil
}
