package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordPrefix starts the preimage of an RFC 6962 leaf.
const recordPrefix = 0x00

// MaxClockSkewSeconds is how far a block's timestamp may be ahead of a clock before the block counts as dated in the future.
const MaxClockSkewSeconds = 60

// GetMaxTimestamp returns the latest block timestamp that is not in the future at nowTimestamp. Both are Unix seconds.
func GetMaxTimestamp(nowTimestamp uint64) uint64 {
	return min(nowTimestamp, math.MaxUint64-MaxClockSkewSeconds) + MaxClockSkewSeconds
}

// CheckNotInFuture returns an error if timestamp, which is that of the block at height, is in the future at now.
func CheckNotInFuture(height, timestamp uint64, now time.Time) error {
	if timestamp > GetMaxTimestamp(uint64(now.Unix())) {
		return apierror.New(apierror.FailedPrecondition,
			"block %d is dated in the future: its timestamp %d is over %d s ahead of the clock", height, timestamp, MaxClockSkewSeconds)
	}
	return nil
}

// Header commits to one block. ParentHash and BlockHash are the source chain's hashes.
type Header struct {
	SourceID   common.Hash
	Height     uint64
	ParentHash common.Hash
	BlockHash  common.Hash
	Timestamp  uint64
	EventsRoot common.Hash
}

// Hash returns the header's hash, which is also its RFC 6962 record hash in the header log.
func (h Header) Hash() common.Hash {
	preimage := append(make([]byte, 0, 1+4*common.HashLength+2*8), recordPrefix)
	preimage = append(preimage, h.SourceID[:]...)
	preimage = binary.BigEndian.AppendUint64(preimage, h.Height)
	preimage = append(preimage, h.ParentHash[:]...)
	return sha256.Sum256(h.appendChunkEntry(preimage))
}

// appendChunkEntry appends the fields that the previous header does not determine.
func (h Header) appendChunkEntry(dst []byte) []byte {
	dst = append(dst, h.BlockHash[:]...)
	dst = binary.BigEndian.AppendUint64(dst, h.Timestamp)
	return append(dst, h.EventsRoot[:]...)
}

// ToProto returns the API form of h.
func (h Header) ToProto() *bcrv1.Header {
	return &bcrv1.Header{
		SourceId:   h.SourceID.Hex(),
		Height:     h.Height,
		ParentHash: h.ParentHash.Hex(),
		BlockHash:  h.BlockHash.Hex(),
		Timestamp:  h.Timestamp,
		EventsRoot: h.EventsRoot.Hex(),
	}
}

// HeaderFromProto is the inverse of Header.ToProto.
func HeaderFromProto(message *bcrv1.Header) (Header, error) {
	var parser hexfield.FieldParser
	header := Header{
		SourceID:   parser.ParseHash("header.source_id", message.GetSourceId()),
		Height:     message.GetHeight(),
		ParentHash: parser.ParseHash("header.parent_hash", message.GetParentHash()),
		BlockHash:  parser.ParseHash("header.block_hash", message.GetBlockHash()),
		Timestamp:  message.GetTimestamp(),
		EventsRoot: parser.ParseHash("header.events_root", message.GetEventsRoot()),
	}
	return header, parser.Err()
}
