package registry

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
)

// This file keeps the runs of each series and keyspace.SeriesClaimTable in step with the status of its claims.

// makeSeriesClaimKey returns a key that ascends with end: the series id and the height before end.Height as one 128-bit
// number, and then end.LogIndex unless it is 0.
func makeSeriesClaimKey(seriesID uint64, end claim.Bound) []byte {
	height, borrow := bits.Sub64(end.Height, 1, 0)
	if end.LogIndex == 0 {
		return keyspace.SeriesClaimTable.MakeKey(seriesID-borrow, height)
	}
	return keyspace.SeriesClaimTable.MakeKey(seriesID-borrow, height, uint64(end.LogIndex))
}

// makeSeriesSeekKey returns the lowest key of a claim that ends after position.
func makeSeriesSeekKey(seriesID uint64, position claim.Bound) []byte {
	position.LogIndex++
	return makeSeriesClaimKey(seriesID, position)
}

func (c storedClaim) getRange() claim.Range { return claim.RangeFromProto(c.record) }

func encodeSeriesClaim(stored storedClaim) (key, value []byte) {
	return makeSeriesClaimKey(stored.record.GetSeriesId(), stored.getRange().End), binary.AppendUvarint(nil, uint64(stored.sequence))
}

// loadSeriesClaim returns the claim of a series that covers position, which must be in a run. It loads no settlement.
func (l *claimLoader) loadSeriesClaim(seriesID uint64, position claim.Bound) (storedClaim, error) {
	_, value, err := l.seriesClaims.SeekKey(makeSeriesSeekKey(seriesID, position))
	if err != nil {
		return storedClaim{}, err
	}
	sequence, _ := binary.Uvarint(value)
	record, err := l.loadRecord(Sequence(sequence))
	if record.GetSeriesId() != seriesID || position.IsBefore(claim.RangeFromProto(record).From) {
		// After a storage failure, this returns that failure.
		err = l.database.RecordCorruption("claim of series %d at height %s is missing", seriesID, position)
	}
	return storedClaim{sequence: Sequence(sequence), record: record}, err
}

// addSeriesClaim adds a claim that has passed checkSeriesMembers to the coverage of its series.
func (t *transaction) addSeriesClaim(sealed storedClaim) {
	record := sealed.record
	series := t.editSeries(record.GetSeriesId())
	seriesruns.InsertRun(series, seriesruns.Run{Range: sealed.getRange(), FinalEnd: sealed.getRange().From})
	t.putBytes(encodeSeriesClaim(sealed))
	if record.GetThroughHeight() < record.GetCheckpointHeight() {
		t.putBytes(keyspace.BackfillTable.MakeKey(record.GetCheckpointHeight(), uint64(sealed.sequence)), nil)
	}
}

// removeSeriesClaim converts the range of stored into a gap, unless the claim has been removed before.
func (t *transaction) removeSeriesClaim(stored storedClaim) (isRemoved bool, _ error) {
	key, expected := encodeSeriesClaim(stored)
	if current, err := t.tables.GetBytes(key); err != nil || !bytes.Equal(current, expected) {
		return false, err
	}
	t.deleteKey(key)
	series := t.editSeries(stored.record.GetSeriesId())
	t.retractCoverage(series, stored.getRange())
	return true, nil
}

// finalizeSeriesClaims settles the swept series claims whose window has elapsed, and returns their sequences.
func (t *transaction) finalizeSeriesClaims() (finalized []uint64, _ error) {
	t.reopenSkippedBlocks()
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	for _, series := range t.series {
		due, err := loader.listDueClaims(series, baseSettledPerTick-len(finalized))
		if err != nil {
			return nil, err
		}
		for _, next := range due {
			if err := t.settleClaim(next.settlement, next); err != nil {
				return nil, err
			}
			finalized = append(finalized, uint64(next.sequence))
			seriesruns.MarkFinal(t.editSeries(series.GetId()), next.getRange())
		}
	}
	t.counters.HasBacklog = t.counters.HasBacklog || len(finalized) == baseSettledPerTick
	return finalized, nil
}

// listDueClaims returns up to maxCount open claims of series that can become final, each with that settlement. The open
// claims of a run are in seal order and have equal windows, so they become due in order.
func (l *claimLoader) listDueClaims(series *registrypb.Series, maxCount int) (due []storedClaim, _ error) {
	for _, run := range seriesruns.ListRuns(series) {
		for position := run.FinalEnd; position.IsBefore(run.End) && len(due) < maxCount; {
			next, err := l.loadSeriesClaim(series.GetId(), position)
			if err != nil {
				return nil, err
			}
			deadline, err := l.loadDeadline(next)
			if err != nil {
				return nil, err
			}
			if deadline > l.counters.ClockMs || !l.hasQuorumPassed(next) {
				break
			}
			next.settlement = &registrypb.Settlement{Status: statusFinal, DeadlineClockMs: uint64(deadline)}
			due, position = append(due, next), next.getRange().End
		}
	}
	return due, nil
}

// revokeSeriesClaims removes from all series the claims whose checkpoint is above lastGoodHeight, and the skipped
// blocks above it. Such a claim is in keyspace.BackfillTable, or ends at its checkpoint and is thus in a suffix of its series.
func (t *transaction) revokeSeriesClaims(lastGoodHeight uint64) error {
	firstRevokedHeight := addSaturating(lastGoodHeight, 1)
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	for _, series := range t.series {
		if err := t.truncateSeries(loader, series, firstRevokedHeight); err != nil {
			return err
		}
	}
	return t.tables.ScanRange(keyspace.BackfillTable.MakeKey(firstRevokedHeight), keyspace.BackfillTable.MakeUpperBound(), func(key, _ []byte) (bool, error) {
		t.deleteKey(key)
		revoked, err := loader.loadClaim(Sequence(keyspace.ReadNumber(key[1:], 1)))
		if err == nil {
			_, err = t.removeSeriesClaim(revoked)
		}
		return true, err
	})
}

// truncateSeries removes every claim and skipped block of series that reaches height.
func (t *transaction) truncateSeries(loader *claimLoader, series *registrypb.Series, height uint64) error {
	from := claim.Bound{Height: height}
	runIndex := seriesruns.FindRun(series, from)
	if runIndex == len(series.GetRuns()) {
		return nil
	}
	if series.GetRuns()[runIndex].GetFromHeight() < height {
		first, err := loader.loadSeriesClaim(series.GetId(), from)
		if err != nil {
			return err
		}
		from = first.getRange().From
	}
	t.deleteRange(makeSeriesSeekKey(series.GetId(), from), makeSeriesClaimKey(series.GetId(), seriesruns.EndOfLedger))
	t.retractCoverage(t.editSeries(series.GetId()), claim.Range{From: from, End: seriesruns.EndOfLedger})
	return nil
}
