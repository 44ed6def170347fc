package matchindex

import (
	"iter"
	"slices"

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

// visitInlineKinds yields the match of each inline event that has a kind of query, with the index of that kind.
func (x Index) visitInlineKinds(query Query) iter.Seq2[int, Match] {
	return func(yield func(int, Match) bool) {
		var key [kindSize]byte
		for i := range x.Inline.Events {
			event := &x.Inline.Events[i]
			index, isQueried := query.findKind(append(append(key[:0], event.Topics[0][:]...), event.Contract[:]...))
			position := ledger.Position{Height: event.Height, LogIndex: event.LogIndex}
			if isQueried && !yield(index, Match{Position: position, attestorEpoch: x.Inline.AttestorEpoch, inlineEvent: event}) {
				return
			}
		}
	}
}

// visitInlineMatches yields the inline matches of wallet for query, revoked or not.
func (x Index) visitInlineMatches(wallet common.Address, query Query) iter.Seq[Match] {
	return func(yield func(Match) bool) {
		for index, match := range x.visitInlineKinds(query) {
			if claim.MatchSubject(match.inlineEvent, wallet)&query[index].slots != 0 && !yield(match) {
				return
			}
		}
	}
}

// FindLatest returns the latest unrevoked match of wallet for query at or after firstHeight, or nil. hasRevokedMatch reports at least
// that a revoked one follows it.
func (x Index) FindLatest(cursor *keyspace.WalletCursor, wallet common.Address, query Query, firstHeight uint64) (latest *Match, hasRevokedMatch bool, err error) {
	if x.HasKeys {
		latest, hasRevokedMatch, err = x.findLatestKey(cursor, wallet, query, firstHeight)
	}
	for match := range x.visitInlineMatches(wallet, query) {
		switch {
		case match.Position.Height < firstHeight || latest != nil && compareMatches(match, *latest) <= 0:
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
	for match := range x.visitInlineMatches(wallet, query) {
		index, hasKey := slices.BinarySearchFunc(matches, match, compareMatches)
		if !hasKey && !x.isRevoked(match) && compareMatches(match, Match{Position: start}) >= 0 && match.Position.Height <= throughHeight {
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
	for queryIndex := range x.visitInlineKinds(query) {
		kind := query[queryIndex]
		if index, hasKey := narrowed.findKind(kind.key); !hasKey {
			kind.isRetained = true
			narrowed = slices.Insert(narrowed, index, kind)
		}
	}
	return narrowed, err
}
