package memberproof

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
)

const countSize = 4

var errTruncated = errors.New("the proven members are truncated")

// Part is the blocks of one prover that Builder.MoveBlock has not taken yet.
type Part struct {
	members, eventCounts, proofs []byte
	leaves                       []common.Hash
}

// GetPart returns all blocks of b, in its memory.
func (b *Builder) GetPart() Part { return Part{b.members, b.eventCounts, b.proofs, b.leaves} }

// DecodePart is the inverse of Builder.CompressedMembers for blockCount blocks. It verifies no proof. The part aliases compressed
// and the memory of hasher.
func DecodePart(compressed claim.ProvenMembers, blockCount int, hasher *leafhash.Hasher) (part Part, err error) {
	if !compressed.IsCompressed() {
		return Part{}, errTruncated
	}
	bodyEnd := countSize + int(binary.BigEndian.Uint32(compressed)-bodycodec.CompressedFlag)
	if bodyEnd+blockCount*countSize > len(compressed) {
		return Part{}, errTruncated
	}
	part.eventCounts, part.proofs = compressed[bodyEnd:][:blockCount*countSize], compressed[bodyEnd+blockCount*countSize:]
	if part.members, err = bodycodec.DecompressBody(compressed[countSize:bodyEnd]); err != nil {
		return Part{}, err
	}
	hasher.Reset()
	var event ledger.Event
	for unread := part.members; len(unread) > 0; {
		rest, err := event.Decode(unread)
		if err != nil {
			return Part{}, err
		}
		hasher.Add(unread[:len(unread)-len(rest)])
		unread = rest
	}
	part.leaves = hasher.Flush()
	return part, nil
}

// MoveBlock adds the next block of part, which must have memberCount members at height.
func (b *Builder) MoveBlock(part *Part, height uint64, memberCount int) (err error) {
	if len(part.leaves) < memberCount || len(part.eventCounts) < countSize {
		return errTruncated
	}
	var event ledger.Event
	unread, logIndexes := part.members, make([]uint32, 0, 16)
	for range memberCount {
		if unread, err = event.Decode(unread); err != nil {
			return err
		}
		if event.Height != height {
			return fmt.Errorf("a member has height %d; expected %d", event.Height, height)
		}
		logIndexes = append(logIndexes, event.LogIndex)
	}
	proofSize := 0
	treehash.VisitSiblings(int(binary.BigEndian.Uint32(part.eventCounts)), logIndexes, func(int, int) { proofSize += common.HashLength })
	if len(part.proofs) < proofSize {
		return errTruncated
	}
	b.members, part.members = append(b.members, part.members[:len(part.members)-len(unread)]...), unread
	b.eventCounts, part.eventCounts = append(b.eventCounts, part.eventCounts[:countSize]...), part.eventCounts[countSize:]
	b.proofs, part.proofs = append(b.proofs, part.proofs[:proofSize]...), part.proofs[proofSize:]
	b.leaves, part.leaves = append(b.leaves, part.leaves[:memberCount]...), part.leaves[memberCount:]
	return nil
}
