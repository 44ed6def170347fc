package registry

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/matchindex"
	"github.com/wuyan-lending/bcr/ledger"
)

type (
	// EventQuery is a filter that is prepared for the reads of proven events. It is immutable.
	EventQuery = matchindex.Query
	// ProvenEvent is an event and the claim through which it was proven.
	ProvenEvent = matchindex.ProvenEvent
)

// NewEventQuery prepares filter.
func NewEventQuery(filter *claim.Filter) EventQuery { return matchindex.NewQuery(filter) }

func (r *reader) getMatchIndex() matchindex.Index {
	return matchindex.Index{Tables: &r.tables, IsRevoked: r.settings.IsRevoked}
}

// mayHaveEvent reports false only if the wallet has no proven event that matches query. It reads no table.
func (w *WalletReader) mayHaveEvent(query EventQuery) (bool, error) {
	row, err := w.loadRow()
	return err == nil && query.MayMatch(row.TopicFilter), err
}

// NarrowQuery returns the part of query that can match a proven event of the wallet. It is empty if none does, and valid only
// for that wallet in this view.
func (w *WalletReader) NarrowQuery(query EventQuery) (EventQuery, error) {
	if mayMatch, err := w.mayHaveEvent(query); !mayMatch {
		return nil, err
	}
	return w.view.getMatchIndex().NarrowQuery(&w.keys, w.wallet, query)
}

// FindEvent returns the latest indexed event of the wallet that matches query at or after firstHeight, or nil. A seal indexes
// only its last matches, so with hasRevokedMatch a later event may be among the other members. Package provenset finds those.
func (w *WalletReader) FindEvent(query EventQuery, firstHeight uint64) (proven *ProvenEvent, hasRevokedMatch bool, _ error) {
	if mayMatch, err := w.mayHaveEvent(query); !mayMatch {
		return nil, false, err
	}
	index := w.view.getMatchIndex()
	latest, hasRevokedMatch, err := index.FindLatest(&w.keys, w.wallet, query, firstHeight)
	if latest != nil && err == nil {
		proven, err = index.LoadEvent(*latest)
	}
	return proven, hasRevokedMatch, err
}

// ListProvenEvents returns the first maxCount indexed events of wallet that match query, from the height and log index of
// start through throughHeight. It calls yield before it loads each event, and fails with its error.
func (v *View) ListProvenEvents(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ledger.Event, error) {
	proven, err := v.ListEventsWithClaims(wallet, query, start, throughHeight, maxCount, yield)
	events := make([]ledger.Event, len(proven))
	for i := range proven {
		events[i] = proven[i].Event
	}
	return events, err
}

// ListEventsWithClaims is ListProvenEvents with the claim that proved each event.
func (v *View) ListEventsWithClaims(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ProvenEvent, error) {
	matches, err := v.listMatches(wallet, query, start, throughHeight, maxCount)
	if err != nil {
		return nil, err
	}
	events := make([]ProvenEvent, len(matches))
	for i, match := range matches {
		if err := yield(); err != nil {
			return nil, err
		}
		proven, err := v.getMatchIndex().LoadEvent(match)
		if err != nil {
			return nil, err
		}
		events[i] = *proven
	}
	return events, nil
}

// ListEventPositions is ListProvenEvents without the loads: each event has only its height and log index.
func (v *View) ListEventPositions(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ledger.Event, error) {
	matches, err := v.listMatches(wallet, query, start, throughHeight, maxCount)
	events := make([]ledger.Event, len(matches))
	for i, match := range matches {
		events[i].Position = match.Position
	}
	return events, cmp.Or(err, yield())
}

func (v *View) listMatches(wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int) ([]matchindex.Match, error) {
	if row, err := v.getRow(wallet); err != nil || !query.MayMatch(row.TopicFilter) {
		return nil, err
	}
	return v.getMatchIndex().ListMatches(wallet, query, start, throughHeight, maxCount)
}
