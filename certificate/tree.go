package certificate

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// MaxMergedBooks is the number of books that one MergeBooks call accepts. It is a power of two.
const MaxMergedBooks = 64

const leafWordCount = 5

// HashLeaf returns the leaf of v in a book. It is hashed twice, so that no inner node is a leaf.
func (v Verdict) HashLeaf() common.Hash {
	return crypto.Keccak256Hash(crypto.Keccak256(v.appendLeafWords(nil)))
}

func (v Verdict) appendLeafWords(dst []byte) []byte {
	for _, word := range v.appendWords(make([]common.Hash, 0, leafWordCount)) {
		dst = append(dst, word[:]...)
	}
	return dst
}

// Tree is a Merkle tree in the layout of OpenZeppelin's StandardMerkleTree with sortLeaves false.
type Tree struct {
	// nodes[1] is the root, the children of node i are 2i and 2i+1, and the leaves are last, in reverse order.
	nodes []common.Hash
}

// NewBookTree returns the tree of at least one verdict.
func NewBookTree(verdicts []Verdict) Tree {
	return buildTree(len(verdicts), func(leaves []common.Hash) {
		hashMessages(leaves, func(dst []byte, index int) []byte { return verdicts[index].appendLeafWords(dst) })
		hashMessages(leaves, func(dst []byte, index int) []byte { return append(dst, leaves[index][:]...) })
	})
}

// MergeRoots returns the root of the tree whose leaves are roots, which must not be empty.
func MergeRoots(roots []common.Hash) common.Hash {
	return buildTree(len(roots), func(leaves []common.Hash) { copy(leaves, roots) }).Root()
}

func buildTree(leafCount int, fillLeaves func([]common.Hash)) Tree {
	nodes := make([]common.Hash, 2*leafCount)
	fillLeaves(nodes[leafCount:])
	slices.Reverse(nodes[leafCount:])
	for end := leafCount; end > 1; end = (end + 1) / 2 {
		first := (end + 1) / 2 // The children of the nodes from first on are from end on.
		hashMessages(nodes[first:end], func(dst []byte, index int) []byte {
			return appendPair(dst, &nodes[2*(first+index)], &nodes[2*(first+index)+1])
		})
	}
	return Tree{nodes}
}

// Root returns the root.
func (t Tree) Root() common.Hash { return t.nodes[1] }

// ProveLeaf returns the proof of the leaf at index.
func (t Tree) ProveLeaf(index int) (proof []common.Hash) {
	for node := len(t.nodes) - 1 - index; node > 1; node /= 2 {
		proof = append(proof, t.nodes[node^1])
	}
	return proof
}

// ListSubtrees divides a tree of leafCount > 0 leaves into a power of two of subtrees, each of at most maxLeafCount > 1
// leaves, and returns the indexes of each one's leaves. MergeRoots of their roots is the root of the whole tree.
func ListSubtrees(leafCount, maxLeafCount int) [][]int {
	depth := 0
	for 1<<(bits.Len(uint(leafCount-1))-depth) > maxLeafCount {
		depth++
	}
	subtrees := make([][]int, 1<<depth)
	for index := range leafCount {
		node := 2*leafCount - 1 - index
		ancestor := node >> (bits.Len(uint(node)) - 1 - depth)
		subtreeIndex := 2*len(subtrees) - 1 - ancestor
		subtrees[subtreeIndex] = append(subtrees[subtreeIndex], index)
	}
	return subtrees
}

func computeProofRoot(node common.Hash, proof []common.Hash) common.Hash {
	for _, sibling := range proof {
		node = crypto.Keccak256Hash(appendPair(nil, &node, &sibling))
	}
	return node
}

// appendPair appends the children of an inner node in ascending order.
func appendPair(dst []byte, left, right *common.Hash) []byte {
	if left.Cmp(*right) > 0 {
		left, right = right, left
	}
	return append(append(dst, left[:]...), right[:]...)
}

// ExtractWallet returns the certificate of wallet from c, which is that of the book verdicts or already that of wallet.
// If the book repeats the wallet, a verdict that is not CLEAN takes precedence. It does not verify signatures.
func (c *Certificate) ExtractWallet(verdicts []Verdict, wallet common.Address) (*Certificate, error) {
	if c.Verdict != nil && c.Verdict.Wallet == wallet {
		return c, nil
	}
	index := -1
	for i := range verdicts {
		if verdicts[i].Wallet == wallet && (index < 0 || verdicts[index].Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN) {
			index = i
		}
	}
	if index < 0 {
		return nil, fmt.Errorf("%w: expected %s", ErrWallet, wallet)
	}
	tree, extracted := NewBookTree(verdicts), *c
	if tree.Root() != c.BookRoot {
		return nil, fmt.Errorf("%w: the %d verdicts do not have root %s", ErrProof, len(verdicts), c.BookRoot)
	}
	extracted.Verdict, extracted.Proof = &verdicts[index], tree.ProveLeaf(index)
	return &extracted, nil
}
