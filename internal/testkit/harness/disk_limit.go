package harness

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// watchDiskLimit returns the size of the largest data directory of a replica until ctx ends, and an error if that exceeds limitBytes.
func (c *cluster) watchDiskLimit(ctx context.Context, limitBytes int) (maxBytes int, _ error) {
	for wait.Sleep(ctx, scrapeInterval) == nil {
		for _, replica := range c.local.ListReplicas() {
			maxBytes = max(maxBytes, sumFileSizes(provision.GetDataDirectory(replica.Directory)))
		}
	}
	if maxBytes > limitBytes {
		return maxBytes, fmt.Errorf("a replica had %d bytes, above the disk_limit_bytes of %d", maxBytes, limitBytes)
	}
	return maxBytes, nil
}

// sumFileSizes skips what is deleted meanwhile.
func sumFileSizes(directory string) (byteCount int) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			byteCount += int(info.Size())
		}
		return nil
	})
	return byteCount
}
