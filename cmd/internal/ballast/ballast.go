// Package ballast lowers the garbage collection rate of a busy process.
package ballast

import "runtime"

// heapBallastBytes is garbage that a busy process may accumulate in addition to GOGC's share. Its live heap is small, so it
// would otherwise collect several times a second. Unlike a higher GOGC, this does not multiply a heap that clients have
// grown. See journal/apply-thread.md.
const heapBallastBytes = 512 << 20

// RunWithBallast calls run while an allocation of heapBallastBytes is live. Its pages are never touched.
func RunWithBallast(run func() error) error { return RunWithSmallerBallast(heapBallastBytes, run) }

// RunWithSmallerBallast is RunWithBallast with at most maxBytes.
func RunWithSmallerBallast(maxBytes int, run func() error) error {
	defer runtime.KeepAlive(make([]byte, min(maxBytes, heapBallastBytes)))
	return run()
}
