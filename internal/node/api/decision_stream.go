package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// decisionBatchInterval is the least time between the messages of a decision stream that has caught up.
	decisionBatchInterval = 20 * time.Millisecond
	// decisionHeartbeatInterval is the longest wait for a new state before a decision stream sends a message anyway.
	decisionHeartbeatInterval = 200 * time.Millisecond
)

// StreamDecisions implements RegistryService. Each subscriber reads its own pages from the state, and holds no
// view while it sends.
func (s *Server) StreamDecisions(
	ctx context.Context, request *bcrv1.StreamDecisionsRequest, stream *connect.ServerStream[bcrv1.StreamDecisionsResponse],
) error {
	cursor, lastIndex := request.GetFrom(), request.GetThroughCommitIndex()
	for {
		if err := s.checkStream(ctx); err != nil {
			return err
		}
		var superseded <-chan struct{}
		var appliedIndex uint64
		page, err := compute(ctx, s.config.Classes.streams, func() (*bcrv1.StreamDecisionsResponse, error) {
			return readLocal(s, func(view *registry.View) (page *bcrv1.StreamDecisionsResponse, err error) {
				superseded, appliedIndex = view.Superseded(), view.CommitIndex()
				page, cursor, err = view.ReadDecisions(cursor, lastIndex)
				return page, err
			})
		})
		if err != nil {
			return err
		}
		if err := stream.Send(page); err != nil {
			return err
		}
		if lastIndex != 0 && page.GetCommitIndex() >= lastIndex {
			return nil
		}
		if page.GetCommitIndex() >= appliedIndex {
			waitForNextBatch(ctx, decisionBatchInterval, decisionHeartbeatInterval, superseded)
		}
	}
}

// checkStream returns the error that ends a stream. A replica without a quorum ends its streams, so that
// subscribers move to one that learns of new claims.
func (s *Server) checkStream(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return apierror.New(apierror.Unavailable, "the stream ended: %v", err)
	}
	return s.CheckReady()
}

// waitForNextBatch waits for interval, and then until superseded is closed or timeout has passed.
func waitForNextBatch(ctx context.Context, interval, timeout time.Duration, superseded <-chan struct{}) {
	time.Sleep(interval)
	select {
	case <-superseded:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
