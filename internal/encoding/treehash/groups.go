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

// PartialTree is a tree of which a prover knows the differences, and the leaves of only the groups that hold Indexes.
type PartialTree struct {
	LeafCount uint32
	// Indexes are those of the leaves to prove. There is at least one, and they are ascending and below LeafCount.
	Indexes []uint32
	// Differences has the XOR of each two siblings, level by level from that of the groups upward. Either one then gives the other,
	// so this takes half the space of the nodes: one hash fewer than the tree has groups.
	Differences []common.Hash
}

// GroupProver builds the multiproofs of many partial trees together. The zero value is ready for use. It belongs to one goroutine.
type GroupProver struct{ forest forest }

// AppendMultiproofs appends the multiproof of each tree, and returns the roots to which they lead. leaves concatenates the known ones of
// trees. The roots overwrite them.
func (p *GroupProver) AppendMultiproofs(dst []byte, size GroupSize, trees []PartialTree, leaves []common.Hash) (_ []byte, roots []common.Hash) {
	p.forest.removeTrees() // A page fault may have interrupted the previous call.
	siblingCount := 0
	for i := range trees {
		siblingCount += CountSiblings(trees[i].LeafCount, trees[i].Indexes)
	}
	dst = slices.Grow(dst, siblingCount*common.HashLength)
	for i := range trees {
		tree, start := &trees[i], len(dst)
		dst = dst[:start+CountSiblings(tree.LeafCount, tree.Indexes)*common.HashLength]
		p.addLeaves(size, p.forest.addTree(tree.LeafCount, dst[start:], tree.Differences), tree)
	}
	p.forest.hashes = leaves
	return dst, p.forest.computeRoots(true)
}

func (p *GroupProver) addLeaves(size GroupSize, treeIndex uint32, tree *PartialTree) {
	nodes := p.forest.nodes
	var groupStart, groupEnd uint32
	for _, index := range tree.Indexes {
		if index >= groupEnd {
			groupStart = index &^ uint32(size-1)
			groupEnd = min(groupStart+uint32(size), tree.LeafCount)
			for leafIndex := groupStart; leafIndex < groupEnd; leafIndex++ {
				nodes = append(nodes, knownNode{treeIndex: treeIndex, index: leafIndex, lastIndex: tree.LeafCount - 1})
			}
		}
		nodes[len(nodes)-int(groupEnd-index)].isProven = true
	}
	p.forest.nodes = nodes
}
