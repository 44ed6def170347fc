package claim

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// countSize is the size of a member count, a body size or an event count in ProvenMembers.
	countSize = 4
	// maxEventPathLength is the height of the events tree of a block with ledger.MaxBlockEvents events.
	maxEventPathLength = 20

	// MaxProvenMembersSize bounds the size of valid ProvenMembers.
	MaxProvenMembersSize = countSize + bodycodec.MaxBodySize + MaxMembers*(countSize+maxEventPathLength*common.HashLength)
)

// ProvenMembers is the members of a claim, the event count of each block with a member, and each such block's
// multiproof. The packed form has the member count and the Members; the compressed form has the size of their canonical
// body and that body. Both are empty for a claim without members.
type ProvenMembers []byte

// IsCompressed reports whether p has the compressed form.
func (p ProvenMembers) IsCompressed() bool {
	return len(p) >= countSize && p[0] == bodycodec.CompressedFlag>>24
}

// splitBody splits the compressed form. body is empty if p is truncated.
func (p ProvenMembers) splitBody() (body, proofs []byte) {
	end := countSize + int(binary.BigEndian.Uint32(p)-bodycodec.CompressedFlag)
	if end > len(p) {
		return nil, nil
	}
	return p[countSize:end], p[end:]
}

// GetMembersSize returns the size of the Members in p, before compression. It stops at a malformed member, and verifies
// nothing. For the compressed form, it is what VerifyMembers allocates for them.
func (p ProvenMembers) GetMembersSize() int {
	if len(p) < countSize {
		return 0
	}
	if p.IsCompressed() {
		body, _ := p.splitBody()
		return bodycodec.GetMembersSize(body)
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

// ListPositions returns the positions of the members in p. It verifies nothing.
func (p ProvenMembers) ListPositions() ([]ledger.Position, error) {
	if !p.IsCompressed() {
		return Members(p[min(countSize, len(p)):][:p.GetMembersSize()]).ListPositions()
	}
	body, _ := p.splitBody()
	verifier := memberVerifiers.Get().(*memberVerifier) // Only its buffer is used.
	defer memberVerifiers.Put(verifier)
	members, err := bodycodec.AppendMembers(verifier.decompressed[:0], body)
	if verifier.decompressed = members; err != nil {
		return nil, err
	}
	return Members(members).ListPositions()
}

// readPacked reads the members of non-empty ProvenMembers in the packed form, and returns the bytes after them.
func (v *memberVerifier) readPacked(c *Claim, proven ProvenMembers) (result VerifiedMembers, proofs []byte, err error) {
	result.Members, err = v.readMembers(&c.Scope, int(c.MemberCount), proven[countSize:])
	return result, proven[countSize+len(result.Members):], err
}

// readCompressed is readPacked for the compressed form. It also sets result.Body, and result.Members aliases v.
func (v *memberVerifier) readCompressed(c *Claim, proven ProvenMembers) (result VerifiedMembers, proofs []byte, err error) {
	body, proofs := proven.splitBody()
	packed, err := bodycodec.AppendMembers(v.decompressed[:0], body)
	if v.decompressed = packed; err != nil {
		return result, nil, apierror.New(apierror.InvalidProof, "invalid proof: %v", err)
	}
	if result.Members, err = v.readMembers(&c.Scope, int(c.MemberCount), packed); err != nil {
		return result, nil, err
	}
	if len(result.Members) < len(packed) {
		return result, nil, apierror.New(apierror.MembersMismatch, "proven_members has more members than member_count, which is %d", c.MemberCount)
	}
	if result.Body = bodycodec.CompressMembers(packed); !bytes.Equal(result.Body, body) {
		return result, nil, apierror.New(apierror.InvalidProof, "invalid proof: the body in proven_members is not canonical")
	}
	return result, proofs, nil
}
