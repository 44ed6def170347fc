package simulation

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
)

const (
	electionTimeout = replica.DefaultElectionTimeout
	// livenessTimeout is the simulated time within which a cluster without faults must reach any expected condition.
	livenessTimeout = 20 * time.Second
)

var traceEvents = flag.Bool("trace-events", false, "print the faults and the log of every replica")

// smallLimits makes compaction, snapshots and backpressure occur within seconds.
var smallLimits = core.Limits{
	PendingBytes:       8 << 10,
	UnappliedBytes:     4 << 10,
	ApplyBacklogBytes:  2 << 10,
	LagBytes:           8 << 10,
	BatchBytes:         1 << 10,
	BusyBytesPerSecond: 4 << 20,
	SyncIntervalBytes:  12 << 10,
	RetainedBytes:      8 << 10,
	MaxRetainedBytes:   32 << 10,
	SegmentBytes:       2 << 10,
}

type cluster struct {
	scheduler
	network
	history
	t                 *testing.T
	logger            *slog.Logger
	limits            core.Limits
	diskLatency       time.Duration
	logWriteDelay     time.Duration
	stateSyncDelay    time.Duration
	applyDelay        time.Duration // added to each Apply
	entryApplyDelay   time.Duration // added for each applied entry
	readerCount       int           // of each read; with 0, every read goes through the leader
	forcesBacklog     bool
	ignoresInvariants bool // all but liveness
	initialMembers    []core.Member
	hosts             []*host // hosts[i] has id i+1
	workload          workload
	packs             *packWorld // nil unless the test simulates packs

	stateSegmentBytes  int64
	allowsEarlierRules bool
	// allowsRebuiltStates admits states without a membership, which a rebuild from an upgraded log passes through.
	allowsRebuiltStates bool
}

// newCluster returns a LAN cluster of voterCount replicas that have not started.
func newCluster(t *testing.T, seed uint64, voterCount int) *cluster {
	c := &cluster{
		scheduler:   scheduler{random: rand.New(rand.NewPCG(seed, 0))},
		network:     network{getLatency: getLANLatency, blocked: map[direction]bool{}, lastArrival: map[envelope]time.Duration{}},
		history:     newHistory(),
		t:           t,
		logger:      slog.New(slog.DiscardHandler),
		limits:      smallLimits,
		diskLatency: time.Millisecond,
	}
	if *traceEvents {
		c.logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: c.replaceTime}))
	}
	for range voterCount {
		c.initialMembers = append(c.initialMembers, core.Member{ID: c.addHost().id})
	}
	c.repeatEvent(func() time.Duration { return core.TimerInterval }, c.sampleAvailability)
	t.Cleanup(func() {
		for _, stopped := range c.hosts {
			stopped.stopProcess()
		}
		*c = cluster{} // The parent test keeps this function reachable, and may run thousands of seeds.
	})
	return c
}

// startCluster returns a ready LAN cluster.
func startCluster(t *testing.T, voterCount int) *cluster {
	c := newCluster(t, 1, voterCount)
	c.startHosts()
	return c
}

func (c *cluster) replaceTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, c.now)
	}
	return attribute
}

func (c *cluster) addHost() *host {
	added := &host{cluster: c, id: uint64(len(c.hosts) + 1), disk: newDisk()}
	c.hosts = append(c.hosts, added)
	return added
}

func (c *cluster) getHost(id uint64) *host { return c.hosts[id-1] }

func (c *cluster) listHostsExcept(excluded ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(candidate *host) bool { return slices.Contains(excluded, candidate) })
}

// startHosts starts the hosts that are down and waits until all are ready.
func (c *cluster) startHosts() {
	for _, started := range c.hosts {
		started.startProcess()
	}
	c.waitUntilReady(c.hosts...)
}

// findLeader returns the leader with the highest term, or nil.
func (c *cluster) findLeader() *host {
	var leader *host
	for _, candidate := range c.hosts {
		if candidate.isLeader() && (leader == nil || candidate.getStatus().Term > leader.getStatus().Term) {
			leader = candidate
		}
	}
	return leader
}

// getRoles waits for a ready leader, and returns it and the other hosts.
func (c *cluster) getRoles() (leader *host, followers []*host) {
	c.waitUntil("a leader is ready", func() bool {
		leader = c.findLeader()
		return leader != nil && leader.isReady()
	})
	return leader, c.listHostsExcept(leader)
}

func (c *cluster) waitUntilReady(hosts ...*host) {
	c.t.Helper()
	c.waitUntil("the replicas are ready", func() bool {
		return !slices.ContainsFunc(hosts, func(candidate *host) bool { return !candidate.isReady() })
	})
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	if !c.runUntil(livenessTimeout, isDone) {
		c.ignoresInvariants = false
		c.failTest("liveness: timeout while waiting until %s", description)
	}
}

func (c *cluster) failTest(format string, arguments ...any) {
	c.t.Helper()
	if c.ignoresInvariants {
		return
	}
	var statuses strings.Builder
	for _, described := range c.hosts {
		fmt.Fprintf(&statuses, "\nreplica %d: %+v", described.id, described.getStatus())
	}
	c.t.Fatalf("at %v: %s%s", c.now, fmt.Sprintf(format, arguments...), statuses.String())
}
