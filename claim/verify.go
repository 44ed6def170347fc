package claim

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// blocksPerBatch is the number of multiproofs that are hashed together: enough to fill the hash pipelines,
// and few enough to stay in the CPU's cache.
const blocksPerBatch = 128

// RootLookup returns the attested events root at height.
type RootLookup func(height uint64) (common.Hash, error)

// BatchRootLookup sets roots[i] to the attested events root at heights[i].
type BatchRootLookup func(heights []uint64, roots []common.Hash) error

// VerifiedMembers is what a registry keeps of ProvenMembers. Members may alias the input.
type VerifiedMembers struct {
	Members Members
	// MembersSize is the size of Members, also if VerifyForSeal has left them out.
	MembersSize int
	// Body is the result of bodycodec.CompressMembers, or nil for a claim without members.
	Body      []byte
	Positions Positions
	// LastMatches has, in ascending order, each member that is the last one with its contract, its topic 0
	// and the subject in some slot. That slot need not be in the claim's filter, because a lender's filter
	// can differ. It is empty in a scope without a subject.
	LastMatches []ledger.Event
}

// VerifyMembers checks that proven holds exactly the members that c signs, in strictly ascending order, each
// in scope and under the events root of its block. c.Scope must be valid. lookup is called with ascending
// heights of the scope, and its error is returned unchanged.
func (c *Claim) VerifyMembers(proven ProvenMembers, lookup RootLookup) (VerifiedMembers, error) {
	return c.VerifyMembersInBatches(proven, func(heights []uint64, roots []common.Hash) (err error) {
		for i, height := range heights {
			if roots[i], err = lookup(height); err != nil {
				return err
			}
		}
		return nil
	})
}

// VerifyMembersInBatches is VerifyMembers with a lookup of many roots at once, whose cache misses can overlap.
func (c *Claim) VerifyMembersInBatches(proven ProvenMembers, lookup BatchRootLookup) (VerifiedMembers, error) {
	return c.verifyMembers(proven, lookup, true)
}

// VerifyForSeal is VerifyMembersInBatches, except that it returns Members only for an all-wallet claim, whose seal lists them. So it
// need not allocate those of any other.
func (c *Claim) VerifyForSeal(proven ProvenMembers, lookup BatchRootLookup) (VerifiedMembers, error) {
	return c.verifyMembers(proven, lookup, c.IsAllWallet())
}

func (c *Claim) verifyMembers(proven ProvenMembers, lookup BatchRootLookup, keepsMembers bool) (VerifiedMembers, error) {
	if err := c.checkProvenCount(proven); err != nil {
		return VerifiedMembers{}, err
	}
	if len(proven) == 0 {
		return VerifiedMembers{}, c.checkMembersRoot(EmptyMembersRoot)
	}
	verifier := memberVerifiers.Get().(*memberVerifier)
	defer memberVerifiers.Put(verifier)
	defer verifier.batch.Reset()
	readForm := verifier.readPacked
	if proven.IsCompressed() {
		readForm = verifier.readCompressed
	}
	result, proofs, err := readForm(c, proven)
	if err != nil {
		return VerifiedMembers{}, err
	}
	if err := verifier.verifyProofs(proofs, lookup); err != nil {
		return VerifiedMembers{}, err
	}
	if err := c.checkMembersRoot(merkle.ComputeRoot(verifier.leaves)); err != nil {
		return VerifiedMembers{}, err
	}
	if result.Body == nil {
		result.Body = bodycodec.CompressMembers(result.Members)
	}
	result.Positions, result.LastMatches = EncodePositions(verifier.positions), verifier.decodeLastMatches(result.Members)
	if result.MembersSize = len(result.Members); !keepsMembers {
		result.Members = nil
	} else if proven.IsCompressed() {
		result.Members = slices.Clone(result.Members)
	}
	return result, nil
}

func (c *Claim) checkProvenCount(proven ProvenMembers) error {
	var memberCount uint32
	if proven.IsCompressed() {
		memberCount = c.MemberCount // readCompressed counts the members.
	} else if len(proven) >= countSize {
		memberCount = binary.BigEndian.Uint32(proven)
	}
	if err := checkMemberCount(max(memberCount, c.MemberCount)); err != nil {
		return err
	}
	if memberCount != c.MemberCount {
		return apierror.New(apierror.MembersMismatch, "proven_members has %d members, but member_count is %d", memberCount, c.MemberCount)
	}
	if memberCount == 0 && len(proven) > 0 {
		return newTrailingBytesError(len(proven))
	}
	return nil
}

func (c *Claim) checkMembersRoot(root common.Hash) error {
	if root != c.MembersRoot {
		return apierror.New(apierror.MembersMismatch, "the members have the root %s, but members_root is %s", root, c.MembersRoot)
	}
	return nil
}

func newTrailingBytesError(byteCount int) error {
	return apierror.New(apierror.InvalidProof, "invalid proof: proven_members has %d trailing bytes", byteCount)
}

// memberVerifier is the reusable memory of VerifyMembers.
type memberVerifier struct {
	// decompressed has the members of the compressed form.
	decompressed []byte
	// positions, logIndexes and leaves have one entry per member.
	positions  []ledger.Position
	logIndexes []uint32
	leaves     []common.Hash
	// blockStarts has the index of the first member of each block.
	blockStarts []int
	// lastMatches[group][slot] is 1 plus the offset in Members of the last such match, or 0.
	lastMatches [][Data7 + 1]uint32
	hasher      leafhash.Hasher
	batch       treehash.Batch
	// firstMembers has the entries of blockStarts whose blocks are in batch.
	firstMembers []int
	// heights and roots have the height and the attested events root of each block in batch.
	heights [blocksPerBatch]uint64
	roots   [blocksPerBatch]common.Hash
}

var memberVerifiers = sync.Pool{New: func() any { return new(memberVerifier) }}

// readMembers decodes and hashes memberCount members from the start of packed, and checks their order and scope.
func (v *memberVerifier) readMembers(scope *Scope, memberCount int, packed []byte) (Members, error) {
	v.positions, v.logIndexes, v.blockStarts = v.positions[:0], v.logIndexes[:0], v.blockStarts[:0]
	v.hasher.Reset()
	v.lastMatches = append(v.lastMatches[:0], make([][Data7 + 1]uint32, len(scope.Filter.groups))...)
	var event ledger.Event
	offset := 0
	for index := range memberCount {
		rest, err := event.Decode(packed[offset:])
		if err != nil {
			return nil, apierror.New(apierror.InvalidProof, "invalid proof: %v", err).AtMember(index)
		}
		if index > 0 && !isAscending(v.positions[index-1], event.Position) {
			return nil, newOrderError(v.positions[index-1], event.Position).AtMember(index)
		}
		groupIndex, slots, matches := scope.Filter.matchEvent(&event, scope.Subject)
		if !matches || !scope.ContainsPosition(event.Height, event.LogIndex) {
			return nil, scope.newOutOfScopeError(event.Position).AtMember(index)
		}
		for slot := range slots.All() {
			v.lastMatches[groupIndex][slot] = uint32(offset) + 1
		}
		if index == 0 || event.Height != v.positions[index-1].Height {
			v.blockStarts = append(v.blockStarts, index)
		}
		end := len(packed) - len(rest)
		v.positions = append(v.positions, event.Position)
		v.logIndexes = append(v.logIndexes, event.LogIndex)
		v.hasher.Add(packed[offset:end])
		offset = end
	}
	v.leaves = v.hasher.Flush()
	return slices.Clip(packed[:offset]), nil
}

func isAscending(previous, next ledger.Position) bool {
	if previous.Height != next.Height {
		return previous.Height < next.Height
	}
	return previous.LogIndex < next.LogIndex && previous.TxIndex <= next.TxIndex
}

func newOrderError(previous, next ledger.Position) *apierror.Error {
	if previous.Height == next.Height && previous.LogIndex == next.LogIndex {
		return apierror.New(apierror.MemberDuplicate, "the event at %s is a duplicate of the previous member", next)
	}
	return apierror.New(apierror.MemberUnordered, "the event at %s is out of order: the previous member is at %s", next, previous)
}

// verifyProofs checks that packed is exactly the event count and a valid multiproof of each block with a member.
func (v *memberVerifier) verifyProofs(packed []byte, lookup BatchRootLookup) error {
	if len(packed) < len(v.blockStarts)*countSize {
		return v.newProofError(v.blockStarts[len(packed)/countSize], "the proof is missing")
	}
	proofs := packed[len(v.blockStarts)*countSize:]
	v.firstMembers = v.firstMembers[:0]
	for i, start := range v.blockStarts {
		end := len(v.positions)
		if i+1 < len(v.blockStarts) {
			end = v.blockStarts[i+1]
		}
		var err error
		proofs, err = v.batch.Add(binary.BigEndian.Uint32(packed[i*countSize:]), v.logIndexes[start:end], v.leaves[start:end], proofs)
		if err != nil {
			return v.reportFirstFailure(lookup, start, err.Error())
		}
		v.firstMembers = append(v.firstMembers, start)
		if len(v.firstMembers) == blocksPerBatch || end == len(v.positions) {
			if err := v.verifyBatch(lookup); err != nil {
				return err
			}
		}
	}
	if len(proofs) > 0 {
		return newTrailingBytesError(len(proofs))
	}
	return nil
}

// reportFirstFailure returns the error for a malformed multiproof, unless an earlier block fails too: a
// proof of the wrong length misaligns all later ones.
func (v *memberVerifier) reportFirstFailure(lookup BatchRootLookup, memberIndex int, cause string) error {
	if err := v.verifyBatch(lookup); err != nil {
		return err
	}
	return v.newProofError(memberIndex, cause)
}

func (v *memberVerifier) verifyBatch(lookup BatchRootLookup) error {
	for i, memberIndex := range v.firstMembers {
		v.heights[i] = v.positions[memberIndex].Height
	}
	if err := lookup(v.heights[:len(v.firstMembers)], v.roots[:len(v.firstMembers)]); err != nil {
		return err
	}
	for i, root := range v.batch.ComputeRoots() {
		if root != v.roots[i] {
			return v.newProofError(v.firstMembers[i], "it does not lead to the attested events_root")
		}
	}
	v.firstMembers = v.firstMembers[:0]
	return nil
}

// newProofError names a block's first member, since one multiproof covers all members of the block.
func (v *memberVerifier) newProofError(memberIndex int, cause string) error {
	return apierror.New(apierror.InvalidProof, "invalid proof for block %d: %s", v.positions[memberIndex].Height, cause).AtMember(memberIndex)
}

func (v *memberVerifier) decodeLastMatches(members Members) []ledger.Event {
	offsets := make([]uint32, 0, 64)
	for i := range v.lastMatches {
		for _, entry := range v.lastMatches[i][Topic1:] {
			if entry != 0 {
				offsets = append(offsets, entry-1)
			}
		}
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	events := make([]ledger.Event, len(offsets))
	for i, offset := range offsets {
		packed := members[offset:]
		_, _ = events[i].Decode(slices.Clone(packed[:ledger.GetPackedSize(packed)])) // readMembers has decoded the same bytes.
	}
	return events
}
