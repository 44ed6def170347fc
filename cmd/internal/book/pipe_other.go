//go:build !linux

package book

import (
	"context"
	"os"
)

// waitForPipeReader returns at once, because no portable call gives a pipe's writer the number of unread bytes.
func waitForPipeReader(context.Context, *os.File) error { return nil }
