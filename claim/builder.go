package claim

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

const (
	// countSize is the size of a member count or an event count in ProvenMembers.
	countSize = 4
	// maxEventPathLength is the height of the events tree of a block with ledger.MaxBlockEvents events.
	maxEventPathLength = 20

	// MaxProvenMembersSize is the size of the largest valid ProvenMembers.
	MaxProvenMembersSize = countSize + MaxMembersSize + MaxMembers*(countSize+maxEventPathLength*common.HashLength)
)

// ProvenMembers is the members of a claim with their proofs: the member count, the Members, the event
// count of each block with a member, and each such block's multiproof. It is empty for a claim without members.
type ProvenMembers []byte

// GetMembersSize returns the size of the Members in p. It stops at a malformed member, and verifies nothing.
func (p ProvenMembers) GetMembersSize() int {
	if len(p) < countSize {
		return 0
	}
	var event ledger.Event
	unread := p[countSize:]
	for range binary.BigEndian.Uint32(p) {
		rest, err := event.Decode(unread)
		if err != nil {
			break
		}
		unread = rest
	}
	return len(p) - countSize - len(unread)
}

// Builder assembles ProvenMembers from blocks in ascending order. It checks nothing; Claim.VerifyMembers
// does. The zero value is empty, and a Builder belongs to one goroutine.
type Builder struct {
	members     []byte
	eventCounts []byte
	proofs      []byte
	leaves      []common.Hash
	tree        merkle.Tree
}

// AddBlock adds the events of block at logIndexes, which must be ascending. It keeps no reference to block.
func (b *Builder) AddBlock(block *ledger.Block, logIndexes []uint32) {
	if len(logIndexes) == 0 {
		return
	}
	for _, logIndex := range logIndexes {
		b.addMember(&block.Events[logIndex])
	}
	block.BuildTree(&b.tree)
	b.eventCounts = binary.BigEndian.AppendUint32(b.eventCounts, uint32(len(block.Events)))
	b.proofs = b.tree.AppendMultiproof(b.proofs, logIndexes)
}

// AddProven adds events of one block of eventCount events, with their multiproof.
func (b *Builder) AddProven(events []ledger.Event, eventCount uint32, multiproof []byte) {
	for i := range events {
		b.addMember(&events[i])
	}
	b.eventCounts = binary.BigEndian.AppendUint32(b.eventCounts, eventCount)
	b.proofs = append(b.proofs, multiproof...)
}

// AddHashed adds members, with their leaves, from the blocks that have trees. multiproofs concatenates those of trees.
func (b *Builder) AddHashed(members Members, leaves []common.Hash, trees []merkle.PartialTree, multiproofs []byte) {
	b.Append(&Builder{members: members, proofs: multiproofs, leaves: leaves})
	for _, tree := range trees {
		b.eventCounts = binary.BigEndian.AppendUint32(b.eventCounts, tree.LeafCount)
	}
}

// Reset empties b and keeps its memory.
func (b *Builder) Reset() {
	b.members, b.eventCounts, b.proofs, b.leaves = b.members[:0], b.eventCounts[:0], b.proofs[:0], b.leaves[:0]
}

func (b *Builder) addMember(event *ledger.Event) {
	start := len(b.members)
	b.members = event.AppendPacked(b.members)
	b.leaves = append(b.leaves, merkle.HashLeaf(b.members[start:]))
}

// Append adds the members of other, whose blocks must follow those of b.
func (b *Builder) Append(other *Builder) {
	b.members = append(b.members, other.members...)
	b.eventCounts = append(b.eventCounts, other.eventCounts...)
	b.proofs = append(b.proofs, other.proofs...)
	b.leaves = append(b.leaves, other.leaves...)
}

// MemberCount returns the number of members added.
func (b *Builder) MemberCount() int { return len(b.leaves) }

// MembersRoot computes the root over the members added.
func (b *Builder) MembersRoot() common.Hash { return merkle.ComputeRoot(slices.Clone(b.leaves)) }

// ProvenMembers encodes the members added.
func (b *Builder) ProvenMembers() ProvenMembers {
	if len(b.leaves) == 0 {
		return nil
	}
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(b.leaves))), b.members, b.eventCounts, b.proofs)
}
