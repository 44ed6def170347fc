package backup

import (
	"context"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Download writes a backup file of the running registry to output. The backup holds every write that was
// acknowledged before the call. If a replica fails, Download starts again on the next, provided that output is
// a *filesystem.Replacement or nothing was received.
func Download(ctx context.Context, registry *client.Client, operatorToken string, output io.Writer, reportProgress progress.Func) (*bcrv1.BackupReport, error) {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	defer compressor.Reset(nil) // It waits for the pending writes to output.
	hasOutput := false
	writeChunk := func(response *bcrv1.StreamBackupResponse) error {
		reportProgress.Report("claims", response.GetSentClaimCount(), response.GetTotalClaimCount())
		hasOutput = hasOutput || len(response.GetChunk()) > 0
		_, err := compressor.Write(response.GetChunk())
		return err
	}
	discardChunks := func() bool {
		compressor.Reset(output)
		if replacement, isReplacement := output.(*filesystem.Replacement); isReplacement {
			return replacement.Reset() == nil
		}
		return !hasOutput
	}
	report, err := registry.ReadBackup(ctx, operatorToken, writeChunk, discardChunks)
	if err != nil {
		return nil, err
	}
	return report, compressor.Close()
}
