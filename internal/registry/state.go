package registry

import (
	"encoding/binary"
	"errors"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/deadlinetable"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settings"
)

// state is the part of the registry that is held in memory. Copying it is cheap.
type state struct {
	applied  statemachine.Applied
	counters counters
	// settings is shared between views, so a change replaces it. See transaction.editSettings.
	settings *settings.Settings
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
	QueueHead deadlinetable.Position
	// No window of an open claim starts before EpochStartMs.
	EpochStartMs ClockReading
	// IsResuming is set from an unfreeze until the next tick, and WithheldMs is the credit that later ticks must
	// still forfeit. See advanceClock.
	IsResuming bool
	WithheldMs uint64
	HasBacklog bool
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
	if loaded.settings, err = settings.FromProto(&stored); err != nil {
		return state{}, db.RecordCorruption("settings: %v", err)
	}
	if loaded.settings.RegistryID != initial.RegistryID {
		return state{}, apierror.New(apierror.WrongRegistry,
			"state belongs to registry %s, but genesis names registry %s", loaded.settings.RegistryID, initial.RegistryID)
	}
	loaded.settings.Source.ChainID = initial.Source.ChainID
	err = source.tables.ScanRange(keyspace.SeriesTable.MakeKey(), keyspace.SeriesTable.MakeUpperBound(), func(key, value []byte) (bool, error) {
		series := new(registrypb.Series)
		loaded.series = append(loaded.series, series)
		return true, source.tables.DecodeValue(key, value, series)
	})
	return loaded, err
}
