package matchindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// Query is a filter in the order of the keys. It is immutable.
type Query []queryKind

type queryKind struct {
	key       []byte
	slots     claim.SlotMask
	topicBits uint64
	// If isRetained, matches has all keys that are not revoked. Only NarrowQuery sets them.
	isRetained bool
	matches    []Match
}

// NewQuery returns the query for the events that filter matches.
func NewQuery(filter *claim.Filter) Query {
	var query Query
	for _, group := range filter.Groups() {
		query = append(query, queryKind{key: slices.Concat(group.Topic0[:], group.Contract[:]), slots: group.Slots, topicBits: GetTopicBits(group.Topic0)})
	}
	slices.SortFunc(query, func(left, right queryKind) int { return bytes.Compare(left.key, right.key) })
	return query
}

func (q Query) findKind(key []byte) (index int, isQueried bool) {
	return slices.BinarySearchFunc(q, key, func(kind queryKind, key []byte) int { return bytes.Compare(kind.key, key) })
}

// MayMatch reports false only if q matches no event of a wallet with topicFilter.
func (q Query) MayMatch(topicFilter uint64) bool {
	return topicFilter != 0 && slices.ContainsFunc(q, func(kind queryKind) bool { return topicFilter&kind.topicBits == kind.topicBits })
}

// SharesEventKind reports whether one event can match both q and filter.
func (q Query) SharesEventKind(filter *claim.Filter) bool {
	return slices.ContainsFunc(filter.Groups(), func(group claim.TermGroup) bool {
		_, isQueried := q.findKind(slices.Concat(group.Topic0[:], group.Contract[:]))
		return isQueried
	})
}

// ProvenEvent is an event and the claim through which it was proven: as a member, an omission or late evidence.
type ProvenEvent struct {
	Event   ledger.Event
	ClaimID common.Hash
}

// Index reads the matches of one wallet in one state.
type Index struct {
	Tables *keyspace.Reader
	// Without HasKeys, every match is in Inline.
	HasKeys bool
	Inline  InlineEvents
	// IsRevoked reports whether an unfreeze withdrew what attestorEpoch attested at height.
	IsRevoked func(attestorEpoch, height uint64) bool
}

func (x Index) isRevoked(match Match) bool {
	return x.IsRevoked(match.attestorEpoch, match.Position.Height)
}

func compareMatches(left, right Match) int {
	return cmp.Or(cmp.Compare(left.Position.Height, right.Position.Height), cmp.Compare(left.Position.LogIndex, right.Position.LogIndex))
}

// findLatestKey is FindLatest without the inline events. It alternates between the query and the wallet's keys, so the smaller of
// the two bounds its cost.
func (x Index) findLatestKey(cursor *keyspace.WalletCursor, wallet common.Address, query Query, firstHeight uint64) (latest *Match, hasRevokedMatch bool, _ error) {
	for cursor.ResetTarget(keyspace.MatchSection, wallet); ; {
		key, value, err := cursor.AdvanceToTarget(keyspace.MatchSection, KeySize, ValueSize)
		if key == nil {
			return latest, hasRevokedMatch, err
		}
		index, isQueried := query.findKind(key[:kindSize])
		if query = query[index:]; len(query) == 0 {
			return latest, hasRevokedMatch, nil
		}
		switch slots, match := claim.SlotMask(binary.BigEndian.Uint16(key[kindSize:])), decodeMatch(key, value); {
		case !isQueried:
			cursor.Target = append(cursor.Target[:keyspace.WalletHeaderSize], query[0].key...)
		case slots&query[0].slots == 0 || match.Position.Height < firstHeight:
			cursor.SkipPrefix(groupSize)
		case x.isRevoked(match):
			hasRevokedMatch = true
			cursor.SkipPrefix(len(key))
		default:
			if latest == nil || compareMatches(match, *latest) > 0 {
				latest = new(match)
			}
			cursor.SkipPrefix(groupSize)
		}
	}
}

// IsLatest reports whether event is later than every unrevoked key of its group for wallet.
func (x Index) IsLatest(wallet common.Address, event *ledger.Event) (bool, error) {
	eventKey, isLatest := AppendKey(nil, wallet, event), true
	err := x.Tables.ScanRange(eventKey[:positionOffset], append(eventKey, 0), func(key, value []byte) (bool, error) {
		isLatest = x.isRevoked(decodeMatch(key, value))
		return isLatest, nil
	})
	return isLatest, err
}

// listKeys is ListMatches without the inline events.
func (x Index) listKeys(wallet common.Address, query Query, start ledger.Position, throughHeight uint64, maxCount int) (matches []Match, _ error) {
	if !slices.ContainsFunc(query, func(kind queryKind) bool { return !kind.isRetained }) {
		for _, kind := range query {
			matches = append(matches, kind.matches...)
		}
		matches = slices.DeleteFunc(matches, func(match Match) bool {
			return compareMatches(match, Match{Position: start}) < 0 || match.Position.Height > throughHeight
		})
		slices.SortFunc(matches, compareMatches)
		return matches[:min(len(matches), maxCount)], nil
	}
	header := keyspace.MatchSection.AppendKey(nil, wallet)
	iterator, err := x.Tables.Source.NewIter(&pebble.IterOptions{LowerBound: header, UpperBound: (keyspace.MatchSection + 1).AppendKey(nil, wallet)})
	if err != nil {
		return nil, x.Tables.RecordFailure(err)
	}
	defer iterator.Close()
	afterStart, afterGroup := append(appendPosition(nil, start), 0), bytes.Repeat([]byte{0xff}, positionSize+1)
	for _, kind := range query {
		prefix := slices.Concat(header, kind.key)
		for target := prefix; iterator.Error() == nil && iterator.SeekGE(target) && bytes.HasPrefix(iterator.Key(), prefix); {
			group := bytes.Clone(iterator.Key()[:positionOffset])
			if target = slices.Concat(group, afterGroup); claim.SlotMask(binary.BigEndian.Uint16(group[len(prefix):]))&kind.slots == 0 {
				continue
			}
			iterator.SeekLT(slices.Concat(group, afterStart))
			matches = append(matches, x.readGroup(iterator, group, throughHeight, maxCount)...)
			slices.SortStableFunc(matches, compareMatches)
			matches = matches[:min(len(matches), maxCount)]
		}
	}
	return matches, x.Tables.RecordFailure(iterator.Error())
}

// readGroup returns up to maxCount unrevoked matches of group, from the iterator towards later events.
func (x Index) readGroup(iterator *pebble.Iterator, group []byte, throughHeight uint64, maxCount int) (matches []Match) {
	for isValid := iterator.Valid(); isValid && len(matches) < maxCount && bytes.HasPrefix(iterator.Key(), group); isValid = iterator.Prev() {
		match := decodeMatch(iterator.Key(), iterator.Value())
		if match.Position.Height > throughHeight {
			break
		}
		if !x.isRevoked(match) {
			matches = append(matches, match)
		}
	}
	return matches
}

// LoadEvent returns the event of match.
func (x Index) LoadEvent(match Match) (*ProvenEvent, error) {
	if match.inlineEvent != nil {
		return &ProvenEvent{Event: match.inlineEvent.Clone(), ClaimID: x.Inline.ClaimID}, nil
	}
	var stored registrypb.ProvenEvents
	location := match.location
	if err := x.Tables.RequireMessage(location.MakeChunkKey(), &stored); err != nil {
		return nil, err
	}
	if location.Ordinal >= uint64(len(stored.GetEvents())) {
		return nil, x.Tables.RecordCorruption("event %d of commit index %d is missing", location.Ordinal, location.CommitIndex)
	}
	proven := &ProvenEvent{ClaimID: common.BytesToHash(stored.GetClaimId())}
	if _, err := proven.Event.Decode(stored.GetEvents()[location.Ordinal]); err != nil {
		return nil, x.Tables.RecordCorruption("event %d of commit index %d: %v", location.Ordinal, location.CommitIndex, err)
	}
	return proven, nil
}
