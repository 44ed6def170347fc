package evidence_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var memberPosition, omittedPosition, unrelatedPosition = ledger.Position{}, ledger.Position{LogIndex: 1}, ledger.Position{LogIndex: 2}

// newBundle returns a valid bundle whose checkpoint is signed by the successor of the chain's attestors.
func newBundle(t testing.TB) (*ledgertest.Chain, *cliv1.EvidenceBundle) {
	chain, wallet, term := ledgertest.NewChain(0), common.Address{1}, claim.Term{Slot: claim.Topic1}
	chain.AddBlock(ledgertest.NewEvent(term, wallet), ledgertest.NewEvent(term, wallet), ledgertest.NewEvent(term, common.Address{2}))
	filter, err := claim.NewFilter([]claim.Term{term})
	require.NoError(t, err)
	statement := &claim.Claim{Scope: claim.Scope{SourceID: chain.Source.ID, Subject: &wallet, Filter: filter}}
	verified, err := statement.VerifyMembers(chain.ProveMembers(statement, omittedPosition), chain.LookupRoot)
	require.NoError(t, err)
	absence, err := verified.Members.ProveAbsence(omittedPosition)
	require.NoError(t, err)

	signed := chain.SignCheckpoint(0)
	signed.AttestorEpoch++
	signed.Attestations = []ledger.Attestation{signed.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}
	next := ledger.AttestorSet{Epoch: signed.AttestorEpoch, Threshold: 1, PublicKeys: []ed25519.PublicKey{signed.Attestations[0].PublicKey}}
	rotation := ledger.Rotation{SourceID: chain.Source.ID, Next: next}
	for _, key := range chain.Keys {
		rotation.Attestations = append(rotation.Attestations, rotation.Sign(key))
	}
	return chain, &cliv1.EvidenceBundle{
		FormatVersion: 1,
		ClaimId:       statement.ID().Hex(),
		Claim:         statement.ToProto(),
		Checkpoint:    signed.ToProto(),
		Rotations:     []*bcrv1.Rotation{rotation.ToProto()},
		Omission:      chain.ProveEvent(omittedPosition, 0).ToProto(),
		Absence:       absence.ToProto(),
	}
}

func TestBundleVerifiesFromTheCurrentOrAnEarlierAttestorSet(t *testing.T) {
	chain, bundle := newBundle(t)
	current, err := ledger.AttestorSetFromProto(bundle.GetRotations()[0].GetNext())
	require.NoError(t, err)
	for _, attestors := range []ledger.AttestorSet{chain.Attestors, current} {
		report, err := evidence.Verify(bundle, chain.Source, attestors)
		require.NoError(t, err)
		require.Equal(t, omittedPosition, ledger.PositionFromProto(report.GetOmittedEvent().GetPosition()))
	}
}

func TestModifiedBundleIsInvalid(t *testing.T) {
	var chain *ledgertest.Chain
	var bundle *cliv1.EvidenceBundle
	for name, test := range map[string]struct {
		reason apierror.Reason
		modify func()
	}{
		"later format":      {apierror.InvalidArgument, func() { bundle.FormatVersion++ }},
		"another claim":     {apierror.InvalidProof, func() { bundle.Claim.Bond++ }},
		"no rotation":       {apierror.WrongEpoch, func() { bundle.Rotations = nil }},
		"unsigned rotation": {apierror.TooFewAttestors, func() { bundle.Rotations[0].Attestations = nil }},
		"unsigned":          {apierror.TooFewAttestors, func() { bundle.Checkpoint.Attestations = nil }},
		"forged event":      {apierror.InvalidProof, func() { bundle.Omission.Event.Position.TxIndex++ }},
		"member":            {apierror.InvalidProof, func() { bundle.Omission = chain.ProveEvent(memberPosition, 0).ToProto() }},
		"unrelated event":   {apierror.OutOfScope, func() { bundle.Omission = chain.ProveEvent(unrelatedPosition, 0).ToProto() }},
		"no absence proof":  {apierror.InvalidProof, func() { bundle.Absence = nil }},
	} {
		chain, bundle = newBundle(t)
		test.modify()
		_, err := evidence.Verify(bundle, chain.Source, chain.Attestors)
		require.Equal(t, test.reason, apierror.ReasonOf(err), "%s: %v", name, err)
	}
}

func TestEventOfAnotherPartOfTheBlockRefutesNoSplitClaim(t *testing.T) {
	chain, bundle := newBundle(t)
	statement, err := claim.FromProto(bundle.GetClaim())
	require.NoError(t, err)
	statement.Subject = nil
	for endLogIndex, isValid := range map[uint32]bool{omittedPosition.LogIndex: false, omittedPosition.LogIndex + 1: true} {
		statement.EndLogIndex = endLogIndex
		bundle.ClaimId, bundle.Claim = statement.ID().Hex(), statement.ToProto()
		if _, err := evidence.Verify(bundle, chain.Source, chain.Attestors); isValid {
			require.NoError(t, err)
		} else {
			require.Equal(t, apierror.OutOfScope, apierror.ReasonOf(err))
		}
	}
}

func FuzzVerify(f *testing.F) {
	chain, valid := newBundle(f)
	f.Add(protojson.Format(valid))
	f.Fuzz(func(t *testing.T, content string) {
		bundle, err := evidence.ReadBundle(strings.NewReader(content))
		if err != nil {
			return
		}
		if report, err := evidence.Verify(bundle, chain.Source, chain.Attestors); err == nil {
			require.Equal(t, valid.GetClaimId(), report.GetClaimId())
			require.Equal(t, omittedPosition, ledger.PositionFromProto(report.GetOmittedEvent().GetPosition()))
		}
	})
}

func TestUnfreezeRevokesEvidenceAndReplacesTheAttestors(t *testing.T) {
	chain, bundle := newBundle(t)
	signers, err := ledger.AttestorSetFromProto(bundle.GetRotations()[0].GetNext())
	require.NoError(t, err)
	others := chain.Attestors
	others.Epoch = signers.Epoch
	_, err = evidence.Verify(bundle, chain.Source, chain.Attestors, genesis.Unfreeze{Attestors: others})
	require.Equal(t, apierror.TooFewAttestors, apierror.ReasonOf(err), "the replaced attestors must not name their successors")

	others.Epoch++
	_, err = evidence.Verify(bundle, chain.Source, chain.Attestors, genesis.Unfreeze{Attestors: others})
	require.NoError(t, err, "the checkpoint is at the last good height")

	bundle.Rotations = nil
	_, err = evidence.Verify(bundle, chain.Source, chain.Attestors, genesis.Unfreeze{Attestors: signers})
	require.NoError(t, err, "the unfreeze installed the signers")
}

func TestEventBundleProvesOnlyAnAttestedEventOfItsWallet(t *testing.T) {
	for name, test := range map[string]struct {
		edit    func(*cliv1.EvidenceBundle)
		isValid bool
	}{
		"unchanged":           {func(*cliv1.EvidenceBundle) {}, true},
		"another wallet":      {func(b *cliv1.EvidenceBundle) { b.Scope.Subject = common.Address{2}.Hex() }, false},
		"no wallet":           {func(b *cliv1.EvidenceBundle) { b.Scope.Subject = "" }, false},
		"another log index":   {func(b *cliv1.EvidenceBundle) { b.Omission.Event.Position.LogIndex++ }, false},
		"another timestamp":   {func(b *cliv1.EvidenceBundle) { b.Omission.Header.Timestamp++ }, false},
		"unsigned checkpoint": {func(b *cliv1.EvidenceBundle) { b.Checkpoint.Attestations = nil }, false},
		"a claim beside it":   {func(b *cliv1.EvidenceBundle) { b.ClaimId = common.Hash{1}.Hex() }, false},
	} {
		chain, bundle := newBundle(t)
		bundle.Scope, bundle.Claim, bundle.ClaimId, bundle.Absence = bundle.GetClaim().GetScope(), nil, "", nil
		test.edit(bundle)
		report, err := evidence.Verify(bundle, chain.Source, chain.Attestors)
		require.Equal(t, test.isValid, err == nil, "%s: %v", name, err)
		require.False(t, report.GetIsBorrower(), "the contract is of no built-in protocol")
	}
}
