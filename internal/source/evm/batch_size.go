package evm

import "sync"

const (
	// maxBlocksPerBatch is within the batch limit of most providers, which is 10 calls.
	maxBlocksPerBatch = 8
	// The number of accepted batches between two probes doubles with each refused probe, within these bounds.
	minProbeInterval, maxProbeInterval = 4, 256
)

// batchSizer finds the largest batch that an endpoint accepts. Endpoints report that limit with every kind of error, so
// it uses only which sizes succeed. It is safe for concurrent use.
type batchSizer struct {
	mutex sync.Mutex
	size  int
	// acceptedSize is the largest size that is believed to succeed.
	acceptedSize int
	// A probe is a batch of size+1. The next one follows probeInterval successes.
	probeInterval, successCount int
}

func newBatchSizer() *batchSizer {
	return &batchSizer{size: maxBlocksPerBatch, acceptedSize: 1, probeInterval: minProbeInterval}
}

// chooseSize returns the size of the next batch, which is at most remainingCount.
func (s *batchSizer) chooseSize(remainingCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.successCount >= s.probeInterval && s.size < min(remainingCount, maxBlocksPerBatch) {
		s.successCount = 0
		return s.size + 1
	}
	return min(s.size, remainingCount)
}

// isAccepted reports whether a failure of a batch of size probably has another cause than its size.
func (s *batchSizer) isAccepted(size int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return size <= s.acceptedSize
}

func (s *batchSizer) recordSuccess(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.successCount++
	s.acceptedSize = max(s.acceptedSize, size)
	if size > s.size {
		s.size, s.probeInterval = size, minProbeInterval
	}
}

func (s *batchSizer) recordFailure(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size == s.size+1 {
		s.probeInterval = min(2*s.probeInterval, maxProbeInterval)
	} else if size <= s.size {
		s.size = max(size/2, 1)
		s.acceptedSize = min(s.acceptedSize, s.size)
	}
}
