package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// process is one run of a replica, and the core.Environment of that run.
type process struct {
	host        *host
	core        *core.Core
	store       *registry.Store
	packs       *packReplica // nil unless the cluster has packs
	status      core.Status
	clockOffset time.Duration
	flushAt     time.Duration
	peerIDs     []uint64 // of the last SetPeers
	addresses   map[uint64]string
	// events wait for the next iteration of the event loop.
	events []func()
}

func (p *process) isRunning() bool { return p.host.process == p }

func (p *process) postEvent(event func()) {
	if p.events = append(p.events, event); len(p.events) == 1 {
		p.host.cluster.scheduleEvent(p.host.cluster.drawDuration(100*time.Microsecond), p.runEventLoop)
	}
}

func (p *process) runEventLoop() {
	c := p.host.cluster
	switch {
	case !p.isRunning():
	case p.host.isPaused():
		c.scheduleEvent(p.host.pausedUntil-c.now, p.runEventLoop)
	default:
		events := p.events
		p.events = nil
		for _, event := range events {
			event()
		}
		if delay := p.core.Flush(); delay != 0 && c.now+delay != p.flushAt {
			p.flushAt = c.now + delay
			c.scheduleEvent(delay, func() { p.postEvent(func() {}) })
		}
		p.status = p.core.GetStatus()
		c.checkStatus(p.status)
	}
}

func (p *process) fireTimer() {
	p.postEvent(func() { p.host.cluster.scheduleEvent(p.core.HandleTimer(), p.fireTimer) })
}

func (p *process) Now() time.Duration { return p.host.cluster.now + p.clockOffset }

func (p *process) Send(to uint64, lane lanes.Lane, message *pb.Message) {
	p.host.cluster.sendEnvelope(envelope{direction: direction{from: p.host.id, to: to}, lane: lane, message: message})
}

func (p *process) SetPeers(addresses map[uint64]string) {
	p.peerIDs, p.addresses = slices.Collect(maps.Keys(addresses)), addresses
}

func (p *process) ListPeers() (ids []uint64) {
	c := p.host.cluster
	for _, other := range c.listHostsExcept(p.host) {
		hasDialed := other.process != nil && slices.Contains(other.process.peerIDs, p.host.id) && c.areConnected(other.id, p.host.id)
		if hasDialed || slices.Contains(p.peerIDs, other.id) {
			ids = append(ids, other.id)
		}
	}
	return ids
}

func (p *process) HasDiscoveredPeers() bool {
	return p.host.cluster.now >= p.host.cluster.discoveringUntil
}

// StartJob separates the effect of a job from its completion, so that a crash can fall before or between them.
func (p *process) StartJob(worker core.Worker, work func() error, done func(error)) {
	c := p.host.cluster
	if worker == core.WorkerBodies && p.packs != nil {
		p.packs.copyMissing(done)
		return
	}
	duration := c.diskLatency
	if worker == core.WorkerSync || worker == core.WorkerBodies {
		duration *= 20
	}
	delay := max(p.host.diskStalledUntil-c.now, 0)
	if worker == core.WorkerLog {
		delay = max(delay, p.host.logStalledUntil-c.now) + c.logWriteDelay
	}
	if worker == core.WorkerSync {
		delay += c.stateSyncDelay
	}
	if worker == core.WorkerState {
		delay = max(delay, p.host.applyStalledUntil-c.now) + c.applyDelay
	}
	c.scheduleEvent(delay+c.drawDuration(duration), func() {
		if p.isRunning() {
			startIndex := p.store.GetApplied().Index
			err := work()
			entryDelay := (c.entryApplyDelay + p.host.extraEntryApplyDelay) * time.Duration(p.store.GetApplied().Index-startIndex)
			c.scheduleEvent(entryDelay+c.drawDuration(duration), func() { p.postEvent(func() { done(err) }) })
		}
	})
}

func (p *process) IsAcceptingRefutations() bool { return p.host.cluster.now >= p.host.sheddingUntil }

func (p *process) OpenSnapshot(sourceID, minIndex uint64) (core.Snapshot, error) {
	c := p.host.cluster
	source := c.getHost(sourceID).process
	if source == nil || source.host.failsSnapshots || !c.areConnected(sourceID, p.host.id) || source.store.GetApplied().Index < statemachine.CommitIndex(minIndex) {
		return nil, errors.New("the source has no snapshot to offer")
	}
	snapshot := &snapshotStream{source: source, receiver: p.host, receivedIndex: uint64(source.status.AppliedIndex)}
	err := source.store.WriteSnapshotFrom(snapshot, p.store.DescribeBase())
	if c.drawChance(5*c.lossProbability) || p.host.truncatesSnapshots {
		snapshot.Truncate(snapshot.Len() / 2)
	}
	c.snapshotCount++
	p.host.receivedSnapshotCount++
	return snapshot, err
}

// snapshotStream holds the state at the time of OpenSnapshot, and reads the later entries from the source's log.
type snapshotStream struct {
	bytes.Buffer
	source        *process
	receiver      *host
	receivedIndex uint64
}

func (s *snapshotStream) ReadLog() (*pb.LogChunk, error) {
	chunk := s.source.core.ReadCommitted(s.receivedIndex)
	if len(chunk.GetEntries()) == 0 || !s.source.isRunning() || !s.receiver.cluster.areConnected(s.source.host.id, s.receiver.id) {
		return nil, nil
	}
	s.receivedIndex += uint64(len(chunk.GetEntries()))
	return chunk, nil
}

func (s *snapshotStream) GetReceivedIndex() uint64 { return s.receivedIndex }
func (s *snapshotStream) DescribeProgress() string { return "in transit" }
func (s *snapshotStream) Close() error             { return nil }

func (p *process) CopyBodies() error { return nil }
