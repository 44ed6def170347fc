// Package policy defines what a lender requires of a wallet: the built-in policies for lending protocols,
// and policy files.
package policy

import (
	"cmp"
	"math"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// DefaultMaxAge is the MaxAge of the built-in policies, and of a file that sets none.
	DefaultMaxAge = 24 * time.Hour
	// DefaultMaxLag applies if MaxLag is 0.
	DefaultMaxLag = 10 * time.Second
	// MaxLagOff is the MaxLag of a policy without a tail: its verdicts say nothing after their final coverage.
	MaxLagOff time.Duration = math.MaxInt64
	// DefaultMaxHeadAge applies if MaxHeadAge is 0.
	DefaultMaxHeadAge = time.Hour
)

// Policy is the events that a wallet must not have, and the claims that a lender accepts as evidence of that.
type Policy struct {
	Name string
	// Version is NAME@DATE for a built-in policy, and identifies its Filter on its chain for ever. It is empty for a file.
	Version     string
	Description string
	// ChainID is the chain of the contracts in Filter. A registry of another chain refuses the policy. See CheckChain for 0.
	ChainID uint64
	// Date is the day, as YYYY-MM-DD, on which the contracts in Filter were last reviewed. It may be empty.
	Date string
	// Exclusions describes what Filter is known not to cover.
	Exclusions []string
	Filter     *claim.Filter
	// AllowNonstandard makes a registry accept a Filter that fails Chain.CheckStandard.
	AllowNonstandard bool
	// FirstHeight is the height at which coverage must start. Earlier events do not count.
	FirstHeight uint64
	// Lookback, unless 0, also ignores the blocks that are older than the verdict's last covered block by more than this.
	Lookback  time.Duration
	MinBond   uint64
	MinWindow time.Duration
	// MaxAge is how far the timestamp of the last covered block may be behind the lender's clock.
	MaxAge time.Duration
	// MaxLag requires swept claims up to a head that was the registry's latest at most this long ago.
	MaxLag time.Duration
	// MaxHeadAge is how far the timestamp of that head may be behind the lender's clock.
	MaxHeadAge time.Duration
}

// ToProtoAtHeight returns the API form of p, with coverage required through throughHeight instead of MaxAge.
// It asks about the past, so its verdicts have no tail.
func (p Policy) ToProtoAtHeight(throughHeight uint64) *bcrv1.Policy {
	message := p.buildProto()
	message.Target = &bcrv1.Policy_ThroughHeight{ThroughHeight: throughHeight}
	return message
}

// ToProtoAtTime returns the API form of p, with final coverage required through MaxAge before now, and swept
// coverage from there to the head.
func (p Policy) ToProtoAtTime(now time.Time) *bcrv1.Policy {
	message := p.buildProto()
	message.Target = &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: uint64(max(now.Add(-p.MaxAge).Unix(), 0))}
	message.NowTimestamp = uint64(max(now.Unix(), 1))
	message.MaxAgeMs = uint64(max(p.MaxAge.Milliseconds(), 1))
	return message
}

// CheckWindow returns an InvalidArgument error if no wallet can ever be CLEAN under message: a final claim is at least
// one window old, so its minimum window must be below its maximum age and its lookback. A fixed target has neither limit.
func CheckWindow(message *bcrv1.Policy) error {
	maxAgeMs := message.GetMaxAgeMs()
	switch message.GetTarget().(type) {
	case *bcrv1.Policy_ThroughHeight:
		return nil
	case nil:
		maxAgeMs = cmp.Or(maxAgeMs, uint64(DefaultMaxAge.Milliseconds()))
	}
	key, limitMs := "max_age", maxAgeMs
	if lookbackMs := message.GetLookbackMs(); lookbackMs != 0 && (limitMs == 0 || lookbackMs < limitMs) {
		key, limitMs = "lookback", lookbackMs
	}
	if limitMs == 0 || message.GetMinWindowMs() < limitMs {
		return nil
	}
	toDuration := func(ms uint64) time.Duration {
		return time.Duration(min(ms, math.MaxInt64/1_000_000)) * time.Millisecond
	}
	return apierror.New(apierror.InvalidArgument, "min_window %s must be below %s %s: a final claim is at least one window old, so no wallet could be CLEAN",
		toDuration(message.GetMinWindowMs()), key, toDuration(limitMs))
}

// buildProto sends the filter even for a built-in policy, since a replica's version can define it differently.
func (p Policy) buildProto() *bcrv1.Policy {
	message := &bcrv1.Policy{
		Filter:           p.Filter.ToEncodedProto(),
		ChainId:          p.ChainID,
		AllowNonstandard: p.AllowNonstandard,
		FirstHeight:      p.FirstHeight,
		LookbackMs:       uint64((max(p.Lookback, 0) + time.Millisecond - 1).Milliseconds()),
		MinBond:          p.MinBond,
		MinWindowMs:      uint64(p.MinWindow.Milliseconds()),
		MaxLagOff:        p.MaxLag == MaxLagOff,
		MaxHeadAgeMs:     uint64(max(cmp.Or(p.MaxHeadAge, DefaultMaxHeadAge).Milliseconds(), 1)),
	}
	if !message.GetMaxLagOff() {
		message.MaxLagMs = uint64(max(cmp.Or(p.MaxLag, DefaultMaxLag).Milliseconds(), 1))
	}
	return message
}

// ToReport returns all of p as a message, which a request can use as it is. The replica's clock then applies.
func (p Policy) ToReport() *bcrv1.Policy {
	message := p.buildProto()
	message.Name, message.Description = p.Name, p.Description
	message.Date, message.Exclusions = p.Date, p.Exclusions
	message.Filter, message.FilterHash, message.TermCount = p.Filter.ToProto(), p.Filter.Hash().Hex(), uint32(len(p.Filter.Terms()))
	message.MaxAgeMs = uint64(max(p.MaxAge.Milliseconds(), 1))
	return message
}
