package recovery

import (
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// MinFenceInterval is the least time between two fences by one replica of a running cluster. It keeps a
	// replica in a crash loop from deposing the leader continuously.
	MinFenceInterval = 3 * time.Second

	// fetchTimeout doubles after each expiry, up to maxFetchTimeout, since a slow link may need longer for one batch.
	fetchTimeout    = 2 * time.Second
	maxFetchTimeout = 64 * time.Second
	// maxFetchBatchCount bounds a reply. The count starts at 1 and follows the speed of the link.
	maxFetchBatchCount = 8
)

// copyState is the progress of copying one replica's log.
type copyState struct {
	source     uint64
	request    *pb.Fetch // the unanswered request, if any
	sentAt     time.Duration
	batchCount uint64
	// responder has request. It is source, unless isPrefetched.
	responder    uint64
	isPrefetched bool
	// prefetches ascend, by stride entries, and begin below sourceCommitIndex. refusingIDs get no further one.
	prefetches                []*prefetch
	stride, sourceCommitIndex uint64
	refusingIDs               []uint64
}

// ServeFetch answers a recovering replica with batches of batchBytes of committed entries. Uncommitted entries are
// only sent all at once, because a part of them could leave the receiver with an older log than it had.
func ServeFetch(log *raftlog.Log, fetch *pb.Fetch, batchBytes uint64) *pb.FetchReply {
	reply := &pb.FetchReply{Nonce: fetch.GetNonce(), CommitIndex: log.CommitIndex}
	after := raftlog.EntryIDFromProto(fetch.GetAfter())
	switch {
	case after.Index < log.GetBase().Index:
		reply.Status = pb.FetchStatus_FETCH_STATUS_COMPACTED
	case !log.Contains(after):
		if reply.Status = pb.FetchStatus_FETCH_STATUS_MISMATCH; log.Complete {
			reply.LastTerm = log.GetLast().Term
		}
	default:
		reply.Status = pb.FetchStatus_FETCH_STATUS_COMPLETE
		entries := log.GetEntries(after.Index, max(after.Index, log.CommitIndex), min(fetch.GetBatchCount(), maxFetchBatchCount)*batchBytes)
		if after.Index+uint64(len(entries)) < log.CommitIndex {
			reply.Status = pb.FetchStatus_FETCH_STATUS_PARTIAL
		} else if fetch.GetIncludeUncommitted() {
			entries = log.GetEntriesAfter(after.Index)
		}
		reply.Entries = raftlog.EntriesToProto(entries)
	}
	return reply
}

// HandleFetchReply processes a reply from ServeFetch.
func (p *Procedure) HandleFetchReply(from uint64, reply *pb.FetchReply) {
	request := p.copy.request
	if request == nil || from != p.copy.responder || reply.GetNonce() != request.GetNonce() {
		p.storePrefetchReply(from, reply)
		return
	}
	p.copy.request, p.isFetchStalled = nil, false
	elapsed := p.host.Now() - p.copy.sentAt
	p.fetchTimeout = min(max(2*elapsed, p.fetchTimeout/2, fetchTimeout), maxFetchTimeout)
	if elapsed > fetchTimeout/2 {
		p.copy.batchCount = max(p.copy.batchCount/2, 1)
	} else if elapsed < fetchTimeout/4 && reply.GetStatus() == pb.FetchStatus_FETCH_STATUS_PARTIAL {
		p.copy.batchCount = min(p.copy.batchCount*2, maxFetchBatchCount)
	}
	if reply.GetStatus() == pb.FetchStatus_FETCH_STATUS_PARTIAL {
		p.copy.stride, p.copy.sourceCommitIndex = uint64(len(reply.GetEntries()))*prefetchStridePercent/100, reply.GetCommitIndex()
	} else if p.copy.isPrefetched && reply.GetStatus() != pb.FetchStatus_FETCH_STATUS_COMPLETE { // The source may still have the entries.
		p.copy.refusingIDs = append(p.copy.refusingIDs, from)
		p.continueCopy()
		return
	}
	switch reply.GetStatus() {
	case pb.FetchStatus_FETCH_STATUS_PARTIAL, pb.FetchStatus_FETCH_STATUS_COMPLETE:
		p.appendFetched(raftlog.EntryIDFromProto(request.GetAfter()), reply)
	case pb.FetchStatus_FETCH_STATUS_COMPACTED:
		if source := p.findSnapshotSource(); source != 0 {
			p.installSnapshot(source, p.continueCopy)
		} else {
			p.abandonSource(from)
		}
	default:
		p.handleMismatch(from, reply)
	}
}

// handleMismatch processes the reply of a source that lacks the last committed entry. Either the source has lost its log since it
// was chosen, or one of the two logs precedes a vouch that gave up entries.
func (p *Procedure) handleMismatch(from uint64, reply *pb.FetchReply) {
	if p.refillsUncommitted { // That source was chosen for its uncommitted entries, which may be a deposed leader's.
		p.isTailStale = reply.GetLastTerm() == p.GetRefillTail().Term
		p.abandonSource(from)
		return
	}
	if reply.GetLastTerm() <= p.log.GetLast().Term {
		p.abandonSource(from)
		return
	}
	p.refusal = fmt.Errorf("it has committed index %d, which the newer log of replica %d lacks, as after a vouch that gave up entries; "+
		"stop it, move its data directory away and start it again", p.log.CommitIndex, from)
	p.phase, p.description = phaseRefused, p.refusal.Error()
}

func (p *Procedure) startCopy(copyPhase phase, source uint64) {
	p.phase, p.copy = copyPhase, copyState{source: source, batchCount: 1}
	p.continueCopy()
}

func (p *Procedure) continueCopy() {
	if p.phase == phaseCopyingFloor && p.log.GetLast().Compare(p.floor) >= 0 {
		p.adoptFenceTerm()
		return
	}
	after, _ := p.log.GetEntryID(p.log.CommitIndex)
	p.description = fmt.Sprintf("copying the log after index %d from replica %d", after.Index, p.copy.source)
	if p.fetchTimeout > fetchTimeout {
		p.description += "; the link is slow or loses messages"
	}
	if p.continueFromPrefetch() {
		return
	}
	p.copy.request = &pb.Fetch{
		Nonce: p.host.CreateID(), After: after.ToProto(), BatchCount: p.copy.batchCount,
		IncludeUncommitted: p.phase == phaseCopyingFloor || p.refillsUncommitted,
	}
	p.copy.responder, p.copy.sentAt, p.copy.isPrefetched = p.copy.source, p.host.Now(), false
	p.host.SendFetch(p.copy.source, p.copy.request)
	p.sendPrefetches()
}

func (p *Procedure) appendFetched(after raftlog.EntryID, reply *pb.FetchReply) {
	entries, last := raftlog.EntriesFromProto(after.Index+1, reply.GetEntries()), after
	if len(entries) > 0 {
		last = raftlog.IdentifyEntry(entries[len(entries)-1])
	}
	isComplete := reply.GetStatus() == pb.FetchStatus_FETCH_STATUS_COMPLETE
	if !raftlog.CanFollow(after, entries) || isComplete && p.phase == phaseCopyingFloor && last.Compare(p.floor) < 0 {
		p.startAttempt() // The source has lost or replaced the floor since it reported it.
		return
	}
	p.log.Append(entries)
	p.log.CommitIndex = max(p.log.CommitIndex, min(reply.GetCommitIndex(), last.Index))
	p.log.RaiseTerm(last.Term, p.id)
	p.isExtendingLog = !p.isRefilling && p.suffix == nil
	switch {
	case isComplete && p.isRefilling:
		p.startAttempt()
	case isComplete && p.phase == phaseCopyingCommitted && !p.copy.isPrefetched: // Another replica may be behind the source.
		p.startFence()
	default:
		p.continueCopy()
	}
}
