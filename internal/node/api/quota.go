package api

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// These limit the writes that lock no bond but are stored for ever. See journal/write-quotas.md.
const (
	// Each host has one quota of transfers and one of evidence, so that its transfers never delay a watcher on it.
	hostWritesPerSecond, hostWriteBurst = 100, 10_000
)

func (s *writeService) admitTransfer(ctx context.Context) error {
	if err := s.checkDiskSpace(); err != nil {
		return err
	}
	return chargeHostQuota(ctx, s.transferQuota, "transfers")
}

func (s *writeService) admitEvidence(ctx context.Context) error {
	return chargeHostQuota(ctx, s.evidenceQuota, "pieces of evidence")
}

func chargeHostQuota(ctx context.Context, quota *admission.Quota, unitName string) error {
	if !quota.TakeToken(ctx) {
		return apierror.New(apierror.Overloaded, "this host has exceeded its quota of %d %s a second", hostWritesPerSecond, unitName)
	}
	return nil
}
