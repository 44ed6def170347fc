//go:build !linux

package packstore

import "github.com/cockroachdb/pebble/v2/vfs"

func evictPages(vfs.File, int64) {}
