// Package settings is the part of the registry's state that is one stored value and is always in memory: the attestors and their latest
// checkpoint, the designated watchers and their watermarks, and what the operator has configured.
package settings

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// Settings is the decoded form of registrypb.Settings. Views share one value, so it is immutable once a view has it: a
// transaction changes a shallow copy, and replaces each slice or message that it changes.
type Settings struct {
	RegistryID common.Hash
	Epoch      uint64
	Source     ledger.Source
	Attestors  ledger.AttestorSet
	// Checkpoint is nil until one is committed.
	Checkpoint  *ledger.Checkpoint
	Frozen      bool
	Revocations []*registrypb.Revocation
	Limits      claim.Limits
	Sweep       claim.SweepQuorum
	// RevokedGateways is in ascending order.
	RevokedGateways []uint64
	// Watermarks[i] belongs to Sweep.Watchers[i].
	Watermarks []uint64
	// SeriesWatermarks is empty until a watcher sends one, and then parallel to Watermarks.
	SeriesWatermarks []uint64
	Designated       claim.DesignatedAccounts
	// AwaitsCheckpoint is set from a restore until the next checkpoint.
	AwaitsCheckpoint bool
	// PolicyDate is empty until the first command that could change the inferred date.
	PolicyDate string
	// OperatorIndex is the commit index of the operator's last command, and OperatorNonce its nonce, or 0 if it was refused.
	OperatorIndex statemachine.CommitIndex
	OperatorNonce uint64
	// These are as in registrypb.Settings.
	Archive             *registrypb.Archive
	ArchivedThroughPack claimlog.PackNumber
	HasArchivedPack     bool
	RestoredPackCount   claimlog.PackNumber
	EvictableThrough    claimlog.Sequence
}

// ToProto returns the stored form of s.
func (s *Settings) ToProto() *registrypb.Settings {
	message := &registrypb.Settings{
		RegistryId:       s.RegistryID[:],
		RegistryEpoch:    s.Epoch,
		Source:           s.Source.ToProto(s.Attestors),
		Frozen:           s.Frozen,
		RevokedGateways:  s.RevokedGateways,
		Revocations:      s.Revocations,
		Limits:           s.Limits.ToProto(),
		Sweep:            s.Sweep.ToProto(),
		Watermarks:       s.Watermarks,
		SeriesWatermarks: s.SeriesWatermarks,
		AwaitsCheckpoint: s.AwaitsCheckpoint,
		PolicyDate:       s.PolicyDate,
		OperatorIndex:    uint64(s.OperatorIndex),
		OperatorNonce:    s.OperatorNonce,
	}
	message.Archive, message.ArchivedThroughPack, message.HasArchivedPack = s.Archive, uint64(s.ArchivedThroughPack), s.HasArchivedPack
	message.RestoredPackCount, message.EvictableThroughSequence = uint64(s.RestoredPackCount), uint64(s.EvictableThrough)
	// An empty message would change the bytes that entries of earlier rules versions store.
	if len(s.Designated.Keepers)+len(s.Designated.Relays) > 0 {
		message.DesignatedAccounts = s.Designated.ToProto()
	}
	// The chain id is not replicated state, because an upgrade adds it to the genesis of one replica at a time.
	message.Source.ChainId = 0
	if s.Checkpoint != nil {
		message.Checkpoint = s.Checkpoint.ToProto()
	}
	return message
}

// FromProto is the inverse of ToProto, except that the source has no chain id.
func FromProto(message *registrypb.Settings) (*Settings, error) {
	s := &Settings{
		RegistryID:       common.BytesToHash(message.GetRegistryId()),
		Epoch:            message.GetRegistryEpoch(),
		Frozen:           message.GetFrozen(),
		RevokedGateways:  message.GetRevokedGateways(),
		Revocations:      message.GetRevocations(),
		Watermarks:       message.GetWatermarks(),
		SeriesWatermarks: message.GetSeriesWatermarks(),
		AwaitsCheckpoint: message.GetAwaitsCheckpoint(),
		PolicyDate:       message.GetPolicyDate(),
		OperatorIndex:    statemachine.CommitIndex(message.GetOperatorIndex()),
		OperatorNonce:    message.GetOperatorNonce(),
	}
	s.Archive, s.ArchivedThroughPack, s.HasArchivedPack = message.GetArchive(), claimlog.PackNumber(message.GetArchivedThroughPack()), message.GetHasArchivedPack()
	s.RestoredPackCount, s.EvictableThrough = claimlog.PackNumber(message.GetRestoredPackCount()), claimlog.Sequence(message.GetEvictableThroughSequence())
	var sourceErr, limitsErr, sweepErr, designatedErr, checkpointErr error
	s.Designated, designatedErr = claim.DesignatedAccountsFromProto(message.GetDesignatedAccounts())
	s.Source, s.Attestors, sourceErr = ledger.SourceFromProto(message.GetSource())
	s.Limits, limitsErr = claim.LimitsFromProto(message.GetLimits())
	s.Sweep, sweepErr = claim.SweepQuorumFromProto(message.GetSweep())
	if sweepErr == nil && len(s.Watermarks) != len(s.Sweep.Watchers) {
		sweepErr = errors.New("watermark count differs from designated watcher count")
	}
	if message.GetCheckpoint() != nil {
		s.Checkpoint = new(ledger.Checkpoint)
		*s.Checkpoint, checkpointErr = ledger.CheckpointFromProto(message.GetCheckpoint())
	}
	return s, errors.Join(sourceErr, limitsErr, sweepErr, designatedErr, checkpointErr)
}
