package certificate

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func TestEveryLeafHasAProof(t *testing.T) {
	for count := 1; count <= 33; count++ {
		verdicts := makeVerdicts(count)
		tree := NewBookTree(verdicts)
		for i, verdict := range verdicts {
			require.Equal(t, tree.Root(), computeProofRoot(verdict.HashLeaf(), tree.ProveLeaf(i)))
		}
	}
}

func TestMergedSubtreesHaveTheRootOfTheBook(t *testing.T) {
	for count := 1; count <= 70; count++ {
		verdicts := makeVerdicts(count)
		for _, maxLeafCount := range []int{2, 5, 8} {
			var roots []common.Hash
			for _, indexes := range ListSubtrees(count, maxLeafCount) {
				require.LessOrEqual(t, len(indexes), maxLeafCount)
				var subtree []Verdict
				for _, index := range indexes {
					subtree = append(subtree, verdicts[index])
				}
				roots = append(roots, NewBookTree(subtree).Root())
			}
			require.Equal(t, NewBookTree(verdicts).Root(), MergeRoots(roots))
		}
	}
}

func TestVerifyBookAcceptsOnlyTheSignedUnexpiredVerdicts(t *testing.T) {
	b := newVectorBuilder(t)
	b.signBook()
	verdicts := makeVerdicts(11)
	required := Requirements{RegistryID: b.RegistryID, ChainID: 1, SignerSet: b.trusted, PolicyHash: b.Policy.Hash(), Now: time.Unix(sweptTimestamp, 0)}
	require.NoError(t, b.VerifyBook(required, verdicts))
	edited := slices.Clone(verdicts)
	edited[5].FinalHeight++
	for _, other := range [][]Verdict{nil, verdicts[:10], makeVerdicts(12), edited} {
		require.ErrorIs(t, b.VerifyBook(required, other), ErrProof)
	}
	required.Now = required.Now.Add(DefaultMaxAge + time.Second)
	require.ErrorIs(t, b.VerifyBook(required, verdicts), ErrExpired)
}
