package api

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// These limit the writes that lock no bond but are stored for ever. See journal/write-quotas.md.
const (
	// All hosts share the quota of refusals, since exhausting it delays only requests that cannot succeed.
	refusalsPerSecond, refusalBurst = 10, 1000
	// Each host has one quota of transfers and one of evidence, so that its transfers never delay a watcher on it.
	hostWritesPerSecond, hostWriteBurst = 100, 10_000
)

// admitRefusal decides whether a request may enter the log although apply is expected to store refusal for it.
func (s *Server) admitRefusal(refusal error) error {
	if !s.refusalQuota.Allow() {
		return apierror.New(apierror.Overloaded, "the replica stores at most %d refusals a second, and would refuse this request: %v",
			refusalsPerSecond, refusal)
	}
	return nil
}

func (s *Server) admitTransfer(ctx context.Context, simulated registry.Result) error {
	err := s.chargeTransfer(ctx, simulated)
	if err != nil && simulated.Err != nil && simulated.Err.Reason == apierror.Expired {
		return simulated.Err // An expiry ends an unknown outcome even if it is not stored.
	}
	return err
}

func (s *Server) chargeTransfer(ctx context.Context, simulated registry.Result) error {
	if err := s.config.CheckDiskSpace(); err != nil {
		return err
	}
	if simulated.Err != nil {
		return s.admitRefusal(simulated.Err)
	}
	return chargeHostQuota(ctx, s.transferQuota, "transfers")
}

func (s *Server) admitEvidence(ctx context.Context, _ registry.Result) error {
	return chargeHostQuota(ctx, s.evidenceQuota, "pieces of evidence")
}

func chargeHostQuota(ctx context.Context, quota *admission.Quota, unitName string) error {
	if !quota.TakeToken(ctx) {
		return apierror.New(apierror.Overloaded, "this host has exceeded its quota of %d %s a second", hostWritesPerSecond, unitName)
	}
	return nil
}
