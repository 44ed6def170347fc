package watcher_test

import (
	"crypto/ecdsa"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startWatchers starts watchers without a key.
func (f *fixture) startWatchers(watcherCount int) {
	for i := range watcherCount {
		f.config.Key, f.config.Payee = nil, common.Address{byte(i), byte(i >> 8)}
		f.startWatcher()
	}
}

// sealFalseClaims seals 200 claims a second.
func (f *fixture) sealFalseClaims(claimCount int) {
	for range claimCount {
		f.sealClaim(statusOpen, 2)
		time.Sleep(5 * time.Millisecond)
	}
}

func TestFewOf300WatchersBuildEachProof(t *testing.T) {
	const claimCount = 100
	for _, commitLatency := range []time.Duration{10 * time.Millisecond, time.Second} {
		runWithFixture(t, func(f *fixture) {
			f.registry.commitLatency = commitLatency
			f.startWatchers(300)
			f.sealFalseClaims(claimCount)
			time.Sleep(commitLatency + 200*time.Millisecond)
			require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
			proofsPerClaim := float64(f.source.requestCount.Load()) / claimCount
			f.Logf("commit latency %v: %.1f proofs a claim", commitLatency, proofsPerClaim)
			require.Less(f, proofsPerClaim, 10.0)
		})
	}
}

func TestTwoBackupsKeepUpWhenEveryAssignedWatcherFails(t *testing.T) {
	const claimCount = 1000
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency, f.registry.assignedCount = 50*time.Millisecond, math.MaxInt
		f.startWatchers(2)
		f.sealFalseClaims(claimCount)
		time.Sleep(time.Second)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
	})
}

func TestBackupWinsRaiseTheConcurrencyOfQueuedRefutations(t *testing.T) {
	const claimCount = 1000
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency, f.registry.assignedCount = 50*time.Millisecond, math.MaxInt
		for range claimCount {
			f.sealClaim(statusOpen, 2)
		}
		f.startWatchers(1)
		time.Sleep(3 * time.Second)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
	})
}

func TestBackupRefutesExactlyTheUnannouncedFalseClaimsOfAMessage(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registry.assignedCount = math.MaxInt
		var announced, expected []uint64
		for sequence := uint64(1); sequence <= 300; sequence++ {
			switch {
			case sequence%3 == 0:
				f.sealClaim(statusOpen, 1)
			case sequence%50 == 2:
				f.sealClaim(statusOpen, 2)
				expected = append(expected, sequence)
			default:
				f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, 2)
				announced = append(announced, sequence)
			}
		}
		f.startWatchers(1)
		time.Sleep(100 * time.Millisecond)
		f.registry.mutex.Lock()
		f.registry.refuted = announced
		f.registry.mutex.Unlock()
		time.Sleep(time.Second)
		require.ElementsMatch(f, expected, readLocked(f.registry, &f.registry.refuted)[len(announced):])
		require.Equal(f, len(expected), readLocked(f.registry, &f.registry.claimReadCount))
	})
}

func TestAssignedClaimIsCountedBeforeTheBacklog(t *testing.T) {
	const backlogCount = 100
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency, f.registry.assignedCount = 100*time.Millisecond, backlogCount
		f.startWatchers(1)
		for range backlogCount {
			f.sealClaim(statusOpen, 1)
			time.Sleep(feedInterval)
		}
		f.sealFalseClaims(1)
		time.Sleep(4 * f.index.scopeLatency)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), 1)
	})
}

func TestClaimThatTheFeedAnnouncesAsRefutedIsNotRead(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, 2)
		f.registry.refuted = []uint64{1}
		f.startWatcher()
		f.requireOutcome(1, 1)
		require.Zero(f, readLocked(f.registry, &f.registry.claimReadCount))
	})
}

func TestClaimThatBecomesFinalDuringItsRefutationGetsEvidence(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency = time.Second
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		time.Sleep(f.registry.commitLatency / 2)
		f.registry.mutex.Lock()
		f.registry.claims[0].status = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
		f.registry.mutex.Unlock()
		f.requireOutcome(1)
		require.Equal(f, []uint64{2}, readLocked(f.registry, &f.registry.evidenceHeights))
	})
}

func TestDesignatedWatcherRefutesABurstWithoutWaitingForTheAssignedWatchers(t *testing.T) {
	const claimCount = 100
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency, f.registry.assignedCount = 200*time.Millisecond, math.MaxInt
		f.startWatcher()
		time.Sleep(time.Second)
		for range claimCount {
			f.sealClaim(statusOpen, 2)
		}
		time.Sleep(600 * time.Millisecond)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
	})
}

func TestDesignatedWatchersDivideABacklogOfRefutations(t *testing.T) {
	const claimCount = 2000
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency, f.registry.assignsToAll, f.registry.designated = 100*time.Millisecond, true, nil
		var keys []*ecdsa.PrivateKey
		for number := range byte(3) {
			keys = append(keys, crypto.ToECDSAUnsafe(common.Hash{1 + number}.Bytes()))
			f.registry.designated = append(f.registry.designated, crypto.PubkeyToAddress(keys[number].PublicKey).Hex())
		}
		for _, key := range keys {
			f.config.Key, f.config.Payee = key, crypto.PubkeyToAddress(key.PublicKey)
			f.startWatcher()
		}
		time.Sleep(time.Second)
		for range claimCount {
			f.sealClaim(statusOpen, 2)
		}
		time.Sleep(time.Second)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
		require.Less(f, f.registry.refutationCount.Load(), int64(claimCount*3/2))
	})
}

func TestWatcherThatIsFarBehindRefutesAssignedClaimsAtOnceAndDeferredOnesLater(t *testing.T) {
	const backlogCount = 400_000
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency, f.registry.assignedCount = time.Millisecond, backlogCount+1
		for range backlogCount {
			f.sealClaim(statusOpen, 1)
		}
		f.sealFalseClaims(2)
		f.startWatchers(1)
		time.Sleep(2 * time.Second)
		require.Equal(f, []uint64{backlogCount + 2}, readLocked(f.registry, &f.registry.refuted))
		time.Sleep(backlogCount*f.index.scopeLatency + 10*time.Second)
		require.Equal(f, []uint64{backlogCount + 2, backlogCount + 1}, readLocked(f.registry, &f.registry.refuted))
	})
}

func TestWatchersWhoseIndexIsBehindReadFewClaims(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.headHeight.Store(0)
		f.startWatcher()
		f.startWatchers(30)
		for range 100 {
			f.sealClaim(statusOpen, 1)
			time.Sleep(20 * time.Millisecond)
		}
		require.Less(f, readLocked(f.registry, &f.registry.claimReadCount), 15)
		f.index.headHeight.Store(1)
		time.Sleep(time.Second)
		require.EqualValues(f, 100, readLocked(f.registry, &f.registry.watermark))
	})
}

func TestDesignatedWatcherRepeatsFewSlowRefutations(t *testing.T) {
	const claimCount = 1000
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency = 400 * time.Millisecond
		f.startWatcher()
		f.startWatchers(10)
		time.Sleep(time.Second)
		f.sealFalseClaims(claimCount)
		time.Sleep(time.Second)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
		require.Less(f, f.registry.refutationCount.Load(), int64(claimCount*5/4))
	})
}

func TestDesignatedDelayDoesNotGrowWhileEveryAssignedWatcherFails(t *testing.T) {
	const claimCount = 2000
	runWithFixture(t, func(f *fixture) {
		f.registry.commitLatency, f.registry.assignedCount = 20*time.Millisecond, math.MaxInt
		f.startWatcher()
		f.sealFalseClaims(claimCount)
		time.Sleep(400 * time.Millisecond)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
	})
}
