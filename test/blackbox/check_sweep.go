package main

import (
	"bytes"
	"math"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// sweepStream is what a subscriber remembers between the messages of one stream.
type sweepStream struct {
	// nextSequence is 0 before the first message of a stream from the oldest open claim.
	nextSequence uint64
	lastRecord   sweepRecord
	filters      map[uint64][]byte
}

func (c *checker) checkSweeps() {
	streams := map[uint64]*sweepStream{}
	nextSequences := make([]uint64, c.replicaCount)
	var maxSequence uint64
	for _, op := range c.operations {
		switch response := op.Response.Message.(type) {
		case *bcrv1.SubmitClaimResponse:
			maxSequence = max(maxSequence, response.GetSequence())
		case *bcrv1.StreamSweepResponse:
			if streams[op.StreamID] == nil {
				request := op.Request.Message.(*bcrv1.StreamSweepRequest)
				streams[op.StreamID] = &sweepStream{nextSequence: request.GetFromSequence(), filters: map[uint64][]byte{}}
			}
			c.checkSweepRecords(op, streams[op.StreamID], response)
			if c.checkSweepProgress(op, response); op.Replica > firstGatewayIndex {
				nextSequences[op.Replica] = response.GetNextSequence()
			}
		}
	}
	for replica, next := range nextSequences {
		c.expect(ruleSweepComplete, nil, next > maxSequence,
			"the sweep feed of replica index %d ends before sequence %d, expected after %d", replica, next, maxSequence)
	}
}

func (c *checker) checkSweepRecords(op *operation, stream *sweepStream, response *bcrv1.StreamSweepResponse) {
	for _, filter := range response.GetFilters() {
		stream.filters[filter.GetFilterId()] = filter.GetEncoded()
	}
	records, isValid := decodeSweepRecords(response.GetRecords(), stream.lastRecord)
	firstSequence := response.GetNextSequence() - uint64(len(records))
	if stream.nextSequence == 0 {
		c.checkSweepStart(op, firstSequence)
		stream.nextSequence = firstSequence
	}
	c.expect(ruleSweepRecords, op,
		isValid && firstSequence == stream.nextSequence && int(response.GetAssignedCount()) <= len(records),
		"%d records (well-formed: %t, assigned: %d) start at sequence %d, expected %d",
		len(records), isValid, response.GetAssignedCount(), firstSequence, stream.nextSequence)
	stream.nextSequence = response.GetNextSequence()
	for i, record := range records {
		sequence := firstSequence + uint64(i)
		c.expect(ruleSweepRecords, op, c.claimsBySequence[sequence].matchesRecord(record, stream.filters[record.filterID]),
			"record %+v differs from seal %d", record, sequence)
		stream.lastRecord = record
	}
}

// matchesRecord reports whether record and its filter describe the claim. Watchers order their work by the
// record's deadline, so the claim must not be final before it.
func (s *claimState) matchesRecord(record sweepRecord, filter []byte) bool {
	if s == nil || s.settlement.GetStatus() == statusFinal && s.settlement.GetClockMs() < record.deadlineClockMs {
		return false
	}
	scope := s.seal.GetClaim().GetScope()
	return bytes.Equal(filter, s.encodedFilter) && record == sweepRecord{
		memberCount: uint64(s.seal.GetClaim().GetMemberCount()), sequence: s.seal.GetSequence(),
		sealIndex: s.seal.GetSealIndex(), fromHeight: scope.GetFromHeight(), throughHeight: scope.GetThroughHeight(),
		fromLogIndex: uint64(scope.GetFromLogIndex()), endLogIndex: uint64(scope.GetEndLogIndex()),
		subject: scope.GetSubject(), filterID: record.filterID, deadlineClockMs: record.deadlineClockMs,
	}
}

func (c *checker) checkSweepStart(op *operation, firstSequence uint64) {
	maxIndex, oldestOpen := c.findMaxIndex(op), uint64(1)
	for c.claimsBySequence[oldestOpen].getSettlementAt(maxIndex) != nil {
		oldestOpen++
	}
	c.expect(ruleSweepStart, op, firstSequence <= oldestOpen,
		"it starts at sequence %d, but %d is not settled at commit index %d", firstSequence, oldestOpen, maxIndex)
}

func (c *checker) checkSweepProgress(op *operation, response *bcrv1.StreamSweepResponse) {
	next := response.GetNextSequence()
	c.expect(ruleSweepCurrent, op, !c.claimsBySequence[next].isSealedAt(response.GetCommitIndex()),
		"sequence %d is sealed, but not sent", next)
	for _, sequence := range response.GetRefutedSequences() {
		settlement := c.claimsBySequence[sequence].getSettlementAt(c.findMaxIndex(op))
		c.expect(ruleSweepRefuted, op, settlement.GetStatus() == statusRefuted,
			"sequence %d has settlement %v", sequence, settlement)
	}
}

// findMaxIndex bounds the commit index that any replica had applied when op ended, by the next linearizable read.
// A stream that is catching up reports a lower index than its replica's.
func (c *checker) findMaxIndex(op *operation) uint64 {
	for _, later := range c.operations[op.index+1:] {
		if consistency, isRead := later.getConsistency(); isRead && consistency == nil &&
			later.isSuccess() && later.Start > op.End {
			return later.getCommitIndex()
		}
	}
	return math.MaxUint64
}
