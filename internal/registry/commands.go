package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// The proposer of a command verifies account signatures, members and the operator's credential. Apply verifies
// everything else, including the proofs of omissions and the attestations of checkpoints.

// Seal is a verified claim that is ready to be proposed.
type Seal struct {
	// ID is Claim.ID().
	ID      common.Hash
	Claim   *claim.Claim
	Members claim.VerifiedMembers
	// Checkpoint is the committed checkpoint under which the members were verified.
	Checkpoint ledger.Checkpoint
	// ThroughTimestamp is the timestamp of the block at Claim.ThroughHeight.
	ThroughTimestamp uint64
	// PrecedingTimestamp is that of the block before it, and is needed only if Claim.NeedsPrecedingTimestamp.
	PrecedingTimestamp uint64
	// Gateway is set by the replica that received the seal from a gateway.
	Gateway Gateway
	// FilterKnown is the result of View.HasFilter.
	FilterKnown bool
	// AbsentAtIndex is the commit index of a view in which ID has no stored result. A recent one saves every
	// replica a lookup on disk; 0 is always valid.
	AbsentAtIndex CommitIndex
	// FirstUnseenSequence is that of the request. It is 0 for an unconditional seal.
	FirstUnseenSequence Sequence
	// InlineBody is stored as it is. It is empty if the claim has no members or its body is external.
	InlineBody []byte
	// A seal with an external body is stale unless its entry has an index of at most KeepUntilIndex, and the Term
	// and ConfigurationIndex under which the body writes began.
	KeepUntilIndex, ConfigurationIndex CommitIndex
	Term                               uint64
}

// listEvents returns the members that the match index gets.
func (s *Seal) listEvents() []ledger.Event {
	if !s.Claim.IsAllWallet() {
		return s.Members.LastMatches
	}
	events, _ := s.Members.Members.Decode() // Verification has decoded them.
	return events
}

// buildRecord returns the record of seal without the fields that apply sets.
func buildRecord(seal *Seal) *registrypb.Claim {
	statement := seal.Claim
	record := &registrypb.Claim{
		Id:               seal.ID[:],
		Account:          statement.Account[:],
		RegistryEpoch:    statement.RegistryEpoch,
		Salt:             statement.Salt[:],
		ExpiryClockMs:    statement.ExpiryClockMs,
		FromHeight:       statement.FromHeight,
		ThroughHeight:    statement.ThroughHeight,
		Bond:             statement.Bond,
		WindowMs:         statement.WindowMs,
		AttestorEpoch:    seal.Checkpoint.AttestorEpoch,
		CheckpointHeight: seal.Checkpoint.Height,
		ThroughTimestamp: seal.ThroughTimestamp,
		MemberCount:      statement.MemberCount,
	}
	record.FromLogIndex, record.EndLogIndex, record.PrecedingTimestamp = statement.FromLogIndex, statement.EndLogIndex, seal.PrecedingTimestamp
	if statement.MemberCount > 0 {
		record.MembersRoot = statement.MembersRoot[:]
		record.HasExternalBody = len(seal.InlineBody) == 0
	}
	if statement.Subject != nil {
		record.Subject = statement.Subject[:]
	}
	return record
}

// EncodeSeal returns the command that seals a claim and moves its bond to escrow.
func EncodeSeal(seal *Seal) []byte {
	statement := seal.Claim
	message := &registrypb.Seal{
		Claim:              buildRecord(seal),
		IsAllWallet:        statement.IsAllWallet(),
		RegistryId:         statement.RegistryID[:],
		SourceId:           statement.SourceID[:],
		FilterHash:         statement.Filter.Hash().Bytes(),
		Positions:          seal.Members.Positions,
		InlineBody:         seal.InlineBody,
		AbsentAtIndex:      uint64(seal.AbsentAtIndex),
		KeepUntilIndex:     uint64(seal.KeepUntilIndex),
		Term:               seal.Term,
		ConfigurationIndex: uint64(seal.ConfigurationIndex),
	}
	message.GatewayVerification = buildVerification(seal)
	message.FirstUnseenSequence = uint64(seal.FirstUnseenSequence)
	if !seal.FilterKnown {
		message.Filter = statement.Filter.Encode()
	}
	for _, event := range seal.listEvents() {
		message.Events = append(message.Events, event.AppendPacked(nil))
	}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Seal{Seal: message}})
}

// EncodeRefutation returns the command that refutes an open claim and pays payee.
func EncodeRefutation(claimID common.Hash, payee common.Address, proof *ledger.EventProof) []byte {
	omission := &registrypb.Omission{ClaimId: claimID[:], Proof: proof.ToProto(), Payee: payee[:]}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Refutation{Refutation: omission}})
}

// EncodeEvidence returns the command that proves an omission from a settled claim.
func EncodeEvidence(claimID common.Hash, proof *ledger.EventProof) []byte {
	omission := &registrypb.Omission{ClaimId: claimID[:], Proof: proof.ToProto()}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Evidence{Evidence: omission}})
}

// EncodeTransfer returns the command that moves funds.
func EncodeTransfer(transfer *claim.Transfer) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Transfer{Transfer: transfer.ToProto()}})
}

// EncodeWatermark returns the command that advances a designated watcher's watermark.
func EncodeWatermark(watermark *claim.Watermark) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Watermark{Watermark: watermark.ToProto()}})
}

// EncodeCheckpoint returns the command that commits a checkpoint.
func EncodeCheckpoint(signed ledger.SignedCheckpoint, consistencyProof []common.Hash) []byte {
	return EncodeCheckpointWithChunk(signed, consistencyProof, nil)
}

// EncodeCheckpointWithChunk is EncodeCheckpoint with the committed_header_chunk of a bcrv1.SubmitCheckpointRequest.
func EncodeCheckpointWithChunk(signed ledger.SignedCheckpoint, consistencyProof []common.Hash, committedHeaderChunk []byte) []byte {
	extension := &registrypb.CheckpointExtension{
		Checkpoint: signed.ToProto(), ConsistencyProof: hexfield.FormatHashes(consistencyProof), CommittedHeaderChunk: committedHeaderChunk,
	}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Checkpoint{Checkpoint: extension}})
}

// EncodeConflict returns the command that freezes the registry.
func EncodeConflict(first, second ledger.SignedCheckpoint) []byte {
	conflict := &registrypb.Conflict{First: first.ToProto(), Second: second.ToProto()}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Conflict{Conflict: conflict}})
}

// EncodeRotation returns the command that starts the next attestor epoch.
func EncodeRotation(rotation ledger.Rotation) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Rotation{Rotation: rotation.ToProto()}})
}

// EncodeSweepQuorum returns the command that replaces the designated watchers and their threshold.
func EncodeSweepQuorum(quorum claim.SweepQuorum) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_SweepQuorum{SweepQuorum: quorum.ToProto()}})
}

// EncodeLimits returns the command that replaces the limits for later seals.
func EncodeLimits(limits claim.Limits) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Limits{Limits: limits.ToProto()}})
}

// EncodeAddSeries returns the command that registers a series, or lowers the first height of an equal one.
func EncodeAddSeries(definition claim.SeriesDefinition) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_AddSeries{AddSeries: definition.ToProto()}})
}

// EncodeRetireSeries returns the command after which the series with name accepts no claim.
func EncodeRetireSeries(name string) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_RetireSeries{RetireSeries: name}})
}

// EncodeDesignatedAccounts returns the command that replaces the designated keepers and relays.
func EncodeDesignatedAccounts(accounts claim.DesignatedAccounts) []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_DesignatedAccounts{DesignatedAccounts: accounts.ToProto()}})
}

// EncodeUnfreeze returns the command that ends a freeze.
func EncodeUnfreeze(attestors ledger.AttestorSet, lastGoodHeight uint64) []byte {
	unfreeze := &registrypb.Unfreeze{Attestors: attestors.ToProto(), LastGoodHeight: lastGoodHeight}
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Unfreeze{Unfreeze: unfreeze}})
}

// EncodePinState returns the command at which every replica retains its state for Store.HashPinnedState.
func EncodePinState() []byte {
	return appendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_PinState{PinState: &registrypb.PinState{}}})
}
