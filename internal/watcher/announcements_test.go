package watcher_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// addBlocks adds a block for each list of term indexes, and returns the last height.
func (f *fixture) addBlocks(blocks ...[]int) (height uint64) {
	for _, termIndexes := range blocks {
		var events []ledger.Event
		for _, termIndex := range termIndexes {
			events = append(events, ledgertest.NewEvent(f.registry.filter.Terms()[termIndex], wallet))
		}
		height = f.chain.AddBlock(events...).Height
	}
	f.registry.checkpoint = f.chain.SignCheckpoint(height).Checkpoint
	f.index.headHeight.Store(height)
	f.index.checkpoint.Store(new(f.registry.checkpoint))
	return height
}

func (f *fixture) countRequests() int {
	return readLocked(f.registry, &f.registry.claimReadCount) + int(f.source.requestCount.Load()+f.registry.refutationCount.Load()) +
		len(readLocked(f.registry, &f.registry.evidenceHeights))
}

// requireLatestOfEachTerm checks that the last event of each term is a member or stored, for the only claim.
func (f *fixture) requireLatestOfEachTerm(throughHeight uint64, memberHeights []uint64) {
	for _, term := range f.registry.filter.Terms() {
		filter, err := claim.NewFilter([]claim.Term{term})
		require.NoError(f, err)
		positions := scanChain(f.chain, claim.Scope{FromHeight: 1, ThroughHeight: throughHeight, Subject: &wallet, Filter: filter})
		if latest := positions[len(positions)-1]; !slices.Contains(memberHeights, latest.Height) {
			require.Contains(f, readLocked(f.registry, &f.registry.omissions), claim.StoredOmission{Sequence: 1, Position: latest})
		}
	}
}

func TestClaimWithSeveralOmissionsCausesFewRequestsOf300Watchers(t *testing.T) {
	cases := map[string]struct {
		blocks        [][]int
		memberHeights []uint64
	}{
		"three liquidations beside members":  {[][]int{{0}, {0}, {0}}, []uint64{2, 3, 4}},
		"three in one block beside members":  {[][]int{{0, 0, 0}}, []uint64{2, 3, 4}},
		"an empty claim":                     {[][]int{{0}, {0}}, nil},
		"an empty claim with many omissions": {slices.Repeat([][]int{{0}}, 30), nil},
		"an empty claim, two in one block":   {[][]int{{0, 0}}, nil},
	}
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.registry.announcesOmissions, f.registry.commitLatency = true, 20*time.Millisecond
				height := f.addBlocks(cases[name].blocks...)
				f.startWatchers(300)
				f.sealClaim(statusOpen, height, cases[name].memberHeights...)
				time.Sleep(8 * time.Second)
				f.requireLatestOfEachTerm(height, cases[name].memberHeights)
				f.Logf("%d requests", f.countRequests())
				require.LessOrEqual(f, f.countRequests(), 20)
			})
		})
	}
}

func TestAnnouncedHarmlessOmissionHidesNoOtherTerm(t *testing.T) {
	for _, blocks := range [][][]int{{{0}, {1}}, {{0, 1}}, {{1, 0, 0, 0, 0, 0, 0, 0, 1}}} {
		runWithFixture(t, func(f *fixture) {
			height := f.addBlocks(blocks...)
			f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, height)
			positions := scanChain(f.chain, claim.Scope{FromHeight: 1, ThroughHeight: height, Subject: &wallet, Filter: f.registry.filter})
			f.registry.announcesOmissions, f.registry.refuted = true, []uint64{1}
			f.registry.omissions = []claim.StoredOmission{{Sequence: 1, Position: positions[len(positions)-1]}}
			f.startWatchers(1)
			time.Sleep(10 * time.Second)
			f.requireLatestOfEachTerm(height, nil)
		})
	}
}
