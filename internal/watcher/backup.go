package watcher

import (
	"encoding/binary"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
)

const (
	// minBackupDelay exceeds the longest time between two messages of a busy feed, so a backup first learns whether
	// an assigned watcher has refuted the claim.
	minBackupDelay = 150 * time.Millisecond
	// The share of watchers that are past their delay doubles every backupDelayStep, backupDelayStepCount times.
	backupDelayStep      = 75 * time.Millisecond
	backupDelayStepCount = 8
	// evidenceDelayFactor multiplies a backup's delay for evidence, which has no deadline.
	evidenceDelayFactor = 10
	// maxBackupRefutations is the largest concurrency of a watcher's backup refutations.
	maxBackupRefutations = 32
	// maxBackupPause, the longest delay and a refutation together take under 2 s, unless getExtraDelay has grown because refutations are slow.
	maxBackupPause = 600 * time.Millisecond
	// A watcher's delay grows by attemptDurationFactor times the mean duration of its own attempts, up to maxBackupPause.
	// Each attempt has a weight of 1/attemptSampleCount in that mean, which expires attemptDurationLifetime after the latest.
	attemptDurationFactor, attemptSampleCount, attemptDurationLifetime = 2, 8, 10 * time.Second
	// A watcher has one rank for rankedSequenceCount consecutive claims, so that their refutations share its requests.
	rankedSequenceCount = 32
	// maxClaimsPerWait false claims of one message share a backupWait, and the rank of the first.
	maxClaimsPerWait = 32
	// maxQueueOffset exceeds the time that a saturated watcher takes to refute a claim and see that in the feed.
	maxQueueOffset = 500 * time.Millisecond
)

// backupPacer paces a watcher's backup refutations: those of claims that its replica assigned to another subscriber.
//
// Rendezvous hashing gives each watcher a uniform rank per claim, and the rank a delay of 150 to 750 ms. Backups
// run one at a time, because when refutations are slow all watchers reach their delay, and would slow them
// further. A backup wins only if the assigned watchers fail, so each win doubles the concurrency and halves the
// delays, and each loss takes one step back. At a concurrency of 1, that step doubles a pause before the next attempt.
type backupPacer struct {
	payee       common.Address
	concurrency int
	// pause is the time without an attempt after the latest loss, which ends at resumeTime.
	pause      time.Duration
	resumeTime time.Time
	// attemptDuration is the mean time of the attempts that ended by attemptEndTime.
	attemptDuration time.Duration
	attemptEndTime  time.Time
}

func (p *backupPacer) isPaused() bool { return time.Now().Before(p.resumeTime) }

// getRank returns the watcher's rank for a claim, in [0, 1).
func (p *backupPacer) getRank(sequence uint64) float64 {
	var key [common.AddressLength + 8]byte
	binary.BigEndian.PutUint64(key[copy(key[:], p.payee[:]):], sequence/rankedSequenceCount)
	return float64(xxhash.Sum64(key[:])>>32) / (1 << 32)
}

// getDelay returns how long to leave a claim to other watchers, at a concurrency of 1.
func (p *backupPacer) getDelay(sequence uint64) time.Duration {
	stepCount := math.Log2(1 + p.getRank(sequence)*(1<<backupDelayStepCount-1))
	return minBackupDelay + time.Duration(stepCount*float64(backupDelayStep))
}

// getDesignatedDelay returns how long a designated watcher leaves a claim to the assigned ones. Designated watchers are few and
// their watermarks wait for every refutation, so they are not paced: the fastest of them bounds the slowest refutation.
func (p *backupPacer) getDesignatedDelay(sequence uint64) time.Duration {
	return minBackupDelay + time.Duration(p.getRank(sequence)*float64(2*backupDelayStep)) + p.getExtraDelay()
}

// getExtraDelay is added to the delay of a refutation. With a fixed delay, watchers would repeat every refutation as soon as those take longer.
// The time until the feed announces one cannot replace attemptDuration: if the assigned watchers have failed, it includes this delay.
func (p *backupPacer) getExtraDelay() time.Duration {
	return min(attemptDurationFactor*p.getAttemptDuration(), xExtra)
}

var xExtra = exp.Ms("EXTRA", 600)

func (p *backupPacer) getAttemptDuration() time.Duration {
	if time.Since(p.attemptEndTime) > attemptDurationLifetime {
		return 0
	}
	return p.attemptDuration
}

// recordAttemptDuration takes the time from the read of a claim to the result of its refutation.
func (p *backupPacer) recordAttemptDuration(duration time.Duration) {
	mean := p.getAttemptDuration()
	p.attemptDuration, p.attemptEndTime = mean+(min(duration, maxBackupPause)-mean)/attemptSampleCount, time.Now()
}

// recordResult counts an attempt that refuted its claim or found it settled.
func (p *backupPacer) recordResult(disputed sealedClaim, isWon bool) {
	switch {
	case isWon && !disputed.isAssigned:
		p.concurrency, p.pause, p.resumeTime = min(2*p.concurrency, maxBackupRefutations), 0, time.Time{}
	case isWon:
	case p.concurrency > 1:
		p.concurrency--
	case !disputed.isAssigned:
		p.pause = min(max(2*p.pause, backupDelayStep), maxBackupPause)
		p.resumeTime = time.Now().Add(p.pause)
	}
}

// designation is a watcher's index in the registry's list of designated watchers.
type designation struct{ index, watcherCount uint64 }

// getQueueOffset returns how much later than its age a refutation is ordered in the watcher's queue. Each claim has an offset of 0 at
// exactly one designated watcher, so under a backlog they divide the refutations instead of each attempting all of them.
func (d *designation) getQueueOffset(sequence uint64) time.Duration {
	if d == nil {
		return 0
	}
	return maxQueueOffset * time.Duration((sequence+d.index)%d.watcherCount) / time.Duration(max(1, d.watcherCount-1))
}
