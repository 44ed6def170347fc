package claim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MaxDesignatedWatchers is the most watchers of a sweep quorum.
	MaxDesignatedWatchers = 64

	// bytesPerMinBond is the size of members and filter for which a claim locks Limits.MinBond.
	bytesPerMinBond = 4096
	// smallestBond is the smallest bond that both pays the refuter and burns something.
	smallestBond = 2
	// longestWindowMs is about 35 years. It keeps deadlines, and windows as a time.Duration, from overflowing.
	longestWindowMs uint64 = 1 << 40
)

// Limits bounds the claims that a registry seals.
type Limits struct {
	MinBond     uint64 `json:"min_bond"`
	MinWindowMs uint64 `json:"min_window_ms"`
	MaxWindowMs uint64 `json:"max_window_ms"`
}

// DefaultLimits allows a bond of at least 2 and a window of 1 hour to 7 days.
func DefaultLimits() Limits {
	const hourMs = uint64(time.Hour / time.Millisecond)
	return Limits{MinBond: smallestBond, MinWindowMs: hourMs, MaxWindowMs: 7 * 24 * hourMs}
}

// Validate checks that the limits admit some claims, and none without a stake or a window.
func (l Limits) Validate() error {
	if l.MinBond < smallestBond {
		return apierror.New(apierror.InvalidArgument, "min_bond is %d; expected at least %d", l.MinBond, smallestBond)
	}
	if l.MinWindowMs == 0 || l.MinWindowMs > l.MaxWindowMs || l.MaxWindowMs > longestWindowMs {
		return apierror.New(apierror.InvalidArgument, "expected 0 < min_window_ms <= max_window_ms <= %d, got %d and %d",
			longestWindowMs, l.MinWindowMs, l.MaxWindowMs)
	}
	return nil
}

// Check returns an error unless bond and windowMs are within the limits.
func (l Limits) Check(bond, windowMs uint64) error {
	if bond < l.MinBond {
		return apierror.New(apierror.BondOutOfRange, "bond %d is below the minimum %d", bond, l.MinBond)
	}
	if windowMs < l.MinWindowMs || windowMs > l.MaxWindowMs {
		return apierror.New(apierror.WindowOutOfRange, "window of %d ms is outside the limits %d to %d ms", windowMs, l.MinWindowMs, l.MaxWindowMs)
	}
	return nil
}

// GetMinBond returns the smallest bond of a claim with filter whose Members have membersSize bytes. Both are stored
// permanently, so it grows with their size. The bond of an all-wallet claim is that of its series instead.
func (l Limits) GetMinBond(filter *Filter, membersSize int) uint64 {
	multiple := uint64(max((len(filter.Encode())+membersSize)/bytesPerMinBond, 1))
	return min(l.MinBond, math.MaxUint64/multiple) * multiple
}

// ToProto returns the API form of l.
func (l Limits) ToProto() *bcrv1.Limits {
	return &bcrv1.Limits{MinBond: l.MinBond, MinWindowMs: l.MinWindowMs, MaxWindowMs: l.MaxWindowMs}
}

// LimitsFromProto is the inverse of Limits.ToProto. The result is valid.
func LimitsFromProto(message *bcrv1.Limits) (Limits, error) {
	limits := Limits{MinBond: message.GetMinBond(), MinWindowMs: message.GetMinWindowMs(), MaxWindowMs: message.GetMaxWindowMs()}
	return limits, limits.Validate()
}

// SweepQuorum names the designated watchers, of which Threshold must pass a claim before it is final.
type SweepQuorum struct {
	Watchers  []common.Address `json:"watchers"`
	Threshold int              `json:"threshold"`
}

// Validate checks that the watchers are distinct and that the threshold, which may be 0, can be met.
func (q SweepQuorum) Validate() error {
	if err := checkWatcherCount(len(q.Watchers)); err != nil {
		return err
	}
	if q.Threshold < 0 || q.Threshold > len(q.Watchers) {
		return apierror.New(apierror.InvalidArgument, "sweep threshold is %d; expected 0 to the watcher count %d", q.Threshold, len(q.Watchers))
	}
	for i, watcher := range q.Watchers {
		if slices.Contains(q.Watchers[:i], watcher) {
			return apierror.New(apierror.InvalidArgument, "designated watcher %s is listed twice", watcher)
		}
	}
	return nil
}

func checkWatcherCount(watcherCount int) error {
	if watcherCount > MaxDesignatedWatchers {
		return apierror.New(apierror.LimitExceeded, "sweep quorum has %d watchers; the limit is %d", watcherCount, MaxDesignatedWatchers)
	}
	return nil
}

// ToProto returns the API form of q.
func (q SweepQuorum) ToProto() *bcrv1.SweepQuorum {
	return &bcrv1.SweepQuorum{Watchers: formatAddresses(q.Watchers), Threshold: uint32(q.Threshold)}
}

// SweepQuorumFromProto is the inverse of SweepQuorum.ToProto. The result is valid.
func SweepQuorumFromProto(message *bcrv1.SweepQuorum) (SweepQuorum, error) {
	if err := checkWatcherCount(len(message.GetWatchers())); err != nil {
		return SweepQuorum{}, err
	}
	var parser hexfield.FieldParser
	quorum := SweepQuorum{Watchers: parseAddresses(&parser, "watchers", message.GetWatchers()), Threshold: int(message.GetThreshold())}
	return quorum, cmp.Or(parser.Err(), quorum.Validate())
}
