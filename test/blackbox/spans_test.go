package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSplitBlockHasTheStageOfItsWeakestPart(t *testing.T) {
	c := &checker{readings: timeline[uint64, *bcrv1.GetRegistryResponse]{{0, &bcrv1.GetRegistryResponse{SweepThreshold: 1}}}}
	var claims []*claimState
	for _, scope := range []*bcrv1.Scope{
		{FromHeight: 0, ThroughHeight: 5, EndLogIndex: 10},
		{FromHeight: 5, FromLogIndex: 10, ThroughHeight: 5, EndLogIndex: 20},
		{FromHeight: 5, FromLogIndex: 20, ThroughHeight: 9},
	} {
		claims = append(claims, &claimState{seal: &bcrv1.SealedClaim{SeriesId: 1, Claim: &bcrv1.Claim{Scope: scope}}})
	}
	for expected, statuses := range map[string][]bcrv1.ClaimStatus{
		"{0 9} final; ":                          {statusFinal, statusFinal, statusFinal},
		"{0 4} final; {5 5} open; {6 9} final; ": {statusFinal, statusOpen, statusFinal},
		"{0 4} final; {6 9} final; ":             {statusFinal, statusRefuted, statusFinal},
		"{6 9} final; ":                          {statusRefuted, statusFinal, statusFinal},
		"{0 4} open; ":                           {statusOpen, statusFinal, statusRefuted},
	} {
		for i, status := range statuses {
			if claims[i].settlement = nil; status != statusOpen {
				claims[i].settlement = &bcrv1.Settlement{Status: status}
			}
		}
		var actual string
		for _, item := range c.listSpans(claims, 1) {
			actual += fmt.Sprintf("%v %s; ", item.heightRange, map[stage]string{stageOpen: "open", stageFinal: "final"}[item.stage])
		}
		require.Equal(t, expected, actual)
	}
}
