package registry

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
)

// The claims on a wallet are the leaves of an append-only forest, in seal order. GroupSize claims form a group, GroupSize
// equal groups form a larger one, and each group has the bounds of its claims, as in an R-tree. The wallet's record holds
// the groups without a parent: at most 15 of each size. A search descends only into the groups whose bounds it needs.
//
// No claim is ever dropped or left out, so none can displace another.
const (
	// GroupSize is the number of the children of a group.
	GroupSize = 16
	// A seal only writes its span. For one in sealsPerGrouping, the next tick reads the record and groups the spans that follow it.
	// A higher number spares the apply thread, and leaves a verdict more spans to read: see journal/wallet-record.md.
	sealsPerGrouping = 64
	// maxGroupedClaims bounds that work for one wallet. It exceeds the seals between two ticks.
	maxGroupedClaims    = 512 * GroupSize
	groupingReaderCount = 4

	noClaimLimit = math.MaxInt
)

func makeChildrenKey(wallet common.Address, group *Span) []byte {
	return childrenSection.appendKey(make([]byte, 0, matchKeySize), wallet, group.ClaimCount, uint64(group.LastSequence))
}

// grouping is the groups of a wallet's record, and new groups of the claims that follow it.
type grouping struct {
	cursor         walletCursor
	groups, merged []Span
}

// groupSampledWallets moves claims into groups, for a sample of the subjects of sequences. Those wallets are mostly not
// cached, so it reads them concurrently.
func (t *transaction) groupSampledWallets(sequences sequenceRange) error {
	wallets, err := t.sampleSubjects(sequences)
	if err != nil {
		return err
	}
	groupings := make([]grouping, len(wallets))
	var readers errgroup.Group
	for first := range min(groupingReaderCount, len(wallets)) {
		iterator, err := t.tables.NewIter(&pebble.IterOptions{LowerBound: walletTable.makeKey(), UseL6Filters: true})
		if err != nil {
			return errors.Join(readers.Wait(), t.database.recordFailure(err))
		}
		defer iterator.Close()
		readers.Go(func() (err error) {
			for i := first; i < len(wallets) && err == nil; i += groupingReaderCount {
				groupings[i].cursor = walletCursor{source: &t.reader, iterator: iterator, wallet: wallets[i]}
				err = groupings[i].readClaims(t.counters.LastSequence)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	for i, next := range groupings {
		for _, added := range next.merged {
			next.groups = t.appendGroup(wallets[i], next.groups, added)
		}
		if len(next.merged) > 0 {
			t.putSpans(recordSection.appendKey(nil, wallets[i]), next.groups...)
		}
	}
	return nil
}

// sampleSubjects returns the distinct subjects of one in sealsPerGrouping of sequences, in ascending order.
func (t *transaction) sampleSubjects(sequences sequenceRange) (wallets []common.Address, _ error) {
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	for sequence := sequences.first; sequence <= sequences.last; sequence++ {
		// The sample is the same on every replica, and a sender who wants to avoid it must predict all three numbers.
		var buffer [3 * numberSize]byte
		if xxhash.Sum64(appendNumbers(buffer[:0], uint64(sequence), uint64(t.counters.CommitIndex), uint64(t.counters.ClockMs)))%sealsPerGrouping != 0 {
			continue
		}
		record, err := loader.loadRecord(sequence)
		if err != nil {
			return nil, err
		}
		if subject := getSubject(record); subject != nil {
			wallets = append(wallets, *subject)
		}
	}
	slices.SortFunc(wallets, common.Address.Cmp)
	return slices.Compact(wallets), nil
}

func (g *grouping) readClaims(lastSequence Sequence) error {
	groupedThrough, err := g.cursor.visitGroups(recordSection.appendKey(nil, g.cursor.wallet), func(group *Span) error {
		g.groups = append(g.groups, *group)
		return nil
	})
	if err != nil {
		return err
	}
	claims := make([]Span, 0, GroupSize)
	return g.cursor.visitClaims(sequenceRange{groupedThrough + 1, lastSequence}, maxGroupedClaims, func(span *Span) error {
		if claims = append(claims, *span); len(claims) == GroupSize {
			g.merged, claims = append(g.merged, mergeSpans(claims)), claims[:0]
		}
		return nil
	})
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
