package sealing_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func TestSealFromAGatewayHasTheSameCommand(t *testing.T) {
	state := registrytest.New(t)
	template := state.NewClaim(0, 0)
	state.AddBlocks(3, ledgertest.NewEvent(template.Filter.Terms()[0], *template.Subject))
	head := state.Chain.Head()
	var sent []*sealing.Candidate
	pack := &registry.PackReference{Name: common.Hash{1}, Size: 2, KeepUntilIndex: 3, ConfigurationIndex: 4, Term: 5, ArchiveIndex: 6}
	for i, statement := range []*claim.Claim{state.NewClaim(0, head), state.NewSeriesClaim(0, head), template} {
		sent = append(sent, &sealing.Candidate{Seal: *state.BuildSeal(statement), IsVerified: true, RequiredAttestorEpoch: 4})
		sent[i].AbsentAtIndex, sent[i].PrecedingTimestamp = 0, 5
		sent[i].FirstUnseenSequence, sent[i].Signature, sent[i].MembersSize = 6, claim.Signature{7}, 8
		if sent[i].NeedsPack() {
			sent[i].Pack, sent[i].BodyOffset, sent[i].BodySize = pack, 9, 10
		}
		sent[i].Checkpoint.Height += uint64(i)
	}
	require.NotEmpty(t, sent[0].Members.LastMatches)
	require.NotEmpty(t, sent[1].Members.Members)
	encoded, err := sealing.EncodeCandidates(2, sent)
	require.NoError(t, err)
	received, err := sealing.DecodeCandidates(3, encoded)
	require.NoError(t, err)
	for i, expected := range sent {
		expected.Gateway = registry.Gateway{ID: 3, RegistryEpoch: 2}
		require.Equal(t, registry.EncodeSealBatch(expected.Pack, []*registry.Seal{&expected.Seal}), registry.EncodeSealBatch(received[i].Pack, []*registry.Seal{&received[i].Seal}))
		require.Equal(t, expected.MembersSize, received[i].MembersSize)
		require.Equal(t, expected.Claim.IsAllWallet(), received[i].Members.Body != nil, "only the seal of a series needs the body")
		require.Equal(t, expected.RequiredAttestorEpoch, received[i].RequiredAttestorEpoch)
	}
	for length := range encoded {
		require.NotPanics(t, func() { _, _ = sealing.DecodeCandidates(3, encoded[:length]) })
	}
}

func TestPlacementReachesOnlyTheCandidatesThatNeedAPack(t *testing.T) {
	placement := &packcore.Placement{Term: 1, ConfigurationIndex: 2, KeepUntilIndex: 3, VoterIDs: []uint64{4, 5}, LeaderID: 5, ArchiveURL: "s3://b", ArchiveIndex: 6}
	sent := []sealing.Outcome{{Sequence: 7, CommitIndex: 8}, {Placement: placement}, {}}
	encoded, err := sealing.EncodeOutcomes(sent)
	require.NoError(t, err)
	received, err := sealing.DecodeOutcomes(encoded, len(sent))
	require.NoError(t, err)
	require.Equal(t, sent, received)
}

// BenchmarkWire sends batches of the standard mix from a gateway to a replica. The claims with members go twice: to be checked, and with their pack.
func BenchmarkWire(b *testing.B) {
	const batchCount, memberCount = 30, 500
	state := registrytest.New(b)
	template := state.NewClaim(0, 0)
	state.AddBlocks(memberCount, ledgertest.NewEvent(template.Filter.Terms()[0], *template.Subject))
	var empty, checked, packed []*sealing.Candidate
	for i := range batchCount {
		if i < batchCount*7/10 {
			empty = append(empty, &sealing.Candidate{Seal: registry.Seal{Claim: template}, IsVerified: true})
			continue
		}
		seal := *state.BuildSeal(state.NewClaim(0, state.Chain.Head()))
		checked = append(checked, &sealing.Candidate{Seal: seal, IsVerified: true})
		packed = append(packed, &sealing.Candidate{Seal: seal, IsVerified: true, Pack: new(registry.PackReference)})
	}
	for _, candidate := range empty {
		candidate.Checkpoint = packed[0].Checkpoint
	}
	var batches [3][]byte
	encode := func(b *testing.B) {
		for i, candidates := range [][]*sealing.Candidate{empty, checked, packed} {
			var err error
			batches[i], err = sealing.EncodeCandidates(1, candidates)
			require.NoError(b, err)
		}
	}
	decode := func(b *testing.B) {
		for _, batch := range batches {
			_, err := sealing.DecodeCandidates(1, batch)
			require.NoError(b, err)
		}
	}
	encode(b)
	for name, run := range map[string]func(*testing.B){"gateway": encode, "replica": decode} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run(b)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchCount), "ns/claim")
			b.ReportMetric(float64(len(batches[0])+len(batches[1])+len(batches[2]))/batchCount, "B/claim")
		})
	}
}
