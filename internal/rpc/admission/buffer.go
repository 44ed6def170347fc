package admission

import (
	"math/bits"
	"sync"
)

const minBufferBytes = 4 << 10

// bufferPools[i] holds buffers of 1<<i bytes. Uploads are most of a replica's traffic, so recycling their
// buffers keeps them from driving the garbage collector.
var bufferPools [bits.UintSize]sync.Pool

// roundBufferSize returns the size of the smallest buffer that holds byteCount bytes.
func roundBufferSize(byteCount int) int {
	return 1 << bits.Len(uint(max(byteCount, minBufferBytes)-1))
}

// getBuffer returns a buffer with arbitrary content. size must be a result of roundBufferSize.
func getBuffer(size int) *[]byte {
	if buffer, ok := bufferPools[bits.TrailingZeros(uint(size))].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, size))
}

func putBuffer(buffer *[]byte) {
	bufferPools[bits.TrailingZeros(uint(len(*buffer)))].Put(buffer)
}
