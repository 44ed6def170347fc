// Package replica runs one replica of the replicated state machine: it drives a core.Core with real time,
// goroutines and peer connections, and offers blocking calls that are safe for concurrent use.
//
// One goroutine, the event loop, owns the core and never blocks on anything but its own queue. Each kind of disk
// work has a goroutine of its own, so neither a stalled disk nor a slow Apply delays a heartbeat or a refusal.
package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/snapshot"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	// DefaultElectionTimeout suits round trips of up to about 100 ms.
	DefaultElectionTimeout = 400 * time.Millisecond
	// MinElectionTimeout allows for several heartbeats at the resolution of the timer.
	MinElectionTimeout = 10 * core.TimerInterval
	// MaxCommandBytes bounds one command. It fits the largest seal: 4.6 MB of events, the filter, the positions and an inline body.
	MaxCommandBytes = 8 << 20

	eventQueueLength = 4096
	// statusTimeout is how long the replica stays ready after its event loop last handled the timer.
	statusTimeout = 2 * time.Second
)

var limits = core.Limits{
	PendingBytes:       16 << 20,
	UnappliedBytes:     32 << 20,
	ApplyBacklogBytes:  512 << 10,
	LagBytes:           8 << 20,
	BatchBytes:         1 << 20,
	BusyBytesPerSecond: 4 << 20,
	SyncIntervalBytes:  32 << 20,
	RetainedBytes:      96 << 20,
	MaxRetainedBytes:   1 << 30,
	SegmentBytes:       16 << 20,
}

type (
	// Member is a replica of the cluster.
	Member = core.Member
	// Membership is an immutable configuration of the cluster.
	Membership = core.Membership
	// Status describes a replica at one moment.
	Status = core.Status
)

// Bodies repairs the claim bodies, which are replicated outside the log, in packs.
type Bodies interface {
	// CopyMissing returns once this replica, or a majority of the voters, has the body of every claim applied before the call.
	CopyMissing(ctx context.Context) error
	// WaitComplete returns once requiredCount of replicaIDs have every body sealed up to commitIndex.
	WaitComplete(ctx context.Context, replicaIDs []uint64, requiredCount int, commitIndex statemachine.CommitIndex) error
	// WaitVerified is WaitComplete, but a replica counts only the bodies that it has read since it applied startIndex.
	WaitVerified(ctx context.Context, replicaIDs []uint64, requiredCount int, commitIndex, startIndex statemachine.CommitIndex) error
}

// Config configures a Replica.
type Config struct {
	ID uint64
	// InitialMembers lists the replicas of genesis. A replica that is added later passes the same list.
	InitialMembers []Member
	// KnownMemberIDs, IsGenesisUnverified and IsReplaceable are those of core.Config.
	KnownMemberIDs      []uint64
	IsGenesisUnverified bool
	IsReplaceable       func() bool
	FS                  vfs.FS
	// Directory holds the Raft log.
	Directory    string
	StateMachine statemachine.StateMachine
	// Transport gets its handlers and peer addresses from the replica.
	Transport *transport.Transport
	Bodies    Bodies
	// IsAcceptingRefutations is polled at least every 50 ms by the event loop and must not block.
	IsAcceptingRefutations func() bool
	// ElectionTimeout defaults to DefaultElectionTimeout.
	ElectionTimeout time.Duration
	Logger          *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Replica is a running replica. Other goroutines reach its core only through postEvent, and read its status only from
// published, which the event loop updates after each Flush. A timer expires that status if the loop stops running.
type Replica struct {
	config      Config
	core        *core.Core // owned by the event loop
	environment *environment
	metrics     *metrics
	events      chan func()
	stopped     chan struct{} // closed when the event loop takes no more events
	published   atomic.Pointer[publication]
	// publishMutex serializes the writers of published.
	publishMutex sync.Mutex
	// nextRead is the batch that linearizable reads join, until the core asks the leader for it.
	nextRead atomic.Pointer[readBatch]
}

// New reads the log and registers the peer handlers. Call Run afterwards.
func New(config Config) (*Replica, error) {
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, DefaultElectionTimeout)
	if config.ElectionTimeout < MinElectionTimeout {
		return nil, fmt.Errorf("election timeout %v is below the minimum of %v", config.ElectionTimeout, MinElectionTimeout)
	}
	r := &Replica{config: config, events: make(chan func(), eventQueueLength), stopped: make(chan struct{})}
	snapshots, err := snapshot.NewReceiver(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	r.environment = newEnvironment(r, snapshots)
	r.core, err = core.New(core.Config{
		ID:                  config.ID,
		InitialMembers:      config.InitialMembers,
		KnownMemberIDs:      config.KnownMemberIDs,
		IsGenesisUnverified: config.IsGenesisUnverified,
		IsReplaceable:       config.IsReplaceable,
		FS:                  config.FS,
		Directory:           config.Directory,
		StateMachine:        config.StateMachine,
		Environment:         r.environment,
		ElectionTimeout:     config.ElectionTimeout,
		Limits:              limits,
		Seed:                rand.Uint64(),
		Logger:              config.Logger,
	})
	if err != nil {
		return nil, err
	}
	r.published.Store(&publication{superseded: make(chan struct{})})
	r.publishStatus(r.core.GetStatus())
	r.metrics = newMetrics(config.Registerer, r.GetStatus, config.StateMachine.GetSizeBytes)
	r.environment.registerHandlers()
	return r, nil
}

// Run recovers and then serves until ctx is cancelled. It hands over leadership before it returns. Storage errors
// do not end it: the replica refuses requests and retries.
func (r *Replica) Run(ctx context.Context) error {
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		<-ctx.Done()
		r.ResignLeadership(loopContext)
		stopLoop()
	})
	r.environment.startWorkers(loopContext, &goroutines)
	r.runEventLoop(loopContext)
	close(r.stopped)
	goroutines.Wait()
	status := r.core.GetStatus()
	status.Refusal = core.ErrStopped
	r.publishStatus(status)
	return r.core.Close()
}

func (r *Replica) runEventLoop(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	flushTimer := time.NewTimer(0)
	defer flushTimer.Stop()
	statusTimer := time.AfterFunc(statusTimeout, r.expireStatus)
	defer statusTimer.Stop()
	for {
		isTimerDue := false
		select {
		case <-ctx.Done():
			return
		case event := <-r.events:
			event()
		case <-timer.C:
			isTimerDue = true
		case <-flushTimer.C:
		}
		// Queued messages come before the timer, so that a backlog is not mistaken for silence.
		for range len(r.events) {
			(<-r.events)()
		}
		if isTimerDue {
			statusTimer.Reset(statusTimeout)
			timer.Reset(r.core.HandleTimer())
		}
		if delay := r.core.Flush(); delay != 0 {
			flushTimer.Reset(delay)
		} else {
			flushTimer.Stop()
		}
		r.publishStatus(r.core.GetStatus())
	}
}

// postEvent queues an event for the event loop. After the loop has ended, the event is dropped.
func (r *Replica) postEvent(event func()) {
	select {
	case r.events <- event:
	case <-r.stopped:
	}
}
