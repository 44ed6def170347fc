package merkle_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/merkle"
)

func buildTree(leafCount int) (*merkle.Tree, []common.Hash) {
	leaves := make([]common.Hash, leafCount)
	for i := range leaves {
		leaves[i] = merkle.HashLeaf(binary.BigEndian.AppendUint32(nil, uint32(i)))
	}
	tree := new(merkle.Tree)
	tree.Build(leaves)
	return tree, leaves
}

func hashPair(left, right common.Hash) common.Hash {
	return sha256.Sum256(slices.Concat(left[:], right[:]))
}

// computeReferenceTop splits at the largest power of two, as RFC 6962 does.
func computeReferenceTop(leaves []common.Hash) common.Hash {
	switch len(leaves) {
	case 0:
		return common.Hash{}
	case 1:
		return leaves[0]
	}
	middle := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashPair(computeReferenceTop(leaves[:middle]), computeReferenceTop(leaves[middle:]))
}

func selectLeaves(leaves []common.Hash, indexes []uint32) []common.Hash {
	selected := make([]common.Hash, len(indexes))
	for i, index := range indexes {
		selected[i] = leaves[index]
	}
	return selected
}

func TestRootAndPathsMatchTheRecursiveDefinition(t *testing.T) {
	for leafCount := range 131 {
		tree, leaves := buildTree(leafCount)
		expected := hashPair(computeReferenceTop(leaves), common.Hash{31: byte(leafCount)})
		require.Equal(t, expected, tree.Root())
		for i, leaf := range leaves {
			require.NoError(t, merkle.VerifyPath(expected, uint32(leafCount), uint32(i), leaf, tree.Prove(uint32(i))))
		}
		require.Equal(t, expected, merkle.ComputeRoot(leaves))
	}
}

func TestBatchRecomputesTheRootsOfTreesOfDifferentHeights(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var batch treehash.Batch
	for treeCount := range 40 {
		var expected []common.Hash
		for range treeCount {
			tree, leaves := buildTree(1 + random.IntN(1<<random.IntN(9)))
			var indexes []uint32
			for _, index := range random.Perm(len(leaves))[:1+random.IntN(len(leaves))] {
				indexes = append(indexes, uint32(index))
			}
			slices.Sort(indexes)
			rest, err := batch.Add(uint32(len(leaves)), indexes, selectLeaves(leaves, indexes), append(tree.AppendMultiproof(nil, indexes), 7))
			require.NoError(t, err)
			require.Equal(t, []byte{7}, rest)
			expected = append(expected, tree.Root())
		}
		require.Equal(t, expected, batch.ComputeRoots())
	}
}

func TestSiblingCountEqualsThatOfEveryMultiproof(t *testing.T) {
	for leafCount := 1; leafCount <= 13; leafCount++ {
		for subset := 1; subset < 1<<leafCount; subset++ {
			var indexes []uint32
			for index := range uint32(leafCount) {
				if subset>>index&1 == 1 {
					indexes = append(indexes, index)
				}
			}
			expected := 0
			treehash.VisitSiblings(leafCount, indexes, func(int, int) { expected++ })
			require.Equal(t, expected, treehash.CountSiblings(uint32(leafCount), indexes), "indexes %v of %d leaves", indexes, leafCount)
		}
	}
	require.Equal(t, 2*treehash.MaxDepth-3, treehash.CountSiblings(math.MaxUint32, []uint32{0, math.MaxUint32 - 1}))
}

func TestInnerNodeIsNotALeaf(t *testing.T) {
	tree, leaves := buildTree(4)
	left, right := hashPair(leaves[0], leaves[1]), hashPair(leaves[2], leaves[3])
	require.NotEqual(t, left, merkle.HashLeaf(slices.Concat(leaves[0][:], leaves[1][:])))
	for leafCount := range uint32(9) {
		require.Error(t, merkle.VerifyPath(tree.Root(), leafCount, 0, left, []common.Hash{right}))
	}
}

func TestRepeatingTheLastLeavesChangesTheRoot(t *testing.T) {
	tree, leaves := buildTree(6)
	require.NotEqual(t, tree.Root(), merkle.ComputeRoot(append(leaves, leaves[4], leaves[5])))
}

func TestLeafCountIsAuthenticated(t *testing.T) {
	tree, leaves := buildTree(3)
	require.NoError(t, merkle.VerifyPath(tree.Root(), 3, 2, leaves[2], tree.Prove(2)))
	require.Error(t, merkle.VerifyPath(tree.Root(), 2, 1, leaves[2], tree.Prove(2)))
	require.Error(t, merkle.VerifyPath(tree.Root(), 4, 0, leaves[0], tree.Prove(0)))
}

func TestZeroNodesAndRootsProveNothing(t *testing.T) {
	var zero common.Hash
	for leafCount := range uint32(4) {
		for pathLength := range 3 {
			require.Error(t, merkle.VerifyPath(zero, leafCount, 0, zero, make([]common.Hash, pathLength)))
			require.Error(t, merkle.VerifyPath(merkle.ComputeRoot(nil), leafCount, 0, zero, make([]common.Hash, pathLength)))
		}
	}
}

func TestEverySiblingIsConsumedExactlyOnce(t *testing.T) {
	tree, leaves := buildTree(7)
	path := tree.Prove(2)
	for _, invalid := range [][]common.Hash{nil, path[:2], path[1:], append(slices.Clone(path), path[2]), make([]common.Hash, treehash.MaxDepth+1)} {
		require.Error(t, merkle.VerifyPath(tree.Root(), 7, 2, leaves[2], invalid))
		require.NoError(t, merkle.VerifyPath(tree.Root(), 7, 2, leaves[2], path))
	}
	require.Error(t, merkle.VerifyPath(tree.Root(), math.MaxUint32, 2, leaves[2], make([]common.Hash, treehash.MaxDepth)))
}

func TestEveryLeafIsConsumedExactlyOnce(t *testing.T) {
	for _, indexes := range [][]uint32{nil, {1, 1}, {2, 1}, {4}} {
		_, err := new(treehash.Batch).Add(4, indexes, make([]common.Hash, len(indexes)), make([]byte, 256))
		require.Error(t, err, "indexes %v", indexes)
	}
}

func FuzzMultiproof(f *testing.F) {
	tree, leaves := buildTree(13)
	f.Add(uint32(13), []byte{2, 3, 12}, tree.AppendMultiproof(nil, []uint32{2, 3, 12}))
	f.Fuzz(func(t *testing.T, leafCount uint32, indexBytes, proof []byte) {
		var indexes []uint32
		for _, index := range indexBytes {
			indexes = append(indexes, uint32(index%13))
		}
		var batch treehash.Batch
		rest, err := batch.Add(leafCount, indexes, selectLeaves(leaves, indexes), proof)
		if err == nil && batch.ComputeRoots()[0] == tree.Root() {
			require.EqualValues(t, 13, leafCount)
			require.True(t, slices.Equal(proof, append(tree.AppendMultiproof(nil, indexes), rest...)))
		}
	})
}

func TestGroupProverEqualsWholeTrees(t *testing.T) {
	for _, size := range []treehash.GroupSize{1, 2, 4, 8} {
		requireGroupProofs(t, size)
	}
}

func requireGroupProofs(t *testing.T, size treehash.GroupSize) {
	random := rand.New(rand.NewPCG(1, 1))
	var prover treehash.GroupProver
	for _, maxIndexCount := range []int{200, 1, 3} {
		var trees []treehash.PartialTree
		var knownLeaves, expectedRoots []common.Hash
		var expectedProofs []byte
		for leafCount := 1; leafCount <= 200; leafCount++ {
			tree, leaves := buildTree(leafCount)
			var indexes []uint32
			for _, index := range random.Perm(leafCount)[:1+random.IntN(min(leafCount, maxIndexCount))] {
				indexes = append(indexes, uint32(index))
			}
			slices.Sort(indexes)
			for leafIndex, leaf := range leaves {
				if slices.ContainsFunc(indexes, func(index uint32) bool { return int(index)/int(size) == leafIndex/int(size) }) {
					knownLeaves = append(knownLeaves, leaf)
				}
			}
			trees = append(trees, treehash.PartialTree{LeafCount: uint32(leafCount), Indexes: indexes, Differences: tree.AppendDifferences(nil, size)})
			expectedRoots = append(expectedRoots, tree.Root())
			expectedProofs = tree.AppendMultiproof(expectedProofs, indexes)
		}
		proofs, roots := prover.AppendMultiproofs(nil, size, trees, knownLeaves)
		require.Equal(t, expectedRoots, roots)
		require.Equal(t, expectedProofs, proofs)
	}
}
