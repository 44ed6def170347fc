package packcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	firstSegmentPath = "/bodies/00000001.bodies"
	// firstPackOffset is that of the content of a segment's first record.
	firstPackOffset = 53
	waitTimeout     = time.Hour
)

var (
	allIDs        = []uint64{1, 2, 3}
	errNearlyFull = apierror.New(apierror.StorageFailure, "the disk is nearly full")
)

// testCluster is three replicas with one state, on simulated time. Each sealed pack takes one commit index. The simulation package
// tests the same core under Raft and random faults.
type testCluster struct {
	t        *testing.T
	now      time.Duration
	events   []testEvent
	replicas map[uint64]*testReplica

	logID          uint64
	packs          []registry.Pack
	extraIndex     statemachine.CommitIndex
	claimCount     uint64
	archivedNumber registry.PackNumber
	lostNumbers    []registry.PackNumber
	allowsEviction bool
}

type testEvent struct {
	time time.Duration
	run  func()
}

// testReplica is a Core and its Environment. Its faults can change at any time.
type testReplica struct {
	*Core
	cluster *testCluster
	id      uint64
	disk    *vfs.MemFS
	store   *packstore.Store

	isDown, isSilent, isRecovering bool
	// isHung keeps jobs from starting, and jobDelay and responseDelay delay them and the answers to peers.
	isHung                          bool
	jobDelay, responseDelay         time.Duration
	readErr, writeErr               error
	logErr, spaceErr, bulkErr       error
	reserveBytes                    uint64
	servedCount, servedBytes, reads int
}

func newCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, replicas: map[uint64]*testReplica{}}
	for _, id := range allIDs {
		r := &testReplica{cluster: c, id: id, disk: vfs.NewMem()}
		r.start()
		t.Cleanup(func() { require.NoError(t, r.store.Close()) })
		c.replicas[id] = r
	}
	var fireTimers func()
	fireTimers = func() {
		for _, id := range allIDs {
			c.replicas[id].HandleTimer()
		}
		c.scheduleEvent(TimerInterval, fireTimers)
	}
	c.scheduleEvent(TimerInterval, fireTimers)
	return c
}

func (r *testReplica) start() {
	fs := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case !strings.HasSuffix(operation.Path, ".bodies"):
		case operation.Kind == errorfs.OpFileWrite:
			return r.writeErr
		case operation.Kind == errorfs.OpFileReadAt:
			r.reads++
			return r.readErr
		}
		return nil
	}))
	logger := slog.New(slog.DiscardHandler)
	var err error
	r.store, err = packstore.Open(packstore.Config{FS: fs, Directory: "/bodies", Logger: logger})
	require.NoError(r.cluster.t, err)
	r.Core = New(Config{ID: r.id, Store: r.store, State: r.cluster, Environment: r, Logger: logger})
}

func (r *testReplica) restart() {
	require.NoError(r.cluster.t, errors.Join(r.store.FlushIndex(), r.store.Close()))
	r.start()
}

func (c *testCluster) scheduleEvent(delay time.Duration, run func()) {
	i, _ := slices.BinarySearchFunc(c.events, c.now+delay+1, func(event testEvent, target time.Duration) int { return cmp.Compare(event.time, target) })
	c.events = slices.Insert(c.events, i, testEvent{c.now + delay, run})
}

func (c *testCluster) waitUntil(isDone func() bool) {
	c.t.Helper()
	for deadline := c.now + waitTimeout; !isDone(); {
		require.Less(c.t, c.now, deadline, "the condition did not hold in time")
		next := c.events[0]
		c.events, c.now = c.events[1:], next.time
		next.run()
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	end := c.now + duration
	c.waitUntil(func() bool { return c.now >= end })
}

func (c *testCluster) getAppliedIndex() statemachine.CommitIndex {
	return 1 + statemachine.CommitIndex(len(c.packs)) + c.extraIndex
}

func (c *testCluster) GetProgress() (Progress, error) {
	return Progress{LogID: c.logID, AppliedIndex: c.getAppliedIndex(), PackCount: registry.PackNumber(len(c.packs)), ArchivedNumber: c.archivedNumber, AllowsEviction: c.allowsEviction}, nil
}

func (c *testCluster) ListLostPacks() ([]registry.PackNumber, error) { return c.lostNumbers, nil }

func (c *testCluster) ListPacks(after registry.PackNumber, maxCount int) ([]registry.Pack, error) {
	const pageSize = 3
	return c.packs[min(int(after), len(c.packs)):min(int(after)+min(maxCount, pageSize), len(c.packs))], nil
}

func (r *testReplica) Now() time.Duration { return r.cluster.now }

func (r *testReplica) StartJob(work func() error, done func(error)) {
	started := r.store
	var run func()
	run = func() {
		if r.isHung {
			r.cluster.scheduleEvent(time.Second, run)
		} else if started == r.store {
			done(work())
		}
	}
	r.cluster.scheduleEvent(time.Millisecond+r.jobDelay, run)
}

func (r *testReplica) StartCall(call Call, done func([]byte, error)) {
	c, peer, isDone := r.cluster, r.cluster.replicas[call.PeerID], false
	finishAfter := func(delay time.Duration, response []byte, err error) {
		c.scheduleEvent(delay, func() {
			if !isDone {
				isDone = true
				done(response, err)
			}
		})
	}
	finishAfter(call.Timeout, nil, context.DeadlineExceeded)
	switch {
	case call.IsBulk && r.bulkErr != nil:
		finishAfter(0, nil, r.bulkErr)
	case peer.isDown:
		finishAfter(0, nil, io.EOF)
	case peer.isSilent:
		peer.servedCount++
	default:
		peer.HandleGet(call.Request, func(response []byte, err error) {
			peer.servedCount, peer.servedBytes = peer.servedCount+1, peer.servedBytes+len(response)
			finishAfter(peer.responseDelay, response, err)
		})
	}
}

func (r *testReplica) ListPeers() []uint64 {
	return slices.DeleteFunc(slices.Clone(allIDs), func(id uint64) bool { return id == r.id })
}

func (r *testReplica) IsConnected(peerID uint64) bool { return !r.cluster.replicas[peerID].isDown }
func (r *testReplica) IsRecovering() bool             { return r.isRecovering }
func (r *testReplica) CheckLog() error                { return r.logErr }
func (r *testReplica) CheckDiskSpace() error          { return r.spaceErr }

func (r *testReplica) CheckReserveSpace(pendingBytes uint64) error {
	if pendingBytes > r.reserveBytes {
		return errNearlyFull
	}
	return nil
}

// createBody returns the body of a new claim, and its compressed members.
func (c *testCluster) createBody() (registry.Body, []byte) {
	c.claimCount++
	event := ledger.Event{Position: ledger.Position{Height: c.claimCount}, Topics: []common.Hash{{1, 2, 3}}}
	members := claim.Members(event.AppendPacked(nil))
	root, err := members.ComputeRoot()
	require.NoError(c.t, err)
	return registry.Body{ClaimID: event.LeafHash(), MembersRoot: root, MemberCount: 1}, bodycodec.CompressMembers(members)
}

// buildPack returns an unsealed pack of bodyCount bodies, which the next seal gets.
func (c *testCluster) buildPack(bodyCount int) (*Replication, []registry.Body) {
	bodies, entries := make([]registry.Body, bodyCount), make([]Entry, bodyCount)
	for i := range bodies {
		bodies[i], entries[i].Body = c.createBody()
		entries[i].ClaimID = bodies[i].ClaimID
	}
	replication := NewReplication(Placement{KeepUntilIndex: c.getAppliedIndex() + 1}, entries)
	reference := replication.GetReference()
	for i := range bodies {
		bodies[i].Pack = registry.Pack{Number: registry.PackNumber(len(c.packs) + 1), Name: reference.Name, Size: reference.Size}
		bodies[i].Offset, bodies[i].Size = entries[i].Offset, uint32(len(entries[i].Body))
	}
	return replication, bodies
}

// sealPack seals a pack of two bodies that only holders have.
func (c *testCluster) sealPack(holderIDs ...uint64) []registry.Body {
	replication, bodies := c.buildPack(2)
	record, err := decodePut(replication.GetRequest())
	require.NoError(c.t, err)
	for _, id := range holderIDs {
		require.NoError(c.t, c.replicas[id].store.Put(packstore.PriorityClaim, record))
	}
	c.packs = append(c.packs, bodies[0].Pack)
	return bodies
}

func (r *testReplica) waitForResult(start func(done func(error))) (result error) {
	r.cluster.t.Helper()
	isDone := false
	start(func(err error) { result, isDone = err, true })
	r.cluster.waitUntil(func() bool { return isDone })
	return result
}

func (r *testReplica) putPack(request []byte) error {
	return r.waitForResult(func(done func(error)) { r.HandlePut(packstore.PriorityClaim, request, done) })
}

func (r *testReplica) requestCompletion(request Completion) error {
	request.CommitIndex = cmp.Or(request.CommitIndex, r.cluster.getAppliedIndex())
	return r.waitForResult(func(done func(error)) { r.RequestCompletion(2, request, done) })
}

func (r *testReplica) complete() error { return r.requestCompletion(Completion{}) }

func (r *testReplica) verify(verifyIndex statemachine.CommitIndex) error {
	return r.requestCompletion(Completion{VerifyIndex: verifyIndex})
}

func (r *testReplica) fetchBody(body registry.Body) (compressed []byte, _ error) {
	err := r.waitForResult(func(done func(error)) {
		r.FetchBody(body, func(content []byte, err error) {
			compressed = content
			done(err)
		})
	})
	return compressed, err
}

// isIntact reads the disk without the store, so that it reveals no damage to the replica.
func (r *testReplica) isIntact(pack registry.Pack) bool {
	names, err := r.disk.List("/bodies")
	require.NoError(r.cluster.t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := r.disk.Open("/bodies/" + name)
		require.NoError(r.cluster.t, err)
		defer file.Close()
		content, _ := io.ReadAll(file) // A directory has none.
		for ; len(content) >= firstPackOffset+int(pack.Size); content = content[1:] {
			if common.Hash(content[firstPackOffset-common.HashLength:]) == pack.Name && AssemblePack(pack, [][]byte{content[firstPackOffset:][:pack.Size]}) != nil {
				return true
			}
		}
		return false
	})
}

func (r *testReplica) hasEveryPack() bool {
	return !slices.ContainsFunc(r.cluster.packs, func(pack registry.Pack) bool { return !r.isIntact(pack) })
}

// corruptBody damages a body of the first pack of every segment.
func (r *testReplica) corruptBody(body registry.Body) {
	for segment := 1; ; segment++ {
		path := fmt.Sprintf("/bodies/%08d.bodies", segment)
		if _, err := r.disk.Stat(path); err != nil {
			return
		}
		file, err := r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(r.cluster.t, err)
		_, err = file.WriteAt([]byte("corrupt"), firstPackOffset+int64(body.Offset)+10)
		require.NoError(r.cluster.t, errors.Join(err, file.Close()))
	}
}

// requireBlocked expects attempt to fail, and to count as blocked from its repetition on.
func requireBlocked(t *testing.T, expectedText string, attempt func() error) {
	t.Helper()
	for _, expected := range []apierror.Reason{apierror.Recovering, BlockedReason, BlockedReason} {
		err := attempt()
		require.ErrorContains(t, err, expectedText)
		require.Equal(t, expected, apierror.ReasonOf(err), "%v", err)
	}
}
