package ledger

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const rotationDomain = "bcr rotation v1\x00"

// Rotation is an attestor set, signed by the set of the previous epoch.
type Rotation struct {
	SourceID     common.Hash
	Next         AttestorSet
	Attestations []Attestation
}

// Sign returns one attestor's attestation of r.
func (r Rotation) Sign(key ed25519.PrivateKey) Attestation {
	return signMessage(key, r.encodeMessage())
}

func (r Rotation) encodeMessage() []byte {
	message := append([]byte(rotationDomain), r.SourceID[:]...)
	message = binary.BigEndian.AppendUint64(message, r.Next.Epoch)
	message = binary.BigEndian.AppendUint32(message, uint32(r.Next.Threshold))
	for _, key := range r.Next.PublicKeys {
		message = append(message, key...)
	}
	return message
}

// VerifyRotation checks that the threshold of distinct attestors signed a valid set for the next epoch.
func (a AttestorSet) VerifyRotation(sourceID common.Hash, rotation Rotation) error {
	if err := cmp.Or(Source{ID: sourceID}.CheckID(rotation.SourceID), rotation.Next.Validate()); err != nil {
		return err
	}
	if rotation.Next.Epoch != a.Epoch+1 {
		return apierror.New(apierror.WrongEpoch, "rotation is to attestor epoch %d; expected %d", rotation.Next.Epoch, a.Epoch+1)
	}
	return a.verifyThreshold("rotation", rotation.encodeMessage(), rotation.Attestations)
}

// ToProto returns the API form of r.
func (r Rotation) ToProto() *bcrv1.Rotation {
	return &bcrv1.Rotation{SourceId: r.SourceID.Hex(), Next: r.Next.ToProto(), Attestations: attestationsToProto(r.Attestations)}
}

// RotationFromProto is the inverse of Rotation.ToProto.
func RotationFromProto(message *bcrv1.Rotation) (Rotation, error) {
	sourceID, sourceErr := hexfield.ParseHash("rotation.source_id", message.GetSourceId())
	next, nextErr := AttestorSetFromProto(message.GetNext())
	attestations, attestationsErr := attestationsFromProto(message.GetAttestations())
	return Rotation{SourceID: sourceID, Next: next, Attestations: attestations}, cmp.Or(sourceErr, nextErr, attestationsErr)
}
