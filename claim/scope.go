package claim

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxCheckpointLag is the number of heights by which a registry's checkpoint can be expected to trail a source's.
const maxCheckpointLag = 4096

// Scope selects the events that a claim is about. The height range is inclusive.
type Scope struct {
	SourceID      common.Hash
	FromHeight    uint64
	ThroughHeight uint64
	// FromLogIndex excludes the events before it in block FromHeight. EndLogIndex, unless it is 0, excludes the events from
	// it on in block ThroughHeight. Only an all-wallet scope may set them.
	FromLogIndex, EndLogIndex uint32
	// Subject is nil in a scope that selects every event of the filter's contracts and signatures.
	Subject *common.Address
	Filter  *Filter
}

// Validate checks that the scope is a union of posting lists, so that an index can count it.
func (s *Scope) Validate() error {
	switch {
	case s.FromHeight > s.ThroughHeight:
		return apierror.New(apierror.InvalidScope, "from_height %d is above through_height %d", s.FromHeight, s.ThroughHeight)
	case s.Filter == nil:
		return apierror.New(apierror.InvalidScope, "scope has no filter")
	case s.Subject != nil && !s.Filter.HasSlots():
		return apierror.New(apierror.InvalidScope, "scope has a subject, but no slots in its filter")
	case s.IsSplit():
		return s.validateLogIndexes()
	case s.Subject == nil || IsIndexedInData(s.Subject):
		return nil
	}
	for _, term := range s.Filter.terms {
		if term.Slot >= Data0 {
			return apierror.New(apierror.InvalidScope, "subject %s is below 2^96, so it is not indexed in slot %s", s.Subject, term.Slot)
		}
	}
	return nil
}

func (s *Scope) validateLogIndexes() error {
	switch {
	case !s.IsAllWallet():
		return apierror.New(apierror.InvalidScope, "only a series claim, which has slots and no subject, may set from_log_index or end_log_index")
	case max(s.FromLogIndex, s.EndLogIndex) > ledger.MaxBlockEvents:
		return apierror.New(apierror.InvalidScope, "from_log_index is %d and end_log_index is %d; the limit is %d", s.FromLogIndex, s.EndLogIndex, ledger.MaxBlockEvents)
	case s.GetRange().IsEmpty():
		return apierror.New(apierror.InvalidScope, "from_log_index %d is not below end_log_index %d in block %d", s.FromLogIndex, s.EndLogIndex, s.ThroughHeight)
	}
	return nil
}

// IsSplit reports whether the scope begins or ends inside a block.
func (s *Scope) IsSplit() bool { return s.FromLogIndex != 0 || s.EndLogIndex != 0 }

// NeedsPrecedingTimestamp reports whether the last block that the scope completes is the one before ThroughHeight.
func (s *Scope) NeedsPrecedingTimestamp() bool {
	return s.EndLogIndex != 0 && s.FromHeight < s.ThroughHeight
}

// GetRange returns the positions of the scope. ThroughHeight must be below math.MaxUint64, as an attested height is.
func (s *Scope) GetRange() Range {
	return Range{Bound{s.FromHeight, s.FromLogIndex}, newEndBound(s.ThroughHeight, s.EndLogIndex)}
}

// SetRange replaces the positions of the scope with a non-empty range.
func (s *Scope) SetRange(positions Range) {
	s.FromHeight, s.FromLogIndex = positions.From.Height, positions.From.LogIndex
	s.ThroughHeight, s.EndLogIndex = positions.GetThroughHeight(), positions.End.LogIndex
}

// GetWholeBlocks returns the scope without its log indexes.
func (s *Scope) GetWholeBlocks() Scope {
	whole := *s
	whole.FromLogIndex, whole.EndLogIndex = 0, 0
	return whole
}

// SelectHeights returns the part of the scope in the blocks fromHeight through throughHeight, which must be among its own.
func (s *Scope) SelectHeights(fromHeight, throughHeight uint64) Scope {
	part := *s
	if fromHeight != s.FromHeight {
		part.FromHeight, part.FromLogIndex = fromHeight, 0
	}
	if throughHeight != s.ThroughHeight {
		part.ThroughHeight, part.EndLogIndex = throughHeight, 0
	}
	return part
}

// IsAllWallet reports whether the scope has slots and no subject. It selects every event of the filter's contracts and
// signatures, whatever the slots hold, and each of them is an event of the wallets in those slots.
func (s *Scope) IsAllWallet() bool { return s.Subject == nil && s.Filter != nil && s.Filter.HasSlots() }

// GetIndexFilter returns the filter whose posting lists hold exactly the events of the scope.
func (s *Scope) GetIndexFilter() *Filter {
	if s.IsAllWallet() {
		return s.Filter.getWithoutSlots()
	}
	return s.Filter
}

// CheckAttested checks that the scope belongs to source and lies under the checkpoint at checkpointHeight.
func (s *Scope) CheckAttested(source ledger.Source, checkpointHeight uint64) error {
	return cmp.Or(
		source.CheckID(s.SourceID),
		source.CheckHeight(s.ThroughHeight, checkpointHeight),
		source.CheckHeight(s.FromHeight, checkpointHeight),
	)
}

// CheckSealable is CheckAttested against the latest checkpoint of a registry or a source. Either can have a checkpoint before
// the other, so the refusal of a range that ends just above it is retryable.
func (s *Scope) CheckSealable(source ledger.Source, checkpointHeight uint64) error {
	if s.ThroughHeight > checkpointHeight && s.CheckAttested(source, checkpointHeight+maxCheckpointLag) == nil {
		return apierror.New(apierror.HeadersMissing, "height %d is past the attested head %d", s.ThroughHeight, checkpointHeight)
	}
	return s.CheckAttested(source, checkpointHeight)
}

// Contains reports whether event is in the scope.
func (s *Scope) Contains(event *ledger.Event) bool {
	return s.ContainsPosition(event.Height, event.LogIndex) && s.Filter.Matches(event, s.Subject)
}

// ListLogIndexes returns the log indexes of the events of block that are in the scope, in ascending order.
func (s *Scope) ListLogIndexes(block *ledger.Block) (logIndexes []uint32) {
	for i := range block.Events {
		if s.Contains(&block.Events[i]) {
			logIndexes = append(logIndexes, uint32(i))
		}
	}
	return logIndexes
}

// ContainsPosition reports whether the event with logIndex in the block at height is in the scope's range.
func (s *Scope) ContainsPosition(height uint64, logIndex uint32) bool {
	return (height > s.FromHeight || height == s.FromHeight && logIndex >= s.FromLogIndex) &&
		(height < s.ThroughHeight || height == s.ThroughHeight && (s.EndLogIndex == 0 || logIndex < s.EndLogIndex))
}

func (s *Scope) newOutOfScopeError(position ledger.Position) *apierror.Error {
	if !s.ContainsPosition(position.Height, position.LogIndex) {
		return apierror.New(apierror.OutOfScope, "the event at %s is out of scope: the range is %s", position, s.GetRange())
	}
	return apierror.New(apierror.OutOfScope, "the event at %s is out of scope: it matches no term of the filter", position)
}

// CheckOmission checks that event is in the scope and not among members. It computes no hash.
func (s *Scope) CheckOmission(members Positions, event *ledger.Event) error {
	if !s.Contains(event) {
		return s.newOutOfScopeError(event.Position)
	}
	return members.CheckAbsence(event.Position)
}

func newMembershipError(position ledger.Position, memberIndex int) error {
	return apierror.New(apierror.EventIsMember, "the event at %s is a member of the claim", position).AtMember(memberIndex)
}

// VerifyOmission evaluates a refutation: proof must prove, under the claim's checkpoint, an event that passes
// CheckOmission.
func (s *Scope) VerifyOmission(source ledger.Source, checkpoint ledger.Checkpoint, members Positions, proof *ledger.EventProof) error {
	if err := cmp.Or(source.CheckID(s.SourceID), s.CheckOmission(members, &proof.Event)); err != nil {
		return err
	}
	return proof.Verify(source, checkpoint)
}

// ToProto returns the API form of s, with the filter as clauses.
func (s *Scope) ToProto() *bcrv1.Scope { return s.buildProto(s.Filter.ToProto()) }

// ToEncodedProto returns the API form of s, with the filter as its encoding.
func (s *Scope) ToEncodedProto() *bcrv1.Scope { return s.buildProto(s.Filter.ToEncodedProto()) }

func (s *Scope) buildProto(filter *bcrv1.Filter) *bcrv1.Scope {
	message := &bcrv1.Scope{
		SourceId: s.SourceID.Hex(), FromHeight: s.FromHeight, ThroughHeight: s.ThroughHeight, Filter: filter,
		FromLogIndex: s.FromLogIndex, EndLogIndex: s.EndLogIndex,
	}
	if s.Subject != nil {
		message.Subject = hexfield.FormatAddress(*s.Subject)
	}
	return message
}

// ScopeFromProto is the inverse of Scope.ToProto. The result is valid.
func ScopeFromProto(message *bcrv1.Scope) (Scope, error) {
	var parser hexfield.FieldParser
	scope := Scope{
		SourceID:      parser.ParseHash("scope.source_id", message.GetSourceId()),
		FromHeight:    message.GetFromHeight(),
		ThroughHeight: message.GetThroughHeight(),
		FromLogIndex:  message.GetFromLogIndex(),
		EndLogIndex:   message.GetEndLogIndex(),
	}
	if message.GetSubject() != "" {
		scope.Subject = new(parser.ParseAddress("scope.subject", message.GetSubject()))
	}
	var err error
	scope.Filter, err = FilterFromProto(message.GetFilter())
	return scope, cmp.Or(parser.Err(), err, scope.Validate())
}
