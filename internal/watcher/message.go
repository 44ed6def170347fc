package watcher

import (
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// statusUnknown is that of a claim that does not hold the watermark, and whose settlement the watcher has not read.
	statusUnknown = bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID
)

// sealedClaim is a sweep record with what the watcher knows about its claim.
type sealedClaim struct {
	claim.SweepRecord
	// filter comes from the cache of claim.DecodeFilter, so the watchers of a process share it.
	filter *claim.Filter
	// unfreezeEpoch is the lowest attestor epoch of an index that can show the claim complete.
	unfreezeEpoch uint64
	registryEpoch uint64
	// surplus is the excess of an index's count over the member count.
	surplus uint64
	// isCounted is that of the checkResult from which surplus came.
	isCounted bool
	status    bcrv1.ClaimStatus
	// stored has omissions that the registry is known to have stored against the claim, in ascending order. Copies share it.
	stored []ledger.Position
	// isAssigned reports that the replica sent the claim to this watcher first.
	isAssigned bool
	// split is set once the watcher has begun to read the blocks in which the claim begins or ends.
	split *splitCount
	// comparisons is nil, or has for each source the comparison of an earlier exact count that the source may yet prove. So a
	// source that is stuck does not keep the claim at a pair that another one has rejected.
	comparisons []*chainComparison
}

func (c *sealedClaim) isSettled() bool { return c.status != statusOpen && c.status != statusUnknown }

// getConsistency admits any replica that has applied the claim's seal.
func (c *sealedClaim) getConsistency() *bcrv1.Consistency {
	return &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: c.CommitIndex}}
}

// getScope returns a scope that points into c.
func (c *sealedClaim) getScope(sourceID common.Hash) (scope claim.Scope) {
	c.setWholeBlocks(&scope, &sourceID)
	scope.FromLogIndex, scope.EndLogIndex = c.FromLogIndex, c.EndLogIndex
	return scope
}

// setWholeBlocks overwrites scope with that of getScope, without its log indexes.
func (c *sealedClaim) setWholeBlocks(scope *claim.Scope, sourceID *common.Hash) {
	scope.SourceID, scope.FromHeight, scope.ThroughHeight, scope.Filter = *sourceID, c.FromHeight, c.ThroughHeight, c.filter
	scope.FromLogIndex, scope.EndLogIndex, scope.Subject = 0, 0, nil
	if c.HasSubject {
		scope.Subject = &c.Subject
	}
}

// recordBuffer holds the decoded records of one message.
type recordBuffer struct{ records []claim.SweepRecord }

// The pools keep the buffers per processor instead of per watcher, so that they stay in the CPU cache.
var (
	recordBufferPool = sync.Pool{New: func() any { return new(recordBuffer) }}
	claimBufferPool  = sync.Pool{New: func() any { return new([]sealedClaim) }}
)

// feedMessage is a response of the sweep feed, with the filter of each record and the tasks that count its claims.
type feedMessage struct {
	*bcrv1.StreamSweepResponse
	filters   []*claim.Filter
	tasks     []*task
	omissions []claim.StoredOmission
}

// getFirstSequence returns the sequence of the first record, or else of the next claim. It is not for a series feed.
func (m *feedMessage) getFirstSequence() uint64 { return m.GetNextSequence() - uint64(len(m.filters)) }

// appendClaims appends the claims of the message's records from firstIndex on.
func (m *feedMessage) appendClaims(claims []sealedClaim, records []claim.SweepRecord, firstIndex int) []sealedClaim {
	firstAssigned, previousLength := len(m.filters)-int(m.GetAssignedCount()), len(claims)
	claims = append(claims, make([]sealedClaim, len(records)-firstIndex)...)
	for i := firstIndex; i < len(records); i++ {
		added := &claims[previousLength+i-firstIndex] // A composite literal would be built, and then copied.
		added.SweepRecord, added.filter, added.status, added.isAssigned = records[i], m.filters[i], statusOpen, i >= firstAssigned
		added.unfreezeEpoch, added.registryEpoch = m.GetUnfreezeEpoch(), m.GetRegistryEpoch()
	}
	return claims
}

// filterTable has the filter definitions of one subscription, by id.
type filterTable map[uint64]*claim.Filter

// decodeMessage moves the definitions of response to t, and decodes its records into buffer.
func (t filterTable) decodeMessage(response *bcrv1.StreamSweepResponse, buffer *recordBuffer) (message feedMessage, err error) {
	if response.GetResetsFilters() {
		clear(t)
	}
	for _, definition := range response.GetFilters() {
		if t[definition.GetFilterId()], err = claim.DecodeFilter(definition.GetEncoded()); err != nil {
			return message, err
		}
	}
	response.Filters = nil // The message can wait in a long backlog.
	if buffer.records, err = claim.DecodeSweepRecords(buffer.records[:0], response.GetRecords()); err != nil {
		return message, err
	}
	if int(response.GetAssignedCount()) > len(buffer.records) {
		return message, fmt.Errorf("assigned_count %d exceeds the record count %d", response.GetAssignedCount(), len(buffer.records))
	}
	message = feedMessage{StreamSweepResponse: response, filters: make([]*claim.Filter, len(buffer.records))}
	if message.omissions, err = claim.DecodeStoredOmissions(response.GetStoredOmissions()); err != nil {
		return message, err
	}
	var recentFilters [8]struct { // Most claims have one of a few filters, and this is faster than the map.
		id     uint64
		filter *claim.Filter
	}
	for i := range buffer.records {
		record := &buffer.records[i]
		recent := &recentFilters[record.FilterID%uint64(len(recentFilters))]
		if recent.filter == nil || recent.id != record.FilterID {
			recent.id, recent.filter = record.FilterID, t[record.FilterID]
		}
		if message.filters[i] = recent.filter; recent.filter == nil {
			return message, fmt.Errorf("claim %d has the undefined filter_id %d", record.Sequence, record.FilterID)
		}
	}
	return message, nil
}

// prepareMessage returns response with a task for its assigned claims and one for the others, unless they would be
// empty. The others can wait in a long backlog, so their task is packed.
func (s *sweeper) prepareMessage(response *bcrv1.StreamSweepResponse, filters filterTable) (feedMessage, error) {
	buffer := recordBufferPool.Get().(*recordBuffer)
	message, err := filters.decodeMessage(response, buffer)
	if err != nil {
		return message, fmt.Errorf("decode the sweep feed: %w", err)
	}
	unassignedCount := len(buffer.records) - int(response.GetAssignedCount())
	if unassignedCount > 0 {
		packed := s.newTask(backupCount, (*sweeper).countPackedClaims, nil)
		packed.packed, packed.decoded = &message, buffer
		for i := range unassignedCount {
			packed.includeRecord(&buffer.records[i], message.filters[i])
		}
		message.tasks = append(message.tasks, packed)
	}
	if assigned := message.appendClaims(nil, buffer.records, unassignedCount); len(assigned) > 0 {
		message.tasks = append(message.tasks, s.newCountTask(assignedCount, assigned))
	}
	if unassignedCount == 0 {
		recordBufferPool.Put(buffer)
	}
	return message, nil
}
