package merkle

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Tree holds every node of a tree, for building proofs. The zero value has no leaves. Between calls to
// Build it is safe for concurrent use.
type Tree struct {
	// nodes holds the levels one after another, leaves first.
	nodes     []common.Hash
	leafCount int
}

// Build replaces the tree with one over a copy of leaves, reusing its memory.
func (t *Tree) Build(leaves []common.Hash) {
	t.leafCount = len(leaves)
	t.nodes = append(slices.Grow(t.nodes[:0], 2*len(leaves)+MaxDepth), leaves...)
	for width := len(leaves); width > 1; width = (width + 1) / 2 {
		end := len(t.nodes)
		t.nodes = t.nodes[:end+(width+1)/2]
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
	known := append(make([]uint32, 0, 16), indexes...)
	level := t.nodes
	for width := t.leafCount; width > 1; level, width = level[width:], (width+1)/2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			if i+1 < len(known) && known[i+1] == index^1 {
				i++
			} else if int(index^1) < width {
				visit(&level[index^1])
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
}
