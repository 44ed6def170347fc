package watcher

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	staggerStep = 15 * time.Millisecond
	// maxPrimaryDelay is the delay of a watcher that expects eight others to rank earlier.
	maxPrimaryDelay = 4 * staggerStep
	// immediateWatcherCount is the expected number of watchers that refute a claim without a delay.
	immediateWatcherCount = 2
	// initialWatcherCount and maxWatcherCount are the first and the largest estimate of the number of watchers.
	initialWatcherCount = 32
	maxWatcherCount     = 256
	// estimateWindow is the number of disputes after which the older ones lose half their weight.
	estimateWindow = 1024
)

// stagger delays a watcher's refutations so that, without coordination, few watchers build the same proof.
//
// Rendezvous hashing gives each watcher a uniform rank per claim. The delay grows with the square of the
// logarithm of the number of watchers expected to rank earlier, so each further step doubles the watchers
// that try, ever more slowly. The longest delay is 735 ms. A watcher estimates their number from the share of
// disputes that it wins.
type stagger struct {
	payee common.Address

	mutex        sync.Mutex
	disputeCount float64
	winCount     float64
}

func newStagger(payee common.Address) *stagger {
	return &stagger{payee: payee}
}

// getRank returns the watcher's rank for a claim, in [0, 1).
func (s *stagger) getRank(sequence uint64) float64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(s.payee.Bytes(), sequence))
	return float64(binary.BigEndian.Uint32(digest[:])) / (1 << 32)
}

// getDelay counts a dispute and returns how long to leave it to other watchers.
func (s *stagger) getDelay(sequence uint64) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watcherCount := min((s.disputeCount+initialWatcherCount)/(s.winCount+1), maxWatcherCount)
	if s.disputeCount++; s.disputeCount >= estimateWindow {
		s.disputeCount, s.winCount = s.disputeCount/2, s.winCount/2
	}
	level := max(0, math.Log2(s.getRank(sequence)*watcherCount/immediateWatcherCount))
	return time.Duration(level * level * float64(staggerStep))
}

// recordWin counts a win. A backup wins only if the earlier ranks are absent, so its win halves the estimate.
func (s *stagger) recordWin(isBackup bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBackup {
		s.winCount = min(2*s.winCount, s.disputeCount)
	}
	s.winCount++
}
