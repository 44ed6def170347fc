// Package simulation tests the production replica core, Raft log and registry in a deterministic cluster.
//
// Time, network and worker goroutines are replaced by one event queue, and disks by in-memory file systems that
// drop unsynced writes. A seed fixes every delay and fault, so a failure repeats exactly:
//
//	go test ./internal/testkit/simulation -run TestRandomFaults -first-seed 17 -seeds 1 -trace-events
//
// The package consists of tests only.
package simulation
