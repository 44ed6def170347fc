package treehash

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

// forest computes the roots of many trees from some of their leaves. It advances all trees one level at a time, so that their hashes
// share SIMD lanes. A node's sibling is the next known node, or else follows from its tree's differences or multiproof. Every sibling
// enters the root, so a right root proves the whole multiproof.
//
// Nothing that it writes for a node is a pointer, which would cost a write barrier during a garbage collection.
type forest struct {
	trees []forestTree
	// nodes has the known nodes of the current level, by tree and index, and hashes has their values.
	nodes  []knownNode
	hashes []common.Hash
	// pairs has the two children of each node of the next level, or only the left one of those at loneIndexes.
	pairs       [][2]common.Hash
	loneIndexes []int
	// tops has the preimage of each root.
	tops [][2]common.Hash
}

type forestTree struct {
	// multiproof has exactly the tree's siblings, of which the first siblingCount have been read or written.
	multiproof   []common.Hash
	siblingCount int
	differences  []common.Hash
}

type knownNode struct {
	treeIndex, index uint32
	// lastIndex is that of the last node of the level.
	lastIndex uint32
	// isProven marks an ancestor of a leaf to prove. The multiproof has the siblings of those that are not marked themselves.
	isProven bool
}

// addTree returns the index of a new tree, whose known leaves the caller appends to f.nodes and f.hashes.
func (f *forest) addTree(leafCount uint32, multiproof []byte, differences []common.Hash) uint32 {
	siblings := unsafe.Slice((*common.Hash)(unsafe.Pointer(unsafe.SliceData(multiproof))), len(multiproof)/common.HashLength)
	f.trees, f.tops = append(f.trees, forestTree{multiproof: siblings, differences: differences}), append(f.tops, [2]common.Hash{1: encodeLeafCount(leafCount)})
	return uint32(len(f.trees) - 1)
}

// computeRoots overwrites f.hashes with the root of each tree, and empties f. With isProving it writes the multiproofs, and
// otherwise it reads them.
func (f *forest) computeRoots(isProving bool) []common.Hash {
	f.pairs = slices.Grow(f.pairs[:0], len(f.nodes))[:len(f.nodes)]
	for len(f.nodes) > 0 {
		f.pairNodes(isProving)
		hashPairs(f.hashes[:len(f.nodes)], flattenPairs(f.pairs[:len(f.nodes)]))
		for _, index := range f.loneIndexes {
			f.hashes[index] = f.pairs[index][0]
		}
	}
	roots := f.hashes[:len(f.trees)]
	hashPairs(roots, flattenPairs(f.tops))
	f.removeTrees()
	return roots
}

func (f *forest) removeTrees() {
	clear(f.trees)
	f.trees, f.nodes, f.hashes, f.tops = f.trees[:0], f.nodes[:0], f.hashes[:0], f.tops[:0]
}

func flattenPairs(pairs [][2]common.Hash) []common.Hash {
	return unsafe.Slice((*common.Hash)(unsafe.Pointer(unsafe.SliceData(pairs))), 2*len(pairs))
}

// pairNodes replaces f.nodes with their parents, and sets f.pairs to the children of those.
func (f *forest) pairNodes(isProving bool) {
	nodes, trees, parentCount := f.nodes, f.trees, 0
	hashes, pairs := f.hashes[:len(nodes)], f.pairs[:len(nodes)]
	f.loneIndexes = f.loneIndexes[:0]
	for i := 0; i < len(nodes); i++ {
		current, pair := nodes[i], &pairs[parentCount]
		// Indexing by a side avoids a branch that is mispredicted half of the time.
		tree, side := &trees[current.treeIndex], current.index&1
		pair[side] = hashes[i]
		switch {
		case current.index^1 > current.lastIndex:
			if current.lastIndex == 0 {
				f.tops[current.treeIndex][0] = hashes[i]
				continue
			}
			f.loneIndexes = append(f.loneIndexes, parentCount)
		case i+1 < len(nodes) && (nodes[i+1].treeIndex^current.treeIndex)|(nodes[i+1].index^current.index^1) == 0:
			i++
			if pair[1] = hashes[i]; current.isProven != nodes[i].isProven {
				unprovenSide := 0
				if current.isProven {
					unprovenSide = 1
				}
				tree.multiproof[tree.siblingCount], current.isProven = pair[unprovenSide], true
				tree.siblingCount++
			}
		case isProving:
			// Each difference of a lower level has made this one narrower by a node.
			sibling := loadWords(&hashes[i]).xor(loadWords(&tree.differences[len(tree.differences)-int(current.lastIndex)+int(current.index/2)]))
			sibling.storeTo(&pair[side^1])
			sibling.storeTo(&tree.multiproof[tree.siblingCount])
			tree.siblingCount++
		default:
			pair[side^1] = tree.multiproof[tree.siblingCount]
			tree.siblingCount++
		}
		current.index, current.lastIndex = current.index/2, current.lastIndex/2
		nodes[parentCount], parentCount = current, parentCount+1
	}
	f.nodes = nodes[:parentCount]
}

// hashWords is a hash in registers.
type hashWords struct{ w0, w1, w2, w3 uint64 }

func loadWords(hash *common.Hash) hashWords {
	order := binary.LittleEndian
	return hashWords{order.Uint64(hash[:]), order.Uint64(hash[8:]), order.Uint64(hash[16:]), order.Uint64(hash[24:])}
}

func (w hashWords) xor(other hashWords) hashWords {
	return hashWords{w.w0 ^ other.w0, w.w1 ^ other.w1, w.w2 ^ other.w2, w.w3 ^ other.w3}
}

func (w hashWords) storeTo(hash *common.Hash) {
	order := binary.LittleEndian
	order.PutUint64(hash[:], w.w0)
	order.PutUint64(hash[8:], w.w1)
	order.PutUint64(hash[16:], w.w2)
	order.PutUint64(hash[24:], w.w3)
}

// SetDifference sets target to the XOR of left and right.
func SetDifference(target, left, right *common.Hash) {
	loadWords(left).xor(loadWords(right)).storeTo(target)
}
