package certify

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/certify/certifypb"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// summaryReplica reads one summary for every wallet.
type summaryReplica struct {
	fixedReplica
	summary *bcrv1.Summary
}

func (r summaryReplica) ReadSummary(_ context.Context, _ *verdict.Policy, _ common.Address, read func(*registry.View) error) (*bcrv1.Summary, error) {
	return r.summary, read(r.view)
}

func TestSignerAcceptsOnlyTheSummaryOfAnEarlierReadWithItsOwnCounts(t *testing.T) {
	state, gate := registrytest.New(t), admission.NewGate(admission.Config{})
	gate.WrapProcedure(summaryMethod, false, nil)
	key, initial := crypto.ToECDSAUnsafe(crypto.Keccak256()), *state.Config.Genesis
	initial.Signers = genesis.Signers{1: crypto.PubkeyToAddress(key.PublicKey)}
	own := &bcrv1.Summary{
		Wallet: registrytest.Borrower.Hex(), Complete: true, FromHeight: 10, ThroughHeight: 20, Timestamp: 1000,
		Tallies: []*bcrv1.EventTally{{Kind: bcrv1.EventKind_EVENT_KIND_LIQUIDATION, Count: 2, UncountedCount: 1, FirstTimestamp: 900, LastTimestamp: 950}},
	}
	replica := summaryReplica{fixedReplica{view: state.View()}, own}
	signer := New(Config{&initial, key, replica, transporttest.NewCluster(t, 1)[0], gate, newPolicyParser(state.View())})
	checkProposal := func(edit func(*bcrv1.Summary)) (digest common.Hash, _ error) {
		proposal := &certifypb.SummaryProposal{Policy: &bcrv1.Policy{Filter: state.NewFilter(registrytest.Liquidation).ToProto()}, Summary: proto.CloneOf(own)}
		edit(proposal.GetSummary())
		_, err := gate.AdmitPeerCall(t.Context(), summaryMethod, 0, 0, func(ctx context.Context) (_ []byte, err error) {
			digest, err = signer.checkSummary(ctx, proposal)
			return nil, err
		})
		return digest, err
	}

	digests := map[common.Hash]bool{}
	for name, edit := range map[string]func(*bcrv1.Summary){
		"equal":         func(*bcrv1.Summary) {},
		"earlier start": func(s *bcrv1.Summary) { s.FromHeight-- },
		"earlier end":   func(s *bcrv1.Summary) { s.ThroughHeight-- },
		"earlier date":  func(s *bcrv1.Summary) { s.Timestamp-- },
	} {
		digest, err := checkProposal(edit)
		require.NoError(t, err, name)
		digests[digest] = true
	}
	require.Len(t, digests, 4, "expected a digest of each proposal, and not of the signer's own summary")

	for name, edit := range map[string]func(*bcrv1.Summary){
		"later start":      func(s *bcrv1.Summary) { s.FromHeight++ },
		"later end":        func(s *bcrv1.Summary) { s.ThroughHeight++ },
		"later date":       func(s *bcrv1.Summary) { s.Timestamp++ },
		"incomplete":       func(s *bcrv1.Summary) { s.Complete = false },
		"no tally":         func(s *bcrv1.Summary) { s.Tallies = nil },
		"count":            func(s *bcrv1.Summary) { s.Tallies[0].Count++ },
		"uncounted count":  func(s *bcrv1.Summary) { s.Tallies[0].UncountedCount++ },
		"kind":             func(s *bcrv1.Summary) { s.Tallies[0].Kind = bcrv1.EventKind_EVENT_KIND_REPAYMENT },
		"first event time": func(s *bcrv1.Summary) { s.Tallies[0].FirstTimestamp-- },
		"last event time":  func(s *bcrv1.Summary) { s.Tallies[0].LastTimestamp-- },
	} {
		_, err := checkProposal(edit)
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err), name)
	}
}
