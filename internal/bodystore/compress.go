package bodystore

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/claim"
)

// MaxBodyBytes is the size limit of a compressed body. The margin covers the framing of incompressible members.
const MaxBodyBytes = claim.MaxMembersSize + 4096

// compressionWindowBytes bounds the memory of the encoder, which keeps one window for each core.
const compressionWindowBytes = 128 << 10

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(compressionWindowBytes), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(claim.MaxMembersSize))
		return decoder
	})
)

// Compress returns the body of packed members, in a new buffer.
func Compress(members []byte) []byte {
	return getEncoder().EncodeAll(members, make([]byte, 0, len(members)/3))
}

// Decompress returns the packed members in a body. It fails if they exceed claim.MaxMembersSize.
func Decompress(body []byte) ([]byte, error) {
	members, err := getDecoder().DecodeAll(body, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress a body: %w", err)
	}
	return members, nil
}
