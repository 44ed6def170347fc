package registry

import "github.com/ethereum/go-ethereum/common"

// A span records, under a claim's subject, all that a verdict needs to know about the claim:
//
//	key:   filter id, ^through height, from height, sequence
//	value: bond, window, through timestamp, attestor epoch, checkpoint height, claim id
//
// It is in openSection while the claim is open, and in finalSection from finalization until late evidence.
const (
	spanKeySize   = walletHeaderSize + 4*numberSize
	spanIDOffset  = 5 * numberSize
	spanValueSize = spanIDOffset + common.HashLength
)

// Span is the range that one claim covers for its subject.
type Span struct {
	ClaimID                   common.Hash
	FilterID                  uint64
	FromHeight, ThroughHeight uint64
	ThroughTimestamp          uint64
	Bond, WindowMs            uint64
}

func makeSpanKey(section walletSection, subject common.Address, stored storedClaim) []byte {
	record := stored.record
	return section.appendKey(make([]byte, 0, spanKeySize), subject,
		record.GetFilterId(), ^record.GetThroughHeight(), record.GetFromHeight(), stored.sequence)
}

func (t *transaction) putSpan(section walletSection, stored storedClaim) {
	record := stored.record
	if subject := getSubject(record); subject != nil {
		t.encodeBuffer = append(appendNumbers(t.encodeBuffer[:0], record.GetBond(), record.GetWindowMs(),
			record.GetThroughTimestamp(), record.GetAttestorEpoch(), record.GetCheckpointHeight()), record.GetId()...)
		t.putBytes(makeSpanKey(section, *subject, stored), t.encodeBuffer)
	}
}

func (t *transaction) deleteSpan(section walletSection, stored storedClaim) {
	if subject := getSubject(stored.record); subject != nil {
		t.deleteUniqueKey(makeSpanKey(section, *subject, stored))
	}
}

// SpanVisitor receives spans grouped by filter, and within a filter by descending ThroughHeight, then ascending
// FromHeight. It returns whether it needs more spans of the same filter. Claims on revoked checkpoints are omitted.
type SpanVisitor func(span Span) (needsMore bool, err error)

// ScanFinalSpans visits the wallet's final claims that have no late evidence.
func (w *WalletReader) ScanFinalSpans(visit SpanVisitor) error {
	return w.scanSpans(finalSection, visit)
}

// ScanOpenSpans visits the wallet's open claims.
func (w *WalletReader) ScanOpenSpans(visit SpanVisitor) error { return w.scanSpans(openSection, visit) }

func (w *WalletReader) scanSpans(section walletSection, visit SpanVisitor) error {
	w.target = section.appendKey(w.target[:0], w.wallet)
	for {
		key, value, err := w.advanceToTarget(section, spanKeySize, spanValueSize)
		if key == nil {
			return err
		}
		needsMore := true
		if !w.view.settings.isRevoked(readNumber(value, 3), readNumber(value, 4)) {
			needsMore, err = visit(Span{
				ClaimID:          common.Hash(value[spanIDOffset:]),
				FilterID:         readNumber(key, 0),
				ThroughHeight:    ^readNumber(key, 1),
				FromHeight:       readNumber(key, 2),
				Bond:             readNumber(value, 0),
				WindowMs:         readNumber(value, 1),
				ThroughTimestamp: readNumber(value, 2),
			})
		}
		switch {
		case err != nil:
			return err
		case needsMore:
			w.skipPrefix(len(key))
		default:
			w.skipPrefix(numberSize)
		}
	}
}
