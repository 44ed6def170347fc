package keeper

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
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
