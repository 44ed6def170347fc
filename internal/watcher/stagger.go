package watcher

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"
)

const (
	// minBackupDelay exceeds the longest time between two messages of a busy feed, so a backup first learns whether
	// an assigned watcher has refuted the claim.
	minBackupDelay = 150 * time.Millisecond
	// The share of watchers that are past their delay doubles every staggerStep, staggerStepCount times.
	staggerStep      = 75 * time.Millisecond
	staggerStepCount = 8
	// maxBackupRefutations is the largest concurrency of a watcher's backup refutations.
	maxBackupRefutations = 32
)

// stagger paces a watcher's backup refutations: those of claims that its replica assigned to another subscriber.
//
// Rendezvous hashing gives each watcher a uniform rank per claim, and the rank a delay of 150 to 750 ms. Backups
// run one at a time, because when refutations are slow all watchers reach their delay, and would slow them
// further. A backup wins only if the assigned watchers fail, so each win doubles the concurrency and halves the
// delays, and each loss takes one step back.
type stagger struct {
	payee common.Address
	// A refutation holds its share of capacity. It computes that share only once it holds queueHead, so that a
	// change of the concurrency also applies to the queued refutations.
	queueHead, capacity *semaphore.Weighted

	mutex       sync.Mutex
	concurrency int64
}

func newStagger(payee common.Address) *stagger {
	return &stagger{payee: payee, queueHead: semaphore.NewWeighted(1), capacity: semaphore.NewWeighted(maxBackupRefutations), concurrency: 1}
}

func (s *stagger) acquireSlot(ctx context.Context) (release func(), err error) {
	if err := s.queueHead.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.queueHead.Release(1)
	share := maxBackupRefutations / s.getConcurrency()
	return func() { s.capacity.Release(share) }, s.capacity.Acquire(ctx, share)
}

// getRank returns the watcher's rank for a claim, in [0, 1).
func (s *stagger) getRank(sequence uint64) float64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(s.payee.Bytes(), sequence))
	return float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
}

// getDelay returns how long after minBackupDelay to leave a claim to other watchers, at a concurrency of 1.
func (s *stagger) getDelay(sequence uint64) time.Duration {
	stepCount := math.Log2(1 + s.getRank(sequence)*(1<<staggerStepCount-1))
	return time.Duration(stepCount * float64(staggerStep))
}

func (s *stagger) getConcurrency() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.concurrency
}

// recordWin counts a claim that the watcher refuted as a backup.
func (s *stagger) recordWin() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.concurrency = min(2*s.concurrency, maxBackupRefutations)
}

// recordLoss counts an attempt that found its claim settled.
func (s *stagger) recordLoss() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.concurrency = max(s.concurrency-1, 1)
}
