package treehash

import (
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

// GroupProver builds the multiproofs of many partial trees together, so that independent hashes and cache misses overlap.
// The zero value is ready for use. It belongs to one goroutine.
type GroupProver struct {
	// groupIndexes and widths have an element for each group with known leaves: its index in its tree, and its leaf count.
	groupIndexes []uint32
	widths       []int
	// levels[depth] concatenates that level of those groups, each padded to the width of a whole group.
	levels   [MaxDepth][]common.Hash
	siblings []*common.Hash
	extents  []treeExtent
	verifier Batch
}

// treeExtent is where one tree's elements of GroupProver end. upperStart is the index of its first sibling from UpperNodes.
type treeExtent struct{ groupEnd, upperStart int }

// AppendMultiproofs appends the multiproof of each tree, and returns the roots to which they lead, which are valid until the next
// call. leaves concatenates the known ones of trees. A root authenticates its tree's leaves, leaf count and multiproof.
func (p *GroupProver) AppendMultiproofs(dst []byte, size GroupSize, trees []PartialTree, leaves []common.Hash) (_ []byte, roots []common.Hash, _ error) {
	p.listGroups(size, trees)
	p.buildLevels(size, leaves)
	p.siblings = p.siblings[:0]
	firstGroup := 0
	for i := range trees {
		p.extents[i].upperStart = p.addSiblings(size, &trees[i], firstGroup, p.extents[i].groupEnd)
		firstGroup = p.extents[i].groupEnd
	}
	// The copies have a loop of their own, so that their cache misses overlap.
	start := len(dst)
	dst = slices.Grow(dst, len(p.siblings)*common.HashLength)[:start+len(p.siblings)*common.HashLength]
	for i, sibling := range p.siblings {
		*(*common.Hash)(dst[start+i*common.HashLength:]) = *sibling
	}
	clear(p.siblings)

	p.verifier.Reset()
	tops, firstGroup := p.levels[size.GetDepth()], 0
	for i, extent := range p.extents {
		groupCount := uint32(size.CountGroups(int(trees[i].LeafCount)))
		upperProof := dst[start+extent.upperStart*common.HashLength:]
		if _, err := p.verifier.Add(groupCount, p.groupIndexes[firstGroup:extent.groupEnd], tops[firstGroup:extent.groupEnd], upperProof); err != nil {
			return nil, nil, err
		}
		p.verifier.tops[i].index, firstGroup = trees[i].LeafCount, extent.groupEnd
	}
	return dst, p.verifier.ComputeRoots(), nil
}

func (p *GroupProver) listGroups(size GroupSize, trees []PartialTree) {
	p.groupIndexes, p.widths, p.extents = p.groupIndexes[:0], p.widths[:0], p.extents[:0]
	depth := size.GetDepth()
	for _, tree := range trees {
		for i, index := range tree.Indexes {
			if group := index >> depth; i == 0 || group != tree.Indexes[i-1]>>depth {
				p.groupIndexes, p.widths = append(p.groupIndexes, group), append(p.widths, min(int(size), int(tree.LeafCount-group<<depth)))
			}
		}
		p.extents = append(p.extents, treeExtent{groupEnd: len(p.widths)})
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

// addSiblings adds the multiproof of tree, which has the known groups from firstGroup to groupEnd. It returns the index at which
// the siblings from UpperNodes start.
func (p *GroupProver) addSiblings(size GroupSize, tree *PartialTree, firstGroup, groupEnd int) (upperStart int) {
	groupDepth, groupIndexes := size.GetDepth(), p.groupIndexes[firstGroup:groupEnd]
	level, levelDepth, levelWidth := tree.UpperNodes, groupDepth, size.CountGroups(int(tree.LeafCount))
	upperStart = len(p.siblings)
	VisitSiblings(int(tree.LeafCount), tree.Indexes, func(depth, index int) {
		if shift := groupDepth - depth; shift > 0 {
			group := 0
			if len(groupIndexes) > 1 {
				group, _ = slices.BinarySearch(groupIndexes, uint32(index>>shift))
			}
			p.siblings = append(p.siblings, &p.levels[depth][(firstGroup+group)<<shift|index&(1<<shift-1)])
			upperStart++
			return
		}
		for ; levelDepth < depth; levelDepth++ {
			level, levelWidth = level[levelWidth:], (levelWidth+1)/2
		}
		p.siblings = append(p.siblings, &level[index])
	})
	return upperStart
}

// resizeSlice returns length elements of unspecified value, in the memory of buffer if they fit.
func resizeSlice[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
