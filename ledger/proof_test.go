package ledger_test

import (
	"math"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	firstHeight = 100
	headHeight  = 120
)

func newChain() (*ledgertest.Chain, ledger.Checkpoint) {
	chain := ledgertest.NewChain(firstHeight)
	for range headHeight - firstHeight + 1 {
		chain.AddBlock(newEvent(1, 0), newEvent(3, 300), newEvent(0, 23))
	}
	return chain, chain.SignCheckpoint(headHeight).Checkpoint
}

func listHeaders(chain *ledgertest.Chain, fromHeight, throughHeight uint64) []ledger.Header {
	var headers []ledger.Header
	for height := fromHeight; height <= throughHeight; height++ {
		headers = append(headers, chain.Header(height))
	}
	return headers
}

func TestEveryFieldOfAnEventProofIsAuthenticated(t *testing.T) {
	chain, checkpoint := newChain()
	for i, modify := range []func(*ledger.EventProof){
		func(proof *ledger.EventProof) { proof.Event.Height++ },
		func(proof *ledger.EventProof) { proof.Event.TxIndex++ },
		func(proof *ledger.EventProof) { proof.Event.LogIndex-- },
		func(proof *ledger.EventProof) { proof.Event.Contract[19]++ },
		func(proof *ledger.EventProof) { proof.Event.Topics[2][31]++ },
		func(proof *ledger.EventProof) { proof.Event.Topics = append(proof.Event.Topics, common.Hash{}) },
		func(proof *ledger.EventProof) { proof.Event.DataLength++ },
		func(proof *ledger.EventProof) { proof.Event.DataPrefix[255]++ },
		func(proof *ledger.EventProof) { proof.Event.DataRestHash[31]++ },
		func(proof *ledger.EventProof) { proof.EventCount++ },
		func(proof *ledger.EventProof) { proof.EventPath[1][0]++ },
		func(proof *ledger.EventProof) { proof.EventPath = nil },
		func(proof *ledger.EventProof) { proof.Header.SourceID[0]++ },
		func(proof *ledger.EventProof) { proof.Header.Height++ },
		func(proof *ledger.EventProof) { proof.Header.ParentHash[0]++ },
		func(proof *ledger.EventProof) { proof.Header.BlockHash[0]++ },
		func(proof *ledger.EventProof) { proof.Header.Timestamp++ },
		func(proof *ledger.EventProof) { proof.Header.EventsRoot[0]++ },
		func(proof *ledger.EventProof) { proof.Header = ledger.Header{} },
		func(proof *ledger.EventProof) { proof.HeaderPath[0][0]++ },
		func(proof *ledger.EventProof) { proof.HeaderPath = proof.HeaderPath[1:] },
		func(proof *ledger.EventProof) { proof.HeaderPath = append(proof.HeaderPath, common.Hash{}) },
	} {
		proof, err := ledger.EventProofFromProto(chain.ProveEvent(ledger.Position{Height: 110, LogIndex: 1}, headHeight).ToProto())
		require.NoError(t, err)
		require.NoError(t, proof.Verify(chain.Source, checkpoint))
		modify(&proof)
		require.Error(t, proof.Verify(chain.Source, checkpoint), "modification %d", i)
	}
}

func TestZeroCheckpointProvesNothing(t *testing.T) {
	require.Error(t, ledger.Source{}.VerifyHeader(ledger.Checkpoint{}, ledger.Header{}, nil))
	require.Error(t, new(ledger.EventProof).Verify(ledger.Source{}, ledger.Checkpoint{}))
}

func TestHeightsOutsideTheCheckpointAreNotAttested(t *testing.T) {
	chain, _ := newChain()
	for _, heights := range [][2]uint64{{firstHeight - 1, headHeight}, {111, 110}, {110, math.MaxUint64}} {
		_, err := chain.Source.ProveHeader(chain, heights[0], heights[1])
		require.Equal(t, apierror.RangeNotAttested, apierror.ReasonOf(err))
	}
}

func TestCheckpointExtendsOnlyItsOwnHistory(t *testing.T) {
	chain, newer := newChain()
	fork := ledgertest.NewChain(firstHeight)
	for height := uint64(firstHeight); height <= headHeight; height++ {
		fork.AddBlock()
		proof, err := chain.Source.ProveConsistency(chain, height, headHeight)
		require.NoError(t, err)
		require.NoError(t, chain.Source.VerifyConsistency(chain.SignCheckpoint(height).Checkpoint, newer, proof))
		err = chain.Source.VerifyConsistency(fork.SignCheckpoint(height).Checkpoint, newer, proof)
		require.Equal(t, apierror.CheckpointMismatch, apierror.ReasonOf(err))
	}
}

func TestEveryHeaderRangeVerifiesUnderEveryCheckpoint(t *testing.T) {
	chain, _ := newChain()
	for checkpointHeight := uint64(firstHeight); checkpointHeight <= headHeight; checkpointHeight++ {
		checkpoint := chain.SignCheckpoint(checkpointHeight).Checkpoint
		require.Equal(t, chain.Header(checkpointHeight).Hash(), checkpoint.HeaderHash)
		for fromHeight := uint64(firstHeight); fromHeight <= checkpointHeight; fromHeight++ {
			for throughHeight := fromHeight; throughHeight <= checkpointHeight; throughHeight++ {
				expected := listHeaders(chain, fromHeight, throughHeight)
				chunk, err := chain.Source.BuildHeaderChunk(chain, expected, checkpointHeight)
				require.NoError(t, err)
				headers, err := chain.Source.VerifyHeaderChunk(checkpoint, chunk)
				require.NoError(t, err)
				require.Equal(t, expected, headers)
			}
		}
	}
}

func TestHeaderChunkHasOneEncoding(t *testing.T) {
	chain, checkpoint := newChain()
	chunk, err := chain.Source.BuildHeaderChunk(chain, listHeaders(chain, 103, 109), headHeight)
	require.NoError(t, err)
	variants := [][]byte{slices.Concat(chunk, []byte{0}), slices.Concat(chunk, make([]byte, 32))}
	for offset := range chunk {
		modified := slices.Clone(chunk)
		modified[offset] ^= 1
		variants = append(variants, modified, chunk[:offset])
	}
	for i, variant := range variants {
		_, err := chain.Source.VerifyHeaderChunk(checkpoint, variant)
		require.Error(t, err, "variant %d", i)
	}
}

func TestHeaderChunkNeedsLinkedHeaders(t *testing.T) {
	chain, _ := newChain()
	_, err := chain.Source.BuildHeaderChunk(chain, []ledger.Header{chain.Header(101), chain.Header(103)}, headHeight)
	require.ErrorContains(t, err, "header 103 is not the child of header 101")
}

func FuzzVerifyHeaderChunk(f *testing.F) {
	chain, checkpoint := newChain()
	chunk, err := chain.Source.BuildHeaderChunk(chain, listHeaders(chain, 103, 105), headHeight)
	require.NoError(f, err)
	f.Add(chunk)
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if headers, err := chain.Source.VerifyHeaderChunk(checkpoint, chunk); err == nil {
			require.Equal(t, listHeaders(chain, headers[0].Height, headers[len(headers)-1].Height), headers)
		}
	})
}

func FuzzVerifyEventProof(f *testing.F) {
	chain, checkpoint := newChain()
	encoded, err := proto.Marshal(chain.ProveEvent(ledger.Position{Height: 110, LogIndex: 1}, headHeight).ToProto())
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message bcrv1.EventProof
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if proof, err := ledger.EventProofFromProto(&message); err == nil && proof.Verify(chain.Source, checkpoint) == nil {
			require.Equal(t, chain.ProveEvent(proof.Event.Position, headHeight), &proof)
		}
	})
}
