package registry

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A packed checkpoint is packedMarker, which starts no protobuf message, the header hash, the headers root, and the
// public key and signature of each attestation. Rules versions 0 and 1 store a bcrv1.SignedCheckpoint instead.
const (
	packedMarker          = 0
	packedHashesSize      = 2 * common.HashLength
	packedAttestationSize = ed25519.PublicKeySize + ed25519.SignatureSize
)

// encodeCheckpoint returns the value in checkpointTable of a verified checkpoint.
func (t *transaction) encodeCheckpoint(signed ledger.SignedCheckpoint) []byte {
	if t.rulesVersion < 2 {
		return appendMessage(nil, signed.ToProto())
	}
	packed := slices.Concat([]byte{packedMarker}, signed.HeaderHash[:], signed.HeadersRoot[:])
	for _, attestation := range signed.Attestations {
		packed = append(append(packed, attestation.PublicKey...), attestation.Signature...)
	}
	return packed
}

// decodeCheckpoint returns a checkpoint that shares the memory of value.
func decodeCheckpoint(sourceID common.Hash, id checkpointID, value []byte) (ledger.SignedCheckpoint, error) {
	packed, isPacked := bytes.CutPrefix(value, []byte{packedMarker})
	if !isPacked {
		var message bcrv1.SignedCheckpoint
		unmarshalErr := proto.Unmarshal(value, &message)
		signed, err := ledger.SignedCheckpointFromProto(&message)
		return signed, cmp.Or(unmarshalErr, err)
	}
	if len(packed)%packedAttestationSize != packedHashesSize {
		return ledger.SignedCheckpoint{}, fmt.Errorf("packed size of %d bytes is invalid", len(packed))
	}
	signed := ledger.SignedCheckpoint{Checkpoint: ledger.Checkpoint{
		SourceID: sourceID, AttestorEpoch: id.attestorEpoch, Height: id.height,
		HeaderHash: common.Hash(packed), HeadersRoot: common.Hash(packed[common.HashLength:]),
	}}
	for encoded := range slices.Chunk(packed[packedHashesSize:], packedAttestationSize) {
		signed.Attestations = append(signed.Attestations,
			ledger.Attestation{PublicKey: encoded[:ed25519.PublicKeySize], Signature: encoded[ed25519.PublicKeySize:]})
	}
	return signed, nil
}

func (r *reader) loadSignedCheckpoint(attestorEpoch, height uint64) (signed ledger.SignedCheckpoint, _ error) {
	value, err := r.getBytes(checkpointTable.makeKey(attestorEpoch, height))
	if err != nil {
		return signed, err
	}
	if value == nil {
		return signed, r.newRefusal(apierror.NotFound, "no checkpoint of attestor epoch %d is committed at height %d", attestorEpoch, height)
	}
	if signed, err = decodeCheckpoint(r.settings.source.ID, checkpointID{attestorEpoch, height}, value); err != nil {
		return signed, r.database.recordCorruption("checkpoint at height %d: %v", height, err)
	}
	return signed, nil
}
