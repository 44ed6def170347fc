package registry

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/addresstable"
	"github.com/wuyan-lending/bcr/internal/registry/matchindex"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/internal/registry/walletrecord"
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

// getMatchIndex returns an index without inline events, which rules versions 0 to 4 do not have.
func (r *reader) getMatchIndex() matchindex.Index {
	return matchindex.Index{Tables: &r.tables, HasKeys: true, IsRevoked: r.settings.IsRevoked}
}

// loadMatchIndex returns the wallet's index, which is valid until the next call. It is empty if the row rules out a match of query.
func (w *WalletReader) loadMatchIndex(query EventQuery) (matchindex.Index, error) {
	row, err := w.loadRow()
	if err != nil || !query.MayMatch(row.TopicFilter) {
		return matchindex.Index{}, err
	}
	index := w.view.getMatchIndex()
	if index.HasKeys = row.MatchStorage != addresstable.InlineOnly; row.MatchStorage != addresstable.KeysOnly {
		index.Inline, err = w.loadInlineEvents(getHead(row))
	}
	return index, err
}

func (w *WalletReader) loadInlineEvents(head walletrecord.Head) (inline matchindex.InlineEvents, _ error) {
	first, encoded, err := walletrecord.ReadInlineEvents(w.readNode, head)
	if err != nil {
		return inline, w.view.database.RecordFailure(err)
	}
	filter, err := w.view.GetFilter(first.FilterID)
	if err != nil {
		return inline, err
	}
	if w.eventDecoder == nil {
		w.eventDecoder = eventDecoders.Get().(*sealcodec.EventDecoder)
	}
	inline.ClaimID, inline.AttestorEpoch = first.ClaimID, first.MinAttestorEpoch
	if inline.Events, err = w.eventDecoder.DecodeEvents(filter, &w.wallet, encoded); err != nil || len(encoded) == 0 {
		return inline, w.view.database.RecordCorruption("inline events of claim %d are missing or malformed", first.LastSequence)
	}
	return inline, nil
}

// NarrowQuery returns the part of query that can match a proven event of the wallet. It is empty if none does, and valid only
// for that wallet in this view.
func (w *WalletReader) NarrowQuery(query EventQuery) (EventQuery, error) {
	index, err := w.loadMatchIndex(query)
	if err != nil {
		return nil, err
	}
	return index.NarrowQuery(&w.keys, w.wallet, query)
}

// FindEvent returns the latest indexed event of the wallet that matches query at or after firstHeight, or nil. A seal indexes
// only its last matches, so with hasRevokedMatch a later event may be among the other members. Package provenset finds those.
func (w *WalletReader) FindEvent(query EventQuery, firstHeight uint64) (proven *ProvenEvent, hasRevokedMatch bool, _ error) {
	index, err := w.loadMatchIndex(query)
	if err != nil {
		return nil, false, err
	}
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
	reader := v.newReaderOf(wallet)
	defer reader.Close()
	index, matches, err := reader.listMatches(query, start, throughHeight, maxCount)
	if err != nil {
		return nil, err
	}
	events := make([]ProvenEvent, len(matches))
	for i, match := range matches {
		if err := yield(); err != nil {
			return nil, err
		}
		proven, err := index.LoadEvent(match)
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
	reader := v.newReaderOf(wallet)
	defer reader.Close()
	_, matches, err := reader.listMatches(query, start, throughHeight, maxCount)
	events := make([]ledger.Event, len(matches))
	for i, match := range matches {
		events[i].Position = match.Position
	}
	return events, cmp.Or(err, yield())
}

func (w *WalletReader) listMatches(query EventQuery, start ledger.Position, throughHeight uint64, maxCount int) (matchindex.Index, []matchindex.Match, error) {
	index, err := w.loadMatchIndex(query)
	if err != nil {
		return index, nil, err
	}
	matches, err := index.ListMatches(w.wallet, query, start, throughHeight, maxCount)
	return index, matches, err
}
