package migration

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
)

var getZstdDecoder = sync.OnceValue(func() *zstd.Decoder {
	// The constructor fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(bodycodec.MaxMembersSize))
	return decoder
})

// DecompressZstdBody returns the packed members in a body that v0.1.0 wrote. No such body starts with bodycodec.BodyFormat.
func DecompressZstdBody(body []byte) (members []byte, _ error) {
	return getZstdDecoder().DecodeAll(body, nil)
}
