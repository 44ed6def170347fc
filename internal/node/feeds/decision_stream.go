package feeds

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// decisionBatchInterval is the least time between the messages of a decision stream that has caught up.
	decisionBatchInterval = 20 * time.Millisecond
	// decisionHeartbeatInterval is the longest wait for a new state before a decision stream sends a message anyway.
	decisionHeartbeatInterval = 200 * time.Millisecond
)

// StreamDecisions serves one subscription. Each subscriber reads its own pages from the state, and holds no
// view while it sends.
func (f *Feeds) StreamDecisions(
	ctx context.Context, request *bcrv1.StreamDecisionsRequest, send func(*bcrv1.StreamDecisionsResponse) error,
) error {
	cursor, lastIndex := request.GetFrom(), request.GetThroughCommitIndex()
	for {
		if err := f.checkStream(ctx); err != nil {
			return err
		}
		var superseded <-chan struct{}
		var appliedIndex registry.CommitIndex
		page, err := readState(ctx, f, func(view *registry.View) (page *bcrv1.StreamDecisionsResponse, err error) {
			superseded, appliedIndex = view.Superseded(), view.CommitIndex()
			page, cursor, err = view.ReadDecisions(cursor, registry.CommitIndex(lastIndex))
			return page, err
		})
		if err != nil {
			return err
		}
		if err := send(page); err != nil {
			return err
		}
		if lastIndex != 0 && page.GetCommitIndex() >= lastIndex {
			return nil
		}
		if registry.CommitIndex(page.GetCommitIndex()) >= appliedIndex {
			waitForNextBatch(ctx, decisionBatchInterval, decisionHeartbeatInterval, superseded)
		}
	}
}
