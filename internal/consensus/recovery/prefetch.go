package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// maxPrefetchCount bounds the replies that wait for earlier entries.
	maxPrefetchCount = 8
	// prefetchStridePercent makes consecutive replies overlap, because a reply is bounded by its bytes and not by its entries.
	prefetchStridePercent = 90
)

// prefetch is a request for committed entries beyond the end of the copy. Its position is a guess. Once the log has committed that
// position, the request is as valid as any other, and its reply is processed like one. One source at a time gave 41 MB/s under load;
// see journal/catch-up.md.
type prefetch struct {
	source  uint64
	request *pb.Fetch
	sentAt  time.Duration
	// reply is nil until it has arrived, after duration.
	reply    *pb.FetchReply
	duration time.Duration
}

// canPrefetch requires a fast link, and a source that has more than the next reply.
func (p *Procedure) canPrefetch() bool {
	return p.phase == phaseCopyingCommitted && p.isExtendingLog && p.copy.batchCount == maxFetchBatchCount && p.copy.stride > 0
}

// sendPrefetches gives a request to each idle follower whose log ended in the same term as that of the source.
func (p *Procedure) sendPrefetches() {
	if !p.canPrefetch() || p.copy.request == nil {
		return
	}
	witnesses := p.probed.selectComplete()
	last, _ := p.log.GetEntryID(p.log.CommitIndex)
	for _, id := range slices.Sorted(maps.Keys(witnesses)) {
		previous := p.copy.request
		if count := len(p.copy.prefetches); count > 0 {
			previous = p.copy.prefetches[count-1].request
		}
		after := raftlog.EntryID{Term: last.Term, Index: previous.GetAfter().GetIndex() + p.copy.stride}
		isBusy := id == p.copy.responder || slices.ContainsFunc(p.copy.prefetches, func(other *prefetch) bool { return other.source == id && other.reply == nil })
		isEligible := !witnesses[id].GetLeader() && p.failureCounts[id] == 0 && !slices.Contains(p.copy.refusingIDs, id) &&
			getLast(witnesses[id]).Term == getLast(witnesses[p.copy.source]).Term && witnesses[id].GetCommitIndex() > 0
		if isEligible && !isBusy && len(p.copy.prefetches) < maxPrefetchCount && after.Index < p.copy.sourceCommitIndex {
			request := &pb.Fetch{Nonce: p.host.CreateID(), After: after.ToProto(), BatchCount: p.copy.batchCount}
			p.copy.prefetches = append(p.copy.prefetches, &prefetch{source: id, request: request, sentAt: p.host.Now()})
			p.host.SendFetch(id, request)
		}
	}
}

// storePrefetchReply ignores a reply that answers no prefetch.
func (p *Procedure) storePrefetchReply(from uint64, reply *pb.FetchReply) {
	for _, pending := range p.copy.prefetches {
		if pending.source == from && pending.request.GetNonce() == reply.GetNonce() && pending.reply == nil {
			pending.reply, pending.duration = reply, p.host.Now()-pending.sentAt
			p.sendPrefetches()
			return
		}
	}
}

// continueFromPrefetch makes the last prefetch that begins within the committed log the current request, and reports whether there is one.
func (p *Procedure) continueFromPrefetch() bool {
	var selected *prefetch
	for len(p.copy.prefetches) > 0 && p.copy.prefetches[0].request.GetAfter().GetIndex() <= p.log.CommitIndex {
		selected, p.copy.prefetches = p.copy.prefetches[0], p.copy.prefetches[1:]
	}
	if selected == nil || !p.isExtendingLog || !p.log.Contains(raftlog.EntryIDFromProto(selected.request.GetAfter())) {
		return false
	}
	p.copy.responder, p.copy.request, p.copy.sentAt, p.copy.isPrefetched = selected.source, selected.request, selected.sentAt, true
	if selected.reply == nil {
		p.sendPrefetches()
		return true
	}
	p.copy.sentAt = p.host.Now() - selected.duration
	p.HandleFetchReply(selected.source, selected.reply)
	return true
}
