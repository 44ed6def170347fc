// Package memberproof assembles the members of a claim with their inclusion proofs.
package memberproof

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// Builder assembles claim.ProvenMembers from blocks in ascending order. It checks nothing; Claim.VerifyMembers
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
func (b *Builder) AddHashed(members claim.Members, leaves []common.Hash, trees []treehash.PartialTree, multiproofs []byte) {
	b.Append(&Builder{members: members, proofs: multiproofs, leaves: leaves})
	for _, tree := range trees {
		b.eventCounts = binary.BigEndian.AppendUint32(b.eventCounts, tree.LeafCount)
	}
}

// ReserveMembers makes room for memberCount more members of a typical size. Growing by steps would copy megabytes several times.
func (b *Builder) ReserveMembers(memberCount int) {
	const memberBytes, proofBytes = 192, 8 * common.HashLength
	b.members, b.proofs = slices.Grow(b.members, memberCount*memberBytes), slices.Grow(b.proofs, memberCount*proofBytes)
	b.leaves = slices.Grow(b.leaves, memberCount)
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

// Append adds the members of others, whose blocks must follow those of b in order.
func (b *Builder) Append(others ...*Builder) {
	var memberBytes, proofBytes, leafCount int
	for _, other := range others {
		memberBytes, proofBytes, leafCount = memberBytes+len(other.members), proofBytes+len(other.proofs), leafCount+len(other.leaves)
	}
	// Growing by steps would copy megabytes several times.
	b.members, b.proofs, b.leaves = slices.Grow(b.members, memberBytes), slices.Grow(b.proofs, proofBytes), slices.Grow(b.leaves, leafCount)
	for _, other := range others {
		b.members = append(b.members, other.members...)
		b.eventCounts = append(b.eventCounts, other.eventCounts...)
		b.proofs = append(b.proofs, other.proofs...)
		b.leaves = append(b.leaves, other.leaves...)
	}
}

// MemberCount returns the number of members added.
func (b *Builder) MemberCount() int { return len(b.leaves) }

// MembersRoot computes the root over the members added.
func (b *Builder) MembersRoot() common.Hash { return merkle.ComputeRoot(slices.Clone(b.leaves)) }

// ProvenMembers encodes the members added, in the packed form.
func (b *Builder) ProvenMembers() claim.ProvenMembers {
	return encodeSections(b.members, len(b.leaves), false, b.eventCounts, b.proofs)
}

// CompressedMembers is ProvenMembers in the compressed form, which v0.2.0 does not accept.
func (b *Builder) CompressedMembers() claim.ProvenMembers {
	return encodeSections(b.members, len(b.leaves), true, b.eventCounts, b.proofs)
}

// BuildProof returns the members added, in either form. b must be reset before its next use.
func (b *Builder) BuildProof(isCompressed bool) Proof {
	return Proof{encodeSections(b.members, len(b.leaves), isCompressed, b.eventCounts, b.proofs), uint32(len(b.leaves)), merkle.ComputeRoot(b.leaves)}
}

// encodeSections returns ProvenMembers in a buffer of their own.
func encodeSections(members []byte, memberCount int, isCompressed bool, eventCounts []byte, multiproofs ...[]byte) (proven claim.ProvenMembers) {
	join := func(prefix uint32, section []byte) {
		proven = joinSections(append([][]byte{binary.BigEndian.AppendUint32(nil, prefix), section, eventCounts}, multiproofs...))
	}
	if memberCount > 0 && isCompressed {
		bodycodec.ViewBody(members, func(body []byte) { join(bodycodec.CompressedFlag|uint32(len(body)), body) })
	} else if memberCount > 0 {
		join(uint32(memberCount), members)
	}
	return proven
}
