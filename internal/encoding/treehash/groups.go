package treehash

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	groupDepth = 3
	// GroupSize is the number of leaves in a group: an aligned subtree, of which a tree's last may be smaller.
	GroupSize = 1 << groupDepth
)

// CountGroups returns the number of groups in a tree of leafCount leaves.
func CountGroups(leafCount int) int { return (leafCount + GroupSize - 1) / GroupSize }

// PartialTree is a tree of which a prover knows the group nodes, and the leaves of only the groups that hold Indexes.
type PartialTree struct {
	LeafCount uint32
	// Indexes are those of the leaves to prove. There is at least one, and they are ascending and below LeafCount.
	Indexes []uint32
}

// GroupProver builds the multiproofs of many partial trees together, so that independent hashes share the CPU's
// pipelines. The zero value is ready for use. It belongs to one goroutine.
type GroupProver struct {
	// lower has a tree for each group with known leaves, and upper a tree over the group nodes of each partial tree.
	lower, upper forest
	// knownGroups has, for each tree of lower, the index of its top in groupNodes.
	knownGroups []int
	// lowerIndexes is the inverse of knownGroups.
	lowerIndexes []int
	roots        []common.Hash
}

// AppendMultiproofs appends the multiproof of each tree, and returns the roots to which they lead, which are valid until
// the next call. leaves and groupNodes concatenate those of trees. The nodes of groups with known leaves are overwritten,
// so a root authenticates every input of its tree.
func (p *GroupProver) AppendMultiproofs(dst []byte, trees []PartialTree, leaves, groupNodes []common.Hash) (_ []byte, roots []common.Hash) {
	p.layOutForests(trees, len(groupNodes))
	for i, top := range p.lower.buildLevels(leaves) {
		groupNodes[p.knownGroups[i]] = top
	}
	p.roots = p.roots[:0]
	lowerIndexes := p.lowerIndexes
	for treeIndex, top := range p.upper.buildLevels(groupNodes) {
		tree := trees[treeIndex]
		VisitSiblings(int(tree.LeafCount), tree.Indexes, func(depth, index int) {
			if shift := groupDepth - depth; shift > 0 {
				dst = append(dst, p.lower.getNode(lowerIndexes[index>>shift], depth, index&(1<<shift-1))[:]...)
			} else {
				dst = append(dst, p.upper.getNode(treeIndex, -shift, index)[:]...)
			}
		})
		lowerIndexes = lowerIndexes[CountGroups(int(tree.LeafCount)):]
		p.roots = append(p.roots, top, encodeLeafCount(tree.LeafCount))
	}
	hashPairs(p.roots[:len(trees)], p.roots)
	return dst, p.roots[:len(trees)]
}

func (p *GroupProver) layOutForests(trees []PartialTree, groupCount int) {
	p.lower.widths, p.upper.widths, p.knownGroups = p.lower.widths[:0], p.upper.widths[:0], p.knownGroups[:0]
	p.lowerIndexes = resizeSlice(p.lowerIndexes, groupCount)
	firstGroup := 0
	for _, tree := range trees {
		for i, index := range tree.Indexes {
			if group := int(index / GroupSize); i == 0 || group != int(tree.Indexes[i-1]/GroupSize) {
				p.lowerIndexes[firstGroup+group] = len(p.knownGroups)
				p.knownGroups = append(p.knownGroups, firstGroup+group)
				p.lower.widths = append(p.lower.widths, min(GroupSize, int(tree.LeafCount)-group*GroupSize))
			}
		}
		p.upper.widths = append(p.upper.widths, CountGroups(int(tree.LeafCount)))
		firstGroup += CountGroups(int(tree.LeafCount))
	}
}

// forest holds the nodes of many non-empty trees, so that one call of hashPairs computes a level of all of them.
type forest struct {
	// widths has the leaf count of each tree. buildLevels overwrites it.
	widths []int
	// levels[depth] concatenates that level of each tree in which it has several nodes, padded to an even width.
	levels [MaxDepth][]common.Hash
	// starts[depth] has the index of each tree's first node in levels[depth].
	starts        [MaxDepth][]int
	parents, tops []common.Hash
}

// buildLevels takes the concatenated leaves of the trees, and returns their top nodes.
func (f *forest) buildLevels(nodes []common.Hash) []common.Hash {
	f.tops = resizeSlice(f.tops, len(f.widths))
	for depth := 0; len(nodes) > 0; depth++ {
		level, starts := f.levels[depth][:0], resizeSlice(f.starts[depth], len(f.widths))
		for i, width := range f.widths {
			if starts[i] = len(level); width == 1 {
				f.tops[i], f.widths[i] = nodes[0], 0
			} else if level = append(level, nodes[:width]...); width%2 == 1 {
				level = append(level, common.Hash{})
			}
			nodes = nodes[width:]
		}
		f.parents = resizeSlice(f.parents, len(level)/2)
		hashPairs(f.parents, level)
		for i, width := range f.widths {
			if last := starts[i] + width - 1; width%2 == 1 {
				f.parents[last/2] = level[last]
			}
			f.widths[i] = (width + 1) / 2
		}
		f.levels[depth], f.starts[depth], nodes = level, starts, f.parents
	}
	return f.tops
}

func (f *forest) getNode(treeIndex, depth, index int) *common.Hash {
	return &f.levels[depth][f.starts[depth][treeIndex]+index]
}

// resizeSlice returns length elements of unspecified value, in the memory of buffer if they fit.
func resizeSlice[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
