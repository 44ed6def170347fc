package claim

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
)

// SweepRecord is what a watcher needs to check one sealed claim against an index.
type SweepRecord struct {
	Sequence uint64
	// CommitIndex is the commit index of the seal.
	CommitIndex     uint64
	FilterID        uint64
	FromHeight      uint64
	ThroughHeight   uint64
	DeadlineClockMs uint64
	MemberCount     uint32
	// FromLogIndex and EndLogIndex are those of Scope.
	FromLogIndex, EndLogIndex uint32
	HasSubject                bool
	Subject                   common.Address
}

// A record's first varint is the member count, followed by these flags in the low bits.
const (
	sweepHasSubject = 1 << iota
	// sweepStartsBatch marks a record whose deltas are from zero instead of from the previous record.
	sweepStartsBatch
	sweepFlagCount = iota
)

// sweepIsSplit, in the first varint, marks a record with log indexes. It lies above the member count, so a decoder that
// does not know it reads more than MaxMembers and rejects the record.
const sweepIsSplit = 1 << 20

// AppendSweepRecords appends records as one delta-coded batch. Concatenated batches decode as one.
func AppendSweepRecords(dst []byte, records []SweepRecord) []byte {
	previous := new(SweepRecord)
	for i := range records {
		record := &records[i]
		prefix := uint64(record.MemberCount) << sweepFlagCount
		if record.HasSubject {
			prefix |= sweepHasSubject
		}
		if i == 0 {
			prefix |= sweepStartsBatch
		}
		if record.FromLogIndex != 0 || record.EndLogIndex != 0 {
			prefix |= sweepIsSplit
		}
		dst = binary.AppendUvarint(dst, prefix)
		dst = appendDelta(dst, previous.Sequence, record.Sequence)
		dst = appendDelta(dst, previous.CommitIndex, record.CommitIndex)
		dst = binary.AppendUvarint(dst, record.FilterID)
		dst = binary.AppendUvarint(dst, record.FromHeight)
		dst = appendDelta(dst, previous.ThroughHeight, record.ThroughHeight)
		dst = appendDelta(dst, previous.DeadlineClockMs, record.DeadlineClockMs)
		if prefix&sweepIsSplit != 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(record.FromLogIndex)), uint64(record.EndLogIndex))
		}
		if record.HasSubject {
			dst = append(dst, record.Subject[:]...)
		}
		previous = record
	}
	return dst
}

// DecodeSweepRecords appends the records of packed batches to dst.
func DecodeSweepRecords(dst []SweepRecord, packed []byte) ([]SweepRecord, error) {
	const typicalBytes = 28
	dst = slices.Grow(dst, len(packed)/typicalBytes)
	reader := varintReader{rest: packed}
	var sequence, commitIndex, throughHeight, deadlineClockMs uint64
	for index := 0; len(reader.rest) > 0; index++ {
		var fields [7]uint64
		reader.readFields(&fields)
		prefix := fields[0] &^ sweepIsSplit
		if prefix&sweepStartsBatch != 0 {
			sequence, commitIndex, throughHeight, deadlineClockMs = 0, 0, 0, 0
		}
		sequence, commitIndex = addDelta(sequence, fields[1]), addDelta(commitIndex, fields[2])
		throughHeight, deadlineClockMs = addDelta(throughHeight, fields[5]), addDelta(deadlineClockMs, fields[6])
		dst = append(dst, SweepRecord{})
		record := &dst[len(dst)-1] // A composite literal would be built, and then copied.
		record.MemberCount, record.HasSubject = uint32(prefix>>sweepFlagCount), prefix&sweepHasSubject != 0
		record.Sequence, record.CommitIndex, record.FilterID, record.FromHeight = sequence, commitIndex, fields[3], fields[4]
		record.ThroughHeight, record.DeadlineClockMs = throughHeight, deadlineClockMs
		if fields[0]&sweepIsSplit != 0 {
			record.FromLogIndex, record.EndLogIndex = uint32(reader.readUnsigned()), uint32(reader.readUnsigned())
		}
		truncated := reader.failed || record.HasSubject && len(reader.rest) < common.AddressLength
		if truncated || prefix>>sweepFlagCount > MaxMembers || index == 0 && prefix&sweepStartsBatch == 0 {
			return nil, apierror.New(apierror.InvalidArgument, "sweep record %d is malformed", index)
		}
		if record.HasSubject {
			record.Subject, reader.rest = common.Address(reader.rest), reader.rest[common.AddressLength:]
		}
	}
	return dst, nil
}
