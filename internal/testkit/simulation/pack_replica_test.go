package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
)

const (
	packDirectory     = "/bodies"
	packSegmentSuffix = ".bodies"
	packSegmentBytes  = 2 << 10
	packTimeout       = 2 * time.Second
)

var errNotConnected = errors.New("no connection")

// packReplica is the production core and store of packs in one process, and their packcore.Environment.
type packReplica struct {
	*process
	packCore  *packcore.Core
	packStore *packstore.Store
}

func copySyncedPacks(packs *vfs.MemFS) *vfs.MemFS {
	if packs == nil {
		return nil
	}
	return packs.CrashClone(vfs.CrashCloneCfg{})
}

func (p *process) startPacks() {
	h, c := p.host, p.host.cluster
	if c.packs == nil {
		return
	}
	if h.disk.packs == nil {
		h.disk.packs = vfs.NewCrashableMem()
	}
	// The index has goroutines of its own, which must not read the simulated time.
	var fs vfs.FS = errorfs.Wrap(h.disk.packs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, packSegmentSuffix) {
			return h.injectDiskError(operation)
		}
		return nil
	}))
	if c.packs.bug == unsyncedWrites {
		fs = unsyncedFS{fs}
	}
	logger := c.logger.With("replica", h.id)
	store, err := packstore.Open(packstore.Config{FS: fs, Directory: packDirectory, SegmentBytes: packSegmentBytes, Logger: logger})
	require.NoError(c.t, err)
	p.packs = &packReplica{process: p, packStore: store}
	p.packs.packCore = packcore.New(packcore.Config{
		ID: h.id, Store: store, State: p.packs.getState(), Environment: p.packs, Timeout: packTimeout, Logger: logger,
	})
	c.repeatEvent(func() time.Duration { return packcore.TimerInterval }, func() bool {
		p.postEvent(p.packs.packCore.HandleTimer)
		return p.isRunning()
	})
}

func (p *process) stopPacks() {
	if p.packs != nil {
		require.NoError(p.host.cluster.t, p.packs.packStore.Close())
	}
}

func (r *packReplica) getState() packcore.State {
	return packcore.RegistryState{Store: r.store, RegistryID: getLedger().genesis.RegistryID}
}

// copyMissing is the last step of a replica's start. It follows packs.Service.CopyMissing.
func (r *packReplica) copyMissing(done func(error)) {
	r.postEvent(func() {
		if r.host.cluster.packs.bug == readinessWithoutPacks {
			done(nil)
			return
		}
		progress, err := r.getState().GetProgress()
		if err != nil {
			done(err)
			return
		}
		c, request, isDone := r.host.cluster, packcore.Completion{CommitIndex: progress.AppliedIndex}, false
		finish := func(err error) {
			if !isDone {
				isDone = true
				done(err)
			}
		}
		voters := r.status.Membership.GetVoters()
		remainingCount := len(voters)/2 + 1
		if c.packs.bug == readinessBesideAMinority {
			remainingCount--
		}
		coverage := packcore.NewCoverage(r.host.id, voters, progress.PackCount)
		recordInventory := func(replicaID uint64, inventory []byte) {
			if c.packs.bug == inventoryWithoutMissingPacks && replicaID != r.host.id {
				inventory = inventory[:8]
			}
			if require.NoError(c.t, coverage.RecordInventory(replicaID, inventory)); coverage.IsComplete() {
				r.postEvent(func() { finish(nil) })
			}
		}
		for _, voter := range slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == r.host.id }) {
			r.completePeer(voter, request, recordInventory, func() {
				if remainingCount--; remainingCount == 0 {
					r.postEvent(func() { finish(nil) })
				}
			})
		}
		r.packCore.RequestInventory(request.CommitIndex, func(inventory []byte, err error) {
			if err != nil {
				finish(err)
				return
			}
			recordInventory(r.host.id, inventory)
			r.postEvent(func() {
				if !isDone {
					r.packCore.RequestCompletion(0, request, finish)
				}
			})
		})
	})
}

// completePeer asks peerID for its inventory and then for a completion. It does not report a failure.
func (r *packReplica) completePeer(peerID uint64, request packcore.Completion, recordInventory func(replicaID uint64, inventory []byte), handleSuccess func()) {
	var inventory []byte
	c := r.host.cluster
	c.callPackReplica(r.host.id, peerID, packTimeout, func(peer *packReplica, answer func(error)) {
		peer.packCore.RequestInventory(request.CommitIndex, func(encoded []byte, err error) {
			inventory = encoded
			answer(err)
		})
	}, func(err error) {
		if err != nil {
			return
		}
		recordInventory(peerID, inventory)
		c.callPackReplica(r.host.id, peerID, packTimeout, func(peer *packReplica, answer func(error)) {
			peer.packCore.RequestCompletion(r.host.id, request, answer)
		}, func(err error) {
			if err == nil {
				handleSuccess()
			}
		})
	})
}

// StartJob separates the effect of a job from its completion, so that a crash can fall before or between them. Jobs overtake each other.
func (r *packReplica) StartJob(work func() error, done func(error)) {
	c := r.host.cluster
	c.scheduleEvent(max(r.host.diskStalledUntil-c.now, 0)+c.drawDuration(c.diskLatency), func() {
		if r.isRunning() {
			err := work()
			c.scheduleEvent(c.drawDuration(c.diskLatency), func() { r.postEvent(func() { done(err) }) })
		}
	})
}

func (r *packReplica) StartCall(call packcore.Call, done func([]byte, error)) {
	var response []byte
	r.host.cluster.callPackReplica(r.host.id, call.PeerID, call.Timeout, func(peer *packReplica, answer func(error)) {
		if r.host.cluster.packs.dropsFetches {
			return
		}
		peer.packCore.HandleGet(call.Request, func(content []byte, err error) {
			response = content
			answer(err)
		})
	}, func(err error) { r.postEvent(func() { done(response, err) }) })
}

func (r *packReplica) ListPeers() []uint64 {
	return slices.DeleteFunc(r.process.ListPeers(), func(id uint64) bool { return id == r.host.id })
}

func (r *packReplica) IsConnected(peerID uint64) bool {
	return r.host.cluster.getHost(peerID).process != nil && r.host.cluster.areConnected(r.host.id, peerID)
}

func (r *packReplica) IsRecovering() bool           { return r.core.GetStatus().IsRecovering() }
func (r *packReplica) CheckLog() error              { return r.core.GetStatus().CheckLog() }
func (*packReplica) CheckDiskSpace() error          { return nil }
func (*packReplica) CheckReserveSpace(uint64) error { return nil }

// callPackReplica calls done once. The id 0 is that of a gateway or the operator, which no partition cuts off. A request can reach the next
// run of its receiver.
func (c *cluster) callPackReplica(fromID, toID uint64, timeout time.Duration, handle func(*packReplica, func(error)), done func(error)) {
	isDone := false
	finish := func(err error) {
		if !isDone {
			isDone = true
			done(err)
		}
	}
	transmit := func(link direction, deliver func()) {
		if !c.blocked[link] && !c.drawChance(c.lossProbability) {
			c.scheduleEvent(c.getLatency(link)+c.drawDuration(time.Millisecond), deliver)
		}
	}
	c.scheduleEvent(timeout, func() { finish(context.DeadlineExceeded) })
	if c.getHost(toID).process == nil || !c.areConnected(fromID, toID) {
		c.scheduleEvent(0, func() { finish(errNotConnected) })
		return
	}
	transmit(direction{from: fromID, to: toID}, func() {
		if receiver := c.getHost(toID).process; receiver != nil {
			receiver.postEvent(func() {
				handle(receiver.packs, func(err error) { transmit(direction{from: toID, to: fromID}, func() { finish(err) }) })
			})
		}
	})
}

// unsyncedFS acknowledges the syncs of segments without making them.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, packSegmentSuffix) {
		file = unsyncedFile{file}
	}
	return file, err
}

func (unsyncedFile) SyncData() error { return nil }
