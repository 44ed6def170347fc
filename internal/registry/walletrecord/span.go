package walletrecord

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// Span is all that a verdict needs to know about one claim on a wallet, or the bounds of a group of consecutive claims on it.
// It has no stage, so finalization writes nothing.
type Span struct {
	// ClaimID is zero for a group.
	ClaimID                     common.Hash
	ClaimCount                  uint64
	FirstSequence, LastSequence claimlog.Sequence
	// FilterID is 0 if the claims have different filters.
	FilterID                  uint64
	FromHeight, ThroughHeight uint64
	// ThroughTimestamp is that of the block at ThroughHeight.
	ThroughTimestamp         uint64
	MinBond, MaxBond         uint64
	MinWindowMs, MaxWindowMs uint64
	// Priority is the order in which a search should try spans. It is the highest of the claims: see SetPriority.
	Priority                              uint64
	MinAttestorEpoch, MaxCheckpointHeight uint64
	// IsContiguous reports that the claims have one filter, and that each starts right after the previous one. A reader clears it
	// if one is refuted, void or disproved by late evidence. So a settled claim with this flag is final.
	IsContiguous bool
}

// The bits of the first byte of an encoded span.
const (
	contiguousFlag = 1 << iota
	seriesFilterFlag
	groupFlag
)

const (
	// claimFieldCount is the number of the fields of listFields that the encoding of one claim has.
	claimFieldCount = 9
	// seriesPriority exceeds the length of every claim.
	seriesPriority = ledger.MaxHeight + 1
)

// NewSpan returns the span of a claim, without its priority.
func NewSpan(sequence claimlog.Sequence, record *registrypb.Claim) Span {
	span := Span{
		ClaimID: common.BytesToHash(record.GetId()), LastSequence: sequence, FilterID: record.GetFilterId(), IsContiguous: true,
		FromHeight: record.GetFromHeight(), ThroughHeight: record.GetThroughHeight(), ThroughTimestamp: record.GetThroughTimestamp(),
		MaxBond: record.GetBond(), MaxWindowMs: record.GetWindowMs(),
		MinAttestorEpoch: record.GetAttestorEpoch(), MaxCheckpointHeight: record.GetCheckpointHeight(),
	}
	span.completeClaim()
	return span
}

// completeClaim sets the fields that are redundant for one claim.
func (s *Span) completeClaim() {
	s.ClaimCount, s.FirstSequence, s.MinBond, s.MinWindowMs = 1, s.LastSequence, s.MaxBond, s.MaxWindowMs
}

// IsGroup reports whether s stands for several claims.
func (s *Span) IsGroup() bool { return s.ClaimCount > 1 }

// SetPriority ranks claims with one filter by their greatest length, except that the filter of a series outranks all others.
// Lenders ask about those filters, so a third party's claim can precede a borrower's only by covering as many heights for the same terms.
func (s *Span) SetPriority(hasSeriesFilter bool) {
	if !s.IsGroup() {
		s.Priority = s.ThroughHeight - s.FromHeight
	}
	if s.Priority %= seriesPriority; hasSeriesFilter {
		s.Priority += seriesPriority
	}
}

// mergeSpans returns the group of children, which ascend by sequence.
func mergeSpans(children []Span) Span {
	group := children[0]
	group.ClaimID = common.Hash{}
	for i := 1; i < len(children); i++ {
		child := &children[i]
		if child.FilterID != group.FilterID {
			group.FilterID = 0
		}
		group.IsContiguous = group.IsContiguous && child.IsContiguous && group.FilterID != 0 && child.FromHeight == group.ThroughHeight+1
		if child.ThroughHeight > group.ThroughHeight {
			group.ThroughHeight, group.ThroughTimestamp = child.ThroughHeight, child.ThroughTimestamp
		}
		group.ClaimCount, group.LastSequence = group.ClaimCount+child.ClaimCount, child.LastSequence
		group.FromHeight, group.Priority = min(group.FromHeight, child.FromHeight), max(group.Priority, child.Priority)
		group.MinBond, group.MaxBond = min(group.MinBond, child.MinBond), max(group.MaxBond, child.MaxBond)
		group.MinWindowMs, group.MaxWindowMs = min(group.MinWindowMs, child.MinWindowMs), max(group.MaxWindowMs, child.MaxWindowMs)
		group.MinAttestorEpoch = min(group.MinAttestorEpoch, child.MinAttestorEpoch)
		group.MaxCheckpointHeight = max(group.MaxCheckpointHeight, child.MaxCheckpointHeight)
	}
	return group
}

// listFields returns the numbers of s in the order of their encoding.
func (s *Span) listFields() [14]*uint64 {
	return [...]*uint64{
		(*uint64)(&s.LastSequence), &s.FilterID, &s.FromHeight, &s.ThroughHeight, &s.ThroughTimestamp, &s.MaxBond, &s.MaxWindowMs, &s.MinAttestorEpoch, &s.MaxCheckpointHeight,
		&s.ClaimCount, (*uint64)(&s.FirstSequence), &s.MinBond, &s.MinWindowMs, &s.Priority,
	}
}

// appendEncoded appends the flags of s, its fields as varints, and its claim id unless it is a group.
func (s *Span) appendEncoded(dst []byte) []byte {
	fields, fieldCount, claimID, flags := s.listFields(), claimFieldCount, s.ClaimID[:], byte(0)
	if s.IsContiguous {
		flags |= contiguousFlag
	}
	if s.IsGroup() {
		flags, fieldCount, claimID = flags|groupFlag, len(fields), nil
	} else if s.Priority >= seriesPriority {
		flags |= seriesFilterFlag
	}
	dst = append(dst, flags)
	for _, field := range fields[:fieldCount] {
		dst = binary.AppendUvarint(dst, *field)
	}
	return append(dst, claimID...)
}

// decodeSpan replaces s with the first span of encoded.
func (s *Span) decodeSpan(encoded []byte) (rest []byte, isValid bool) {
	if len(encoded) == 0 {
		return nil, false
	}
	flags, rest := encoded[0], encoded[1:]
	*s = Span{IsContiguous: flags&contiguousFlag != 0}
	fields, fieldCount := s.listFields(), claimFieldCount
	if flags&groupFlag != 0 {
		fieldCount = len(fields)
	}
	for _, field := range fields[:fieldCount] {
		value, size := binary.Uvarint(rest)
		if size <= 0 {
			return nil, false
		}
		*field, rest = value, rest[size:]
	}
	if flags&groupFlag != 0 {
		return rest, s.IsGroup()
	}
	s.completeClaim()
	s.SetPriority(flags&seriesFilterFlag != 0)
	size := copy(s.ClaimID[:], rest)
	return rest[size:], size == len(s.ClaimID)
}
