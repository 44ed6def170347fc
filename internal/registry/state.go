package registry

import (
	"encoding/binary"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// state is the part of the registry that is held in memory. Copying it is cheap.
type state struct {
	applied  statemachine.Applied
	counters counters
	// settings is shared between views, so a change replaces it. See transaction.editSettings.
	settings *settings
	// series[i] has the id i+1. It is shared likewise. See transaction.editSeries.
	series []*registrypb.Series
	// No span with a higher sequence than maxFinalSequence is final. The bound is not stored, and differs between replicas.
	maxFinalSequence Sequence
	// maxSealedTimestamp is the latest last block of the claims that were sealed since the state was loaded. It is not stored either.
	maxSealedTimestamp uint64
	extents            claimlog.Extents
}

// counters is the part of the state that most entries change. It is stored with encoding/binary, so the order
// and types of the fields are part of the format.
type counters struct {
	CommitIndex    CommitIndex
	ClockMs        ClockReading
	LastSequence   Sequence
	OpenClaimCount uint64
	FilterCount    uint64

	// The parts of the supply. Each changes with the balances that it sums.
	Available, Escrowed, Burned uint64

	// Each of these is the end of a prefix of the claims in seal order. See schedule.go.
	StartedThrough, QueuedThrough, SettledThrough Sequence
	// The claims with a sequence in (VoidedThrough, VoidLimit] are yet to be checked for a revoked checkpoint.
	VoidedThrough, VoidLimit Sequence
	// No key of keyspace.DeadlineTable precedes QueueHead.
	QueueHead queuePosition
	// No window of an open claim starts before EpochStartMs.
	EpochStartMs ClockReading
	// IsResuming is set from an unfreeze until the next tick, and WithheldMs is the credit that later ticks must
	// still forfeit. See advanceClock.
	IsResuming bool
	WithheldMs uint64
	HasBacklog bool
}

// settings is the decoded form of registrypb.Settings.
type settings struct {
	registryID common.Hash
	epoch      uint64
	source     ledger.Source
	attestors  ledger.AttestorSet
	// checkpoint is nil until one is committed.
	checkpoint  *ledger.Checkpoint
	frozen      bool
	revocations []*registrypb.Revocation
	limits      claim.Limits
	sweep       claim.SweepQuorum
	// revokedGateways is in ascending order.
	revokedGateways []uint64
	// watermarks[i] belongs to sweep.Watchers[i].
	watermarks []uint64
	// seriesWatermarks is empty until a watcher sends one, and then parallel to watermarks.
	seriesWatermarks []uint64
	designated       claim.DesignatedAccounts
	// awaitsCheckpoint is set from a restore until the next checkpoint.
	awaitsCheckpoint bool
	// policyDate is empty until recordPolicyDate.
	policyDate string
	// operatorIndex is the commit index of the operator's last command, and operatorNonce its nonce, or 0 if it was refused.
	operatorIndex CommitIndex
	operatorNonce uint64
	// These are as in registrypb.Settings.
	archive             *registrypb.Archive
	archivedThroughPack PackNumber
	hasArchivedPack     bool
	restoredPackCount   PackNumber
}

// isRevoked reports whether an unfreeze withdrew what attestorEpoch attested at height.
func (s *settings) isRevoked(attestorEpoch, height uint64) bool {
	for _, revocation := range s.revocations {
		if attestorEpoch < revocation.GetAttestorEpoch() && height > revocation.GetLastGoodHeight() {
			return true
		}
	}
	return false
}

// hasRevokedCheckpoint reports whether record's checkpoint is revoked. An honest prover may be unable to prove
// any header against such a checkpoint, so the claim is worthless even if its range is below the last good height.
func (s *settings) hasRevokedCheckpoint(record *registrypb.Claim) bool {
	return s.isRevoked(record.GetAttestorEpoch(), record.GetCheckpointHeight())
}

func (s *settings) checkNotFrozen() error {
	if s.frozen {
		return apierror.New(apierror.Frozen, "registry is frozen until the operator replaces the attestors of epoch %d", s.attestors.Epoch)
	}
	return nil
}

func (s *settings) toProto() *registrypb.Settings {
	message := &registrypb.Settings{
		RegistryId:       s.registryID[:],
		RegistryEpoch:    s.epoch,
		Source:           s.source.ToProto(s.attestors),
		Frozen:           s.frozen,
		RevokedGateways:  s.revokedGateways,
		Revocations:      s.revocations,
		Limits:           s.limits.ToProto(),
		Sweep:            s.sweep.ToProto(),
		Watermarks:       s.watermarks,
		SeriesWatermarks: s.seriesWatermarks,
		AwaitsCheckpoint: s.awaitsCheckpoint,
		PolicyDate:       s.policyDate,
		OperatorIndex:    uint64(s.operatorIndex),
		OperatorNonce:    s.operatorNonce,
	}
	message.Archive, message.ArchivedThroughPack, message.HasArchivedPack = s.archive, uint64(s.archivedThroughPack), s.hasArchivedPack
	message.RestoredPackCount = uint64(s.restoredPackCount)
	// An empty message would change the bytes that entries of earlier rules versions store.
	if len(s.designated.Keepers)+len(s.designated.Relays) > 0 {
		message.DesignatedAccounts = s.designated.ToProto()
	}
	// The chain id is not replicated state, because an upgrade adds it to the genesis of one replica at a time.
	message.Source.ChainId = 0
	if s.checkpoint != nil {
		message.Checkpoint = s.checkpoint.ToProto()
	}
	return message
}

func settingsFromProto(message *registrypb.Settings) (*settings, error) {
	s := &settings{
		registryID:       common.BytesToHash(message.GetRegistryId()),
		epoch:            message.GetRegistryEpoch(),
		frozen:           message.GetFrozen(),
		revokedGateways:  message.GetRevokedGateways(),
		revocations:      message.GetRevocations(),
		watermarks:       message.GetWatermarks(),
		seriesWatermarks: message.GetSeriesWatermarks(),
		awaitsCheckpoint: message.GetAwaitsCheckpoint(),
		policyDate:       message.GetPolicyDate(),
		operatorIndex:    CommitIndex(message.GetOperatorIndex()),
		operatorNonce:    message.GetOperatorNonce(),
	}
	s.archive, s.archivedThroughPack, s.hasArchivedPack = message.GetArchive(), PackNumber(message.GetArchivedThroughPack()), message.GetHasArchivedPack()
	s.restoredPackCount = PackNumber(message.GetRestoredPackCount())
	var sourceErr, limitsErr, sweepErr, designatedErr, checkpointErr error
	s.designated, designatedErr = claim.DesignatedAccountsFromProto(message.GetDesignatedAccounts())
	s.source, s.attestors, sourceErr = ledger.SourceFromProto(message.GetSource())
	s.limits, limitsErr = claim.LimitsFromProto(message.GetLimits())
	s.sweep, sweepErr = claim.SweepQuorumFromProto(message.GetSweep())
	if sweepErr == nil && len(s.watermarks) != len(s.sweep.Watchers) {
		sweepErr = errors.New("watermark count differs from designated watcher count")
	}
	if message.GetCheckpoint() != nil {
		s.checkpoint = new(ledger.Checkpoint)
		*s.checkpoint, checkpointErr = ledger.CheckpointFromProto(message.GetCheckpoint())
	}
	return s, errors.Join(sourceErr, limitsErr, sweepErr, designatedErr, checkpointErr)
}

// loadState reads the in-memory state from db, which must belong to the registry of initial.
func loadState(db *database, initial *genesis.Genesis) (state, error) {
	source := &reader{database: db, tables: db.newReader(db.pebble)}
	var loaded state
	var stored registrypb.Settings
	if err := source.tables.RequireMessage(keyspace.SettingsTable.MakeKey(), &stored); err != nil {
		return state{}, err
	}
	applied, appliedErr := source.tables.GetBytes(keyspace.AppliedTable.MakeKey())
	encodedCounters, countersErr := source.tables.GetBytes(keyspace.CountersTable.MakeKey())
	encodedExtents, extentsErr := source.tables.GetBytes(keyspace.ExtentsTable.MakeKey())
	if err := errors.Join(appliedErr, countersErr, extentsErr); err != nil {
		return state{}, err
	}
	if _, err := binary.Decode(encodedCounters, binary.BigEndian, &loaded.counters); err != nil || len(applied) < keyspace.NumberSize {
		return state{}, db.RecordCorruption("counters or applied index are truncated")
	}
	loaded.applied = statemachine.Applied{Index: CommitIndex(keyspace.ReadNumber(applied, 0)), Metadata: append([]byte(nil), applied[keyspace.NumberSize:]...)}
	loaded.maxFinalSequence = loaded.counters.LastSequence
	_, err := binary.Decode(encodedExtents, binary.BigEndian, &loaded.extents)
	if recordCount := loaded.extents[claimlog.Records].Last; err != nil || Sequence(recordCount) != loaded.counters.LastSequence {
		return state{}, db.RecordCorruption("state has %d claim records, expected %d", recordCount, loaded.counters.LastSequence)
	}
	if loaded.settings, err = settingsFromProto(&stored); err != nil {
		return state{}, db.RecordCorruption("settings: %v", err)
	}
	if loaded.settings.registryID != initial.RegistryID {
		return state{}, apierror.New(apierror.WrongRegistry,
			"state belongs to registry %s, but genesis names registry %s", loaded.settings.registryID, initial.RegistryID)
	}
	loaded.settings.source.ChainID = initial.Source.ChainID
	err = source.tables.ScanRange(keyspace.SeriesTable.MakeKey(), keyspace.SeriesTable.MakeUpperBound(), func(key, value []byte) (bool, error) {
		series := new(registrypb.Series)
		loaded.series = append(loaded.series, series)
		return true, source.tables.DecodeValue(key, value, series)
	})
	return loaded, err
}
