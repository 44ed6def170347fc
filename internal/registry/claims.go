package registry

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settlementtable"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
	statusVoid    = bcrv1.ClaimStatus_CLAIM_STATUS_VOID
)

// storedClaim is a sealed claim and its settlement.
type storedClaim struct {
	sequence Sequence
	record   *registrypb.Claim
	// settlement is nil while the claim is open.
	settlement *registrypb.Settlement
	// settledWith is the claims that share the stored settlement.
	settledWith claimlog.Range
}

func (c storedClaim) getStatus() bcrv1.ClaimStatus {
	if c.settlement == nil {
		return statusOpen
	}
	return c.settlement.GetStatus()
}

func (c storedClaim) isInSeries() bool { return c.record.GetSeriesId() != 0 }

func getID(record *registrypb.Claim) common.Hash { return common.BytesToHash(record.GetId()) }

func getSealIndex(record *registrypb.Claim) CommitIndex { return CommitIndex(record.GetSealIndex()) }

func getAccount(record *registrypb.Claim) common.Address {
	return common.BytesToAddress(record.GetAccount())
}

// getSubject returns nil for a scope without a subject.
func getSubject(record *registrypb.Claim) *common.Address {
	if len(record.GetSubject()) != common.AddressLength {
		return nil
	}
	return (*common.Address)(record.GetSubject())
}

func getMembersRoot(record *registrypb.Claim) common.Hash {
	if record.GetMemberCount() == 0 {
		return claim.EmptyMembersRoot
	}
	return common.BytesToHash(record.GetMembersRoot())
}

func getAuthorization(record *registrypb.Claim, registryID common.Hash) claim.Authorization {
	return claim.Authorization{
		Account:       getAccount(record),
		RegistryID:    registryID,
		RegistryEpoch: record.GetRegistryEpoch(),
		Salt:          common.BytesToHash(record.GetSalt()),
		ExpiryClockMs: record.GetExpiryClockMs(),
	}
}

func getScope(record *registrypb.Claim, sourceID common.Hash, filter *claim.Filter) claim.Scope {
	return claim.Scope{
		SourceID:      sourceID,
		FromHeight:    record.GetFromHeight(),
		ThroughHeight: record.GetThroughHeight(),
		FromLogIndex:  record.GetFromLogIndex(),
		EndLogIndex:   record.GetEndLogIndex(),
		Subject:       getSubject(record),
		Filter:        filter,
	}
}

// addSaturating returns value + increment, or the largest value on overflow.
func addSaturating[T ~uint64](value T, increment uint64) T {
	return value + min(T(increment), math.MaxUint64-value)
}

// claimLoader reads claims, fastest in ascending order. In a transaction it may not see writes that follow its
// creation. One goroutine owns it, and must close it.
type claimLoader struct {
	*reader
	settlements, windowStarts, seriesClaims keyspace.Cursor
	// readRecords is the result of the last read of the claim log, which began at firstReadSequence.
	readRecords       [][]byte
	firstReadSequence Sequence
	// lastCheckpoint is that of the last claim described; consecutive claims mostly share it.
	lastCheckpoint *bcrv1.Checkpoint
}

func (r *reader) newClaimLoader() *claimLoader {
	return &claimLoader{
		reader:       r,
		settlements:  r.tables.NewCursor(keyspace.SettlementTable),
		windowStarts: r.tables.NewCursor(keyspace.WindowStartTable),
		seriesClaims: r.tables.NewCursor(keyspace.SeriesClaimTable),
	}
}

func (l *claimLoader) closeCursors() {
	l.settlements.Close()
	l.windowStarts.Close()
	l.seriesClaims.Close()
}

// readEncodedRecord reads further ahead for as long as the sequences are consecutive.
func (l *claimLoader) readEncodedRecord(sequence Sequence) ([]byte, error) {
	if offset, readCount := sequence-l.firstReadSequence, len(l.readRecords); offset >= Sequence(readCount) {
		maxCount := 1
		if offset == Sequence(readCount) {
			maxCount = min(2*readCount+1, maxValuesPerRead)
		}
		records, err := l.readClaimValues(claimlog.Records, sequence, maxCount)
		if err != nil {
			return nil, err
		}
		l.readRecords, l.firstReadSequence = records, sequence
	}
	return l.readRecords[sequence-l.firstReadSequence], nil
}

// decodeRecord replaces the content of record with the claim with sequence.
func (l *claimLoader) decodeRecord(sequence Sequence, record *registrypb.Claim) error {
	encoded, err := l.readEncodedRecord(sequence)
	if *record = (registrypb.Claim{}); err == nil && (len(encoded) == 0 || record.UnmarshalVTUnsafe(encoded) != nil) {
		return l.database.RecordCorruption("claim %d is missing or malformed", sequence)
	}
	return err
}

func (l *claimLoader) loadRecord(sequence Sequence) (*registrypb.Claim, error) {
	record := new(registrypb.Claim)
	return record, l.decodeRecord(sequence, record)
}

// getRecord is loadRecord for a single claim.
func (r *reader) getRecord(sequence Sequence) (*registrypb.Claim, error) {
	loader := r.newClaimLoader()
	defer loader.closeCursors()
	return loader.loadRecord(sequence)
}

func (l *claimLoader) loadClaim(sequence Sequence) (storedClaim, error) {
	record, err := l.loadRecord(sequence)
	if err != nil {
		return storedClaim{}, err
	}
	return l.loadSettlement(storedClaim{sequence: sequence, record: record})
}

// loadSettlement returns loaded with its settlement, if it has one.
func (l *claimLoader) loadSettlement(loaded storedClaim) (storedClaim, error) {
	sequence := loaded.sequence
	switch terms := l.recentClaims.FindTerms(sequence); {
	case terms != nil && !terms.IsSettled:
		return loaded, nil
	case terms != nil && terms.IsRefuted:
		// A refutation has a key of its own. A get stops at the memtable, whereas a seek reads every level.
		loaded.settlement, loaded.settledWith = new(registrypb.Settlement), claimlog.Range{First: sequence, Last: sequence}
		return loaded, l.tables.RequireMessage(settlementtable.MakeKey(loaded.settledWith), loaded.settlement)
	}
	key, value, err := l.settlements.SeekKey(keyspace.SettlementTable.MakeKey(uint64(sequence)))
	if key == nil || err != nil || settlementtable.DecodeKey(key).First > sequence {
		return loaded, err
	}
	loaded.settlement, loaded.settledWith = new(registrypb.Settlement), settlementtable.DecodeKey(key)
	return loaded, l.tables.DecodeValue(key, value, loaded.settlement)
}

// loadDeadline returns the end of the window of stored, or 0 if no tick has started the window.
func (l *claimLoader) loadDeadline(stored storedClaim) (ClockReading, error) {
	if stored.settlement != nil || stored.sequence > l.counters.StartedThrough {
		return ClockReading(stored.settlement.GetDeadlineClockMs()), nil
	}
	return l.loadOpenDeadline(stored.sequence, stored.record.GetWindowMs())
}

// loadOpenDeadline returns the end of a window that a tick has started.
func (l *claimLoader) loadOpenDeadline(sequence Sequence, windowMs uint64) (ClockReading, error) {
	start, err := l.loadWindowStart(&l.windowStarts, sequence)
	return addSaturating(max(start, l.counters.EpochStartMs), windowMs), err
}

// loadWindowStart returns the start that a tick gave to the window of sequence, which must not exceed StartedThrough.
func (r *reader) loadWindowStart(windowStarts *keyspace.Cursor, sequence Sequence) (ClockReading, error) {
	if terms := r.recentClaims.FindTerms(sequence); terms != nil {
		return terms.WindowStartMs, nil
	}
	_, value, err := windowStarts.SeekKey(keyspace.WindowStartTable.MakeKey(uint64(sequence)))
	if err != nil {
		return 0, err
	}
	if len(value) != keyspace.NumberSize {
		return 0, r.database.RecordCorruption("window start of claim %d is missing", sequence)
	}
	return ClockReading(keyspace.ReadNumber(value, 0)), nil
}

// scanRecords calls visit for up to maxCount claims from fromSequence. record is valid only during the call.
func (r *reader) scanRecords(fromSequence Sequence, maxCount int, visit func(sequence Sequence, record *registrypb.Claim)) error {
	loader := r.newClaimLoader()
	defer loader.closeCursors()
	var record registrypb.Claim
	for sequence := max(fromSequence, 1); sequence <= r.counters.LastSequence && maxCount > 0; sequence, maxCount = sequence+1, maxCount-1 {
		if err := loader.decodeRecord(sequence, &record); err != nil {
			return err
		}
		visit(sequence, &record)
	}
	return nil
}

func (c storedClaim) getTerms() recentclaims.Terms {
	terms := recentclaims.Terms{
		Account: getAccount(c.record), IsInSeries: c.isInSeries(), IsSettled: c.settlement != nil, IsRefuted: c.getStatus() == statusRefuted,
		Bond: c.record.GetBond(), WindowMs: c.record.GetWindowMs(), SealIndex: getSealIndex(c.record),
	}
	if subject := getSubject(c.record); subject != nil {
		terms.HasSubject, terms.WalletSlots = true, walletversions.HashWallet(*subject)
	}
	return terms
}

// loadTerms returns the terms of the claim with sequence.
func (l *claimLoader) loadTerms(sequence Sequence) (recentclaims.Terms, error) {
	if terms := l.recentClaims.FindTerms(sequence); terms != nil {
		return *terms, nil
	}
	stored, err := l.loadClaim(sequence)
	return stored.getTerms(), err
}
