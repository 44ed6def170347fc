package health

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestKeepersLinkFailsWhileARetiredSeriesHasALostHeight(t *testing.T) {
	now, retired := time.Now(), &bcrv1.Series{Retired: true, Definition: &bcrv1.SeriesDefinition{Name: "book"}}
	observed := &observation{
		time: now, series: []*bcrv1.Series{retired, {}},
		registry: &bcrv1.GetRegistryResponse{DesignatedAccounts: &bcrv1.DesignatedAccounts{Keepers: []string{common.Address{}.Hex()}}},
		reports:  map[reporter]report{{role: bcrv1.DaemonRole_DAEMON_ROLE_KEEPER}: {receivedAt: now}},
	}
	require.False(t, isFailed(newAssessment([]*observation{observed}).assessKeepers()))
	retired.LostHeight = new(uint64(40))
	link := newAssessment([]*observation{observed}).assessKeepers()
	require.True(t, isFailed(link))
	require.Contains(t, link.GetDetail(), "book has a gap from height 40")
}
