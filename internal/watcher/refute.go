package watcher

import (
	"context"
	"errors"
	"fmt"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// unlistedSurplusTimeout is how long a surplus holds the watermark if the first index passes the claim, and no other names a block.
const unlistedSurplusTimeout = 3 * time.Second

var errNoQuorum = errors.New("no replica with a quorum answers")

// refuteClaim succeeds once the claim is settled, or every surplus is withdrawn or disproved. A surplus that cannot be
// proven is never taken for a complete claim, since the source may be withholding the proof.
func (s *sweeper) refuteClaim(ctx context.Context, refutation *task) (r outcome) {
	startTime := time.Now()
	var t1, t2 int64
	defer func() {
		res := "lost"
		if r.isWon {
			res = "won"
		} else if r.err != nil {
			res = "err"
		} else if r.attemptDuration == 0 {
			res = "read"
		}
		role := "b"
		if s.Key != nil {
			role = "d"
		}
		if refutation.claims[0].isAssigned {
			role += "a"
		}
		exp.Trace("R", s.name(), refutation.firstSequence, role, res, startTime.Sub(refutation.creationTime).Milliseconds(), t1, t2, time.Since(startTime).Milliseconds(), refutation.claims[0].MemberCount)
		if r.err != nil {
			exp.Trace("E", r.err)
		}
	}()
	finder, err := s.newOmissionFinder(ctx, refutation.claims[0])
	t1 = time.Since(startTime).Milliseconds()
	if err != nil {
		return outcome{err: err}
	}
	if finder.status != statusOpen {
		return outcome{status: finder.status}
	}
	finder.isLatestOnly = true
	proofs, err := finder.proveLatestOmissions(ctx)
	t2 = time.Since(startTime).Milliseconds()
	if err != nil {
		checked := s.recountClaim(ctx, refutation.claims[0])
		if checked.endsDispute() || checked.isComplete && errors.Is(err, errNoSurplus) {
			return outcome{isComplete: true}
		}
		isOverdue := time.Since(refutation.creationTime) >= unlistedSurplusTimeout
		return outcome{err: err, releasesWatermark: s.Key != nil && checked.isComplete && errors.Is(err, errUnlistedSurplus) && isOverdue}
	}
	_, err = s.Registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: finder.claimID, Payee: hexfield.FormatAddress(s.Payee), Proof: proofs[0]})
	if apierror.ReasonOf(err) == apierror.ClaimSettled {
		s.metrics.lostRefutations.Inc()
		return outcome{status: statusUnknown, attemptDuration: time.Since(startTime)}
	}
	if err != nil {
		return outcome{err: markOutage(err)}
	}
	s.metrics.wonRefutations.Inc()
	s.Logger.Info("refuted a claim", "claim_id", finder.claimID, "omitted", getPosition(proofs[0]))
	return outcome{status: statusRefuted, isWon: true, attemptDuration: time.Since(startTime)}
}

func (s *sweeper) name() string { return fmt.Sprintf("%x", s.Payee[18:]) }

// markOutage wraps errNoQuorum around an error of the registry that every other request would get too.
func markOutage(err error) error {
	switch apierror.ReasonOf(err) {
	case apierror.NoQuorum, apierror.Recovering, apierror.Unavailable, apierror.OutcomeUnknown:
		return fmt.Errorf("%w: %w", errNoQuorum, err)
	default:
		return err
	}
}
