// Package packcore makes every decision about packs, with time, the network and the disk's threads outside it.
//
// A pack is durable on a majority of the voters, or in the archive, before its seals are proposed: see Replication. The first
// accepted seal gives it the next number in the registry's table. Each replica follows that table, fetches the packs that it lacks
// or finds damaged, and deletes the ones that can no longer be sealed.
//
// No sealed pack is lost, because:
//
//   - A seal names the term and the configuration from before the writes, so apply refuses it if a holder may have lost its disk or
//     left since. See Placement.
//   - A holder keeps an unsealed pack until it has marked every pack that was sealed through the seal's keep_until_index.
//   - A holder evicts a sealed pack only after the log has recorded that it was read back from the archive.
//   - A restarted replica is ready only once each pack is on it or on a majority of the voters, as RequestCompletion or Coverage has
//     shown. A membership change ends only after RequestCompletion on a majority.
package packcore

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// TimerInterval is the time between calls of HandleTimer.
	TimerInterval = 100 * time.Millisecond
	// DefaultTimeout is that of Config.
	DefaultTimeout = 10 * time.Second
	// DefaultCacheBytes is that of Config.
	DefaultCacheBytes = 64 << 30

	failureLogInterval = 10 * time.Second
)

// Call is a request for a peer's HandleGet.
type Call struct {
	PeerID  uint64
	Request []byte
	Timeout time.Duration
	// IsBulk means that the call must wait while the Raft log needs the link. If that log is blocked, it fails with ErrLogBlocked.
	IsBulk bool
}

// Environment supplies time, the network and concurrency. It calls each done once, serialized with the methods of Core, and never
// before the method that took it has returned. Only CheckReserveSpace may block. Jobs call it and CheckDiskSpace.
type Environment interface {
	// Now is monotonic.
	Now() time.Duration
	// StartJob runs work concurrently with the core and with other jobs.
	StartJob(work func() error, done func(error))
	// StartCall reports a timeout as context.DeadlineExceeded.
	StartCall(call Call, done func(response []byte, err error))
	ListPeers() []uint64
	IsConnected(peerID uint64) bool
	// IsRecovering reports that Raft does not run, so State may belong to another log than the cluster's.
	IsRecovering() bool
	// CheckLog fails while the replica cannot receive or store the Raft log.
	CheckLog() error
	// CheckDiskSpace fails while the disk is nearly full. The replica then takes no new pack and postpones its copies, which keeps
	// its reserve for the log.
	CheckDiskSpace() error
	// CheckReserveSpace replaces CheckDiskSpace for a series' pack, and for a Completion with UsesReserve. pendingBytes are fetched but not yet stored.
	CheckReserveSpace(pendingBytes uint64) error
}

// Config configures a Core.
type Config struct {
	ID          uint64
	Store       *packstore.Store
	State       State
	Environment Environment
	// Timeout bounds the first attempt to fetch from a peer. A job that takes longer shows a hung disk. It is optional.
	Timeout time.Duration
	// CacheBytes is the size of the store above which it evicts archived packs. It is optional.
	CacheBytes uint64
	// Logger is optional.
	Logger *slog.Logger
}

// Status holds the figures of a Core.
type Status struct {
	// MissingCount is the number of sealed packs that the replica is known to lack. BacklogBytes is the size of those that are not lost.
	MissingCount, BacklogBytes uint64
	// IsRebuilding means that it has yet to copy packs from before its start, which says nothing about its ability to follow the load.
	IsRebuilding bool
	// FetchedCount counts the packs and bodies from peers, and DamagedCount the local packs that failed a read.
	FetchedCount, DamagedCount uint64
}

// Core is one replica's part in the replication of packs. It is not safe for concurrent use, and never blocks.
type Core struct {
	config      Config
	environment Environment
	status      Status
	failureLog  rate.Sometimes

	jobs jobSet
	// pendingPuts counts the writes in progress of each pack, which makes a fetch of it redundant.
	pendingPuts map[common.Hash]int
	// recentPutBytes is about the size of the new packs of the last roundInterval.
	recentPutBytes uint64
	peers          peerSet
	copier         copier
	verifier       verifier
	upkeep         upkeep
	// obstacles has the last failure of RequestCompletion for each caller.
	obstacles map[uint64]obstacle
	// startPackCount is that of the state at the last call of RecordStart.
	startPackCount registry.PackNumber
}

// New returns a Core. Call HandleTimer once in each TimerInterval.
func New(config Config) *Core {
	config.Timeout, config.Logger = cmp.Or(config.Timeout, DefaultTimeout), cmp.Or(config.Logger, slog.Default())
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	c := &Core{
		config: config, environment: config.Environment, failureLog: rate.Sometimes{Interval: failureLogInterval},
		pendingPuts: map[common.Hash]int{}, peers: peerSet{}, obstacles: map[uint64]obstacle{},
	}
	c.jobs = jobSet{core: c, timeout: config.Timeout, running: map[*job]struct{}{}}
	c.copier.core, c.verifier.core, c.upkeep.core = c, c, c
	return c
}

// HandleTimer starts the periodic work, and ends the completions that wait for a hung disk.
func (c *Core) HandleTimer() {
	c.recentPutBytes -= c.recentPutBytes / uint64(roundInterval/TimerInterval)
	if c.jobs.detectHang(); c.jobs.hangErr != nil {
		c.verifier.failCompletions(c.jobs.hangErr)
		c.copier.failCompletions(c.jobs.hangErr)
	}
	c.copier.startRound()
	c.upkeep.startTasks()
}

// RecordStart takes the pack count of the state with which the replica is about to serve. See Status.IsRebuilding.
func (c *Core) RecordStart(packCount registry.PackNumber) { c.startPackCount = packCount }

// GetStatus returns the current figures.
func (c *Core) GetStatus() Status {
	status, oldestNumber := c.status, c.copier.findOldestMissing()
	status.IsRebuilding = oldestNumber != 0 && oldestNumber <= c.startPackCount
	return status
}

// HandlePut stores the pack in the result of Replication.GetRequest. done gets nil once it is durable.
func (c *Core) HandlePut(priority packstore.Priority, request []byte, done func(error)) {
	record, err := decodePut(request)
	if err == nil && c.environment.IsRecovering() {
		if logErr := c.environment.CheckLog(); logErr != nil { // The disk may never join the cluster.
			err = apierror.New(apierror.Recovering, "%v", logErr)
		}
	}
	if err == nil && priority != packstore.PrioritySeries {
		err = c.environment.CheckDiskSpace()
	}
	if err != nil {
		done(describePutFailure(c.config.ID, err))
		return
	}
	c.pendingPuts[record.Name]++
	c.recentPutBytes += uint64(len(record.Content))
	c.jobs.startJob(func() error {
		if actual := packcodec.ComputeName(record.Content); actual != record.Name {
			return apierror.New(apierror.Unavailable, "the pack has hash %s, expected %s", actual, record.Name)
		}
		if priority == packstore.PrioritySeries { // Every verdict depends on it.
			if err := c.environment.CheckReserveSpace(uint64(len(record.Content))); err != nil {
				return err
			}
		}
		return c.config.Store.Put(priority, record)
	}, func(err error) {
		if c.pendingPuts[record.Name]--; c.pendingPuts[record.Name] == 0 {
			delete(c.pendingPuts, record.Name)
		}
		c.upkeep.unflushedBytes += len(record.Content)
		done(describePutFailure(c.config.ID, err))
	})
}

func (c *Core) logFailure(task string, err error) {
	if err != nil {
		c.failureLog.Do(func() { c.config.Logger.Warn("pack maintenance failed", "task", task, "error", err) })
	}
}
