package merkle

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Tree holds every node of a tree, for building proofs. The zero value has no leaves. Between calls to
// Build it is safe for concurrent use.
type Tree struct {
	// nodes holds the levels one after another, leaves first.
	nodes       []common.Hash
	levelStarts [MaxDepth + 1]int
	leafCount   int
}

// Build replaces the tree with one over a copy of leaves, reusing its memory.
func (t *Tree) Build(leaves []common.Hash) {
	t.leafCount = len(leaves)
	t.nodes = append(slices.Grow(t.nodes[:0], 2*len(leaves)+MaxDepth), leaves...)
	for depth, width := 1, len(leaves); width > 1; depth, width = depth+1, (width+1)/2 {
		end := len(t.nodes)
		t.nodes, t.levelStarts[depth] = t.nodes[:end+(width+1)/2], end
		hashLevel(t.nodes[end:], t.nodes[end-width:end])
	}
}

// Root returns the tree's root.
func (t *Tree) Root() common.Hash {
	if t.leafCount == 0 {
		return ComputeRoot(nil)
	}
	return bindLeafCount(t.nodes[len(t.nodes)-1], uint32(t.leafCount))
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
	visitSiblings(t.leafCount, indexes, func(depth, index int) { visit(&t.nodes[t.levelStarts[depth]+index]) })
}

// visitSiblings visits the position of each node of the multiproof of indexes. The leaves have depth 0.
func visitSiblings(leafCount int, indexes []uint32, visit func(depth, index int)) {
	known := append(make([]uint32, 0, 16), indexes...)
	for depth, width := 0, leafCount; width > 1; depth, width = depth+1, (width+1)/2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			if i+1 < len(known) && known[i+1] == index^1 {
				i++
			} else if int(index^1) < width {
				visit(depth, int(index^1))
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
}
