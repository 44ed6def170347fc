package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/packedproof"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// The proposer of a command verifies account signatures, members and the operator's credential. Apply verifies
// everything else, including the proofs of omissions and the attestations of checkpoints.

// EncodeRefutation returns the command that refutes an open claim and pays payee.
func EncodeRefutation(claimID common.Hash, payee common.Address, proof *ledger.EventProof) []byte {
	omission := &registrypb.Omission{ClaimId: claimID[:], PackedProof: packedproof.Encode(proof), Payee: payee[:]}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Refutation{Refutation: omission}})
}

// EncodeEvidence returns the command that proves an omission from a settled claim.
func EncodeEvidence(claimID common.Hash, proof *ledger.EventProof) []byte {
	omission := &registrypb.Omission{ClaimId: claimID[:], PackedProof: packedproof.Encode(proof)}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Evidence{Evidence: omission}})
}

// EncodeVerifiedEvidence is EncodeEvidence for an event that the proposer has found not to be a member of the claim.
func EncodeVerifiedEvidence(claimID common.Hash, proof *ledger.EventProof) []byte {
	omission := &registrypb.Omission{ClaimId: claimID[:], PackedProof: packedproof.Encode(proof), IsAbsenceVerified: true}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Evidence{Evidence: omission}})
}

// EncodeTransfer returns the command that moves funds.
func EncodeTransfer(transfer *claim.Transfer, signature claim.Signature) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Transfer{Transfer: transfer.ToProto()}, TransferSignature: signature[:]})
}

// EncodeWatermark returns the command that advances a designated watcher's watermark.
func EncodeWatermark(watermark *claim.Watermark) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Watermark{Watermark: watermark.ToProto()}})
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
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Checkpoint{Checkpoint: extension}})
}

// EncodeConflict returns the command that freezes the registry.
func EncodeConflict(first, second ledger.SignedCheckpoint) []byte {
	conflict := &registrypb.Conflict{First: first.ToProto(), Second: second.ToProto()}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Conflict{Conflict: conflict}})
}

// EncodeRotation returns the command that starts the next attestor epoch.
func EncodeRotation(rotation ledger.Rotation) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Rotation{Rotation: rotation.ToProto()}})
}

// EncodeSweepQuorum returns the command that replaces the designated watchers and their threshold.
func EncodeSweepQuorum(quorum claim.SweepQuorum) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_SweepQuorum{SweepQuorum: quorum.ToProto()}})
}

// EncodeLimits returns the command that replaces the limits for later seals.
func EncodeLimits(limits claim.Limits) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Limits{Limits: limits.ToProto()}})
}

// EncodeAddSeries returns the command that registers a series, or lowers the first height of an equal one.
func EncodeAddSeries(definition claim.SeriesDefinition) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_AddSeries{AddSeries: definition.ToProto()}})
}

// EncodeRetireSeries returns the command after which the series with name accepts no claim.
func EncodeRetireSeries(name string) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_RetireSeries{RetireSeries: name}})
}

// EncodeDesignatedAccounts returns the command that replaces the designated keepers and relays.
func EncodeDesignatedAccounts(accounts claim.DesignatedAccounts) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_DesignatedAccounts{DesignatedAccounts: accounts.ToProto()}})
}

// EncodeUnfreeze returns the command that ends a freeze.
func EncodeUnfreeze(attestors ledger.AttestorSet, lastGoodHeight uint64) []byte {
	unfreeze := &registrypb.Unfreeze{Attestors: attestors.ToProto(), LastGoodHeight: lastGoodHeight}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_Unfreeze{Unfreeze: unfreeze}})
}

// EncodePinState returns the command at which every replica retains its state for Store.HashPinnedState.
func EncodePinState() []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_PinState{PinState: &registrypb.PinState{}}})
}
