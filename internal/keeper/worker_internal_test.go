package keeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestGapIsClaimedAsFarAsItIsAttested(t *testing.T) {
	series := &bcrv1.Series{Retired: true, Gaps: []*bcrv1.EventRange{{FromHeight: 21, ThroughHeight: 40}}}
	listThrough := func(height uint64) []claim.Range {
		return listGaps(&snapshot{checkpoint: ledger.Checkpoint{Height: height}}, series)
	}
	require.Empty(t, listThrough(20))
	require.Equal(t, []claim.Range{{From: claim.Bound{Height: 21}, End: claim.Bound{Height: 31}}}, listThrough(30))
	require.Equal(t, []claim.Range{{From: claim.Bound{Height: 21}, End: claim.Bound{Height: 41}}}, listThrough(50))
}

// sourceAtHeight has no attested block above height.
type sourceAtHeight struct {
	bcrv1connect.SourceServiceClient
	height uint64
}

var errSourceBehind = apierror.New(apierror.RangeNotCovered, "the source is behind")

func (s sourceAtHeight) GetBlocks(_ context.Context, request *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if request.GetThroughHeight() > s.height {
		return nil, errSourceBehind
	}
	return new(bcrv1.GetBlocksResponse), nil
}

func TestWaitsForDifferentCheckpointsAddUpOnlyIfTheSourceIsStuck(t *testing.T) {
	for sourceHeight, isWithinTimeout := range map[uint64]bool{9: false, 10: true} {
		synctest.Test(t, func(t *testing.T) {
			spare := &worker{keeper: &keeper{sources: client.NewSourceSet(sourceAtHeight{height: sourceHeight})}}
			failAttempt := func(height uint64) bool {
				attempted := task{state: &snapshot{checkpoint: ledger.Checkpoint{Height: height}}, ranges: make([]claim.Range, 1)}
				return spare.recordSourceLag(t.Context(), attempted, errSourceBehind)
			}
			require.True(t, failAttempt(10))
			time.Sleep(sourceLagTimeout) // Another keeper has claimed the range.
			require.Equal(t, isWithinTimeout, failAttempt(20))
		})
	}
}
