package core

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// TimerInterval is the resolution of the core's timeouts.
	TimerInterval = 10 * time.Millisecond
	// steadyTimerInterval replaces it while no timeout is near, because wakeups dominate the CPU of an idle replica.
	steadyTimerInterval = 50 * time.Millisecond
)

// Worker names a kind of blocking work. The core has at most one job of each kind outstanding.
type Worker int

const (
	// WorkerLog writes the Raft log.
	WorkerLog Worker = iota
	// WorkerState applies entries, restores snapshots and reopens the state machine.
	WorkerState
	// WorkerSync makes the state machine durable.
	WorkerSync
	// WorkerBodies copies missing bodies.
	WorkerBodies
	// WorkerCount is the number of kinds.
	WorkerCount
)

// Environment supplies time, network and concurrency. Only OpenSnapshot and CopyBodies may block; the core calls
// them from jobs.
type Environment interface {
	// Now returns monotonic time.
	Now() time.Duration
	// Send delivers message at most once. The message is not modified afterwards.
	Send(to uint64, lane lanes.Lane, message *pb.Message)
	// SetPeers replaces the addresses of the replicas to connect to. It does not retain the map.
	SetPeers(addresses map[uint64]string)
	// ListPeers returns the ids of SetPeers and of every other replica that is connected to this one, in ascending order.
	ListPeers() []uint64
	// HasDiscoveredPeers reports whether every running replica has had time to connect to this one.
	HasDiscoveredPeers() bool
	// StartJob runs work outside the core, and later calls done with its result as an event of the core.
	StartJob(worker Worker, work func() error, done func(error))
	// IsAcceptingRefutations reports whether the client listener admits refutations without delay.
	IsAcceptingRefutations() bool
	// OpenSnapshot streams a snapshot of source whose applied index is at least minIndex.
	OpenSnapshot(source, minIndex uint64) (Snapshot, error)
	// CopyBodies returns once the replica, or a majority of the voters, has the body of every applied claim.
	CopyBodies() error
}

// Limits bounds memory and disk use. Sizes of entries are those of raftlog.GetEntrySize.
type Limits struct {
	// PendingBytes bounds the unanswered proposals of one replica in each queue.
	PendingBytes uint64
	// UnappliedBytes bounds what a leader appends ahead of the applied index of a majority. It must cover a round trip
	// at full load.
	UnappliedBytes uint64
	// ApplyBacklogBytes is the least that it may append ahead, however slow Apply is. Twice as much may always be committed
	// and unapplied, and half as much may always form one batch of normal commands.
	ApplyBacklogBytes uint64
	// LagBytes is how far a replica may always be behind and serve clients. At a high rate it grows to twice UnappliedBytes.
	LagBytes uint64
	// BatchBytes bounds one append message, and one call of Apply unless the replica is behind.
	BatchBytes uint64
	// BusyBytesPerSecond is the rate of the log above which the intervals between batches grow.
	BusyBytesPerSecond uint64
	// SyncIntervalBytes is the amount of log after which the state is made durable. A restart replays this much.
	SyncIntervalBytes uint64
	// RetainedBytes is the amount of log kept for lagging replicas.
	RetainedBytes uint64
	// MaxRetainedBytes replaces RetainedBytes while a replica installs a snapshot or has just fallen behind.
	MaxRetainedBytes uint64
	// SegmentBytes is the size of a log file.
	SegmentBytes int
}

// Config configures a Core. All fields are required.
type Config struct {
	ID uint64
	// InitialMembers is the membership of a new cluster. In an existing one, it only tells an empty replica whom to ask.
	InitialMembers []Member
	// KnownMemberIDs are the members of earlier runs, from a record outside Directory. It may be empty.
	KnownMemberIDs []uint64
	// IsGenesisUnverified is true if the genesis file may have been edited since the first start.
	IsGenesisUnverified bool
	// IsReplaceable is that of raftlog.Config.
	IsReplaceable   func() bool
	FS              vfs.FS
	Directory       string
	StateMachine    statemachine.StateMachine
	Environment     Environment
	ElectionTimeout time.Duration
	Limits          Limits
	// Seed must differ between runs of one replica, because nonces and request identifiers derive from it.
	Seed   uint64
	Logger *slog.Logger
}
