package verdict

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Policy is what a lender requires of a wallet's claims.
type Policy struct {
	Filter                            *claim.Filter
	FirstHeight, MinBond, MinWindowMs uint64
	// Lookback, unless 0, raises FirstHeight for each wallet. See lookback.
	Lookback time.Duration
	// isTailOmitted reports that MaxLag is 0 only because the caller needs no tail.
	isTailOmitted bool
	// Final coverage must reach both targets. A request sets one of them, and the other is 0.
	TargetHeight, TargetTimestamp uint64
	// MaxLag is 0 for a verdict without a tail. Otherwise swept coverage must continue to a head that was the latest at
	// most MaxLag ago, and whose timestamp is at least MinHeadTimestamp.
	MaxLag           time.Duration
	MinHeadTimestamp uint64
	// maxHeadTimestamp, unless 0, is the latest timestamp that the last swept block may have.
	maxHeadTimestamp uint64
	// OmitFullGapTerms leaves out the terms of a gap if they are all the terms of Filter.
	OmitFullGapTerms bool

	// An age is 0 if it does not apply.
	maxAge, maxHeadAge time.Duration
	fixedTimestamp     uint64
	// nowMs is the lender's time, and ageLimitMs that minus maxAge, in Unix milliseconds.
	nowMs, ageLimitMs int64
	// The lender's clock read startTimestamp, and about startFractionMs more, at startTime.
	startTimestamp  uint64
	startFractionMs int64
	startTime       time.Time
	// IgnoresSeries restricts coverage to the claims on the wallet.
	IgnoresSeries bool
	// GapsMaxAgeMs is the max_age_ms of a GetGapsRequest.
	GapsMaxAgeMs uint64
	// version is NAME@DATE if Filter is that of a built-in policy.
	version string
	// policyDate is empty unless the registry's policy date selected Filter.
	policyDate string
}

// minTargetTimestamp is not 0, which would select TargetHeight as the end of the gaps.
const minTargetTimestamp = 1

// maxClockSkewMs is how far a lender's clock, which a request has in whole seconds, may be from the replica's for that to supply
// the milliseconds. Only the deadlines of open claims are compared with those.
const maxClockSkewMs = 500

// PolicyFromProto validates message for a registry of source, and applies its defaults. now stands in for an absent
// clock of the lender.
func PolicyFromProto(message *bcrv1.Policy, source ledger.Source, now time.Time) (*Policy, error) {
	return convertPolicy(message, message.GetBuiltin(), source, now)
}

// convertPolicy is PolicyFromProto with builtinReference in place of message.builtin.
func convertPolicy(message *bcrv1.Policy, builtinReference string, source ledger.Source, now time.Time) (*Policy, error) {
	filter, err := chainpolicy.ResolveChainFilter(source.ChainID, message.GetChainId(), builtinReference, message.GetFilter())
	if err == nil {
		err = checkPolicy(message, filter)
	}
	if err == nil && message.GetBuiltin() == "" && !message.GetAllowNonstandard() {
		err = policy.Chain(source.ChainID).CheckStandard(filter)
	}
	if err != nil {
		return nil, err
	}
	required := &Policy{
		Filter:      filter,
		FirstHeight: chainpolicy.ResolveFirstHeight(source, filter, message.GetFirstHeight()),
		Lookback:    convertDuration(message.GetLookbackMs(), 0),
		MinBond:     message.GetMinBond(),
		MinWindowMs: message.GetMinWindowMs(),
	}
	if builtin, isBuiltin := policy.Chain(source.ChainID).FindVersion(filter.Hash()); isBuiltin {
		required.version = builtin.Version
	}
	required.startTimestamp, required.startTime = cmp.Or(message.GetNowTimestamp(), uint64(now.Unix())), now
	if fractionMs := now.UnixMilli() - int64(required.startTimestamp)*1000; -maxClockSkewMs <= fractionMs && fractionMs < 1000+maxClockSkewMs {
		required.startFractionMs = fractionMs
	}
	required.nowMs = int64(required.startTimestamp)*1000 + required.startFractionMs
	switch target := message.GetTarget().(type) {
	case *bcrv1.Policy_ThroughHeight:
		required.TargetHeight = target.ThroughHeight
		return required, nil
	case *bcrv1.Policy_ThroughTimestamp:
		required.fixedTimestamp, required.maxAge = max(target.ThroughTimestamp, minTargetTimestamp), convertDuration(message.GetMaxAgeMs(), 0)
	default:
		required.maxAge = convertDuration(message.GetMaxAgeMs(), policy.DefaultMaxAge)
	}
	if !message.GetMaxLagOff() {
		required.MaxLag = convertDuration(message.GetMaxLagMs(), policy.DefaultMaxLag)
		required.maxHeadAge = convertDuration(message.GetMaxHeadAgeMs(), policy.DefaultMaxHeadAge)
	}
	required.AdvanceClock(now)
	required.TargetTimestamp = cmp.Or(required.fixedTimestamp, required.TargetTimestamp)
	return required, nil
}

// ResolvePolicy is PolicyFromProto with the version that view selects for the bare name of a built-in policy.
func ResolvePolicy(view *registry.View, message *bcrv1.Policy, now time.Time) (*Policy, error) {
	if name := message.GetBuiltin(); name == "" || strings.Contains(name, "@") {
		return PolicyFromProto(message, view.Source(), now)
	}
	catalog, catalogErr := view.GetPolicyCatalog()
	builtin, builtinErr := catalog.GetBuiltin(message.GetBuiltin())
	if err := cmp.Or(catalogErr, builtinErr); err != nil {
		return nil, err
	}
	required, err := convertPolicy(message, builtin.Version, view.Source(), now)
	if err == nil {
		required.policyDate = catalog.Date
	}
	return required, err
}

// checkPolicyDate returns a retryable error if p is a bare name that was resolved under another date than that of view.
func (p *Policy) checkPolicyDate(view *registry.View) error {
	if p.policyDate == "" {
		return nil
	}
	catalog, err := view.GetPolicyCatalog()
	if err == nil && catalog.Date != p.policyDate {
		return apierror.New(apierror.Unavailable, "the registry's policy date changed from %s to %s: repeat the request", p.policyDate, catalog.Date)
	}
	return err
}

// AdvanceClock sets the timestamps that the lender gave as ages. now is on the clock that PolicyFromProto received. Only
// its monotonic reading counts, so a step of the wall clock has no effect.
func (p *Policy) AdvanceClock(now time.Time) {
	nowTimestamp := p.startTimestamp + uint64(now.Sub(p.startTime)/time.Second)
	subtractAge := func(age time.Duration) uint64 { return nowTimestamp - min(uint64(age/time.Second), nowTimestamp) }
	p.nowMs = int64(p.startTimestamp)*1000 + p.startFractionMs + now.Sub(p.startTime).Milliseconds()
	if p.maxAge != 0 {
		p.TargetTimestamp = max(subtractAge(p.maxAge), p.fixedTimestamp, minTargetTimestamp)
		p.ageLimitMs = max(p.nowMs-p.maxAge.Truncate(time.Second).Milliseconds(), 0)
	}
	if p.maxHeadAge != 0 {
		p.MinHeadTimestamp = subtractAge(p.maxHeadAge)
		p.maxHeadTimestamp = ledger.GetMaxTimestamp(nowTimestamp)
	}
}

func checkPolicy(message *bcrv1.Policy, filter *claim.Filter) error {
	_, hasThroughHeight := message.GetTarget().(*bcrv1.Policy_ThroughHeight)
	switch {
	case !filter.HasSlots():
		return apierror.New(apierror.InvalidArgument, "policy.filter has no slots, so it cannot select the events of a wallet")
	case message.GetFilterHash() != "" && !strings.EqualFold(message.GetFilterHash(), filter.Hash().Hex()):
		return apierror.New(apierror.InvalidArgument, "policy.filter_hash %.80q is not the filter's hash %s", message.GetFilterHash(), filter.Hash())
	case max(message.GetFirstHeight(), message.GetThroughHeight()) > ledger.MaxHeight:
		return apierror.New(apierror.InvalidArgument, "policy.first_height %d or policy.through_height %d exceeds the largest height %d",
			message.GetFirstHeight(), message.GetThroughHeight(), uint64(ledger.MaxHeight))
	case hasThroughHeight && message.GetThroughHeight() < message.GetFirstHeight():
		return apierror.New(apierror.InvalidArgument, "policy.through_height %d is below policy.first_height %d",
			message.GetThroughHeight(), message.GetFirstHeight())
	case message.GetMaxLagOff() && message.GetMaxLagMs() != 0:
		return apierror.New(apierror.InvalidArgument, "policy sets both max_lag_off and max_lag_ms %d", message.GetMaxLagMs())
	}
	return policy.CheckWindow(message)
}

// convertDuration returns milliseconds as a duration, saturated, or defaultDuration for 0.
func convertDuration(milliseconds uint64, defaultDuration time.Duration) time.Duration {
	return cmp.Or(time.Duration(min(milliseconds, uint64(math.MaxInt64/time.Millisecond)))*time.Millisecond, defaultDuration)
}

// isReachedBy reports whether coverage that extends to end meets the targets.
func (p *Policy) isReachedBy(end frontier) bool {
	return end.hasCoverage && end.nextHeight > p.TargetHeight && end.lastTimestamp >= p.TargetTimestamp
}
