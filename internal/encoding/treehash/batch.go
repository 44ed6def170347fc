package treehash

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Batch recomputes the roots of many multiproofs together. The zero value is empty. It belongs to one goroutine.
type Batch struct{ forest forest }

var errTruncated = errors.New("the proof has too few hashes")

// Add schedules the tree of leafCount leaves that has leaves[i] at indexes[i]. It consumes the multiproof at the start of proof, which it
// reads until ComputeRoots or Reset returns, and returns the bytes after it. After an error, ComputeRoots still returns the roots of the other trees.
func (b *Batch) Add(leafCount uint32, indexes []uint32, leaves []common.Hash, proof []byte) ([]byte, error) {
	if len(indexes) == 0 || len(indexes) != len(leaves) {
		return nil, fmt.Errorf("the proof has %d indexes and %d leaves", len(indexes), len(leaves))
	}
	for i, index := range indexes {
		if index >= leafCount {
			return nil, fmt.Errorf("leaf index %d is not below the leaf count %d", index, leafCount)
		}
		if i > 0 && index <= indexes[i-1] {
			return nil, fmt.Errorf("leaf index %d follows leaf index %d", index, indexes[i-1])
		}
	}
	proofSize := CountSiblings(leafCount, indexes) * common.HashLength
	if len(proof) < proofSize {
		return nil, errTruncated
	}
	if proofSize > 0 {
		PrefetchBytes(&proof[0], proofSize) // ComputeRoots reads the proofs by level, which the processor does not predict.
	}
	treeIndex := b.forest.addTree(leafCount, proof[:proofSize], nil)
	for i, index := range indexes {
		b.forest.nodes = append(b.forest.nodes, knownNode{treeIndex: treeIndex, index: index, lastIndex: leafCount - 1, isProven: true})
		b.forest.hashes = append(b.forest.hashes, leaves[i])
	}
	return proof[proofSize:], nil
}

// ComputeRoots returns the root of each added tree, in order, and empties the batch. The result is valid until the next call of Add.
func (b *Batch) ComputeRoots() []common.Hash { return b.forest.computeRoots(false) }

// Reset empties the batch and drops its references to proofs.
func (b *Batch) Reset() { b.forest.removeTrees() }
