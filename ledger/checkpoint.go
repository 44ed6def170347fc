package ledger

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const checkpointDomain = "bcr checkpoint v1\x00"

// Checkpoint commits to every header from the source's first height through Height.
type Checkpoint struct {
	SourceID      common.Hash
	AttestorEpoch uint64
	Height        uint64
	HeaderHash    common.Hash
	// HeadersRoot is the root of the header log.
	HeadersRoot common.Hash
}

// Sign returns one attestor's attestation of c.
func (c Checkpoint) Sign(key ed25519.PrivateKey) Attestation {
	return signMessage(key, c.encodeMessage())
}

func (c Checkpoint) encodeMessage() []byte {
	message := append([]byte(checkpointDomain), c.SourceID[:]...)
	message = binary.BigEndian.AppendUint64(message, c.AttestorEpoch)
	message = binary.BigEndian.AppendUint64(message, c.Height)
	message = append(message, c.HeaderHash[:]...)
	return append(message, c.HeadersRoot[:]...)
}

// ToProto returns the API form of c.
func (c Checkpoint) ToProto() *bcrv1.Checkpoint {
	return &bcrv1.Checkpoint{
		SourceId:      c.SourceID.Hex(),
		AttestorEpoch: c.AttestorEpoch,
		Height:        c.Height,
		HeaderHash:    c.HeaderHash.Hex(),
		HeadersRoot:   c.HeadersRoot.Hex(),
	}
}

// CheckpointFromProto is the inverse of Checkpoint.ToProto.
func CheckpointFromProto(message *bcrv1.Checkpoint) (Checkpoint, error) {
	var parser hexfield.FieldParser
	checkpoint := Checkpoint{
		SourceID:      parser.ParseHash("checkpoint.source_id", message.GetSourceId()),
		AttestorEpoch: message.GetAttestorEpoch(),
		Height:        message.GetHeight(),
		HeaderHash:    parser.ParseHash("checkpoint.header_hash", message.GetHeaderHash()),
		HeadersRoot:   parser.ParseHash("checkpoint.headers_root", message.GetHeadersRoot()),
	}
	return checkpoint, parser.Err()
}

// SignedCheckpoint is a checkpoint with its attestations. AttestorSet.VerifyCheckpoint checks them.
type SignedCheckpoint struct {
	Checkpoint
	Attestations []Attestation
}

// ToProto returns the API form of s.
func (s SignedCheckpoint) ToProto() *bcrv1.SignedCheckpoint {
	return &bcrv1.SignedCheckpoint{Checkpoint: s.Checkpoint.ToProto(), Attestations: attestationsToProto(s.Attestations)}
}

// SignedCheckpointFromProto is the inverse of SignedCheckpoint.ToProto.
func SignedCheckpointFromProto(message *bcrv1.SignedCheckpoint) (SignedCheckpoint, error) {
	checkpoint, err := CheckpointFromProto(message.GetCheckpoint())
	if err != nil {
		return SignedCheckpoint{}, err
	}
	attestations, err := attestationsFromProto(message.GetAttestations())
	return SignedCheckpoint{Checkpoint: checkpoint, Attestations: attestations}, err
}
