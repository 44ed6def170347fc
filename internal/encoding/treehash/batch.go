package treehash

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
)

// Batch recomputes the roots of many multiproofs together. Add only schedules hashes; ComputeRoots runs
// them one level at a time across all trees, so that independent hashes share the CPU's pipelines.
//
// The zero value is empty. A Batch belongs to one goroutine.
type Batch struct {
	levels [MaxDepth][]step
	// tops has one entry per tree: its top node, with the leaf count as index.
	tops   []node
	known  []node
	buffer []common.Hash
	// prefetched keeps the reads that load the proofs into the cache in address order. ComputeRoots reads them by level.
	prefetched byte
}

// step is one scheduled inner node.
type step struct {
	left, right, parent *common.Hash
}

type node struct {
	hash  *common.Hash
	index uint32
}

var errTruncated = errors.New("the proof has too few hashes")

// Add schedules the tree of leafCount leaves that has leaves[i] at indexes[i]. It consumes the multiproof
// at the start of proof and returns the bytes after it. The batch owns leaves, and reads proof, until
// ComputeRoots or Reset returns. After an error, ComputeRoots still returns the roots of the other trees.
func (b *Batch) Add(leafCount uint32, indexes []uint32, leaves []common.Hash, proof []byte) ([]byte, error) {
	known, err := b.loadLeaves(leafCount, indexes, leaves)
	if err != nil {
		return nil, err
	}
	for depth, lastIndex := 0, leafCount-1; lastIndex > 0; depth, lastIndex = depth+1, lastIndex/2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			// A parent overwrites its first known child.
			current := known[i]
			parents = append(parents, node{current.hash, current.index / 2})
			var sibling *common.Hash
			switch {
			case current.index^1 > lastIndex:
				continue
			case i+1 < len(known) && known[i+1].index == current.index^1:
				i++
				sibling = known[i].hash
			case len(proof) < common.HashLength:
				return nil, errTruncated
			default:
				sibling, proof = (*common.Hash)(proof), proof[common.HashLength:]
				b.prefetched += sibling[0]
			}
			// Indexing by the low bit avoids a branch that is mispredicted half of the time.
			children := [2]*common.Hash{current.hash, sibling}
			side := current.index & 1
			b.levels[depth] = append(b.levels[depth], step{children[side], children[side^1], current.hash})
		}
		known = parents
	}
	b.tops = append(b.tops, node{known[0].hash, leafCount})
	return proof, nil
}

func (b *Batch) loadLeaves(leafCount uint32, indexes []uint32, leaves []common.Hash) ([]node, error) {
	if len(indexes) == 0 || len(indexes) != len(leaves) {
		return nil, fmt.Errorf("the proof has %d indexes and %d leaves", len(indexes), len(leaves))
	}
	b.known = b.known[:0]
	for i, index := range indexes {
		if index >= leafCount {
			return nil, fmt.Errorf("leaf index %d is not below the leaf count %d", index, leafCount)
		}
		if i > 0 && index <= indexes[i-1] {
			return nil, fmt.Errorf("leaf index %d follows leaf index %d", index, indexes[i-1])
		}
		b.known = append(b.known, node{&leaves[i], index})
	}
	return b.known, nil
}

// ComputeRoots returns the root of each added tree, in order, and empties the batch. The result is valid
// until the next call.
func (b *Batch) ComputeRoots() []common.Hash {
	if len(b.tops) == 0 {
		return nil
	}
	defer b.Reset()
	for _, steps := range b.levels[:] {
		if len(steps) == 0 {
			continue
		}
		pairs := b.reservePairs(len(steps))
		for i, step := range steps {
			pair := (*[2]common.Hash)(pairs[2*i:])
			pair[0] = *step.left
			pair[1] = *step.right
		}
		hashPairs(pairs[:len(steps)], pairs)
		for i, step := range steps {
			*step.parent = pairs[i]
		}
	}
	pairs := b.reservePairs(len(b.tops))
	for i, top := range b.tops {
		pairs[2*i], pairs[2*i+1] = *top.hash, encodeLeafCount(top.index)
	}
	roots := pairs[:len(b.tops)]
	hashPairs(roots, pairs)
	return roots
}

func (b *Batch) reservePairs(pairCount int) []common.Hash {
	b.buffer = resizeSlice(b.buffer, 2*pairCount)
	return b.buffer
}

// Reset empties the batch and drops its references to proofs.
func (b *Batch) Reset() {
	for depth, steps := range b.levels[:] {
		if len(steps) > 0 {
			clear(steps)
			b.levels[depth] = steps[:0]
		}
	}
	b.tops = b.tops[:0]
}
