package registry_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func newPackReference() *registry.PackReference {
	return &registry.PackReference{Name: common.Hash{0x9a}, Size: 1000, KeepUntilIndex: math.MaxUint64}
}

// buildPackedSeal returns a seal with two members, whose body has 100 bytes at offset.
func buildPackedSeal(state *registrytest.Registry, offset uint32) *registry.Seal {
	seal := state.BuildSeal(state.NewClaim(0, 20))
	seal.BodyOffset, seal.BodySize = offset, 100
	return seal
}

func listPacks(t *testing.T, state *registrytest.Registry) []registry.Pack {
	packs, err := state.View().ListPacks(0, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, packs, int(state.View().GetPackCount()))
	return packs
}

func TestBatchDecidesEachSealByItself(t *testing.T) {
	state := newRegistry(t)
	unfunded := state.NewClaim(0, 9)
	unfunded.Account = watcher
	first, second, outsidePack := buildPackedSeal(state, 1), buildPackedSeal(state, 900), buildPackedSeal(state, 901)
	second.Signature = claim.Signature{7}
	seals := []*registry.Seal{state.BuildSeal(state.NewClaim(0, 9)), state.BuildSeal(unfunded), first, first, outsidePack, second}
	result := state.MustApply(registry.EncodeSealBatch(newPackReference(), seals))

	requireRefusal(t, apierror.InsufficientFunds, result.Seals[1])
	requireRefusal(t, apierror.InvalidArgument, result.Seals[4])
	for i, sequence := range map[int]registry.Sequence{0: 1, 2: 2, 3: 2, 5: 3} {
		require.Equal(t, registry.Result{CommitIndex: result.CommitIndex, Sequence: sequence}, result.Seals[i])
	}
	require.Equal(t, 3*bond, state.GetBalance(borrower).GetEscrowed())
	state.Restart(func() {})
	pack := registry.Pack{Number: 1, Name: common.Hash{0x9a}, Size: 1000, FirstSequence: 2}
	require.Equal(t, []registry.Pack{pack}, listPacks(t, state))
	body, err := state.View().GetBody(3)
	require.NoError(t, err)
	require.Equal(t, registry.Body{ClaimID: second.ID, MembersRoot: second.Claim.MembersRoot, MemberCount: 2, Pack: pack, Offset: 900, Size: 100}, body)
	require.Equal(t, second.Signature.Hex(), state.GetClaim(second.ID).GetSignature())
	require.Equal(t, borrower, common.HexToAddress(state.GetClaim(second.ID).GetClaim().GetScope().GetSubject()))
}

func TestStalePackRefusesOnlyTheClaimsWithMembers(t *testing.T) {
	for name, edit := range map[string]func(*registry.PackReference){
		"expired":             func(pack *registry.PackReference) { pack.KeepUntilIndex = 1 },
		"other term":          func(pack *registry.PackReference) { pack.Term = 1 },
		"other configuration": func(pack *registry.PackReference) { pack.ConfigurationIndex = 1 },
		"no archive":          func(pack *registry.PackReference) { pack.ArchiveIndex = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			state, pack := newRegistry(t), newPackReference()
			edit(pack)
			seals := []*registry.Seal{buildPackedSeal(state, 1), state.BuildSeal(state.NewClaim(0, 9))}
			results := state.MustApply(registry.EncodeSealBatch(pack, seals)).Seals
			requireRefusal(t, apierror.StaleSeal, results[0])
			require.Nil(t, results[1].Err)
			require.Empty(t, listPacks(t, state))
			require.EqualValues(t, 2, state.MustApply(registry.EncodeSealBatch(newPackReference(), seals)).Seals[0].Sequence)
		})
	}
}

func TestArchivedPackNeedsTheCurrentArchiveAndThenFixesItsURL(t *testing.T) {
	state := newRegistry(t)
	sealFromArchive := func(urlIndex registry.CommitIndex) registry.Result {
		pack := &registry.PackReference{Name: common.Hash{1}, Size: 1000, ArchiveIndex: urlIndex}
		return state.Apply(registry.EncodeSealBatch(pack, []*registry.Seal{buildPackedSeal(state, 1)}))
	}
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeSetArchive("", true)))
	replacedIndex := state.MustApply(registry.EncodeSetArchive("file:///replaced", true)).CommitIndex
	urlIndex := state.MustApply(registry.EncodeSetArchive("file:///current", false)).CommitIndex
	requireRefusal(t, apierror.StaleSeal, sealFromArchive(urlIndex))
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeVerifiedPacks(urlIndex, 0)))
	state.MustApply(registry.EncodeSetArchive("file:///current", true))
	requireRefusal(t, apierror.StaleSeal, sealFromArchive(replacedIndex))
	require.Nil(t, sealFromArchive(urlIndex).Err)
	require.True(t, listPacks(t, state)[0].IsArchived)
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeSetArchive("", false)))

	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeVerifiedPacks(replacedIndex, 1)))
	requireRefusal(t, apierror.FailedPrecondition, state.Apply(registry.EncodeVerifiedPacks(urlIndex, 2)))
	state.MustApply(registry.EncodeVerifiedPacks(urlIndex, 1))
	state.MustApply(registry.EncodeVerifiedPacks(urlIndex, 0))
	state.Restart(func() {})
	require.Equal(t, registry.Archive{URL: "file:///current", AllowsEviction: true, URLIndex: urlIndex, VerifiedPackNumber: 1}, state.View().GetArchive())
}

func TestRestoreFromABackupEndsTheRelianceOnTheArchive(t *testing.T) {
	state := newRegistry(t)
	sealFromNewArchive := func() {
		urlIndex := state.MustApply(registry.EncodeSetArchive(fmt.Sprint("file:///", state.View().Epoch()), true)).CommitIndex
		state.MustApply(registry.EncodeSealBatch(&registry.PackReference{Size: 1000, ArchiveIndex: urlIndex}, []*registry.Seal{buildPackedSeal(state, 1)}))
	}
	sealFromNewArchive()
	require.NoError(t, state.Store.BeginEpoch(2, false))
	require.Zero(t, state.View().GetArchive())
	sealFromNewArchive()
	state.Restart(func() {})
	packs := listPacks(t, state)
	require.False(t, packs[0].IsArchived)
	require.True(t, packs[1].IsArchived)
}

func TestBatchHasALimitedSealCount(t *testing.T) {
	state := newRegistry(t)
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeSealBatch(nil, nil)))
	requireRefusal(t, apierror.InvalidArgument, state.Apply(registry.EncodeSealBatch(nil, buildEmptySeals(state, registry.MaxBatchSealCount+1))))
	require.Zero(t, state.View().LastSequence())
}

func buildEmptySeals(state *registrytest.Registry, count int) (seals []*registry.Seal) {
	for range count {
		seals = append(seals, state.BuildSeal(state.NewClaim(0, 0)))
	}
	return seals
}

func TestFeedNumbersTheSealsOfABatchAndResumesWithinIt(t *testing.T) {
	state := newRegistry(t)
	state.MustApply(registry.EncodeSealBatch(nil, buildEmptySeals(state, 3)))
	largeIndex := uint64(state.MustApply(registry.EncodeSealBatch(nil, buildEmptySeals(state, 300))).CommitIndex)
	state.MustApply(encodeTransfer(state, watcher, 1))
	state.MustApply(registry.EncodeSealBatch(nil, buildEmptySeals(state, 2)))

	firstPage, _, err := state.View().ReadDecisions(nil, 0)
	require.NoError(t, err)
	require.Equal(t, largeIndex-1, firstPage.GetCommitIndex(), "the page ends within an entry")
	decisions := state.ListDecisions(nil)[1:]
	require.Len(t, decisions, 306)
	for i, decision := range decisions {
		cursor := decision.GetCursor()
		if cursor.GetCommitIndex() == largeIndex {
			require.EqualValues(t, i-3, cursor.GetOrdinal())
			require.EqualValues(t, i+1, decision.GetSeal().GetSequence())
		}
		page, _, err := state.View().ReadDecisions(&bcrv1.Cursor{RegistryEpoch: 1, CommitIndex: cursor.GetCommitIndex(), Ordinal: cursor.GetOrdinal() + 1}, 0)
		require.NoError(t, err)
		if i+1 < len(decisions) {
			require.Equal(t, decisions[i+1].String(), page.GetDecisions()[0].String())
		} else {
			require.Empty(t, page.GetDecisions())
		}
	}
}

// The leader sends each byte of the log to four followers.
func TestEmptyClaimAddsFewBytesToABatch(t *testing.T) {
	state := newRegistry(t)
	statement := state.NewClaim(0, 9)
	statement.ThroughHeight, statement.Bond, statement.WindowMs = 40_000_000, 1_000_000, 3_600_000
	seal := &registry.Seal{
		Claim: statement, Checkpoint: ledger.Checkpoint{AttestorEpoch: 1, Height: 40_000_000}, ThroughTimestamp: 1_800_000_000, FilterKnown: true,
		Gateway: registry.Gateway{ID: 1, RegistryEpoch: 1}, AbsentAtIndex: 10_000_000, FirstUnseenSequence: 6_000_000,
	}
	sizeOfOne := len(registry.EncodeSealBatch(nil, []*registry.Seal{seal}))
	require.LessOrEqual(t, len(registry.EncodeSealBatch(nil, []*registry.Seal{seal, seal}))-sizeOfOne, 150)
}

// Other goroutines write and index the claims, in batches of 512.
func TestApplyFindsClaimsThatAreStillBeingWritten(t *testing.T) {
	source, random := newRegistry(t), rand.New(rand.NewPCG(1, 2))
	var seals []*registry.Seal
	for range 20 {
		for range 100 {
			seals = append(seals, source.BuildSeal(source.NewClaim(0, 20), firstEvent))
		}
		source.MustApply(source.EncodeSeals(seals[len(seals)-100:]...))
		if random.IntN(7) == 0 {
			source.MustApply(source.EncodeSeals(seals[random.IntN(len(seals))]))
			require.Nil(t, source.Refute(seals[len(seals)-1-random.IntN(min(len(seals), 700))], firstEvent).Err)
		}
	}
	require.Less(t, source.View().GetRegistry().GetOpenClaimCount(), uint64(len(seals)-1))
	for _, entriesPerCall := range []int{len(source.Log), 7, 3} {
		replica := registrytest.New(t)
		for entries := range slices.Chunk(source.Log, entriesPerCall) {
			replica.ReplayEntries(entries)
			last := replica.View().LastSequence()
			if last > 0 {
				require.EqualValues(t, last, replica.GetClaim(seals[last-1].ID).GetSequence())
			}
		}
		require.Equal(t, hashState(t, source), hashState(t, replica))
	}
}
