package sealing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/sealing/sealingpb"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The methods that a gateway calls on a replica.
const (
	// MethodGetStatus has no request, and returns a sealingpb.ReplicaStatus unless the replica would refuse a batch.
	MethodGetStatus = "gateway.status"
	// MethodCommit takes the result of EncodeCandidates, and returns that of EncodeOutcomes.
	MethodCommit = "gateway.commit"
)

// EncodeCandidates returns a batch from a gateway that has the headers of registryEpoch.
func EncodeCandidates(registryEpoch uint64, candidates []*Candidate) ([]byte, error) {
	batch := &sealingpb.CandidateBatch{RegistryEpoch: registryEpoch}
	var filterHashes []common.Hash
	var checkpoints []ledger.Checkpoint
	for _, candidate := range candidates {
		message := &sealingpb.Candidate{
			ClaimId: candidate.ID[:], Claim: encodeClaim(candidate.Claim), RequiredAttestorEpoch: candidate.RequiredAttestorEpoch,
			FilterIndex: internValue(&filterHashes, candidate.Claim.Filter.Hash()), FirstUnseenSequence: uint64(candidate.FirstUnseenSequence),
		}
		if len(batch.EncodedFilters) < len(filterHashes) {
			batch.EncodedFilters = append(batch.EncodedFilters, candidate.Claim.Filter.Encode())
		}
		if pack := candidate.Pack; pack != nil && batch.Pack == nil {
			batch.Pack = &sealingpb.PackReference{
				Name: pack.Name[:], Size: pack.Size, Term: pack.Term, KeepUntilIndex: uint64(pack.KeepUntilIndex),
				ConfigurationIndex: uint64(pack.ConfigurationIndex), ArchiveIndex: uint64(pack.ArchiveIndex),
			}
		}
		if members := &candidate.Members; candidate.IsVerified {
			message.Members = &sealingpb.VerifiedMembers{
				CheckpointIndex: internValue(&checkpoints, candidate.Checkpoint), ThroughTimestamp: candidate.ThroughTimestamp,
				PrecedingTimestamp: candidate.PrecedingTimestamp, MembersSize: uint32(candidate.MembersSize),
			}
			if candidate.Claim.IsAllWallet() {
				message.Members.Body = members.Body
			}
		}
		if members := &candidate.Members; candidate.IsProposable() { // No check needs the rest.
			message.Signature, message.Members.Positions = candidate.Signature[:], candidate.CompressPositions()
			message.Members.BodyOffset, message.Members.BodySize = candidate.BodyOffset, candidate.BodySize
			for i := range members.LastMatches {
				message.Members.LastMatches = members.LastMatches[i].AppendPacked(message.Members.LastMatches)
			}
		}
		batch.Candidates = append(batch.Candidates, message)
	}
	for _, checkpoint := range checkpoints {
		encoded, err := proto.Marshal(checkpoint.ToProto())
		if err != nil {
			return nil, err
		}
		batch.Checkpoints = append(batch.Checkpoints, encoded)
	}
	return batch.MarshalVT()
}

// internValue returns the index of value in values, to which it appends a new one.
func internValue[T comparable](values *[]T, value T) uint32 {
	index := slices.Index(*values, value)
	if index < 0 {
		index, *values = len(*values), append(*values, value)
	}
	return uint32(index)
}

// DecodeCandidates is the inverse of EncodeCandidates, for a batch from gatewayID. The candidates alias encoded. The caller sets each Finish.
func DecodeCandidates(gatewayID uint64, encoded []byte) (candidates []*Candidate, err error) {
	var batch sealingpb.CandidateBatch
	if err := batch.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	filters := make([]*claim.Filter, len(batch.GetEncodedFilters()))
	for i, encodedFilter := range batch.GetEncodedFilters() {
		if filters[i], err = claim.DecodeFilter(encodedFilter); err != nil {
			return nil, err
		}
	}
	checkpoints := make([]ledger.Checkpoint, len(batch.GetCheckpoints()))
	for i, encodedCheckpoint := range batch.GetCheckpoints() {
		var message bcrv1.Checkpoint
		if err = proto.Unmarshal(encodedCheckpoint, &message); err == nil {
			checkpoints[i], err = ledger.CheckpointFromProto(&message)
		}
		if err != nil {
			return nil, err
		}
	}
	var pack *registry.PackReference
	if message := batch.GetPack(); message != nil {
		pack = &registry.PackReference{
			Name: common.BytesToHash(message.GetName()), Size: message.GetSize(), Term: message.GetTerm(), KeepUntilIndex: registry.CommitIndex(message.GetKeepUntilIndex()),
			ConfigurationIndex: registry.CommitIndex(message.GetConfigurationIndex()), ArchiveIndex: registry.CommitIndex(message.GetArchiveIndex()),
		}
	}
	candidates = make([]*Candidate, len(batch.GetCandidates()))
	for i, message := range batch.GetCandidates() {
		if candidates[i], err = decodeCandidate(message, filters, checkpoints); err != nil {
			return nil, fmt.Errorf("candidate %d: %w", i, err)
		}
		candidates[i].Gateway = registry.Gateway{ID: gatewayID, RegistryEpoch: batch.GetRegistryEpoch()}
		if candidates[i].NeedsPack() {
			candidates[i].Pack = pack
		}
	}
	return candidates, nil
}

func decodeCandidate(message *sealingpb.Candidate, filters []*claim.Filter, checkpoints []ledger.Checkpoint) (*Candidate, error) {
	members := message.GetMembers()
	if int(message.GetFilterIndex()) >= len(filters) || members != nil && int(members.GetCheckpointIndex()) >= len(checkpoints) {
		return nil, fmt.Errorf("expected a filter_index below %d and a checkpoint_index below %d", len(filters), len(checkpoints))
	}
	statement, err := decodeClaim(message.GetClaim(), filters[message.GetFilterIndex()])
	candidate := &Candidate{
		Seal:       registry.Seal{ID: common.BytesToHash(message.GetClaimId()), Claim: statement},
		IsVerified: members != nil, RequiredAttestorEpoch: message.GetRequiredAttestorEpoch(),
	}
	candidate.FirstUnseenSequence = registry.Sequence(message.GetFirstUnseenSequence())
	if err != nil || members == nil {
		return candidate, err
	}
	candidate.Checkpoint, candidate.ThroughTimestamp = checkpoints[members.GetCheckpointIndex()], members.GetThroughTimestamp()
	candidate.PrecedingTimestamp, candidate.MembersSize = members.GetPrecedingTimestamp(), int(members.GetMembersSize())
	candidate.BodyOffset, candidate.BodySize = members.GetBodyOffset(), members.GetBodySize()
	copy(candidate.Signature[:], message.GetSignature())
	candidate.Members, candidate.CompressedPositions = claim.VerifiedMembers{Body: members.GetBody()}, members.GetPositions()
	var matchesErr, bodyErr error
	if len(members.GetLastMatches()) > 0 {
		candidate.Members.LastMatches, matchesErr = claim.Members(members.GetLastMatches()).Decode()
	}
	if statement.IsAllWallet() && statement.MemberCount > 0 { // No other seal lists its members.
		candidate.Members.Members, bodyErr = bodycodec.DecompressBody(members.GetBody())
	}
	return candidate, cmp.Or(matchesErr, bodyErr)
}

// EncodeOutcomes returns a replica's answer to a batch.
func EncodeOutcomes(outcomes []Outcome) ([]byte, error) {
	batch := &sealingpb.OutcomeBatch{Outcomes: make([]*sealingpb.Outcome, len(outcomes))}
	for i, outcome := range outcomes {
		batch.Outcomes[i] = &sealingpb.Outcome{
			CommitIndex: uint64(outcome.CommitIndex), Sequence: uint64(outcome.Sequence), WasProposed: outcome.WasProposed, Error: EncodeError(outcome.Err),
			NeedsPack: outcome.Placement != nil,
		}
		if placement := outcome.Placement; placement != nil && batch.Placement == nil {
			batch.Placement = &sealingpb.Placement{
				Term: placement.Term, ConfigurationIndex: uint64(placement.ConfigurationIndex), KeepUntilIndex: uint64(placement.KeepUntilIndex),
				VoterIds: placement.VoterIDs, LeaderId: placement.LeaderID, ArchiveUrl: placement.ArchiveURL, ArchiveIndex: uint64(placement.ArchiveIndex),
			}
		}
	}
	return proto.Marshal(batch)
}

// EncodeError returns the report of one call's failure in a batch, and nil for nil.
func EncodeError(err error) *bcrv1.ErrorReport {
	if err == nil {
		return nil
	}
	failure := apierror.From(err)
	return &bcrv1.ErrorReport{Error: strings.ToValidUTF8(failure.Error(), "?"), Detail: failure.ToProto()}
}

// DecodeOutcomes is the inverse of EncodeOutcomes.
func DecodeOutcomes(encoded []byte, expectedCount int) ([]Outcome, error) {
	var batch sealingpb.OutcomeBatch
	if err := proto.Unmarshal(encoded, &batch); err != nil {
		return nil, err
	}
	if len(batch.GetOutcomes()) != expectedCount {
		return nil, fmt.Errorf("the batch has %d outcomes, expected %d", len(batch.GetOutcomes()), expectedCount)
	}
	outcomes, encodedPlacement := make([]Outcome, expectedCount), batch.GetPlacement()
	placement := &packcore.Placement{
		Term: encodedPlacement.GetTerm(), ConfigurationIndex: registry.CommitIndex(encodedPlacement.GetConfigurationIndex()),
		KeepUntilIndex: registry.CommitIndex(encodedPlacement.GetKeepUntilIndex()), VoterIDs: encodedPlacement.GetVoterIds(), LeaderID: encodedPlacement.GetLeaderId(),
		ArchiveURL: encodedPlacement.GetArchiveUrl(), ArchiveIndex: registry.CommitIndex(encodedPlacement.GetArchiveIndex()),
	}
	for i, message := range batch.GetOutcomes() {
		outcomes[i] = Outcome{
			CommitIndex: registry.CommitIndex(message.GetCommitIndex()), Sequence: registry.Sequence(message.GetSequence()), WasProposed: message.GetWasProposed(),
		}
		if message.GetNeedsPack() {
			outcomes[i].Placement = placement
		}
		if report := message.GetError(); report != nil {
			outcomes[i].Err = apierror.FromProto(report.GetError(), report.GetDetail())
		}
	}
	return outcomes, nil
}
