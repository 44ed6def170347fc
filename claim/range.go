package claim

import (
	"cmp"
	"fmt"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Bound is the point in a ledger just before the event with LogIndex in the block at Height. LogIndex 0 is the start of
// the block, which is also the end of the previous one.
type Bound struct {
	Height   uint64
	LogIndex uint32
}

// Compare orders bounds as the ledger orders events.
func (b Bound) Compare(other Bound) int {
	if b.Height != other.Height {
		return cmp.Compare(b.Height, other.Height)
	}
	return cmp.Compare(b.LogIndex, other.LogIndex)
}

// IsBefore reports whether b precedes other.
func (b Bound) IsBefore(other Bound) bool {
	return b.Height < other.Height || b.Height == other.Height && b.LogIndex < other.LogIndex
}

// String returns the height, and the log index unless it is 0.
func (b Bound) String() string {
	if b.LogIndex == 0 {
		return fmt.Sprint(b.Height)
	}
	return fmt.Sprintf("%d (log index %d)", b.Height, b.LogIndex)
}

// Range is the events from From up to, but not including, End.
type Range struct{ From, End Bound }

// RangeMessage is a message with the four fields of a range, which have the meaning of those of Scope.
type RangeMessage interface {
	GetFromHeight() uint64
	GetFromLogIndex() uint32
	GetThroughHeight() uint64
	GetEndLogIndex() uint32
}

// RangeFromProto returns the range of message, which it does not validate.
func RangeFromProto(message RangeMessage) Range {
	return Range{Bound{message.GetFromHeight(), message.GetFromLogIndex()}, newEndBound(message.GetThroughHeight(), message.GetEndLogIndex())}
}

func newEndBound(throughHeight uint64, endLogIndex uint32) Bound {
	if endLogIndex == 0 {
		return Bound{Height: throughHeight + 1}
	}
	return Bound{throughHeight, endLogIndex}
}

// IsEmpty reports whether r contains no position.
func (r Range) IsEmpty() bool { return !r.From.IsBefore(r.End) }

// Contains reports whether other lies within r.
func (r Range) Contains(other Range) bool {
	return !other.From.IsBefore(r.From) && !r.End.IsBefore(other.End)
}

// Clamp returns the bound from From to End that is nearest to bound.
func (r Range) Clamp(bound Bound) Bound {
	switch {
	case bound.IsBefore(r.From):
		return r.From
	case r.End.IsBefore(bound):
		return r.End
	default:
		return bound
	}
}

// GetThroughHeight returns the height of the last block of which the non-empty r has a part.
func (r Range) GetThroughHeight() uint64 {
	if r.End.LogIndex == 0 {
		return r.End.Height - 1
	}
	return r.End.Height
}

// ToProto returns the API form of the non-empty r.
func (r Range) ToProto() *bcrv1.EventRange {
	return &bcrv1.EventRange{FromHeight: r.From.Height, FromLogIndex: r.From.LogIndex, ThroughHeight: r.GetThroughHeight(), EndLogIndex: r.End.LogIndex}
}

// String returns the first and the last position of the non-empty r.
func (r Range) String() string {
	if r.End.LogIndex == 0 {
		return fmt.Sprintf("%s through %d", r.From, r.GetThroughHeight())
	}
	return fmt.Sprintf("%s through %d (log index %d)", r.From, r.End.Height, r.End.LogIndex-1)
}
