package sealing

import (
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// claimPause repeats a replica's refusal with a RetryAfter for that time, so that the claims which would get it too are not
// verified first. Their verification would take the processors from the refutations that the replica waits for.
type claimPause struct{ latest atomic.Pointer[timedRefusal] }

type timedRefusal struct {
	refusal *apierror.Error
	endTime time.Time
}

// recordOutcome takes the error of an Outcome, or nil.
func (p *claimPause) recordOutcome(err error) {
	if apierror.ReasonOf(err) != apierror.Overloaded {
		return
	}
	if refusal := apierror.From(err); refusal.RetryAfter > 0 {
		p.latest.Store(&timedRefusal{refusal, time.Now().Add(refusal.RetryAfter)})
	}
}

// checkClaim never refuses a series claim.
func (p *claimPause) checkClaim(statement *claim.Claim) error {
	if latest := p.latest.Load(); latest != nil && !statement.IsAllWallet() && time.Now().Before(latest.endTime) {
		return latest.refusal
	}
	return nil
}
