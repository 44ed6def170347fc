package packcore

import "time"

const (
	// Packs go to the archive from a rateWindow with minWindowBytes, which is 4 MiB a second, until one has less than a quarter of that.
	rateWindow, minWindowBytes = 250 * time.Millisecond, 1 << 20
	// After maxArchiveFailures in a row, the archive gets no pack for archivePause.
	maxArchiveFailures, archivePause = 3, 5 * time.Second
)

// Router decides where one writer's packs become durable. The archive takes them off the replicas' disks and links, but costs
// its latency and an object for each, so it gets them only under load. The zero value is ready. It is not safe for concurrent use.
type Router struct {
	isAllowed bool
	// window counts the rateWindows since time 0.
	window       int64
	windowBytes  int
	isLoaded     bool
	failureCount int
	pauseEnd     time.Duration
}

// UsesArchive reports whether the next pack will probably go to the archive.
func (r *Router) UsesArchive(now time.Duration) bool {
	if window := int64(now / rateWindow); window != r.window {
		r.isLoaded = window == r.window+1 && (r.windowBytes >= minWindowBytes || r.isLoaded && r.windowBytes >= minWindowBytes/4)
		r.window, r.windowBytes = window, 0
	}
	return r.isAllowed && r.isLoaded && now >= r.pauseEnd
}

// SelectArchive reports whether a pack of byteCount goes to the archive. If so, RecordResult must follow.
func (r *Router) SelectArchive(now time.Duration, placement Placement, byteCount int) bool {
	r.isAllowed = placement.ArchiveURL != ""
	usesArchive := r.UsesArchive(now)
	r.windowBytes += byteCount
	return usesArchive
}

// RecordResult takes the result of a write to the archive. A pack that fails goes to the replicas.
func (r *Router) RecordResult(now time.Duration, result error) (startsPause bool) {
	if r.failureCount++; result == nil {
		r.failureCount = 0
	}
	if startsPause = r.failureCount >= maxArchiveFailures && now >= r.pauseEnd; startsPause {
		r.pauseEnd = now + archivePause
	}
	return startsPause
}
