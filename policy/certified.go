package policy

import (
	"cmp"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ResolveCertified returns the policy that a certificate states for message, whose filter is filter. It leaves out the
// lender's clock: now_timestamp, and the through_timestamp that ToProtoAtTime derives from max_age_ms.
func ResolveCertified(message *bcrv1.Policy, filter *claim.Filter) (certificate.Policy, error) {
	resolved := certificate.Policy{
		FilterHash: filter.Hash(), FirstHeight: message.GetFirstHeight(), MinBond: message.GetMinBond(), MinWindowMs: message.GetMinWindowMs(),
		LookbackMs: message.GetLookbackMs(),
	}
	switch target := message.GetTarget().(type) {
	case *bcrv1.Policy_ThroughHeight:
		resolved.ThroughHeight = target.ThroughHeight
		return resolved, nil
	case *bcrv1.Policy_ThroughTimestamp:
		if message.GetMaxAgeMs() == 0 {
			return resolved, apierror.New(apierror.InvalidArgument, "a certificate cannot state policy.through_timestamp: set max_age_ms or through_height")
		}
	}
	resolved.MaxAgeMs = cmp.Or(message.GetMaxAgeMs(), uint64(DefaultMaxAge.Milliseconds()))
	if !message.GetMaxLagOff() {
		resolved.MaxLagMs = cmp.Or(message.GetMaxLagMs(), uint64(DefaultMaxLag.Milliseconds()))
		resolved.MaxHeadAgeMs = cmp.Or(message.GetMaxHeadAgeMs(), uint64(DefaultMaxHeadAge.Milliseconds()))
	}
	return resolved, nil
}

// ToCertified returns the policy that a certificate states for a result of ToProtoAtTime.
func (p Policy) ToCertified() certificate.Policy {
	resolved, _ := ResolveCertified(p.ToProtoAtTime(time.Now()), p.Filter) // It fails only without a maximum age.
	return resolved
}
