package segment

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
)

// HeightRange is an inclusive range of heights.
type HeightRange struct {
	From    uint64
	Through uint64
}

// String formats the range for error messages.
func (r HeightRange) String() string { return fmt.Sprintf("heights %d to %d", r.From, r.Through) }

// CountHeights returns the length of the range.
func (r HeightRange) CountHeights() uint64 { return r.Through - r.From + 1 }

// Info describes one segment file.
type Info struct {
	HeightRange
	Name       string
	Size       uint64
	EventCount uint64
	// Digest is the result of Segment.ComputeDigest, or zero if it is unknown.
	Digest common.Hash
}

var segmentNamePattern = regexp.MustCompile(`^(\d{15})-(\d{15})\.(?:segment|tail)$`)

// FormatName returns the file name of the segment of heights.
func FormatName(heights HeightRange, extension string) string {
	return fmt.Sprintf("%015d-%015d%s", heights.From, heights.Through, extension)
}

// ParseName is the inverse of FormatName.
func ParseName(name string) (heights HeightRange, ok bool) {
	match := segmentNamePattern.FindStringSubmatch(name)
	if match == nil {
		return HeightRange{}, false
	}
	// The pattern admits only numbers that parse.
	heights.From, _ = strconv.ParseUint(match[1], 10, 64)
	heights.Through, _ = strconv.ParseUint(match[2], 10, 64)
	return heights, heights.From <= heights.Through
}

// Shard is one of Count parts of an index. Subjects are divided among the shards by hash, and shard 0 also has the
// lists for scopes without a subject. Every scope thus belongs to one shard, and no shard returns a partial count.
// The zero value is the whole index.
type Shard struct {
	Index uint32
	Count uint32
}

// String returns "INDEX/COUNT".
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// Contains reports whether the shard has the scopes of subject, which is nil for scopes without one.
func (s Shard) Contains(subject *common.Address) bool {
	return SelectShard(subject, s.Count) == s.Index
}

// SelectShard returns the index of the shard that has the scopes of subject.
func SelectShard(subject *common.Address, shardCount uint32) uint32 {
	return shardhash.SelectShard(subject, shardCount)
}
