package node_test

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// setMembers replaces the members with the events at positions, in that order.
func (d *claimDraft) setMembers(positions ...ledger.Position) {
	var builder memberproof.Builder
	for _, position := range positions {
		var block ledger.Block
		_ = getChain().ReadBlock(position.Height, &block)
		builder.AddBlock(&block, []uint32{position.LogIndex})
	}
	d.MemberCount, d.MembersRoot, d.proven = uint32(builder.MemberCount()), builder.MembersRoot(), builder.ProvenMembers()
}

// badClaims are changes to the complete claim about inlineHistory.
var badClaims = map[string]struct {
	change      func(*claimDraft)
	reason      apierror.Reason
	memberIndex *uint32
}{
	"bad proof": {func(d *claimDraft) { d.proven[len(d.proven)-1] ^= 1 }, apierror.InvalidProof, new(uint32(2))},
	"unordered member": {
		func(d *claimDraft) { d.setMembers(ledger.Position{Height: 2}, ledger.Position{Height: 1}) }, apierror.MemberUnordered, new(uint32(1)),
	},
	"duplicate member": {
		func(d *claimDraft) { d.setMembers(ledger.Position{Height: 1}, ledger.Position{Height: 1}) }, apierror.MemberDuplicate, new(uint32(1)),
	},
	"member of another wallet": {func(d *claimDraft) { d.setMembers(ledger.Position{Height: 1, LogIndex: 1}) }, apierror.OutOfScope, new(uint32(0))},
	"member past the range":    {func(d *claimDraft) { d.ThroughHeight = 2 }, apierror.OutOfScope, new(uint32(2))},
	"10,001 members":           {func(d *claimDraft) { d.MemberCount = claim.MaxMembers + 1 }, apierror.TooManyMembers, new(uint32(claim.MaxMembers))},
	"wrong members root":       {func(d *claimDraft) { d.MembersRoot[0] ^= 1 }, apierror.MembersMismatch, nil},
	"missing members":          {func(d *claimDraft) { d.proven = nil }, apierror.MembersMismatch, nil},
	"range past the head":      {func(d *claimDraft) { d.ThroughHeight = getChain().Head() + 5000 }, apierror.RangeNotAttested, nil},
	"range just past the head": {func(d *claimDraft) { d.ThroughHeight = getChain().Head() + 1 }, apierror.HeadersMissing, nil},
	"bond too small":           {func(d *claimDraft) { d.Bond = 1 }, apierror.BondOutOfRange, nil},
	"window too short":         {func(d *claimDraft) { d.WindowMs = minWindowMs - 1 }, apierror.WindowOutOfRange, nil},
	"window too long":          {func(d *claimDraft) { d.WindowMs = longWindowMs + 1 }, apierror.WindowOutOfRange, nil},
	"overdraft":                {func(d *claimDraft) { d.Bond = provision.DefaultFundedBalance + 1 }, apierror.InsufficientFunds, nil},
	"another registry":         {func(d *claimDraft) { d.RegistryID[0] ^= 1 }, apierror.WrongRegistry, nil},
	"another epoch":            {func(d *claimDraft) { d.RegistryEpoch++ }, apierror.WrongEpoch, nil},
	"another source":           {func(d *claimDraft) { d.SourceID[0] ^= 1 }, apierror.WrongSource, nil},
	"another account":          {func(d *claimDraft) { d.Account = common.Address{1} }, apierror.InvalidSignature, nil},
	"expired":                  {func(d *claimDraft) { d.ExpiryClockMs = 1 }, apierror.Expired, nil},
}

var badRefutations = map[string]struct {
	change func(*bcrv1.RefuteRequest)
	reason apierror.Reason
}{
	"member":         {func(r *bcrv1.RefuteRequest) { r.Proof = proveEvent(ledger.Position{Height: 1}) }, apierror.EventIsMember},
	"another wallet": {func(r *bcrv1.RefuteRequest) { r.Proof = proveEvent(ledger.Position{Height: 2, LogIndex: 1}) }, apierror.OutOfScope},
	"bad proof":      {func(r *bcrv1.RefuteRequest) { r.Proof.Header.Timestamp++ }, apierror.InvalidProof},
	"no proof":       {func(r *bcrv1.RefuteRequest) { r.Proof = nil }, apierror.InvalidArgument},
	"no payee":       {func(r *bcrv1.RefuteRequest) { r.Payee = "" }, apierror.InvalidArgument},
	"unknown claim":  {func(r *bcrv1.RefuteRequest) { r.ClaimId = common.Hash{1}.Hex() }, apierror.NotFound},
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		refutation := cluster.sealFalseClaim(longWindowMs)
		cluster.waitForClock(2)
		for protocol, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON()} {
			t.Log("protocol", protocol)
			replica := newHTTP2Client(t, cluster.urls[1], &http.Transport{DialContext: cluster.network.DialContext}, option)
			for name, test := range badClaims {
				draft := cluster.draftClaim(inlineHistory)
				test.change(draft)
				request, _ := draft.signRequest()
				_, err := replica.SubmitClaim(t.Context(), request)
				require.Equal(t, test.reason, apierror.ReasonOf(err), "claim %s: %v", name, err)
				require.Equal(t, test.memberIndex, apierror.From(err).MemberIndex, "claim %s", name)
			}
			for name, test := range badRefutations {
				request := &bcrv1.RefuteRequest{ClaimId: refutation.GetClaimId(), Payee: testPayee, Proof: proveEvent(omittedPosition)}
				test.change(request)
				_, err := replica.Refute(t.Context(), request)
				require.Equal(t, test.reason, apierror.ReasonOf(err), "refutation %s: %v", name, err)
			}
			checkpoint := getChain().SignCheckpoint(getChain().Head() - 1)
			checkpoint.Attestations[1] = checkpoint.Attestations[0]
			_, err := replica.SubmitCheckpoint(t.Context(), &bcrv1.SubmitCheckpointRequest{Checkpoint: checkpoint.ToProto()})
			requireReason(t, apierror.TooFewAttestors, err)
			checkRequestLimits(t, replica)
		}
		require.EqualValues(t, 1, cluster.getRegistry().GetClaimCount())
		require.EqualValues(t, testBond, cluster.getSupply().GetEscrowed())
		cluster.requireRefuted(refutation)
	})
}

func checkRequestLimits(t *testing.T, replica bcrv1connect.RegistryServiceClient) {
	_, err := replica.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, 16<<20)})
	requireReason(t, apierror.LimitExceeded, err)
	manyClauses := &bcrv1.Filter{Clauses: []*bcrv1.Clause{{Slots: slices.Repeat([]string{"topic1"}, 200_000)}}}
	_, err = replica.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{Claim: &bcrv1.Claim{Scope: &bcrv1.Scope{Filter: manyClauses}}})
	requireReason(t, apierror.LimitExceeded, err)
	_, err = replica.Refute(t.Context(), &bcrv1.RefuteRequest{Proof: &bcrv1.EventProof{EventPath: slices.Repeat([]string{testPayee}, 2000)}})
	requireReason(t, apierror.LimitExceeded, err)
	_, err = replica.BatchGetVerdicts(t.Context(), &bcrv1.BatchGetVerdictsRequest{Wallets: slices.Repeat([]string{testPayee}, 10_001)})
	requireReason(t, apierror.LimitExceeded, err)
}

func TestAdministrationNeedsTheOperatorToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	request := &bcrv1.SetLimitsRequest{Limits: claim.DefaultLimits().ToProto()}
	for _, token := range []string{"", "wrong", cluster.Genesis.OperatorTokenHash.Hex()} {
		_, err := cluster.client.NewAdmin(token).SetLimits(t.Context(), request)
		requireReason(t, apierror.PermissionDenied, err)
	}
	require.EqualValues(t, minWindowMs, cluster.getRegistry().GetLimits().GetMinWindowMs())
}
