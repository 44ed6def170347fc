package certificate

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

func TestHashMessagesEqualsKeccak256(t *testing.T) {
	for size := 0; size <= 3*rateBytes; size += wordBytes {
		buildMessage := func(index int) []byte { return bytes.Repeat(crypto.Keccak256([]byte{byte(index)}), rateBytes)[:size] }
		digests := make([]common.Hash, 2*laneCount+1)
		hashMessages(digests, func(dst []byte, index int) []byte { return append(dst, buildMessage(index)...) })
		for i, digest := range digests {
			require.Equal(t, crypto.Keccak256Hash(buildMessage(i)), digest, "message %d of %d bytes", i, size)
		}
	}
}

func TestHashMessagesCoversEveryChunk(t *testing.T) {
	digests := make([]common.Hash, 3*minChunkSize+1)
	appendIndex := func(dst []byte, index int) []byte { return binary.BigEndian.AppendUint64(dst, uint64(index)) }
	hashMessages(digests, appendIndex)
	for i, digest := range digests {
		require.Equal(t, crypto.Keccak256Hash(appendIndex(nil, i)), digest)
	}
}

func BenchmarkBookTree(b *testing.B) {
	verdicts := make([]Verdict, 2048)
	for b.Loop() {
		NewBookTree(verdicts)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(verdicts)), "ns/leaf")
}
