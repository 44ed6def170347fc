package registry

import (
	"cmp"
	"math"
	"sort"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// minDecisionsPerPage is the count at which ReadDecisions stops. It finishes the feed record that it is reading.
const minDecisionsPerPage = 256

// maxPageFilterBytes bounds the encoded filters in one page of decisions.
const maxPageFilterBytes = 1 << 20

func countDecisions(record *registrypb.FeedRecord) int {
	if record.GetTransfer() != nil || record.GetEvidence() != nil {
		return 1
	}
	return len(record.GetGenesisBalances()) + len(record.GetSettledSequences())
}

// appendFeed stores the decisions of the current entry, if there are any. An entry calls it at most once.
func (t *transaction) appendFeed(record *registrypb.FeedRecord) {
	if count := countDecisions(record); count > 0 {
		record.ClockMs = uint64(t.counters.ClockMs)
		t.putMessage(keyspace.FeedTable.MakeKey(uint64(t.counters.CommitIndex), uint64(count-1)), record)
	}
}

// ReadDecisions returns a page of the decisions from a cursor (nil: genesis) through a commit index (0: that of
// v), and the cursor of the next page. The page's CommitIndex is the last index that is complete.
func (v *View) ReadDecisions(from *bcrv1.Cursor, throughCommitIndex CommitIndex) (*bcrv1.StreamDecisionsResponse, *bcrv1.Cursor, error) {
	isGenesis := from.GetRegistryEpoch() == 0 && from.GetCommitIndex() == 0 && from.GetOrdinal() == 0
	if !isGenesis && from.GetRegistryEpoch() != v.Epoch() {
		return nil, nil, v.newRefusal(apierror.WrongEpoch, "cursor has registry epoch %d, but the current epoch is %d", from.GetRegistryEpoch(), v.Epoch())
	}
	if throughCommitIndex == 0 || throughCommitIndex > v.CommitIndex() {
		throughCommitIndex = v.CommitIndex()
	}
	page := &feedPage{
		claimLoader: v.newClaimLoader(),
		feed:        v.tables.NewCursor(keyspace.FeedTable),
		next:        &bcrv1.Cursor{RegistryEpoch: v.Epoch(), CommitIndex: from.GetCommitIndex(), Ordinal: from.GetOrdinal()},
	}
	defer page.closeCursors()
	defer page.feed.Close()
	completeIndex, err := page.appendDecisions(throughCommitIndex)
	if err != nil {
		return nil, nil, err
	}
	return &bcrv1.StreamDecisionsResponse{CommitIndex: uint64(completeIndex), Decisions: page.decisions}, page.next, nil
}

// feedPage merges the two sources of decisions by commit index: keyspace.ClaimTable for seals, and keyspace.FeedTable for the rest.
// An entry is one command, so no commit index is in both. The ordinal of a seal is its position among those of its entry.
type feedPage struct {
	*claimLoader
	feed        keyspace.Cursor
	next        *bcrv1.Cursor
	decisions   []*bcrv1.Decision
	filterBytes int
}

// appendDecisions appends decisions through throughIndex until the page is full, and returns the last complete commit index.
func (p *feedPage) appendDecisions(throughIndex CommitIndex) (CommitIndex, error) {
	if CommitIndex(p.next.GetCommitIndex()) > throughIndex {
		return throughIndex, nil
	}
	sequence, err := p.findSealAtCursor()
	if err != nil {
		return 0, err
	}
	for {
		seal := &registrypb.Claim{SealIndex: math.MaxUint64}
		if sequence <= p.counters.LastSequence {
			if seal, err = p.loadRecord(sequence); err != nil {
				return 0, err
			}
		}
		if len(p.decisions) >= minDecisionsPerPage || p.filterBytes >= maxPageFilterBytes {
			if seal.GetSealIndex() == p.next.GetCommitIndex() {
				return getSealIndex(seal) - 1, nil
			}
			// Only genesis has several records, and its commit index 0 also stands for "nothing is complete".
			return CommitIndex(p.next.GetCommitIndex()), nil
		}
		key, value, err := p.feed.SeekKey(keyspace.FeedTable.MakeKey(p.next.GetCommitIndex(), uint64(p.next.GetOrdinal())))
		switch {
		case err != nil:
		case key != nil && CommitIndex(keyspace.ReadNumber(key[1:], 0)) <= min(getSealIndex(seal), throughIndex):
			err = p.appendRecord(key, value)
		case getSealIndex(seal) <= throughIndex:
			err = p.appendSeal(storedClaim{sequence: sequence, record: seal})
			sequence++
		default:
			p.next.CommitIndex, p.next.Ordinal = uint64(throughIndex+1), 0
			return throughIndex, nil
		}
		if err != nil {
			return 0, err
		}
	}
}

// findSealAtCursor returns the sequence of the first seal that does not precede the cursor, or LastSequence+1.
func (p *feedPage) findSealAtCursor() (Sequence, error) {
	commitIndex := CommitIndex(p.next.GetCommitIndex())
	first, err := p.findFirstSeal(commitIndex)
	if err != nil || p.next.GetOrdinal() == 0 {
		return first, err
	}
	end, err := p.findFirstSeal(commitIndex + 1)
	return min(first+Sequence(p.next.GetOrdinal()), end), err
}

// findFirstSeal returns the sequence of the first claim sealed at or after commitIndex, or LastSequence+1.
func (l *claimLoader) findFirstSeal(commitIndex CommitIndex) (Sequence, error) {
	var searchErr error
	isSealedSince := func(sequence Sequence) bool {
		record, err := l.loadRecord(sequence)
		searchErr = cmp.Or(searchErr, err)
		return getSealIndex(record) >= commitIndex
	}
	// Most cursors are recent, so the search first steps back from the last claim, by doubling distances.
	first, end := Sequence(1), l.counters.LastSequence+1
	for distance := Sequence(1); distance < end; distance *= 2 {
		if !isSealedSince(end - distance) {
			first = end - distance + 1
			break
		}
		end -= distance
	}
	offset := sort.Search(int(end-first), func(i int) bool { return isSealedSince(first + Sequence(i)) })
	return first + Sequence(offset), searchErr
}

// appendDecision appends a decision without a kind, and moves the cursor past it.
func (p *feedPage) appendDecision(commitIndex CommitIndex, ordinal uint32, clockMs ClockReading) *bcrv1.Decision {
	decision := &bcrv1.Decision{
		Cursor:  &bcrv1.Cursor{RegistryEpoch: p.settings.Epoch, CommitIndex: uint64(commitIndex), Ordinal: ordinal},
		ClockMs: uint64(clockMs),
	}
	p.decisions = append(p.decisions, decision)
	p.next.CommitIndex, p.next.Ordinal = uint64(commitIndex), ordinal+1
	return decision
}

func (p *feedPage) appendSeal(sealed storedClaim) error {
	described, err := p.describeSeal(sealed, (*claim.Claim).ToEncodedProto)
	p.filterBytes += len(described.GetClaim().GetScope().GetFilter().GetEncoded())
	var ordinal uint32
	if sealed.record.GetSealIndex() == p.next.GetCommitIndex() {
		ordinal = p.next.GetOrdinal()
	}
	p.appendDecision(getSealIndex(sealed.record), ordinal, ClockReading(sealed.record.GetSealClockMs())).Kind = &bcrv1.Decision_Seal{Seal: described}
	return err
}

// appendRecord appends the decisions of one feed record that do not precede the cursor.
func (p *feedPage) appendRecord(key, value []byte) error {
	var record registrypb.FeedRecord
	if err := p.tables.DecodeValue(key, value, &record); err != nil {
		return err
	}
	count := countDecisions(&record)
	if count == 0 {
		return p.database.RecordCorruption("feed record %x is empty", key)
	}
	commitIndex, firstOrdinal := keyspace.ReadNumber(key[1:], 0), uint32(keyspace.ReadNumber(key[1:], 1))+1-uint32(count)
	for i := range count {
		ordinal := firstOrdinal + uint32(i)
		if commitIndex == p.next.GetCommitIndex() && ordinal < p.next.GetOrdinal() {
			continue
		}
		decision := p.appendDecision(CommitIndex(commitIndex), ordinal, ClockReading(record.GetClockMs()))
		switch {
		case record.GetTransfer() != nil:
			decision.Kind = &bcrv1.Decision_Transfer{Transfer: record.GetTransfer()}
		case record.GetEvidence() != nil:
			decision.Kind = &bcrv1.Decision_Evidence{Evidence: record.GetEvidence()}
		case len(record.GetGenesisBalances()) > 0:
			decision.Kind = &bcrv1.Decision_GenesisBalance{GenesisBalance: record.GetGenesisBalances()[i]}
		default:
			settled, err := p.loadClaim(Sequence(record.GetSettledSequences()[i]))
			if err != nil {
				return err
			}
			decision.Kind = &bcrv1.Decision_Settlement{Settlement: describeSettlement(settled)}
		}
	}
	return nil
}
