package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// MaxAttestors bounds the keys of an attestor set and the attestations of one message.
const MaxAttestors = 64

// Attestation is one attestor's signature of a checkpoint or a rotation.
type Attestation struct {
	PublicKey ed25519.PublicKey
	Signature []byte
}

func signMessage(key ed25519.PrivateKey, message []byte) Attestation {
	return Attestation{PublicKey: key.Public().(ed25519.PublicKey), Signature: ed25519.Sign(key, message)}
}

// ToProto returns the API form of a.
func (a Attestation) ToProto() *bcrv1.Attestation {
	return &bcrv1.Attestation{PublicKey: hexutil.Encode(a.PublicKey), Signature: hexutil.Encode(a.Signature)}
}

// attestationFromProto is the inverse of Attestation.ToProto.
func attestationFromProto(message *bcrv1.Attestation) (Attestation, error) {
	var parser hexfield.FieldParser
	attestation := Attestation{
		PublicKey: parser.ParseBytes("attestation.public_key", message.GetPublicKey(), ed25519.PublicKeySize),
		Signature: parser.ParseBytes("attestation.signature", message.GetSignature(), ed25519.SignatureSize),
	}
	return attestation, parser.Err()
}

func attestationsToProto(attestations []Attestation) []*bcrv1.Attestation {
	messages := make([]*bcrv1.Attestation, len(attestations))
	for i, attestation := range attestations {
		messages[i] = attestation.ToProto()
	}
	return messages
}

func attestationsFromProto(messages []*bcrv1.Attestation) ([]Attestation, error) {
	err := checkAttestorCount("attestations", len(messages))
	if err != nil {
		return nil, err
	}
	attestations := make([]Attestation, len(messages))
	for i, message := range messages {
		if attestations[i], err = attestationFromProto(message); err != nil {
			return nil, err
		}
	}
	return attestations, nil
}

func checkAttestorCount(field string, count int) error {
	if count > MaxAttestors {
		return apierror.New(apierror.LimitExceeded, "%s has %d entries; the limit is %d", field, count, MaxAttestors)
	}
	return nil
}

// AttestorSet is the signers of one attestor epoch, of which Threshold must sign. Its Verify methods require
// a valid set.
type AttestorSet struct {
	Epoch      uint64
	Threshold  int
	PublicKeys []ed25519.PublicKey
}

// Validate checks that the keys are well formed and distinct, and that the threshold can be met.
func (a AttestorSet) Validate() error {
	if err := checkAttestorCount("attestors.public_keys", len(a.PublicKeys)); err != nil {
		return err
	}
	if a.Threshold < 1 || a.Threshold > len(a.PublicKeys) {
		return apierror.New(apierror.InvalidArgument, "attestors.threshold is %d; expected 1 to the key count %d", a.Threshold, len(a.PublicKeys))
	}
	for i, key := range a.PublicKeys {
		if len(key) != ed25519.PublicKeySize {
			return apierror.New(apierror.InvalidArgument, "attestor key %d has %d bytes; expected %d", i, len(key), ed25519.PublicKeySize)
		}
		if first := a.findKey(key); first != i {
			return apierror.New(apierror.InvalidArgument, "attestor key %d repeats key %d", i, first)
		}
	}
	return nil
}

func (a AttestorSet) findKey(key ed25519.PublicKey) int {
	return slices.IndexFunc(a.PublicKeys, func(member ed25519.PublicKey) bool { return bytes.Equal(member, key) })
}

// VerifyCheckpoint checks that the threshold of distinct attestors signed a checkpoint of the given source
// and of the set's epoch.
func (a AttestorSet) VerifyCheckpoint(sourceID common.Hash, signed SignedCheckpoint) error {
	source := Source{ID: sourceID}
	if err := source.checkAttested(signed.Checkpoint, sourceID, signed.Height); err != nil {
		return err
	}
	if signed.AttestorEpoch != a.Epoch {
		return apierror.New(apierror.WrongEpoch, "checkpoint has attestor epoch %d; expected %d", signed.AttestorEpoch, a.Epoch)
	}
	return a.verifyThreshold("checkpoint", signed.encodeMessage(), signed.Attestations)
}

// VerifyAttestation checks that attestation is the signature of checkpoint by an attestor of the set.
func (a AttestorSet) VerifyAttestation(checkpoint Checkpoint, attestation Attestation) error {
	if a.countSigners(checkpoint.encodeMessage(), []Attestation{attestation}) == 0 {
		return apierror.New(apierror.InvalidSignature, "key %#x is not an attestor of epoch %d that signed checkpoint %d",
			[]byte(attestation.PublicKey), a.Epoch, checkpoint.Height)
	}
	return nil
}

func (a AttestorSet) verifyThreshold(name string, message []byte, attestations []Attestation) error {
	if signerCount := a.countSigners(message, attestations); signerCount < max(a.Threshold, 1) {
		return apierror.New(apierror.TooFewAttestors, "%s has valid signatures of %d distinct attestors; the threshold is %d",
			name, signerCount, a.Threshold)
	}
	return nil
}

// countSigners counts, up to the threshold, the distinct attestors with a valid signature of message.
func (a AttestorSet) countSigners(message []byte, attestations []Attestation) int {
	signers := make(map[int]bool)
	for _, attestation := range attestations {
		index := a.findKey(attestation.PublicKey)
		if index >= 0 && !signers[index] && ed25519.Verify(attestation.PublicKey, message, attestation.Signature) {
			signers[index] = true
		}
		if len(signers) == a.Threshold {
			break
		}
	}
	return len(signers)
}

// ToProto returns the API form of a.
func (a AttestorSet) ToProto() *bcrv1.AttestorSet {
	message := &bcrv1.AttestorSet{Epoch: a.Epoch, Threshold: uint32(a.Threshold)}
	for _, key := range a.PublicKeys {
		message.PublicKeys = append(message.PublicKeys, hexutil.Encode(key))
	}
	return message
}

// AttestorSetFromProto is the inverse of AttestorSet.ToProto. The result is valid.
func AttestorSetFromProto(message *bcrv1.AttestorSet) (AttestorSet, error) {
	if err := checkAttestorCount("attestors.public_keys", len(message.GetPublicKeys())); err != nil {
		return AttestorSet{}, err
	}
	var parser hexfield.FieldParser
	set := AttestorSet{Epoch: message.GetEpoch(), Threshold: int(message.GetThreshold())}
	for _, key := range message.GetPublicKeys() {
		set.PublicKeys = append(set.PublicKeys, parser.ParseBytes("attestors.public_keys", key, ed25519.PublicKeySize))
	}
	return set, cmp.Or(parser.Err(), set.Validate())
}
