package registry_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestFeedResumesFromAnyCursor(t *testing.T) {
	state := newRegistry(t, func(config *registry.Config) {
		for i := range 299 {
			config.Genesis.Balances[common.Address{1, byte(i >> 8), byte(i)}] = 1
		}
	})
	sealEmptyClaims(state, 300)
	state.MustApply(encodeTransfer(state, watcher, 1))
	seal := state.Seal(state.NewClaim(0, 20), firstEvent)
	state.AdvanceClock(windowMs)
	state.SubmitEvidence(seal, firstEvent)

	decisions := state.ListDecisions(nil)
	require.Len(t, decisions, 300+301+1+301+1)
	for _, index := range []int{1, 255, 256, 299, 300, 599, 600, 601, 602, 700, 902, 903} {
		cursor := decisions[index].GetCursor()
		resumed := state.ListDecisions(cursor)
		require.Len(t, resumed, len(decisions)-index)
		require.True(t, proto.Equal(decisions[index], resumed[0]))

		next := &bcrv1.Cursor{RegistryEpoch: 1, CommitIndex: cursor.GetCommitIndex(), Ordinal: cursor.GetOrdinal() + 1}
		require.Len(t, state.ListDecisions(next), len(decisions)-index-1)
	}
}

func TestFeedStopsAtTheRequestedCommitIndex(t *testing.T) {
	state := newRegistry(t)
	state.Seal(state.NewClaim(0, 9))
	throughIndex := state.View().CommitIndex()
	state.Seal(state.NewClaim(0, 9))
	state.AdvanceClock(windowMs)

	page, next, err := state.View().ReadDecisions(nil, throughIndex)
	require.NoError(t, err)
	require.Len(t, page.GetDecisions(), 2)
	require.Equal(t, statusOpen, page.GetDecisions()[1].GetSeal().GetStatus())
	require.Equal(t, throughIndex, registry.CommitIndex(page.GetCommitIndex()))
	require.Equal(t, throughIndex+1, registry.CommitIndex(next.GetCommitIndex()))
}

func TestSweepFeedListsSealsAndRefutations(t *testing.T) {
	state := newRegistry(t)
	state.Seal(state.NewClaim(0, 9))
	state.Tick(40)
	seal := state.Seal(state.NewClaim(3, 20), firstEvent)
	sealIndex := state.View().CommitIndex()
	refutedIndex := state.Refute(seal, firstEvent).CommitIndex
	state.AdvanceClock(windowMs)

	records, err := state.View().AppendSweepRecords(nil, 2, 10)
	require.NoError(t, err)
	require.Equal(t, []claim.SweepRecord{{
		Sequence: 2, CommitIndex: uint64(sealIndex), FilterID: 1, FromHeight: 3, ThroughHeight: 20,
		DeadlineClockMs: 40 + windowMs, MemberCount: 1, HasSubject: true, Subject: borrower,
	}}, records)
	for bounds, expected := range map[[2]uint64][]uint64{
		{uint64(refutedIndex - 1), uint64(refutedIndex)}: {2}, {uint64(refutedIndex), uint64(state.View().CommitIndex())}: nil, {0, uint64(refutedIndex - 1)}: nil,
	} {
		sequences, _, err := state.View().ListOmissions(registry.CommitIndex(bounds[0]), registry.CommitIndex(bounds[1]))
		require.NoError(t, err)
		require.Equal(t, expected, sequences)
	}
}

func TestSweepFeedListsThePositionsOfRefutationsAndEvidence(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), firstEvent, secondEvent)
	require.Nil(t, state.Refute(seal, firstEvent).Err)
	require.Nil(t, state.SubmitEvidence(seal, secondEvent).Err)
	_, omissions, err := state.View().ListOmissions(0, state.View().CommitIndex())
	require.NoError(t, err)
	require.Equal(t, []claim.StoredOmission{{Sequence: 1, Position: firstEvent}, {Sequence: 1, Position: secondEvent}}, omissions)
	decoded, err := claim.DecodeStoredOmissions(claim.AppendStoredOmissions(nil, omissions))
	require.NoError(t, err)
	require.Equal(t, omissions, decoded)
}
