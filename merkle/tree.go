package merkle

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
)

// Tree holds every node of a tree, for building proofs. The zero value has no leaves. Between calls to
// Build it is safe for concurrent use.
type Tree struct {
	// nodes holds the levels one after another, leaves first.
	nodes       []common.Hash
	levelStarts [treehash.MaxDepth + 1]int
	leafCount   int
}

// Build replaces the tree with one over a copy of leaves, reusing its memory.
func (t *Tree) Build(leaves []common.Hash) {
	t.leafCount = len(leaves)
	t.nodes = append(slices.Grow(t.nodes[:0], 2*len(leaves)+treehash.MaxDepth), leaves...)
	for depth, width := 1, len(leaves); width > 1; depth, width = depth+1, (width+1)/2 {
		end := len(t.nodes)
		t.nodes, t.levelStarts[depth] = t.nodes[:end+(width+1)/2], end
		treehash.HashLevel(t.nodes[end:], t.nodes[end-width:end])
	}
}

// Root returns the tree's root.
func (t *Tree) Root() common.Hash {
	if t.leafCount == 0 {
		return ComputeRoot(nil)
	}
	return treehash.BindLeafCount(t.nodes[len(t.nodes)-1], uint32(t.leafCount))
}

// Prove returns the path of the leaf at index, from the bottom up. index must be below the leaf count.
func (t *Tree) Prove(index uint32) []common.Hash {
	var path []common.Hash
	t.visitSiblings([]uint32{index}, func(sibling *common.Hash) { path = append(path, *sibling) })
	return path
}

// AppendMultiproof appends the siblings that the leaves at indexes do not determine, level by level from the
// bottom up and from left to right. indexes must be ascending and below the leaf count.
func (t *Tree) AppendMultiproof(dst []byte, indexes []uint32) []byte {
	t.visitSiblings(indexes, func(sibling *common.Hash) { dst = append(dst, sibling[:]...) })
	return dst
}

func (t *Tree) visitSiblings(indexes []uint32, visit func(*common.Hash)) {
	treehash.VisitSiblings(t.leafCount, indexes, func(depth, index int) { visit(&t.nodes[t.levelStarts[depth]+index]) })
}

// GetGroupTops returns the top node of each group. The result is valid until the next call of Build.
func (t *Tree) GetGroupTops(size treehash.GroupSize) []common.Hash {
	if groupCount := size.CountGroups(t.leafCount); groupCount > 1 {
		return t.GetUpperNodes(size)[:groupCount]
	}
	return t.nodes[max(len(t.nodes)-1, 0):]
}

// GetUpperNodes returns the levels from that of the groups upward, without the top node. The result is valid until the next call of Build.
func (t *Tree) GetUpperNodes(size treehash.GroupSize) []common.Hash {
	end := max(len(t.nodes)-1, 0)
	return t.nodes[end-size.CountUpperNodes(t.leafCount) : end]
}
