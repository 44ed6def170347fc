package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// Streams update at the multiples of verdictUpdateInterval, so that they share a read barrier and a view.
	verdictUpdateInterval = 250 * time.Millisecond
	// bytesPerFilterTerm is an upper bound on the memory of a decoded filter.
	bytesPerFilterTerm = 256
)

// verdictUpdateOrigin has a monotonic reading, which time.Truncate would drop.
var verdictUpdateOrigin = time.Now()

// StreamVerdicts implements RegistryService.
func (s *readService) StreamVerdicts(
	ctx context.Context, request *bcrv1.StreamVerdictsRequest, output *connect.ServerStream[bcrv1.StreamVerdictsResponse],
) error {
	policy, err := s.parsePolicy(ctx, request.GetPolicy())
	if err != nil {
		return err
	}
	monitor, err := s.newMonitor(ctx, request)
	if err != nil {
		return err
	}
	defer monitor.Close()
	request.Reset() // Connect retains it until the stream ends.
	for {
		if err := s.CheckReady(); err != nil {
			return err
		}
		response, err := readVerdicts(ctx, s, nil, func(view *registry.View, getTime func() time.Time) (*bcrv1.StreamVerdictsResponse, error) {
			now := getTime()
			policy.AdvanceClock(time.Now())
			return runEvaluation(ctx, func(ctx context.Context) (*bcrv1.StreamVerdictsResponse, error) {
				return monitor.Update(ctx, view, policy, now)
			})
		})
		if err != nil {
			return err
		}
		if err := output.Send(response); err != nil {
			return err
		}
		if response.GetPendingCount() > 0 {
			continue
		}
		if err := wait.Sleep(ctx, verdictUpdateInterval-time.Since(verdictUpdateOrigin)%verdictUpdateInterval); err != nil {
			return apierror.New(apierror.Unavailable, "the stream ended: %v", err)
		}
	}
}

func (s *readService) newMonitor(ctx context.Context, request *bcrv1.StreamVerdictsRequest) (*verdict.Monitor, error) {
	return admission.RunOnWorker(ctx, func() (*verdict.Monitor, error) {
		wallets, err := parseWallets(request.GetWallets())
		if err == nil {
			err = admission.ReserveMemory(ctx, len(wallets)*verdict.MonitorBytesPerWallet)
		}
		if err != nil {
			return nil, err
		}
		return s.verdicts.NewMonitor(wallets, request.GetCursors())
	})
}
