package matchindex

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/ledger"
)

// InlineEvents is the last matches of a wallet's first claim, if its wallet node has them in place of keys. They precede each of the
// wallet's keys in the log, so a key for the same event replaces one.
type InlineEvents struct {
	ClaimID       common.Hash
	AttestorEpoch uint64
	Events        []ledger.Event
}

// findEventKind is findKind for the kind of event.
func (q Query) findEventKind(event *ledger.Event) (index int, isQueried bool) {
	return sort.Find(len(q), func(i int) int {
		return cmp.Or(bytes.Compare(event.Topics[0][:], q[i].key[:common.HashLength]), bytes.Compare(event.Contract[:], q[i].key[common.HashLength:]))
	})
}

// matchInlineEvent returns the match of the inline event with eventIndex, revoked or not, and whether query selects it for wallet.
func (x Index) matchInlineEvent(eventIndex int, wallet common.Address, query Query) (_ Match, isSelected bool) {
	event := &x.Inline.Events[eventIndex]
	index, isQueried := query.findEventKind(event)
	match := Match{Position: ledger.Position{Height: event.Height, LogIndex: event.LogIndex}, attestorEpoch: x.Inline.AttestorEpoch, inlineEvent: event}
	return match, isQueried && claim.MatchSubject(event, wallet)&query[index].slots != 0
}

// FindLatest returns the latest unrevoked match of wallet for query at or after firstHeight, or nil. hasRevokedMatch reports at least
// that a revoked one follows it.
func (x Index) FindLatest(cursor *keyspace.WalletCursor, wallet common.Address, query Query, firstHeight uint64) (latest *Match, hasRevokedMatch bool, err error) {
	if x.HasKeys {
		latest, hasRevokedMatch, err = x.findLatestKey(cursor, wallet, query, firstHeight)
	}
	for i := range x.Inline.Events {
		switch match, isSelected := x.matchInlineEvent(i, wallet, query); {
		case !isSelected || match.Position.Height < firstHeight || latest != nil && compareMatches(match, *latest) <= 0:
		case x.isRevoked(match):
			hasRevokedMatch = true
		case latest == nil:
			latest = new(match)
		default:
			*latest = match
		}
	}
	return latest, hasRevokedMatch, err
}

// ListMatches returns the first maxCount unrevoked matches of wallet for query, from the height and log index of start through throughHeight.
func (x Index) ListMatches(wallet common.Address, query Query, start ledger.Position, throughHeight uint64, maxCount int) (matches []Match, err error) {
	if x.HasKeys {
		matches, err = x.listKeys(wallet, query, start, throughHeight, maxCount)
	}
	for i := range x.Inline.Events {
		match, isSelected := x.matchInlineEvent(i, wallet, query)
		index, hasKey := slices.BinarySearchFunc(matches, match, compareMatches)
		if isSelected && !hasKey && !x.isRevoked(match) && compareMatches(match, Match{Position: start}) >= 0 && match.Position.Height <= throughHeight {
			matches = slices.Insert(matches, index, match)
		}
	}
	return matches[:min(len(matches), maxCount)], err
}

// NarrowQuery returns the kinds of query of which wallet has a match, revoked or not. A seal indexes a member of each kind that it
// has, so the result selects the same events as query. It is valid only for wallet in x, because it retains the keys of each kind
// that has few, which ListMatches then need not read.
func (x Index) NarrowQuery(cursor *keyspace.WalletCursor, wallet common.Address, query Query) (narrowed Query, err error) {
	if x.HasKeys {
		narrowed, err = x.narrowToKeys(cursor, wallet, query)
	}
	for i := range x.Inline.Events {
		queryIndex, isQueried := query.findEventKind(&x.Inline.Events[i])
		if index, hasKey := narrowed.findEventKind(&x.Inline.Events[i]); isQueried && !hasKey {
			narrowed = slices.Insert(narrowed, index, query[queryIndex])
			narrowed[index].isRetained = true
		}
	}
	return narrowed, err
}
