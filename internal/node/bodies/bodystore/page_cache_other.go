//go:build !linux

package bodystore

import "github.com/cockroachdb/pebble/v2/vfs"

func evictPages(vfs.File, int64) {}
