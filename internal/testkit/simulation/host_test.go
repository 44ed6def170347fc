package simulation

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// disk has separate file systems, so that the log and the state can be lost independently. packs is nil until a replica has had any.
type disk struct{ log, state, packs *vfs.MemFS }

func newDisk() disk { return disk{log: vfs.NewCrashableMem(), state: vfs.NewCrashableMem()} }

// copySynced returns what a power loss would leave.
func (d disk) copySynced() disk {
	return disk{log: d.log.CrashClone(vfs.CrashCloneCfg{}), state: d.state.CrashClone(vfs.CrashCloneCfg{}), packs: copySyncedPacks(d.packs)}
}

// host is the machine of one replica. Its faults outlast a process.
type host struct {
	cluster *cluster
	id      uint64
	disk    disk
	process *process // nil while the replica is down

	pausedUntil, diskStalledUntil, applyStalledUntil, logStalledUntil, diskFailingUntil, sheddingUntil time.Duration
	// failingOperation is the file operation that fails until diskFailingUntil.
	failingOperation errorfs.OpKind

	// knownMemberIDs and isGenesisUnverified describe the files outside the disk.
	knownMemberIDs      []uint64
	isGenesisUnverified bool

	failsSnapshots        bool // as a source
	truncatesSnapshots    bool // as a receiver
	receivedSnapshotCount int

	// extraEntryApplyDelay is added to the entryApplyDelay of the cluster.
	extraEntryApplyDelay time.Duration
	// sendDelay is added to every message that the host sends.
	sendDelay time.Duration
	// sendBytesPerSecond limits the host's outbound link unless it is 0.
	sendBytesPerSecond int
	sendQueues         []*sendQueue // of the connections with unsent messages, in round-robin order
}

func (h *host) startProcess() {
	if h.process != nil {
		return
	}
	c := h.cluster
	c.logger.Info("starting", "replica", h.id)
	store, err := registry.Open(registry.Config{FS: h.disk.state, Directory: "/state", Genesis: getLedger().genesis, CacheBytes: 8 << 20, SegmentBytes: c.stateSegmentBytes})
	require.NoError(c.t, err)
	started := &process{host: h, store: store, clockOffset: c.drawDuration(time.Hour)}
	h.process = started
	started.core, err = core.New(core.Config{
		ID:                  h.id,
		InitialMembers:      c.initialMembers,
		KnownMemberIDs:      h.knownMemberIDs,
		IsGenesisUnverified: h.isGenesisUnverified,
		FS:                  errorfs.Wrap(h.disk.log, errorfs.InjectorFunc(h.injectDiskError)),
		Directory:           "/log",
		StateMachine:        observedStore{Store: store, host: h},
		Environment:         started,
		ElectionTimeout:     electionTimeout,
		Limits:              c.limits,
		Seed:                c.random.Uint64(),
		Logger:              c.logger.With("replica", h.id),
	})
	require.NoError(c.t, err)
	started.status = started.core.GetStatus()
	started.startPacks()
	started.fireTimer()
}

// killProcess ends the process. The page cache survives, and the peers see their connections close.
func (h *host) killProcess() {
	if !h.stopProcess() {
		return
	}
	c := h.cluster
	for _, peer := range c.listHostsExcept(h) {
		if link, notified := (direction{from: h.id, to: peer.id}), peer.process; notified != nil && !c.blocked[link] {
			c.scheduleEvent(c.getLatency(link)+time.Millisecond, func() { notified.postEvent(func() { notified.core.HandleDisconnect(h.id) }) })
		}
	}
}

// cutPower ends the process silently and drops unsynced writes.
func (h *host) cutPower() {
	h.stopProcess()
	h.disk.log, h.disk.packs = h.disk.log.CrashClone(vfs.CrashCloneCfg{}), copySyncedPacks(h.disk.packs)
}

func (h *host) restartWithDisk(replacement disk) {
	h.stopProcess()
	h.disk = replacement.copySynced()
	h.startProcess()
}

func (h *host) stopProcess() (wasRunning bool) {
	stopped := h.process
	if stopped == nil {
		return false
	}
	h.cluster.logger.Info("stopping", "replica", h.id)
	// Close flushes, so the host continues with a copy from before.
	h.process, h.disk.state = nil, h.disk.state.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(h.cluster.t, stopped.store.Close())
	stopped.stopPacks()
	return true
}

func (h *host) injectDiskError(operation errorfs.Op) error {
	if h.cluster.now < h.diskFailingUntil && operation.Kind == h.failingOperation {
		return syscall.ENOSPC
	}
	return nil
}

// getStatus returns the status after the last Flush, or a refusal if the replica is down.
func (h *host) getStatus() core.Status {
	if h.process == nil {
		return core.Status{Refusal: core.ErrStopped}
	}
	return h.process.status
}

func (h *host) isReady() bool { return h.process != nil && h.process.status.Refusal == nil }

func (h *host) hasStartedRaft() bool {
	return h.process != nil && h.process.status.Role != bcrv1.ReplicaRole_REPLICA_ROLE_RECOVERING
}

func (h *host) isLeader() bool { return h.process != nil && h.process.status.LeaderID == h.id }

func (h *host) isPaused() bool { return h.cluster.now < h.pausedUntil }
