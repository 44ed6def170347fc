// Package checkpointtable stores the committed checkpoints with their attestations.
package checkpointtable

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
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

// ID identifies a checkpoint. The table is in the order of these fields.
type ID struct{ AttestorEpoch, Height uint64 }

// MakeKey returns the key of the checkpoint with id.
func (id ID) MakeKey() []byte { return keyspace.CheckpointTable.MakeKey(id.AttestorEpoch, id.Height) }

// Encode returns the value that an entry of rulesVersion stores for a verified checkpoint.
func Encode(signed ledger.SignedCheckpoint, rulesVersion uint32) []byte {
	if rulesVersion < 2 {
		return keyspace.AppendMessage(nil, signed.ToProto())
	}
	packed := slices.Concat([]byte{packedMarker}, signed.HeaderHash[:], signed.HeadersRoot[:])
	for _, attestation := range signed.Attestations {
		packed = append(append(packed, attestation.PublicKey...), attestation.Signature...)
	}
	return packed
}

// decodeCheckpoint returns a checkpoint that shares the memory of value.
func decodeCheckpoint(sourceID common.Hash, id ID, value []byte) (ledger.SignedCheckpoint, error) {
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
		SourceID: sourceID, AttestorEpoch: id.AttestorEpoch, Height: id.Height,
		HeaderHash: common.Hash(packed), HeadersRoot: common.Hash(packed[common.HashLength:]),
	}}
	for encoded := range slices.Chunk(packed[packedHashesSize:], packedAttestationSize) {
		signed.Attestations = append(signed.Attestations,
			ledger.Attestation{PublicKey: encoded[:ed25519.PublicKeySize], Signature: encoded[ed25519.PublicKeySize:]})
	}
	return signed, nil
}

// Load returns the checkpoint with id, or nil.
func Load(tables *keyspace.Reader, sourceID common.Hash, id ID) (*ledger.SignedCheckpoint, error) {
	value, err := tables.GetBytes(id.MakeKey())
	if value == nil || err != nil {
		return nil, err
	}
	signed, err := decodeCheckpoint(sourceID, id, value)
	if err != nil {
		return nil, tables.RecordCorruption("checkpoint at height %d: %v", id.Height, err)
	}
	return &signed, nil
}

// FindLastThrough returns the last checkpoint that does not follow limit, or nil.
func FindLastThrough(tables *keyspace.Reader, limit ID) (*ID, error) {
	return findBefore(tables, append(limit.MakeKey(), 0))
}

// FindLastBefore returns the last checkpoint that precedes end, or nil.
func FindLastBefore(tables *keyspace.Reader, end ID) (*ID, error) {
	return findBefore(tables, end.MakeKey())
}

func findBefore(tables *keyspace.Reader, upper []byte) (*ID, error) {
	key, err := tables.FindKeyBefore(keyspace.CheckpointTable, upper)
	if key == nil {
		return nil, err
	}
	return &ID{keyspace.ReadNumber(key[1:], 0), keyspace.ReadNumber(key[1:], 1)}, nil
}
