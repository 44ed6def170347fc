package registry

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
)

// Rules versions 0 to 2 store a span in no group, and delete it when its claim stops being coverage:
//
//	key:   filter id, ^through height, from height, sequence
//	value: bond, window, through timestamp, attestor epoch, checkpoint height, claim id
//
// Under version 3, ticks copy those spans into the wallets' records in seal order, while verdicts read both formats.
// New claims get the legacy format until the migration reaches them, because a record grows only at its end.
// A copied span is ignored, but not deleted: a verdict would step over the tombstones. See journal/wallet-record.md.
const (
	legacySpanKeySize  = walletHeaderSize + 4*numberSize
	legacySpanIDOffset = 5 * numberSize

	// A tick migrates baseMigratedPerTick claims, plus one for each claim that was sealed since the previous tick.
	baseMigratedPerTick, maxMigratedPerTick = 2048, 8192
	// allMigrated is state.migratedThrough once the migration has ended.
	allMigrated = Sequence(math.MaxUint64)
)

func makeLegacySpanKey(subject common.Address, stored storedClaim, stage Stage) []byte {
	record, section := stored.record, legacySpanSection
	if stage == StageOpen && !record.GetHasFixedSpan() {
		section = legacyOpenSection
	}
	return section.appendKey(make([]byte, 0, legacySpanKeySize), subject,
		record.GetFilterId(), ^record.GetThroughHeight(), record.GetFromHeight(), uint64(stored.sequence))
}

func (t *transaction) putLegacySpan(subject common.Address, stored storedClaim, stage Stage) {
	record := stored.record
	t.encodeBuffer = append(appendNumbers(t.encodeBuffer[:0], record.GetBond(), record.GetWindowMs(),
		record.GetThroughTimestamp(), record.GetAttestorEpoch(), record.GetCheckpointHeight()), record.GetId()...)
	t.putBytes(makeLegacySpanKey(subject, stored, stage), t.encodeBuffer)
}

func (w *walletCursor) visitLegacySpans(visit SpanVisitor) error {
	for _, section := range [...]walletSection{legacySpanSection, legacyOpenSection} {
		for w.target = section.appendKey(w.target[:0], w.wallet); ; w.skipPrefix(legacySpanKeySize - walletHeaderSize) {
			key, value, err := w.advanceToTarget(section, legacySpanKeySize, legacySpanIDOffset+common.HashLength)
			if err != nil {
				return err
			}
			if key == nil {
				break
			}
			sequence := Sequence(readNumber(key, 3))
			if sequence <= w.source.migratedThrough {
				continue
			}
			w.decoded = Span{
				ClaimID: common.Hash(value[legacySpanIDOffset:]), isContiguous: true,
				HasMembers: true, // Only the claim's record tells.
				FilterID:   readNumber(key, 0), ThroughHeight: ^readNumber(key, 1), FromHeight: readNumber(key, 2),
				MaxBond: readNumber(value, 0), MaxWindowMs: readNumber(value, 1), ThroughTimestamp: readNumber(value, 2),
				minAttestorEpoch: readNumber(value, 3), maxCheckpointHeight: readNumber(value, 4),
			}
			if err := w.visitDecodedClaim(sequence, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) loadMigratedThrough() (Sequence, error) {
	value, err := r.getBytes(migrationTable.makeKey())
	if len(value) != numberSize {
		return 0, err
	}
	return Sequence(readNumber(value, 0)), nil
}

func (t *transaction) setMigratedThrough(sequence Sequence) {
	t.migratedThrough = sequence
	t.putBytes(migrationTable.makeKey(), appendNumbers(nil, uint64(sequence)))
}

// migrateSpans is one tick's part of the migration. It does not set HasBacklog, because nothing waits for it.
func (t *transaction) migrateSpans() error {
	if !t.followsRules(3) || t.migratedThrough >= t.counters.LastSequence {
		return nil
	}
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	maxCount := min(baseMigratedPerTick+t.counters.LastSequence-t.counters.StartedThrough, maxMigratedPerTick)
	migrated := sequenceRange{t.migratedThrough + 1, min(t.migratedThrough+maxCount, t.counters.LastSequence)}
	for sequence := migrated.first; sequence <= migrated.last; sequence++ {
		stored, err := loader.loadClaim(sequence)
		if err != nil {
			return err
		}
		if subject := getSubject(stored.record); subject != nil {
			t.migrateSpan(*subject, stored)
		}
		t.migratedThrough = sequence
		t.countMigratedClaim(stored)
	}
	if migrated.last == t.counters.LastSequence {
		t.setMigratedThrough(allMigrated)
	} else {
		t.setMigratedThrough(migrated.last)
	}
	return t.groupSampledWallets(migrated)
}

func (t *transaction) migrateSpan(subject common.Address, stored storedClaim) {
	span := newSpan(stored)
	span.isContiguous = stored.settlement == nil || stored.isCoverage()
	t.putClaimSpan(subject, span)
}
