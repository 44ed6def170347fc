package packcore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestEveryReplicaGetsEveryPackWithoutARequest(t *testing.T) {
	c := newCluster(t)
	for i := range 20 {
		c.sealPack(allIDs[i%len(allIDs)])
	}
	c.runFor(roundInterval)
	require.EqualValues(t, 13, c.replicas[1].GetStatus().MissingCount)
	require.EqualValues(t, 13*c.packs[0].Size, c.replicas[1].GetStatus().BacklogBytes)
	require.Zero(t, c.replicas[2].servedCount, "a pack that may be in transit is not fetched")
	c.runFor(3 * roundInterval)
	for _, r := range c.replicas {
		require.True(t, r.hasEveryPack())
		require.Zero(t, r.GetStatus().MissingCount+r.GetStatus().BacklogBytes)
	}
}

func TestArchivedPackIsNotCopied(t *testing.T) {
	c := newCluster(t)
	c.sealPack()
	c.packs[0].IsArchived = true
	require.NoError(t, c.replicas[1].verify(1))
	require.Zero(t, c.replicas[1].GetStatus().MissingCount)
	require.Zero(t, c.replicas[2].servedCount)
}

func TestFetchOfABodyTransfersOnlyThatBody(t *testing.T) {
	c := newCluster(t)
	replication, bodies := c.buildPack(100)
	require.NoError(t, c.replicas[3].putPack(replication.GetRequest()))
	c.replicas[1].writeErr = syscall.ENOSPC
	compressed, err := c.replicas[1].fetchBody(bodies[50])
	require.NoError(t, err)
	require.NoError(t, packcodec.VerifyBody(compressed, bodies[50].MembersRoot))
	require.Less(t, c.replicas[3].servedBytes, 3*len(compressed)+100)

	bodies[50].MembersRoot[0]++
	_, err = c.replicas[1].fetchBody(bodies[50])
	require.Error(t, err, "a body with another root is refused")
}

func TestFailedReadOfABodyRepairsItsPack(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(1, 2)
	c.runFor(2 * time.Second) // The scrub has passed the pack.
	c.replicas[1].corruptBody(bodies[0])
	_, err := c.replicas[1].fetchBody(bodies[0])
	require.NoError(t, err)
	c.runFor(2 * roundInterval)
	require.True(t, c.replicas[1].hasEveryPack())
	require.EqualValues(t, 1, c.replicas[1].GetStatus().DamagedCount)
}

func TestPackThatIsDamagedEverywhereIsMergedFromItsCopies(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(allIDs...)
	for _, id := range allIDs {
		c.replicas[id].corruptBody(bodies[id%2])
	}
	require.NoError(t, c.replicas[1].verify(1))
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestIntactBodyOfALostPackStaysReadable(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(3)
	c.replicas[3].corruptBody(bodies[0])
	require.NoError(t, c.replicas[1].complete())
	_, err := c.replicas[1].fetchBody(bodies[0])
	require.ErrorIs(t, err, ErrLost)
	_, err = c.replicas[1].fetchBody(bodies[1])
	require.NoError(t, err)
}

func TestLegacyBodyIsCopiedByItsMembersRoot(t *testing.T) {
	c := newCluster(t)
	body, compressed := c.createBody()
	_, other := c.createBody()
	body.Pack = registry.Pack{Number: 1, Name: body.ClaimID, MembersRoot: body.MembersRoot}
	c.packs = append(c.packs, body.Pack)
	require.NoError(t, c.replicas[2].store.Put(packstore.PriorityClaim, packstore.Record{Name: body.ClaimID, Content: other}))
	require.NoError(t, c.replicas[3].store.Put(packstore.PriorityClaim, packstore.Record{Name: body.ClaimID, Content: compressed}))
	fetched, err := c.replicas[1].fetchBody(body)
	require.NoError(t, err)
	require.Equal(t, compressed, fetched)
	require.NoError(t, c.replicas[1].complete())
	stored, err := c.replicas[1].store.Read(body.ClaimID, GetRange(body))
	require.NoError(t, err)
	require.Equal(t, compressed, stored)
}

func TestCompletionCopiesTheOtherPacksAndFailsWhileAHolderIsDown(t *testing.T) {
	c := newCluster(t)
	for range 2 * maxFetchCount {
		c.sealPack(3)
	}
	c.replicas[3].isDown = true
	requireBlocked(t, "replicas [3] are unreachable", func() error {
		available := c.sealPack(2) // New packs are no progress of the blocked copy.
		err := c.replicas[1].complete()
		require.True(t, c.replicas[1].isIntact(available[0].Pack))
		return err
	})
	c.replicas[3].isDown = false
	require.NoError(t, c.replicas[1].complete())
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestFailureAfterProgressDoesNotCountAsBlocked(t *testing.T) {
	c := newCluster(t)
	c.replicas[3].isDown = true
	for range 3 {
		c.sealPack(3)
		require.Equal(t, apierror.Recovering, apierror.ReasonOf(c.replicas[1].complete()))
		c.replicas[3].isDown = false
		c.waitUntil(c.replicas[1].hasEveryPack)
		c.replicas[3].isDown = true
	}
}

func TestCompletionFailsWhileTheOnlyHolderHasAReadError(t *testing.T) {
	for name, movesFile := range map[string]bool{"the error ends": false, "the file is moved away": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			reader, holder := c.replicas[1], c.replicas[3]
			c.sealPack(3)
			holder.readErr = syscall.EIO
			requireBlocked(t, "replica 3 may have it", reader.complete)
			require.ErrorContains(t, holder.verify(1), firstSegmentPath)
			if movesFile {
				require.NoError(t, holder.disk.Remove(firstSegmentPath))
			} else {
				holder.readErr = nil
			}
			c.waitUntil(func() bool { return reader.complete() == nil })
			require.Equal(t, !movesFile, reader.hasEveryPack())
		})
	}
}

// newLostPackCluster returns a cluster in which replica 1 has marked the only pack as lost. Its segment on replica 3 is at /away.
func newLostPackCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.sealPack(3)
	require.NoError(t, c.replicas[3].disk.Rename(firstSegmentPath, "/away"))
	c.waitUntil(func() bool { return c.replicas[1].complete() == nil })
	require.Equal(t, Status{MissingCount: 1}, c.replicas[1].GetStatus())
	return c
}

func TestLostPackDelaysNoStartAndIsStillRequested(t *testing.T) {
	c := newLostPackCluster(t)
	c.replicas[3].isDown = true
	c.replicas[1].restart()
	require.NoError(t, c.replicas[1].complete())
	require.NoError(t, c.replicas[1].verify(1), "a dead replica that lacked the pack can be removed")
	require.EqualValues(t, 1, c.replicas[1].GetStatus().MissingCount)

	c.replicas[3].isDown = false
	require.NoError(t, c.replicas[3].disk.Rename("/away", firstSegmentPath))
	c.runFor(2 * (lostRetryDelay + fileCheckInterval))
	require.True(t, c.replicas[1].hasEveryPack())
	require.Zero(t, c.replicas[1].GetStatus().MissingCount)
}

func TestVerificationSeesAFileThatWasJustPutBack(t *testing.T) {
	c := newLostPackCluster(t)
	require.NoError(t, c.replicas[3].disk.Rename("/away", firstSegmentPath))
	c.waitUntil(func() bool { return c.replicas[1].verify(1) == nil })
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestPossibleCopyOfALostPackFailsAVerificationButNotAStart(t *testing.T) {
	for name, injectFault := range map[string]func(*testReplica){
		"silent": func(holder *testReplica) { holder.isSilent = true },
		"read error": func(holder *testReplica) {
			holder.readErr = errors.Join(syscall.EIO, holder.disk.Rename("/away", firstSegmentPath))
		},
	} {
		c := newLostPackCluster(t)
		injectFault(c.replicas[3])
		require.NoError(t, c.replicas[1].complete(), name)
		require.ErrorContains(t, c.replicas[1].verify(1), "replica 3 may have it", name)
	}
}

func TestLostPackFailsTheVerificationOfANearlyFullReplicaOnlyIfAPeerHasIt(t *testing.T) {
	c := newLostPackCluster(t)
	c.replicas[1].spaceErr = errNearlyFull
	require.NoError(t, c.replicas[1].verify(1))
	require.NoError(t, c.replicas[3].disk.Rename("/away", firstSegmentPath))
	c.runFor(fileCheckInterval + time.Second)
	require.ErrorIs(t, c.replicas[1].verify(1), ErrNoSpace)
	require.NoError(t, c.replicas[1].complete())
}

func TestNoPackIsLostWhileAReplicaIndexesItsSegments(t *testing.T) {
	c := newCluster(t)
	c.sealPack(3)
	require.NoError(t, c.replicas[3].disk.Rename(firstSegmentPath, "/bodies/00000099.bodies"))
	for range 2 {
		err := c.replicas[1].complete()
		require.ErrorIs(t, err, packstore.ErrIndexing)
		require.Equal(t, apierror.Recovering, apierror.ReasonOf(err))
	}
	c.replicas[2].isSilent = true
	c.waitUntil(func() bool { return c.replicas[1].complete() == nil })
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestRecoveringReplicaTakesNoPackForLost(t *testing.T) {
	c := newCluster(t)
	c.sealPack()
	c.replicas[1].isRecovering = true
	c.runFor(time.Minute)
	require.NotZero(t, c.replicas[1].GetStatus().BacklogBytes)
}

func TestCompletionReplacesThePacksOfADeletedSegment(t *testing.T) {
	c := newCluster(t)
	c.sealPack(1, 2)
	require.NoError(t, c.replicas[1].complete())
	require.NoError(t, c.replicas[1].disk.Remove(firstSegmentPath))
	require.NoError(t, c.replicas[1].complete())
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestDamageThatAPeerFoundIsRepairedAfterARestart(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(allIDs...)
	damaged := c.replicas[1]
	require.NoError(t, damaged.complete())
	damaged.corruptBody(bodies[0])
	readCopies(damaged.store, getRequest{Name: bodies[0].Pack.Name})
	damaged.restart()
	require.NoError(t, damaged.complete())
	require.True(t, damaged.hasEveryPack())
}

func TestCursorOfAnotherLogIsNotUsed(t *testing.T) {
	c := newCluster(t)
	c.sealPack(allIDs...)
	require.NoError(t, c.replicas[1].complete())
	c.logID, c.packs = 1, nil
	c.sealPack(2)
	c.replicas[1].restart()
	require.NoError(t, c.replicas[1].complete())
	require.True(t, c.replicas[1].hasEveryPack())
}

func TestNearlyFullReplicaStoresNoPackUntilItHasSpace(t *testing.T) {
	c := newCluster(t)
	nearlyFull := c.replicas[1]
	nearlyFull.spaceErr = errNearlyFull
	replication, _ := c.buildPack(1)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(nearlyFull.putPack(replication.GetRequest())))
	c.sealPack(2, 3)
	c.runFor(time.Minute)
	requireBlocked(t, "nearly full", func() error {
		c.sealPack(2, 3)
		return nearlyFull.verify(1)
	})
	require.Zero(t, c.replicas[2].servedCount+c.replicas[3].servedCount)
	require.EqualValues(t, 4, nearlyFull.GetStatus().MissingCount)

	nearlyFull.reserveBytes = uint64(c.packs[0].Size) - 1
	require.ErrorIs(t, nearlyFull.requestCompletion(Completion{UsesReserve: true}), ErrNoSpace)
	require.False(t, nearlyFull.isIntact(c.packs[0]))
	nearlyFull.reserveBytes = 4 * uint64(c.packs[0].Size)
	require.NoError(t, nearlyFull.requestCompletion(Completion{UsesReserve: true}))
	require.True(t, nearlyFull.hasEveryPack())
}

func TestCompletionCountsAsBlockedWhileTheDiskOrTheLogFails(t *testing.T) {
	for expected, injectFault := range map[string]func(*testReplica){
		"input/output error": func(r *testReplica) { r.writeErr = syscall.EIO },
		"no leader":          func(r *testReplica) { r.bulkErr = fmt.Errorf("%w: no leader", ErrLogBlocked) },
		"an earlier epoch":   func(r *testReplica) { r.isRecovering, r.logErr = true, errors.New("an earlier epoch") },
		"has not ended":      func(r *testReplica) { r.isHung = true },
	} {
		for _, request := range []Completion{{}, {VerifyIndex: 1}} {
			c := newCluster(t)
			c.sealPack(2, 3)
			injectFault(c.replicas[1])
			requireBlocked(t, expected, func() error { return c.replicas[1].requestCompletion(request) })
		}
	}
}

func TestSlowDiskDoesNotCountAsBlockedForLong(t *testing.T) {
	c := newCluster(t)
	c.sealPack(2, 3)
	slow := c.replicas[1]
	slow.jobDelay = 2 * DefaultTimeout
	var blockedSince time.Duration
	c.waitUntil(func() bool {
		err := slow.verify(1)
		if apierror.ReasonOf(err) != BlockedReason {
			blockedSince = c.now
		}
		require.LessOrEqual(t, c.now-blockedSince, slow.jobDelay)
		return err == nil
	})
	require.True(t, slow.hasEveryPack())
}

func TestLaggingReplicaCountsAsBlockedOnlyIfItsLogIsBlocked(t *testing.T) {
	c := newCluster(t)
	lagging := c.replicas[1]
	requestCompletion := func() error { return lagging.requestCompletion(Completion{CommitIndex: 100}) }
	for range 2 {
		require.Equal(t, apierror.Recovering, apierror.ReasonOf(requestCompletion()), "a long copy")
	}
	lagging.logErr = errors.New("no leader")
	requireBlocked(t, "applied index 1 is below 100: no leader", requestCompletion)
	c.extraIndex++
	requireBlocked(t, "applied index 2 is below 100", requestCompletion)

	lagging.isRecovering, lagging.logErr = true, nil
	require.ErrorContains(t, lagging.complete(), "recovering")
}

func TestHolderWithAHungDiskSaysSo(t *testing.T) {
	c := newCluster(t)
	c.sealPack(3)
	c.replicas[3].isHung = true
	c.waitUntil(func() bool { return apierror.ReasonOf(c.replicas[1].complete()) == BlockedReason })
	require.ErrorContains(t, c.replicas[1].complete(), "packs of replica 3 has not ended")
}

func TestCopyAndReadFinishOnALinkSlowerThanTheTimeout(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(2)
	c.replicas[2].responseDelay, c.replicas[3].isDown = 5*DefaultTimeout, true
	c.replicas[1].spaceErr = errNearlyFull
	c.waitUntil(func() bool {
		_, err := c.replicas[1].fetchBody(bodies[0])
		return err == nil
	})
	c.replicas[1].restart()
	c.replicas[1].spaceErr = nil
	c.waitUntil(c.replicas[1].hasEveryPack)
}

func TestSilentPeerDelaysOnlyTheFirstFetches(t *testing.T) {
	c := newCluster(t)
	for range 8 * maxFetchCount {
		c.sealPack(2)
	}
	c.replicas[3].isSilent, c.replicas[3].isRecovering = true, true
	c.scheduleEvent(time.Second, func() {
		require.LessOrEqual(t, c.replicas[1].GetStatus().MissingCount, uint64(maxFetchCount/2+1))
	})
	require.NoError(t, c.replicas[1].complete())
	require.Less(t, c.now, DefaultTimeout+time.Second)
	silentCount := c.replicas[3].servedCount
	for range 20 {
		_, err := c.replicas[1].fetchBody(c.sealPack(2)[0])
		require.NoError(t, err)
	}
	require.Equal(t, silentCount, c.replicas[3].servedCount)
}

func TestVerificationReplacesDamagedPacksOnceForEachIndex(t *testing.T) {
	c := newCluster(t)
	first := c.sealPack(allIDs...)
	for range 6 {
		c.sealPack(allIDs...)
	}
	verified := c.replicas[1]
	c.runFor(2 * time.Second) // The scrub has passed the packs.
	require.NoError(t, verified.verify(6))
	verified.corruptBody(first[0])
	require.NoError(t, verified.verify(6))
	require.False(t, verified.hasEveryPack(), "a repeated request continues")
	require.NoError(t, verified.verify(7))
	require.True(t, verified.hasEveryPack())
}

// Expected to fail: a replica should count only while its copy is intact. The test passes while it counts a copy that was damaged after its read.
func TestKnownIssueDamageDuringAVerificationIsMissed(t *testing.T) {
	c := newCluster(t)
	bodies := c.sealPack(allIDs...)
	for _, remaining := range []*testReplica{c.replicas[1], c.replicas[2]} {
		require.NoError(t, remaining.verify(1))
		remaining.corruptBody(bodies[0])
		require.NoError(t, remaining.verify(1))
		require.False(t, remaining.hasEveryPack())
	}
}

func TestVerificationEndsAtThePacksThatPrecededIt(t *testing.T) {
	c := newCluster(t)
	var sealPacks func()
	sealPacks = func() {
		c.sealPack(allIDs...)
		c.scheduleEvent(10*time.Millisecond, sealPacks)
	}
	sealPacks()
	c.runFor(100 * time.Millisecond)
	verified := c.replicas[1]
	verified.jobDelay = 100 * time.Millisecond
	for range 2 { // A repeated request may have a later commit index, so it also reads the packs sealed since the first.
		sealedCount := len(c.packs)
		require.NoError(t, verified.verify(1))
		require.GreaterOrEqual(t, int(verified.verifier.readNumber), sealedCount)
		require.Less(t, int(verified.verifier.readNumber), len(c.packs))
	}
}

func TestScrubRepairsPassesALostPackAndResumes(t *testing.T) {
	c := newCluster(t)
	c.sealPack()
	damaged := c.sealPack(1, 2)
	for range 400 {
		c.sealPack(allIDs...)
	}
	scrubbed := c.replicas[1]
	scrubbed.corruptBody(damaged[0])
	c.waitUntil(func() bool { return scrubbed.upkeep.scrubbedNumber > 300 })
	require.True(t, scrubbed.isIntact(damaged[0].Pack))
	require.Greater(t, c.now, 300*scrubReadDuration)
	scrubbed.restart()
	c.waitUntil(func() bool { return scrubbed.upkeep.scrubbedNumber > 0 })
	require.Greater(t, int(scrubbed.upkeep.scrubbedNumber), 250)
}

func TestReplicaThatRefusesToJoinNeitherTakesNorDeletesAPack(t *testing.T) {
	c := newCluster(t)
	receiver := c.replicas[1]
	replication, unsealed := c.buildPack(1)
	require.NoError(t, receiver.putPack(replication.GetRequest()))
	receiver.restart() // Only a closed segment is collected.
	c.extraIndex = 10
	receiver.logErr = errors.New("its data directory is from an earlier epoch")
	for _, receiver.isRecovering = range []bool{true, false} {
		c.runFor(3 * collectionInterval)
		require.Equal(t, receiver.isRecovering, receiver.isIntact(unsealed[0].Pack))
		other, _ := c.buildPack(1)
		require.Equal(t, receiver.isRecovering, apierror.ReasonOf(receiver.putPack(other.GetRequest())) == apierror.Recovering)
	}
}

func TestPutRefusesBytesWithAnotherHash(t *testing.T) {
	c := newCluster(t)
	replication, _ := c.buildPack(1)
	altered := slices.Clone(replication.GetRequest())
	altered[len(altered)-1]++
	for _, request := range [][]byte{altered, altered[:putHeaderBytes], nil} {
		require.True(t, apierror.IsRetryable(c.replicas[1].putPack(request)))
	}
	_, err := c.replicas[1].disk.Stat(firstSegmentPath)
	require.Error(t, err)
}

func TestVerificationLogsItsProgress(t *testing.T) {
	c := newCluster(t)
	c.sealPack(1, 2)
	var output bytes.Buffer
	c.replicas[1].config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	require.NoError(t, c.replicas[1].verify(1))
	require.Contains(t, output.String(), "phase=packs done=0 total=1")
}
