// Package confirm asks the attestors, through a replica's sources, to confirm their finalized heads. Without that, a
// replica could not tell a chain that has finalized nothing new from a source that is dead.
//
// A confirmation is as old as its nonce on the replica's monotonic clock. Nothing is replicated or stored.
// See journal/head-confirmation.md.
package confirm

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

// chain identifies the registry's chain in one state.
type chain struct {
	checkpoint ledger.Checkpoint
	// unfreezeEpoch is the attestor epoch that the latest unfreeze started.
	unfreezeEpoch uint64
}

// signedHead is what one attestor confirmed, for any number of nonces.
type signedHead struct {
	attestor      [ed25519.PublicKeySize]byte
	attestorEpoch uint64
	// threshold is that of attestorEpoch.
	threshold  int
	height     uint64
	headerHash common.Hash
}

type headState struct {
	// issuedAt is the time of the latest nonce for which the head was confirmed.
	issuedAt time.Time
	// isOnChain is false until the registry's header at that height is known. A head usually precedes its checkpoint.
	isOnChain bool
}

func isFresh(issuedAt, now time.Time) bool { return now.Sub(issuedAt) <= ledger.MaxConfirmationAge }

// quorum is a threshold of attestors that confirmed heads of at most height, for nonces issued no earlier than issuedAt.
type quorum struct {
	height   uint64
	issuedAt time.Time
}

// tracker holds the verified confirmations. It is safe for concurrent use.
type tracker struct {
	mutex         sync.Mutex
	unfreezeEpoch uint64
	heads         map[signedHead]*headState
	// lowest caches the result of findQuorum while isLowestCached. Verdicts read it far more often than it changes.
	lowest         *quorum
	isLowestCached bool
	// comparedChain is the chain with whose checkpoint every head has been compared, or nil.
	comparedChain *chain
}

// enterEpoch discards all confirmations at an unfreeze. It reports whether current follows the latest known unfreeze,
// and requires t.mutex.
func (t *tracker) enterEpoch(current chain) bool {
	if current.unfreezeEpoch > t.unfreezeEpoch || t.heads == nil {
		t.unfreezeEpoch, t.heads, t.isLowestCached = current.unfreezeEpoch, make(map[signedHead]*headState), false
	}
	return current.unfreezeEpoch == t.unfreezeEpoch
}

// addConfirmation records the verified answer of an attestor of set to a nonce of issuedAt.
func (t *tracker) addConfirmation(current chain, set ledger.AttestorSet, confirmation ledger.HeadConfirmation, issuedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.enterEpoch(current) {
		return
	}
	maps.DeleteFunc(t.heads, func(_ signedHead, state *headState) bool { return !isFresh(state.issuedAt, issuedAt) })
	head := signedHead{[ed25519.PublicKeySize]byte(confirmation.PublicKey), set.Epoch, set.Threshold, confirmation.Height, confirmation.HeaderHash}
	if state := t.heads[head]; state == nil {
		t.heads[head], t.comparedChain = &headState{issuedAt: issuedAt}, nil
	} else if issuedAt.After(state.issuedAt) {
		state.issuedAt = issuedAt
		t.invalidateAbove(head.height)
	}
}

// invalidateAbove discards the cached quorum if a head at height can be part of a lower one. It requires t.mutex.
func (t *tracker) invalidateAbove(height uint64) {
	t.isLowestCached = t.isLowestCached && t.lowest != nil && t.lowest.height <= height
}

// listUncheckedHeights returns the heights under the checkpoint at which a head has yet to be compared with the chain.
// They take turns by attestor, each with its newest head first, so that one attestor's false heads delay no other's.
func (t *tracker) listUncheckedHeights(current chain) (heights []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.enterEpoch(current) {
		return nil
	}
	t.compareHeads(current.checkpoint.Height, current.checkpoint.HeaderHash)
	unchecked := slices.DeleteFunc(slices.Collect(maps.Keys(t.heads)), func(head signedHead) bool {
		return t.heads[head].isOnChain || head.height >= current.checkpoint.Height
	})
	slices.SortFunc(unchecked, func(a, b signedHead) int { return t.heads[b].issuedAt.Compare(t.heads[a].issuedAt) })
	headCounts, ranks := make(map[[ed25519.PublicKeySize]byte]int), make(map[uint64]int)
	for _, head := range unchecked {
		if rank, isListed := ranks[head.height]; !isListed || headCounts[head.attestor] < rank {
			ranks[head.height] = headCounts[head.attestor]
		}
		headCounts[head.attestor]++
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b uint64) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(b, a)) })
}

// recordHeader records that the header at height has headerHash on current.
func (t *tracker) recordHeader(current chain, height uint64, headerHash common.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.enterEpoch(current) {
		t.compareHeads(height, headerHash)
	}
}

// compareHeads accepts the heads at height that have headerHash, and discards the others. It requires t.mutex.
func (t *tracker) compareHeads(height uint64, headerHash common.Hash) {
	for head, state := range t.heads {
		switch {
		case head.height != height:
		case head.headerHash != headerHash:
			delete(t.heads, head)
			t.isLowestCached = false
		case !state.isOnChain:
			state.isOnChain = true
			t.invalidateAbove(height)
		}
	}
}

// findConfirmedHeight returns the lowest height through which a tail on current is confirmed at now.
func (t *tracker) findConfirmedHeight(current chain, now time.Time) (height uint64, isConfirmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.enterEpoch(current) {
		return 0, false
	}
	if t.comparedChain == nil || *t.comparedChain != current {
		t.compareHeads(current.checkpoint.Height, current.checkpoint.HeaderHash)
		t.comparedChain = new(current)
	}
	if !t.isLowestCached || t.lowest != nil && !isFresh(t.lowest.issuedAt, now) {
		t.lowest, t.isLowestCached = t.findQuorum(now), true
	}
	if t.lowest == nil || t.lowest.height > current.checkpoint.Height {
		return 0, false
	}
	return t.lowest.height, true
}

// findQuorum returns the quorum with the lowest height, or nil. Its attestors are of one epoch. It requires t.mutex.
func (t *tracker) findQuorum(now time.Time) *quorum {
	type attestorTimes map[[ed25519.PublicKeySize]byte]time.Time
	timesByEpoch := make(map[uint64]attestorTimes)
	for _, head := range slices.SortedFunc(maps.Keys(t.heads), func(a, b signedHead) int { return cmp.Compare(a.height, b.height) }) {
		state := t.heads[head]
		if !state.isOnChain || !isFresh(state.issuedAt, now) {
			continue
		}
		if timesByEpoch[head.attestorEpoch] == nil {
			timesByEpoch[head.attestorEpoch] = make(attestorTimes)
		}
		times := timesByEpoch[head.attestorEpoch]
		if times[head.attestor] = state.issuedAt; len(times) >= head.threshold {
			return &quorum{height: head.height, issuedAt: slices.MinFunc(slices.Collect(maps.Values(times)), time.Time.Compare)}
		}
	}
	return nil
}
