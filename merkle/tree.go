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

// AppendDifferences appends the result of treehash.SetDifference for each two siblings, level by level from that of the groups upward.
func (t *Tree) AppendDifferences(dst []common.Hash, size treehash.GroupSize) []common.Hash {
	for depth, width := size.GetDepth(), size.CountGroups(t.leafCount); width > 1; depth, width = depth+1, (width+1)/2 {
		for level := t.nodes[t.levelStarts[depth]:][:width]; len(level) > 1; level = level[2:] {
			dst = append(dst, common.Hash{})
			treehash.SetDifference(&dst[len(dst)-1], &level[0], &level[1])
		}
	}
	return dst
}
