package claim

import (
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const watermarkFields = "address watcher,bytes32 registryId,uint64 registryEpoch,uint64 commitIndex"

var (
	watermarkType       = eip712.NewType("Watermark", watermarkFields)
	seriesWatermarkType = eip712.NewType("SeriesWatermark", watermarkFields)
)

// Watermark is a designated watcher's statement that every claim sealed at or before CommitIndex is complete
// or settled.
type Watermark struct {
	Watcher       common.Address
	RegistryID    common.Hash
	RegistryEpoch uint64
	CommitIndex   uint64
	// SeriesOnly restricts the statement to series claims.
	SeriesOnly bool
}

func (w *Watermark) getType() *eip712.Type {
	if w.SeriesOnly {
		return seriesWatermarkType
	}
	return watermarkType
}

func (w *Watermark) encodeWords() []common.Hash {
	return []common.Hash{eip712.EncodeAddress(w.Watcher), w.RegistryID, eip712.EncodeUint(w.RegistryEpoch), eip712.EncodeUint(w.CommitIndex)}
}

// ID returns the watermark's EIP-712 digest.
func (w *Watermark) ID() common.Hash { return w.getType().ComputeDigest(w.encodeWords()) }

// TypedDataJSON returns the watermark as the argument of eth_signTypedData_v4.
func (w *Watermark) TypedDataJSON() string { return w.getType().FormatJSON(w.encodeWords()) }

// Sign signs the watermark with the key of w.Watcher.
func (w *Watermark) Sign(key *ecdsa.PrivateKey) (Signature, error) { return signDigest(w.ID(), key) }

// VerifySignature checks that w.Watcher signed the watermark.
func (w *Watermark) VerifySignature(signature Signature) error {
	return signature.VerifySigner(w.ID(), w.Watcher)
}

// ToProto returns the API form of w.
func (w *Watermark) ToProto() *bcrv1.Watermark {
	return &bcrv1.Watermark{
		Watcher:       hexfield.FormatAddress(w.Watcher),
		RegistryId:    w.RegistryID.Hex(),
		RegistryEpoch: w.RegistryEpoch,
		CommitIndex:   w.CommitIndex,
		SeriesOnly:    w.SeriesOnly,
	}
}

// WatermarkFromProto is the inverse of Watermark.ToProto.
func WatermarkFromProto(message *bcrv1.Watermark) (Watermark, error) {
	var parser hexfield.FieldParser
	watermark := Watermark{
		Watcher:       parser.ParseAddress("watermark.watcher", message.GetWatcher()),
		RegistryID:    parser.ParseHash("watermark.registry_id", message.GetRegistryId()),
		RegistryEpoch: message.GetRegistryEpoch(),
		CommitIndex:   message.GetCommitIndex(),
		SeriesOnly:    message.GetSeriesOnly(),
	}
	return watermark, parser.Err()
}
