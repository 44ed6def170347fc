package keeper

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// The next source is also asked once a call has taken minHedgeDelay, plus hedgeDelayPerBlock for each block that
	// the call reads.
	minHedgeDelay      = 250 * time.Millisecond
	hedgeDelayPerBlock = 2 * time.Millisecond
	// sourceTimeoutFactor is the timeout of a call in hedge delays.
	sourceTimeoutFactor = 40
)

// sourceSet fails over between untrusted sources. It is safe for concurrent use.
type sourceSet struct {
	clients []bcrv1connect.SourceServiceClient
	// preferredIndex is the source that is asked first.
	preferredIndex atomic.Int64
	metrics        *metrics
}

// callSources returns the first result of call, which reads blockCount blocks, and the index of the source that gave it.
func callSources[Result any](
	ctx context.Context, sources *sourceSet, blockCount int, call func(context.Context, bcrv1connect.SourceServiceClient) (Result, error),
) (_ Result, sourceIndex int64, _ error) {
	type answer struct {
		result      Result
		sourceIndex int64
	}
	firstIndex := sources.preferredIndex.Load()
	hedgeDelay := minHedgeDelay + time.Duration(blockCount)*hedgeDelayPerBlock
	first, err := parallel.CallHedged(ctx, len(sources.clients), hedgeDelay, func(ctx context.Context, offset int) (answer, error) {
		callCtx, cancel := context.WithTimeout(ctx, sourceTimeoutFactor*hedgeDelay)
		defer cancel()
		sourceIndex := (firstIndex + int64(offset)) % int64(len(sources.clients))
		result, err := call(callCtx, sources.clients[sourceIndex])
		if err != nil && ctx.Err() == nil {
			sources.metrics.sourceFailures.Inc()
			err = fmt.Errorf("source %d: %w", sourceIndex+1, err)
		}
		return answer{result, sourceIndex}, err
	})
	if err == nil {
		sources.preferredIndex.CompareAndSwap(firstIndex, first.sourceIndex)
	}
	return first.result, first.sourceIndex, err
}

// reportFailure fails over from a source whose answer the registry has refused.
func (s *sourceSet) reportFailure(sourceIndex int64) {
	s.metrics.sourceFailures.Inc()
	s.preferredIndex.CompareAndSwap(sourceIndex, (sourceIndex+1)%int64(len(s.clients)))
}
