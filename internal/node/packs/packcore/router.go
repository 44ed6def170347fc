package packcore

import "time"

const (
	// Packs go to the archive from a rateWindow with minWindowBytes, which is 4 MiB a second, until one has less than a quarter of that.
	rateWindow, minWindowBytes = 250 * time.Millisecond, 1 << 20
	// After maxArchiveFailures in a row, the archive gets only a probe in each probeInterval, until a write succeeds.
	maxArchiveFailures, probeInterval = 3, 250 * time.Millisecond
)

// Route says where a pack is written.
type Route int

const (
	// RouteReplicas does not use the archive.
	RouteReplicas Route = iota
	// RouteArchive uses the replicas only after a failure.
	RouteArchive
	// RouteProbe is RouteReplicas with a write to the archive for which no claim waits.
	RouteProbe
)

// Router decides where one writer's packs become durable. The archive takes them off the replicas' disks and links, but costs
// its latency and an object for each, so it gets them only under load. A pack that bypasses a failed archive must reach it later
// through a replica, so the bypass ends at the first success. The zero value is ready. It is not safe for concurrent use.
type Router struct {
	hasArchive, isAllowed bool
	// window counts the rateWindows since time 0.
	window        int64
	windowBytes   int
	isLoaded      bool
	failureCount  int
	nextProbeTime time.Duration
}

func (r *Router) advanceWindow(now time.Duration) {
	if window := int64(now / rateWindow); window != r.window {
		r.isLoaded = window == r.window+1 && (r.windowBytes >= minWindowBytes || r.isLoaded && r.windowBytes >= minWindowBytes/4)
		r.window, r.windowBytes = window, 0
	}
}

// HasArchive reports whether the registry had an archive at the last pack.
func (r *Router) HasArchive() bool { return r.hasArchive }

// SelectRoute returns the route of a pack of byteCount. RecordResult must follow each write to the archive.
func (r *Router) SelectRoute(now time.Duration, placement Placement, byteCount int) (route Route) {
	r.hasArchive, r.isAllowed = placement.ArchiveIndex != 0, placement.ArchiveURL != ""
	switch r.advanceWindow(now); {
	case !r.isAllowed || !r.isLoaded:
	case r.failureCount < maxArchiveFailures:
		route = RouteArchive
	case now >= r.nextProbeTime:
		route, r.nextProbeTime = RouteProbe, now+probeInterval
	}
	r.windowBytes += byteCount
	return route
}

// RecordResult takes the result of a write to the archive.
func (r *Router) RecordResult(result error) (startsBypass bool) {
	if r.failureCount++; result == nil {
		r.failureCount = 0
	}
	return r.failureCount == maxArchiveFailures
}
