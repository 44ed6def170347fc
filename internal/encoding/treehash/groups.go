package treehash

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// GroupSize is the number of leaves in a group: an aligned subtree, of which a tree's last may be smaller. It is a power of two.
type GroupSize int

// GetDepth returns the level of the groups' top nodes. The leaves have depth 0.
func (s GroupSize) GetDepth() int { return bits.TrailingZeros(uint(s)) }

// CountGroups returns the number of groups in a tree of leafCount leaves.
func (s GroupSize) CountGroups(leafCount int) int { return (leafCount + int(s) - 1) >> s.GetDepth() }

// CountUpperNodes returns the length of PartialTree.UpperNodes.
func (s GroupSize) CountUpperNodes(leafCount int) (nodeCount int) {
	for width := s.CountGroups(leafCount); width > 1; width = (width + 1) / 2 {
		nodeCount += width
	}
	return nodeCount
}

// PartialTree is a tree of which a prover knows the upper nodes, and the leaves of only the groups that hold Indexes.
type PartialTree struct {
	LeafCount uint32
	// Indexes are those of the leaves to prove. There is at least one, and they are ascending and below LeafCount.
	Indexes []uint32
	// UpperNodes concatenates the levels from that of the groups upward, without the top node.
	UpperNodes []common.Hash
}

// SumPath returns a checksum of the upper nodes in the path of a group, in the tree of groupCount groups.
func SumPath(upperNodes []common.Hash, groupCount, groupIndex int) (sum uint64) {
	for width := groupCount; width > 1; width, groupIndex = (width+1)/2, groupIndex/2 {
		// The last node of an odd level has no sibling. Adding the node itself saves a branch.
		sum, upperNodes = AddToSum(sum, &upperNodes[min(groupIndex^1, width-1)]), upperNodes[width:]
	}
	return sum
}

// AddToSum extends a checksum, which detects accidental corruption only. Its high bits are the best. It is a stored format.
func AddToSum(sum uint64, node *common.Hash) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	return (sum + binary.LittleEndian.Uint64(node[:]) + bits.RotateLeft64(binary.LittleEndian.Uint64(node[8:]), 16) +
		bits.RotateLeft64(binary.LittleEndian.Uint64(node[16:]), 32) + bits.RotateLeft64(binary.LittleEndian.Uint64(node[24:]), 48)) * multiplier
}

// GroupProver builds the multiproofs of many partial trees together, so that independent hashes overlap.
// The zero value is ready for use. It belongs to one goroutine.
type GroupProver struct {
	// groupIndexes and widths have an element for each group with known leaves: its index in its tree, and its leaf count.
	groupIndexes []uint32
	widths       []int
	// groupEnds has the end of each tree's elements of those.
	groupEnds []int
	// levels[depth] concatenates that level of those groups, each padded to the width of a whole group.
	levels [MaxDepth][]common.Hash
}

// AppendMultiproofs appends the multiproof of each tree, and returns the top node of each group with known leaves, which are valid
// until the next call. leaves concatenates the known ones of trees.
func (p *GroupProver) AppendMultiproofs(dst []byte, size GroupSize, trees []PartialTree, leaves []common.Hash) (_ []byte, groupTops []common.Hash) {
	p.listGroups(size, trees)
	p.buildLevels(size, leaves)
	firstGroup := 0
	for i, groupEnd := range p.groupEnds {
		if len(trees[i].Indexes) == 1 {
			dst = p.appendPath(dst, size, &trees[i], firstGroup)
		} else {
			dst = p.appendMultiproof(dst, size, &trees[i], firstGroup, groupEnd)
		}
		firstGroup = groupEnd
	}
	return dst, p.levels[size.GetDepth()]
}

func (p *GroupProver) listGroups(size GroupSize, trees []PartialTree) {
	p.groupIndexes, p.widths, p.groupEnds = p.groupIndexes[:0], p.widths[:0], p.groupEnds[:0]
	depth := size.GetDepth()
	for _, tree := range trees {
		for i, index := range tree.Indexes {
			if group := index >> depth; i == 0 || group != tree.Indexes[i-1]>>depth {
				p.groupIndexes, p.widths = append(p.groupIndexes, group), append(p.widths, min(int(size), int(tree.LeafCount-group<<depth)))
			}
		}
		p.groupEnds = append(p.groupEnds, len(p.widths))
	}
}

// buildLevels overwrites p.widths.
func (p *GroupProver) buildLevels(size GroupSize, leaves []common.Hash) {
	stride := int(size)
	p.levels[0] = resizeSlice(p.levels[0], len(p.widths)*stride)
	for i, width := range p.widths {
		leaves = leaves[copy(p.levels[0][i*stride:], leaves[:width]):]
	}
	for depth := 0; stride > 1; depth, stride = depth+1, stride/2 {
		children := p.levels[depth]
		parents := resizeSlice(p.levels[depth+1], len(children)/2)
		hashPairs(parents, children)
		for i, width := range p.widths {
			if last := i*stride + width - 1; width%2 == 1 {
				parents[last/2] = children[last]
			}
			p.widths[i] = (width + 1) / 2
		}
		p.levels[depth+1] = parents
	}
}

// appendPath is appendMultiproof for one index, which most trees have.
func (p *GroupProver) appendPath(dst []byte, size GroupSize, tree *PartialTree, group int) []byte {
	index, width, upperNodes := int(tree.Indexes[0]), int(tree.LeafCount), tree.UpperNodes
	for depth, stride := 0, int(size); stride > 1; depth, stride, index, width = depth+1, stride/2, index/2, (width+1)/2 {
		if index^1 < width {
			dst = appendNode(dst, &p.levels[depth][group*stride|(index^1)&(stride-1)])
		}
	}
	for ; width > 1; upperNodes, index, width = upperNodes[width:], index/2, (width+1)/2 {
		if index^1 < width {
			dst = appendNode(dst, &upperNodes[index^1])
		}
	}
	return dst
}

// appendNode copies without the call that append would make.
func appendNode(dst []byte, node *common.Hash) []byte {
	dst = slices.Grow(dst, common.HashLength)[:len(dst)+common.HashLength]
	copied := *node
	*(*common.Hash)(dst[len(dst)-common.HashLength:]) = copied
	return dst
}

// appendMultiproof appends the multiproof of tree, which has the known groups from firstGroup to groupEnd.
func (p *GroupProver) appendMultiproof(dst []byte, size GroupSize, tree *PartialTree, firstGroup, groupEnd int) []byte {
	groupDepth, groupIndexes := size.GetDepth(), p.groupIndexes[firstGroup:groupEnd]
	level, levelDepth, levelWidth := tree.UpperNodes, groupDepth, size.CountGroups(int(tree.LeafCount))
	VisitSiblings(int(tree.LeafCount), tree.Indexes, func(depth, index int) {
		if shift := groupDepth - depth; shift > 0 {
			group, _ := slices.BinarySearch(groupIndexes, uint32(index>>shift))
			dst = appendNode(dst, &p.levels[depth][(firstGroup+group)<<shift|index&(1<<shift-1)])
			return
		}
		for ; levelDepth < depth; levelDepth++ {
			level, levelWidth = level[levelWidth:], (levelWidth+1)/2
		}
		dst = appendNode(dst, &level[index])
	})
	return dst
}

// resizeSlice returns length elements of unspecified value, in the memory of buffer if they fit.
func resizeSlice[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
