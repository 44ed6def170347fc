package registry

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// minVerifiedRefutationCount is the number of the refutations in one Apply that pay for waking another thread.
	minVerifiedRefutationCount = 8
	// One goroutine is slower than a writer that takes its results.
	maxVerifierGoroutineCount = 2
	// The writer would reach a nearer entry before its result.
	minLeadEntryCount = 4
)

// verifiedRefutation is a decoded command whose proof has passed checkOmission for target, which lacks its settlement.
type verifiedRefutation struct {
	command *registrypb.Command
	target  storedClaim
	proof   *ledger.EventProof
}

// refutationVerifier does the work for the refutations of one Apply that depends only on what a seal has fixed, on other goroutines. It changes only
// the cost of an entry, never its result: the writer does not wait for it, checks the settlement, freezes and revocations, and verifies every other proof.
type refutationVerifier struct {
	// verified has an element for each entry, which stays nil if the proof is invalid or was skipped.
	verified []atomic.Pointer[verifiedRefutation]
	// writerIndex is that of the entry that the writer has reached.
	writerIndex atomic.Int64
}

func isRefutation(command []byte) bool {
	const refutationFieldNumber = 2
	return len(command) > 0 && uint64(command[0]) == protowire.EncodeTag(refutationFieldNumber, protowire.BytesType)
}

// startRefutationVerifier returns nil if entries has few refutations. view precedes entries. The caller must call stop.
func startRefutationVerifier(view *View, entries []statemachine.Entry) *refutationVerifier {
	var commands [][]byte
	var indexes []int
	for i := range entries {
		if isRefutation(entries[i].Command) {
			commands, indexes = append(commands, entries[i].Command), append(indexes, i)
		}
	}
	if len(indexes) < minVerifiedRefutationCount {
		return nil
	}
	verifier := &refutationVerifier{verified: make([]atomic.Pointer[verifiedRefutation], len(entries))}
	var takenCount atomic.Int64
	for range min(len(indexes)/minVerifiedRefutationCount, maxVerifierGoroutineCount) {
		view.Retain()
		go func() {
			defer view.Release()
			for i := takenCount.Add(1) - 1; i < int64(len(indexes)); i = takenCount.Add(1) - 1 {
				if int64(indexes[i]) >= verifier.writerIndex.Load()+minLeadEntryCount {
					verifier.verified[indexes[i]].Store(view.verifyRefutation(commands[i]))
				}
			}
		}()
	}
	return verifier
}

// takeResult tells v, which may be nil, that the writer has reached the entry at index. It returns that entry's result, or nil.
func (v *refutationVerifier) takeResult(index int) *verifiedRefutation {
	if v == nil {
		return nil
	}
	v.writerIndex.Store(int64(index))
	return v.verified[index].Swap(nil)
}

// stop makes v, which may be nil, skip the remaining entries.
func (v *refutationVerifier) stop() {
	if v != nil {
		v.writerIndex.Store(int64(len(v.verified)))
	}
}

// verifyRefutation returns nil unless v has the claim of the refutation in encoded, with its positions, and the proof refutes it.
// The writer repeats whatever fails here, and reports the error.
func (v *View) verifyRefutation(encoded []byte) *verifiedRefutation {
	command, err := decodeCommand(encoded)
	if err != nil {
		return nil
	}
	omission := command.GetRefutation()
	target, err := v.findSealedClaim(common.BytesToHash(omission.GetClaimId()), 1)
	if target.sequence == 0 || err != nil || v.hasEvictedPositions(target) {
		return nil
	}
	proof, err := decodeOmissionProof(omission)
	if err != nil || v.checkOmission(target, proof) != nil {
		return nil
	}
	return &verifiedRefutation{command, target, proof}
}
