package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// backupIdleTimeout ends the stream of a replica that answers probes while its disk hangs. It allows for the replica to wait
// for two hung peers when it fetches a body.
const backupIdleTimeout = 30 * time.Second

// ReadBackup passes the responses of StreamBackup that precede the report to handle. If a replica fails or sends nothing for
// 30 s, it calls discard, and starts again on the next replica if that returns true. It tries each replica once.
func (c *Client) ReadBackup(ctx context.Context, token string, handle func(*bcrv1.StreamBackupResponse) error, discard func() bool) (*bcrv1.BackupReport, error) {
	// This read waits for a quorum, and moves the client to a replica that has it.
	if _, err := c.GetRegistry(ctx, &bcrv1.GetRegistryRequest{}); err != nil {
		return nil, err
	}
	admin, target := c.NewAdmin(token), c.replicas.startFailover(ctx, false)
	var failures []error
	for {
		var report *bcrv1.BackupReport
		var handleErr error
		err := readStream(target.bindContext(ctx), admin.StreamBackup, &bcrv1.StreamBackupRequest{}, backupIdleTimeout, backupIdleTimeout,
			func(response *bcrv1.StreamBackupResponse) bool {
				if report = response.GetReport(); report == nil {
					handleErr = handle(response)
				}
				return report == nil && handleErr == nil
			})
		if err == nil {
			return report, handleErr
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if errors.Is(err, context.Canceled) {
			err = fmt.Errorf("the backup did not advance for %v", backupIdleTimeout)
		}
		failure := limitToOneURL(err, convertError(err, target.getURL().Host))
		failures = append(failures, failure)
		isRetryable := apierror.IsRetryable(target.limitDenialToOneReplica(bcrv1connect.AdminServiceStreamBackupProcedure, failure, false))
		if !isRetryable || len(failures) == len(c.replicas.urls) || !discard() || !target.selectNextReplica(ctx) {
			return nil, errors.Join(failures...)
		}
	}
}
