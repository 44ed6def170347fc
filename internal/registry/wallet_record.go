package registry

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
)

// The claims on a wallet are the leaves of an append-only forest, in seal order. GroupSize claims form a group, GroupSize
// equal groups form a larger one, and each group has the bounds of its claims, as in an R-tree. The wallet's record holds
// the groups without a parent: at most 15 of each size. A search descends only into the groups whose bounds it needs.
//
// No claim is ever dropped or left out, so none can displace another.
const (
	// GroupSize is the number of the children of a group.
	GroupSize = 16
	// A seal only writes its span. One in sealsPerGrouping also reads the record, and groups the spans that follow it.
	// A higher number spares the apply thread, and leaves a verdict more spans to read: see journal/wallet-record.md.
	sealsPerGrouping = 64
	// maxGroupedClaims bounds the work of that seal.
	maxGroupedClaims = 64 * GroupSize

	noClaimLimit = math.MaxInt
)

func makeChildrenKey(wallet common.Address, group *Span) []byte {
	return childrenSection.appendKey(make([]byte, 0, matchKeySize), wallet, group.ClaimCount, uint64(group.LastSequence))
}

// appendToRecord adds the span of a claim that follows every claim in the record of wallet.
func (t *transaction) appendToRecord(wallet common.Address, span Span) error {
	t.putClaimSpan(wallet, span)
	// The sample is the same on every replica, and a sender who wants to avoid it must predict all three numbers.
	var buffer [3 * numberSize]byte
	if xxhash.Sum64(appendNumbers(buffer[:0], uint64(span.LastSequence), uint64(t.counters.CommitIndex), uint64(t.counters.ClockMs)))%sealsPerGrouping != 0 {
		return nil
	}
	return t.groupClaims(wallet)
}

// groupClaims moves the claims that follow the record of wallet into groups.
func (t *transaction) groupClaims(wallet common.Address) error {
	recordKey := recordSection.appendKey(nil, wallet)
	iterator, err := t.tables.NewIter(&pebble.IterOptions{LowerBound: recordKey, UseL6Filters: true})
	if err != nil {
		return t.database.recordFailure(err)
	}
	defer iterator.Close()
	cursor := walletCursor{source: &t.reader, iterator: iterator, wallet: wallet}
	var groups []Span
	groupedThrough, err := cursor.visitGroups(bytes.Clone(recordKey), func(group *Span) error {
		groups = append(groups, *group)
		return nil
	})
	if err != nil {
		return err
	}
	claims, isChanged := make([]Span, 0, GroupSize), false
	err = cursor.visitClaims(sequenceRange{groupedThrough + 1, t.counters.LastSequence}, maxGroupedClaims, func(span *Span) error {
		if claims = append(claims, *span); len(claims) == GroupSize {
			groups, claims, isChanged = t.appendGroup(wallet, groups, mergeSpans(claims)), claims[:0], true
		}
		return nil
	})
	if isChanged {
		t.putSpans(recordKey, groups...)
	}
	return err
}

// appendGroup appends added to the groups of a record, and replaces GroupSize equal groups with their parent.
func (t *transaction) appendGroup(wallet common.Address, groups []Span, added Span) []Span {
	groups = append(groups, added)
	first := len(groups) - GroupSize
	if first < 0 || groups[first].ClaimCount != added.ClaimCount {
		return groups
	}
	parent := mergeSpans(groups[first:])
	t.putSpans(makeChildrenKey(wallet, &parent), groups[first:]...)
	return t.appendGroup(wallet, groups[:first], parent)
}

// clearContiguity updates the groups that include the claim with sequence, which no longer covers its range.
func (t *transaction) clearContiguity(wallet common.Address, sequence Sequence) error {
	for key := recordSection.appendKey(nil, wallet); ; {
		encoded, err := t.getBytes(key)
		if err != nil {
			return err
		}
		var group Span
		var flags *byte
		for rest := encoded; group.LastSequence < sequence; {
			if len(rest) == 0 {
				return nil // The claim is in no group.
			}
			flags = &rest[0]
			var isValid bool
			if rest, isValid = group.decodeSpan(rest); !isValid {
				return t.database.recordCorruption("groups of key %x are malformed", key)
			}
		}
		if group.isContiguous {
			*flags &^= contiguousFlag
			t.putBytes(key, encoded)
		}
		if group.ClaimCount == GroupSize {
			return nil
		}
		key = makeChildrenKey(wallet, &group)
	}
}

// visitGroups visits the groups in the value of target, which becomes the cursor's buffer. It returns the last sequence
// that they include, or 0 if there is no such key.
func (w *walletCursor) visitGroups(target []byte, visit SpanVisitor) (Sequence, error) {
	w.target = target
	key, encoded, err := w.advanceToTarget(walletSection(target[walletPrefixSize]), len(target), 1)
	if key == nil || !bytes.Equal(key, target[walletHeaderSize:]) {
		return 0, err
	}
	for len(encoded) > 0 {
		var isValid bool
		if encoded, isValid = w.decoded.decodeSpan(encoded); !isValid {
			return 0, w.source.database.recordCorruption("groups of key %x are malformed", target)
		}
		if err := visit(&w.decoded); err != nil {
			return 0, err
		}
	}
	w.isPositioned = false // The spans of these groups follow, and a seek is cheaper than steps over them.
	return w.decoded.LastSequence, nil
}

// visitClaims visits the spans of the wallet's first maxCount claims in sequences.
func (w *walletCursor) visitClaims(sequences sequenceRange, maxCount int, visit SpanVisitor) error {
	for next := sequences.first; next <= sequences.last && maxCount > 0; maxCount-- {
		w.target = spanSection.appendKey(w.target[:0], w.wallet, uint64(next))
		key, encoded, err := w.advanceToTarget(spanSection, len(w.target), 1)
		if key == nil {
			return err
		}
		sequence := Sequence(readNumber(key, 0))
		if _, isValid := w.decoded.decodeSpan(encoded); !isValid || sequence > sequences.last {
			return w.source.database.recordCorruption("span of claim %d is malformed", sequence)
		}
		if err := w.visitDecodedClaim(sequence, visit); err != nil {
			return err
		}
		next = sequence + 1
	}
	return nil
}

func (w *walletCursor) visitDecodedClaim(sequence Sequence, visit SpanVisitor) error {
	w.decoded.completeClaim(sequence)
	w.decoded.Priority = w.source.computePriority(&w.decoded)
	return visit(&w.decoded)
}
