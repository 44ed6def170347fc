package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxBatchEvents keeps a batch of summaries within a client's attempt timeout: an event takes about 1 µs.
const maxBatchEvents = 1_000_000

// GetSummaries implements RegistryService.
func (s *readService) GetSummaries(ctx context.Context, request *bcrv1.GetSummariesRequest) (*bcrv1.GetSummariesResponse, error) {
	wallets, err := parseWallets(request.GetWallets())
	if err != nil {
		return nil, err
	}
	return readVerdicts(ctx, s, request.GetConsistency(), func(view *registry.View, getTime func() time.Time) (*bcrv1.GetSummariesResponse, error) {
		policy, err := admission.RunOnWorker(ctx, func() (*verdict.Policy, error) { return resolvePolicy(ctx, view, request.GetPolicy()) })
		if err != nil {
			return nil, err
		}
		var eventCount atomic.Uint64
		summaries, err := evaluateBatch(ctx, wallets, walletsPerTask, func(ctx context.Context, chunk []common.Address) ([]*bcrv1.Summary, error) {
			return s.verdicts.Summarize(ctx, view, policy, getTime(), func(addedCount int) error {
				if eventCount.Add(uint64(addedCount)) > maxBatchEvents && len(wallets) > 1 {
					return apierror.New(apierror.LimitExceeded, "%d wallets have more than the limit of %d events a request: send fewer", len(wallets), maxBatchEvents)
				}
				return nil
			}, chunk...)
		})
		return &bcrv1.GetSummariesResponse{CommitIndex: uint64(view.CommitIndex()), Summaries: summaries}, err
	})
}

func (r certifyingReplica) ReadSummary(ctx context.Context, policy *verdict.Policy, wallet common.Address, read func(*registry.View) error) (*bcrv1.Summary, error) {
	return readVerdicts(ctx, r.reads, nil, func(view *registry.View, getTime func() time.Time) (*bcrv1.Summary, error) {
		if err := read(view); err != nil {
			return nil, err
		}
		summaries, err := runEvaluation(ctx, func(ctx context.Context) ([]*bcrv1.Summary, error) {
			return r.reads.verdicts.Summarize(ctx, view, policy, getTime(), nil, wallet)
		})
		if err != nil {
			return nil, err
		}
		return summaries[0], nil
	})
}
