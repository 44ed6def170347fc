package treehash

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
)

// GroupSize is the number of leaves in a group: an aligned subtree, of which a tree's last may be smaller. It is a power of two.
type GroupSize int

// GetDepth returns the level of the groups' top nodes. The leaves have depth 0.
func (s GroupSize) GetDepth() int { return bits.TrailingZeros(uint(s)) }

// CountGroups returns the number of groups in a tree of leafCount leaves.
func (s GroupSize) CountGroups(leafCount int) int { return (leafCount + int(s) - 1) >> s.GetDepth() }

// PartialTree is a tree of which a prover knows the differences, and the leaves of only the groups that hold Indexes.
type PartialTree struct {
	LeafCount uint32
	// Indexes are those of the leaves to prove. There is at least one, and they are ascending and below LeafCount.
	Indexes []uint32
	// Differences has the XOR of each two siblings, level by level from that of the groups upward. Either one then gives the other,
	// so this takes half the space of the nodes: one hash fewer than the tree has groups.
	Differences []common.Hash
}

// SetDifference sets target to the XOR of left and right.
func SetDifference(target, left, right *common.Hash) {
	binary.LittleEndian.PutUint64(target[:], binary.LittleEndian.Uint64(left[:])^binary.LittleEndian.Uint64(right[:]))
	binary.LittleEndian.PutUint64(target[8:], binary.LittleEndian.Uint64(left[8:])^binary.LittleEndian.Uint64(right[8:]))
	binary.LittleEndian.PutUint64(target[16:], binary.LittleEndian.Uint64(left[16:])^binary.LittleEndian.Uint64(right[16:]))
	binary.LittleEndian.PutUint64(target[24:], binary.LittleEndian.Uint64(left[24:])^binary.LittleEndian.Uint64(right[24:]))
}

// GroupProver builds the multiproofs of many partial trees together. It computes their known nodes one level at a time, so that the
// hashes of different trees share SIMD lanes. A node's sibling is the next known node, or else follows from their difference. Every
// sibling enters its tree's root, so a right root proves the whole multiproof.
//
// The zero value is ready for use. It belongs to one goroutine.
type GroupProver struct {
	// nodes has the known nodes of the current level, by tree and index, and hashes has their values.
	nodes  []knownNode
	hashes []common.Hash
	// pairs has the two children of each node of the next level, or only the left one of those at loneIndexes.
	pairs       [][2]common.Hash
	loneIndexes []int
	// outputOffsets has where each tree's next sibling belongs, and tops the preimage of its root.
	outputOffsets []int
	tops          [][2]common.Hash
}

type knownNode struct {
	treeIndex, index uint32
	// lastIndex is that of the last node of the level.
	lastIndex uint32
	// isProven marks an ancestor of one of Indexes. The multiproof has the siblings of those that are not marked themselves.
	isProven bool
}

// AppendMultiproofs appends the multiproof of each tree, and returns the roots to which they lead, which are valid until the next
// call. leaves concatenates the known ones of trees. It overwrites them.
func (p *GroupProver) AppendMultiproofs(dst []byte, size GroupSize, trees []PartialTree, leaves []common.Hash) (_ []byte, roots []common.Hash) {
	p.nodes, p.hashes, p.outputOffsets, p.tops = p.nodes[:0], leaves, p.outputOffsets[:0], resizeSlice(p.tops, len(trees))
	endOffset := len(dst)
	for i := range trees {
		p.addLeaves(size, uint32(i), &trees[i])
		p.outputOffsets, p.tops[i][1] = append(p.outputOffsets, endOffset), encodeLeafCount(trees[i].LeafCount)
		endOffset += CountSiblings(int(trees[i].LeafCount), trees[i].Indexes) * common.HashLength
	}
	dst, p.pairs = slices.Grow(dst, endOffset-len(dst))[:endOffset], resizeSlice(p.pairs, len(leaves))
	for len(p.nodes) > 0 {
		p.pairNodes(dst, trees)
		hashPairs(p.hashes[:len(p.nodes)], flattenPairs(p.pairs[:len(p.nodes)]))
		for _, index := range p.loneIndexes {
			p.hashes[index] = p.pairs[index][0]
		}
	}
	hashPairs(leaves[:len(trees)], flattenPairs(p.tops))
	return dst, leaves[:len(trees)]
}

func flattenPairs(pairs [][2]common.Hash) []common.Hash {
	return unsafe.Slice((*common.Hash)(unsafe.Pointer(unsafe.SliceData(pairs))), 2*len(pairs))
}

func (p *GroupProver) addLeaves(size GroupSize, treeIndex uint32, tree *PartialTree) {
	var groupStart, groupEnd uint32
	for _, index := range tree.Indexes {
		if index >= groupEnd {
			groupStart = index &^ uint32(size-1)
			groupEnd = min(groupStart+uint32(size), tree.LeafCount)
			for leafIndex := groupStart; leafIndex < groupEnd; leafIndex++ {
				p.nodes = append(p.nodes, knownNode{treeIndex: treeIndex, index: leafIndex, lastIndex: tree.LeafCount - 1})
			}
		}
		p.nodes[len(p.nodes)-int(groupEnd-index)].isProven = true
	}
}

// pairNodes replaces p.nodes with their parents, sets p.pairs to the children of those, and writes the level's siblings to dst.
func (p *GroupProver) pairNodes(dst []byte, trees []PartialTree) {
	nodes, hashes, parentCount := p.nodes, p.hashes, 0
	p.loneIndexes = p.loneIndexes[:0]
	for i := 0; i < len(nodes); i++ {
		current, pair := nodes[i], &p.pairs[parentCount]
		// Indexing by a side avoids a branch that is mispredicted half of the time.
		siblingSide, needsSibling := ^current.index&1, true
		switch {
		case current.lastIndex == 0:
			p.tops[current.treeIndex][0] = hashes[i]
			continue
		case current.index^1 > current.lastIndex:
			pair[0], p.loneIndexes, needsSibling = hashes[i], append(p.loneIndexes, parentCount), false
		case i+1 < len(nodes) && nodes[i+1].treeIndex == current.treeIndex && nodes[i+1].index == current.index^1:
			*pair = [2]common.Hash(hashes[i:])
			i++
			if needsSibling = current.isProven != nodes[i].isProven; nodes[i].isProven {
				siblingSide, current.isProven = 0, true
			}
		default:
			// Each difference of a lower level has made this one narrower by a node.
			differences := trees[current.treeIndex].Differences
			pair[current.index&1] = hashes[i]
			SetDifference(&pair[siblingSide], &hashes[i], &differences[len(differences)-int(current.lastIndex)+int(current.index/2)])
		}
		if needsSibling {
			offset := &p.outputOffsets[current.treeIndex]
			*(*common.Hash)(dst[*offset:]), *offset = pair[siblingSide], *offset+common.HashLength
		}
		current.index, current.lastIndex = current.index/2, current.lastIndex/2
		nodes[parentCount], parentCount = current, parentCount+1
	}
	p.nodes = nodes[:parentCount]
}

// resizeSlice returns length elements of unspecified value, in the memory of buffer if they fit.
func resizeSlice[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
