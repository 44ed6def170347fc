package provenset_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"
)

// Overlapping claims share members, so most merges compare positions with the chunks. An update can lag behind an unfreeze or an eviction.
func TestHeldMembersMatchTheModelAcrossUnfreezesAndEvictions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fixture: newFixture(t), validHeights: map[common.Hash]uint64{}}
		m.addBlocks(t)
		for range 5 {
			m.sealWalletClaims(t)
			clear(m.missingBodies)
			if rapid.IntRange(0, 2).Draw(t, "unfreeze") == 0 {
				m.revokeBlocks(t)
			}
			if rapid.IntRange(0, 2).Draw(t, "eviction") == 0 {
				m.evictClaims()
			}
			if rapid.Bool().Draw(t, "update") {
				m.updateSet()
				m.checkQuery(t, m.View(), m.proofs)
			}
		}
		m.updateSet()
		for range 4 {
			m.checkQuery(t, m.View(), m.proofs)
		}
	})
}
