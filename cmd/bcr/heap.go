package main

import "runtime"

// heapBallastBytes is garbage that a busy server may accumulate in addition to GOGC's share. Its live heap is small, so it
// would otherwise collect several times a second. Unlike a higher GOGC, this does not multiply a heap that clients have
// grown. See journal/apply-thread.md.
const heapBallastBytes = 512 << 20

// runWithHeapBallast calls serve while an allocation of heapBallastBytes is live. Its pages are never touched.
func runWithHeapBallast(serve func() error) error {
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	return serve()
}
