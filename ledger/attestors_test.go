package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCheckpointNeedsTheThresholdOfDistinctAttestors(t *testing.T) {
	chain, checkpoint := newChain()
	signed := chain.SignCheckpoint(headHeight)
	for name, fifth := range map[string]ledger.Attestation{
		"repeated attestor":  signed.Attestations[0],
		"unknown attestor":   checkpoint.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))),
		"another checkpoint": chain.SignCheckpoint(firstHeight).Attestations[4],
		"empty attestation":  {},
	} {
		signed.Attestations = append(signed.Attestations[:4], fifth)
		require.Equal(t, apierror.TooFewAttestors, apierror.ReasonOf(chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed)), name)
		signed.Attestations = append(signed.Attestations, checkpoint.Sign(chain.Keys[4]))
		require.NoError(t, chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed), name)
	}
}

func TestAttestationCoversEveryFieldOfTheCheckpoint(t *testing.T) {
	chain, checkpoint := newChain()
	attestation := checkpoint.Sign(chain.Keys[0])
	require.NoError(t, chain.Attestors.VerifyAttestation(checkpoint, attestation))
	modified := slices.Repeat([]ledger.Checkpoint{checkpoint}, 5)
	modified[0].SourceID[0]++
	modified[1].AttestorEpoch++
	modified[2].Height++
	modified[3].HeaderHash[0]++
	modified[4].HeadersRoot[0]++
	for _, other := range modified {
		require.Equal(t, apierror.InvalidSignature, apierror.ReasonOf(chain.Attestors.VerifyAttestation(other, attestation)))
	}
}

func TestCheckpointIsBoundToSourceAndEpoch(t *testing.T) {
	chain, _ := newChain()
	signed := chain.SignCheckpoint(headHeight)
	require.Equal(t, apierror.WrongSource, apierror.ReasonOf(chain.Attestors.VerifyCheckpoint(common.Hash{1}, signed)))
	chain.Attestors.Epoch++
	require.Equal(t, apierror.WrongEpoch, apierror.ReasonOf(chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed)))
}

func TestInvalidAttestorSetsAreRefused(t *testing.T) {
	key := make(ed25519.PublicKey, ed25519.PublicKeySize)
	for expected, set := range map[string]ledger.AttestorSet{
		"threshold is 0": {PublicKeys: []ed25519.PublicKey{key}},
		"threshold is 2": {Threshold: 2, PublicKeys: []ed25519.PublicKey{key}},
		"repeats key 0":  {Threshold: 2, PublicKeys: []ed25519.PublicKey{key, key}},
		"64 hex digits":  {Threshold: 1, PublicKeys: []ed25519.PublicKey{key[1:]}},
		"limit is 64":    {Threshold: 1, PublicKeys: slices.Repeat([]ed25519.PublicKey{key}, ledger.MaxAttestors+1)},
	} {
		_, _, err := ledger.SourceFromProto(ledger.Source{}.ToProto(set))
		require.ErrorContains(t, err, expected)
	}
}

func signRotation(chain *ledgertest.Chain) ledger.Rotation {
	rotation := ledger.Rotation{SourceID: chain.Source.ID, Next: ledger.AttestorSet{Epoch: 2, Threshold: 2, PublicKeys: chain.Attestors.PublicKeys[:3]}}
	for _, key := range chain.Keys[2:] {
		rotation.Attestations = append(rotation.Attestations, rotation.Sign(key))
	}
	return rotation
}

func TestRotationIsSignedByThePreviousSet(t *testing.T) {
	chain, _ := newChain()
	for i, test := range []struct {
		reason apierror.Reason
		modify func(*ledger.Rotation)
	}{
		{apierror.WrongSource, func(rotation *ledger.Rotation) { rotation.SourceID[0]++ }},
		{apierror.WrongEpoch, func(rotation *ledger.Rotation) { rotation.Next.Epoch++ }},
		{apierror.TooFewAttestors, func(rotation *ledger.Rotation) { rotation.Next.Threshold-- }},
		{apierror.TooFewAttestors, func(rotation *ledger.Rotation) { rotation.Next.PublicKeys = rotation.Next.PublicKeys[:2] }},
		{apierror.TooFewAttestors, func(rotation *ledger.Rotation) { rotation.Attestations = rotation.Attestations[1:] }},
	} {
		rotation, err := ledger.RotationFromProto(signRotation(chain).ToProto())
		require.NoError(t, err)
		require.NoError(t, chain.Attestors.VerifyRotation(chain.Source.ID, rotation))
		test.modify(&rotation)
		require.Equal(t, test.reason, apierror.ReasonOf(chain.Attestors.VerifyRotation(chain.Source.ID, rotation)), "modification %d", i)
	}
}

func FuzzVerifyCheckpoint(f *testing.F) {
	chain, expected := newChain()
	encoded, err := proto.Marshal(chain.SignCheckpoint(headHeight).ToProto())
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message bcrv1.SignedCheckpoint
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if signed, err := ledger.SignedCheckpointFromProto(&message); err == nil && chain.Attestors.VerifyCheckpoint(chain.Source.ID, signed) == nil {
			require.Equal(t, expected, signed.Checkpoint)
		}
	})
}

func FuzzVerifyRotation(f *testing.F) {
	chain, _ := newChain()
	expected := signRotation(chain)
	encoded, err := proto.Marshal(expected.ToProto())
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message bcrv1.Rotation
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if rotation, err := ledger.RotationFromProto(&message); err == nil && chain.Attestors.VerifyRotation(chain.Source.ID, rotation) == nil {
			require.Equal(t, expected.Next, rotation.Next)
		}
	})
}
