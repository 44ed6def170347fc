package registry

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/ledger"
)

// MaxBatchSealCount bounds the seals of one command, and thus the time for which it can delay a refutation.
const MaxBatchSealCount = 1024

// Seal is a verified claim that is ready to be proposed.
type Seal struct {
	// ID is Claim.ID().
	ID        common.Hash
	Claim     *claim.Claim
	Signature claim.Signature
	Members   claim.VerifiedMembers
	// CompressedPositions, unless it is nil, takes the place of Members.Positions.
	CompressedPositions sealcodec.Positions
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
	// BodyOffset and BodySize locate the body of a claim with members in the pack of its batch.
	BodyOffset, BodySize uint32
}

// listEvents returns the members that the match index gets.
func (s *Seal) listEvents() []ledger.Event {
	if !s.Claim.IsAllWallet() {
		return s.Members.LastMatches
	}
	events, _ := s.Members.Members.Decode() // Verification has decoded them.
	return events
}

// CompressPositions returns the positions of the members in the form of the log.
func (s *Seal) CompressPositions() sealcodec.Positions {
	if s.CompressedPositions != nil {
		return s.CompressedPositions
	}
	return sealcodec.CompressPositions(s.Members.Positions)
}

// buildRecord returns the fields of the record of seal that every rules version takes from the command.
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
	}
	if statement.Subject != nil {
		record.Subject = statement.Subject[:]
	}
	return record
}

func buildContext(seal *Seal) *registrypb.SealContext {
	statement := seal.Claim
	context := &registrypb.SealContext{
		RegistryId: statement.RegistryID[:], SourceId: statement.SourceID[:], FilterHash: statement.Filter.Hash().Bytes(),
		GatewayVerification: buildVerification(seal),
	}
	if !seal.FilterKnown {
		context.Filter = statement.Filter.Encode()
	}
	return context
}

// hasSameContext reports whether buildContext returns equal messages for s and other.
func (s *Seal) hasSameContext(other *Seal) bool {
	return s.Claim.RegistryID == other.Claim.RegistryID && s.Claim.SourceID == other.Claim.SourceID &&
		s.Claim.Filter.Hash() == other.Claim.Filter.Hash() && s.FilterKnown == other.FilterKnown &&
		s.Gateway == other.Gateway && (s.Gateway.ID == 0 || s.Checkpoint == other.Checkpoint)
}

// EncodeSealBatch returns the command that seals from 1 to MaxBatchSealCount claims, and moves their bonds to escrow. pack holds
// the body of each claim with members, and is nil if none has any. The command's Result has one element of Seals for each claim.
func EncodeSealBatch(pack *PackReference, seals []*Seal) []byte {
	batch := &registrypb.SealBatch{Pack: pack.toProto(), SealCount: uint32(len(seals))}
	const typicalSealBytes = 320
	encoder := sealcodec.Encoder{Seals: make([]byte, 0, len(seals)*typicalSealBytes)}
	var firstOfContext []*Seal
	for _, seal := range seals {
		contextIndex := slices.IndexFunc(firstOfContext, seal.hasSameContext)
		if contextIndex < 0 {
			contextIndex, firstOfContext, batch.Contexts = len(firstOfContext), append(firstOfContext, seal), append(batch.Contexts, buildContext(seal))
		}
		record := buildRecord(seal)
		record.Signature, record.BodyOffset, record.BodySize = seal.Signature[:], seal.BodyOffset, seal.BodySize
		encoder.AddSeal(&sealcodec.Seal{
			Claim: record, ContextIndex: uint64(contextIndex), IsAllWallet: seal.Claim.IsAllWallet(),
			Positions: seal.CompressPositions(), Events: sealcodec.EncodeEvents(seal.Claim.Filter, seal.Claim.Subject, seal.listEvents()),
			AbsentAtIndex: uint64(seal.AbsentAtIndex), FirstUnseenSequence: uint64(seal.FirstUnseenSequence),
		})
	}
	batch.Seals, batch.Positions = encoder.Seals, encoder.Positions
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_SealBatch{SealBatch: batch}})
}
