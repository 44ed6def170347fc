package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// maxCreditedDelay is the longest interruption that the clock may count as a delay rather than an outage: the gap
// before a tick plus the time until its reports, and the resolution of sampleAvailability.
const maxCreditedDelay = 2*clock.MaxReportDelay + 2*core.TimerInterval

// history is what all runs of all replicas have done.
type history struct {
	leaders map[uint64]uint64 // by term
	entries []appliedEntry    // entries[i] has index i+1
	states  map[uint64]stateSummary
	// commandIndexes holds the index of each applied command, and 0 for one that was definitely refused.
	commandIndexes map[string]uint64
	ticks          []appliedTick
	// outageTime sums the finished outages that were longer than maxCreditedDelay.
	outageTime      time.Duration
	lastAvailableAt time.Duration
	snapshotCount   int
	// membership is the newest one that a replica has applied.
	membership core.Membership
}

// appliedEntry is zero for an entry that is not passed to the state machine.
type appliedEntry struct {
	term, configurationIndex uint64
	command                  string
	tick                     statemachine.Tick
}

type stateSummary struct {
	metadata                              string
	clockMs, claimCount, escrowed, burned uint64
}

// appliedTick records the first application of a tick on any replica.
type appliedTick struct {
	statemachine.Tick
	time, availableTime time.Duration
}

func newHistory() history {
	return history{leaders: map[uint64]uint64{}, states: map[uint64]stateSummary{}, commandIndexes: map[string]uint64{}}
}

func (h *history) getLastAppliedIndex() uint64 { return uint64(len(h.entries)) }

func (h *history) getClock() (total time.Duration) {
	for _, tick := range h.ticks {
		total += time.Duration(tick.CreditMs) * time.Millisecond
	}
	return total
}

// observedStore checks what a replica applies, and fails with the host's disk.
type observedStore struct {
	*registry.Store
	host *host
}

func (s observedStore) Apply(entries []statemachine.Entry, applied statemachine.Applied) ([]any, error) {
	if err := s.host.injectDiskError(errorfs.Op{Kind: errorfs.OpCreate}); err != nil {
		return nil, err
	}
	remaining := entries
	for index := s.GetApplied().Index + 1; index <= applied.Index; index++ {
		entry := statemachine.Entry{Index: index}
		if len(remaining) > 0 && remaining[0].Index == index {
			if entry, remaining = remaining[0], remaining[1:]; entry.RulesVersion != statemachine.RulesVersion && !s.host.cluster.allowsEarlierRules {
				s.host.cluster.failTest("committed entries: index %d has rules version %d", index, entry.RulesVersion)
			}
		}
		s.host.cluster.checkEntry(s.host, entry)
	}
	if len(remaining) > 0 {
		s.host.cluster.failTest("committed entries: replica %d applied index %d out of order", s.host.id, remaining[0].Index)
	}
	results, err := s.Store.Apply(entries, applied)
	if view, viewErr := s.View(); viewErr == nil { // There is none while the store catches up after Reopen.
		defer view.Release()
		s.host.cluster.checkState(view, applied)
	}
	return results, err
}

func (s observedStore) HasBacklog() bool { return s.host.cluster.forcesBacklog || s.Store.HasBacklog() }

func (s observedStore) Sync() error {
	if err := s.host.injectDiskError(errorfs.Op{Kind: errorfs.OpFileWrite}); err != nil {
		return err
	}
	return s.Store.Sync()
}

func (c *cluster) checkStatus(status core.Status) {
	if status.Membership.Index >= c.membership.Index {
		c.membership = status.Membership
	}
	if status.LeaderID == 0 {
		return
	}
	if known := c.leaders[status.Term]; known != 0 && known != status.LeaderID {
		c.failTest("election safety: term %d has leaders %d and %d", status.Term, known, status.LeaderID)
	}
	c.leaders[status.Term] = status.LeaderID
}

func (c *cluster) checkEntry(applier *host, entry statemachine.Entry) {
	actual := appliedEntry{term: entry.Term, configurationIndex: uint64(entry.ConfigurationIndex), command: string(entry.Command)}
	if entry.Tick != nil {
		actual.tick = *entry.Tick
	}
	if entry.Index <= statemachine.CommitIndex(c.getLastAppliedIndex()) {
		if expected := c.entries[entry.Index-1]; actual != expected {
			c.failTest("committed entries: replica %d applied an entry of term %d at index %d, which held one of term %d",
				applier.id, actual.term, entry.Index, expected.term)
		}
		return
	}
	c.entries = append(c.entries, actual)
	if entry.Tick != nil {
		c.ticks = append(c.ticks, appliedTick{Tick: actual.tick, time: c.now, availableTime: c.now - c.outageTime})
	}
	if actual.command == "" {
		return
	}
	if index, isKnown := c.commandIndexes[actual.command]; isKnown {
		c.failTest("at most once: the command at index %d already had the outcome %d (0 is a refusal)", entry.Index, index)
	}
	c.commandIndexes[actual.command] = uint64(entry.Index)
}

func (c *cluster) checkState(view *registry.View, applied statemachine.Applied) {
	supply := view.GetSupply()
	if sum := supply.GetAvailable() + supply.GetEscrowed() + supply.GetBurned(); sum != totalSupply {
		c.failTest("supply: the sum is %d at index %d", sum, applied.Index)
	}
	actual := stateSummary{
		metadata: string(applied.Metadata), clockMs: uint64(view.ClockMs()), claimCount: uint64(view.LastSequence()),
		escrowed: supply.GetEscrowed(), burned: supply.GetBurned(),
	}
	expected, isKnown := c.states[uint64(applied.Index)]
	if metadata := new(pb.AppliedMetadata); proto.Unmarshal(applied.Metadata, metadata) == nil && metadata.GetMembership() == nil && c.allowsRebuiltStates {
		if actual.metadata = expected.metadata; !isKnown {
			return
		}
	}
	if isKnown && actual != expected {
		c.failTest("determinism: index %d has the states %+v and %+v", applied.Index, expected, actual)
	}
	c.states[uint64(applied.Index)] = actual
}

func (c *cluster) checkOutcome(command []byte, result any, err error) {
	index := c.commandIndexes[string(command)]
	switch {
	case c.ignoresInvariants:
	case err == nil:
		// A repeated refutation is answered with the index of the first one, so the result may be older.
		if resultIndex := result.(registry.Result).CommitIndex; resultIndex > statemachine.CommitIndex(index) {
			c.failTest("acknowledgements: the command at index %d got the result of index %d", index, resultIndex)
		}
	case apierror.ReasonOf(err) == apierror.OutcomeUnknown:
	case index != 0 || !apierror.IsRetryable(err):
		c.failTest("definite refusals: the command at index %d was refused: %v", index, err)
	default:
		c.commandIndexes[string(command)] = 0
	}
}

// sampleAvailability tracks, from the injected faults alone, when a refutation could have committed.
func (c *cluster) sampleAvailability() bool {
	if !slices.ContainsFunc(c.hosts, c.leadsAcceptingQuorum) {
		return true
	}
	if outage := c.now - c.lastAvailableAt; outage > maxCreditedDelay {
		for i := len(c.ticks) - 1; i >= 0 && c.ticks[i].time > c.lastAvailableAt; i-- {
			c.ticks[i].availableTime = c.lastAvailableAt - c.outageTime
		}
		c.outageTime += outage - 2*core.TimerInterval
	}
	c.lastAvailableAt = c.now
	return true
}

func (c *cluster) leadsAcceptingQuorum(leader *host) bool {
	if !leader.isLeader() || leader.isPaused() {
		return false
	}
	voters, acceptingCount := leader.getStatus().Membership.GetVoters(), 0
	for _, id := range voters {
		voter := c.getHost(id)
		isImpaired := c.now < max(voter.pausedUntil, voter.diskStalledUntil, voter.sheddingUntil)
		if voter.isReady() && !isImpaired && c.areConnected(leader.id, id) {
			acceptingCount++
		}
	}
	return acceptingCount > len(voters)/2
}

// checkClock verifies that no window can be shorter than it claims: from the start of the windows of any tick to
// any later tick, the clock advances by no more than the available time between the two.
func (c *cluster) checkClock() {
	var total time.Duration
	maxLead := time.Duration(0) // bounds the clock minus the available time
	for _, tick := range c.ticks {
		total += time.Duration(tick.CreditMs) * time.Millisecond
		lead := total - tick.availableTime
		if lead > maxLead {
			c.failTest("clock credit: the tick applied at %v shortens a window by %v", tick.time, lead-maxLead)
		}
		maxLead = min(maxLead, lead+time.Duration(tick.StartDelayMs)*time.Millisecond)
	}
}
