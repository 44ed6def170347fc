// Package merkle implements the binary SHA-256 tree behind events_root and members_root.
//
// An inner node is the hash of exactly 64 bytes, its two children, and the last node of an odd level moves
// up unchanged. The root is the hash of the top node and the leaf count, so it fixes the tree's shape.
package merkle

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
)

// HashLeaf returns the leaf for an encoding, which must be self-delimiting. An encoding of 64 bytes gets a
// zero byte appended, so no leaf has the preimage of an inner node.
func HashLeaf(encoding []byte) common.Hash {
	if len(encoding) == treehash.InnerNodeSize {
		var padded [treehash.InnerNodeSize + 1]byte
		copy(padded[:], encoding)
		return sha256.Sum256(padded[:])
	}
	return sha256.Sum256(encoding)
}

// ComputeRoot returns the root over leaves, which it overwrites.
func ComputeRoot(leaves []common.Hash) common.Hash {
	if len(leaves) == 0 {
		return treehash.BindLeafCount(common.Hash{}, 0)
	}
	level := leaves
	for len(level) > 1 {
		parents := level[:(len(level)+1)/2]
		treehash.HashLevel(parents, level)
		level = parents
	}
	return treehash.BindLeafCount(level[0], uint32(len(leaves)))
}

// pathVerifier is the reusable memory of VerifyPath.
type pathVerifier struct {
	batch treehash.Batch
	leaf  [1]common.Hash
	proof []byte
}

var pathVerifiers = sync.Pool{New: func() any { return new(pathVerifier) }}

// VerifyPath checks that path proves leaf at index in the tree with the given root and leaf count.
func VerifyPath(root common.Hash, leafCount, index uint32, leaf common.Hash, path []common.Hash) error {
	if len(path) > treehash.MaxDepth {
		return fmt.Errorf("the path has %d hashes; the limit is %d", len(path), treehash.MaxDepth)
	}
	verifier := pathVerifiers.Get().(*pathVerifier)
	defer pathVerifiers.Put(verifier)
	defer verifier.batch.Reset()
	verifier.leaf[0], verifier.proof = leaf, verifier.proof[:0]
	for i := range path {
		verifier.proof = append(verifier.proof, path[i][:]...)
	}
	unused, err := verifier.batch.Add(leafCount, []uint32{index}, verifier.leaf[:], verifier.proof)
	if err != nil {
		return err
	}
	if len(unused) > 0 {
		return fmt.Errorf("the path has %d unused hashes", len(unused)/common.HashLength)
	}
	if verifier.batch.ComputeRoots()[0] != root {
		return errors.New("the path does not lead to the root")
	}
	return nil
}
