package registry

import (
	"bytes"
	"cmp"
	"slices"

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
	return matchindex.Index{Tables: &r.tables, IsRevoked: r.settings.isRevoked}
}

// FindEvent returns the latest proven event of the wallet that matches query at or after firstHeight, or nil. A seal records
// only its last matches, so with hasRevokedMatch the event may still be one that View.FindUnrevokedMember finds.
func (w *WalletReader) FindEvent(query EventQuery, firstHeight uint64) (proven *ProvenEvent, hasRevokedMatch bool, _ error) {
	if row, err := w.loadRow(); err != nil || !query.MayMatch(row.TopicFilter) {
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

// FindUnrevokedMember searches the claims on wallet whose range an unfreeze has partly revoked. It returns a member
// that is not revoked and matches filter at or after firstHeight, or nil.
func (v *View) FindUnrevokedMember(
	wallet common.Address, filter *claim.Filter, firstHeight uint64, loadMembers func(Body) (claim.Members, error),
) (*ProvenEvent, error) {
	candidates, err := v.listPartlyRevokedClaims(wallet, firstHeight)
	if err != nil {
		return nil, err
	}
	type memberSet struct {
		root          common.Hash
		attestorEpoch uint64
	}
	isSearched := map[memberSet]bool{}
	for _, candidate := range candidates {
		body, err := v.GetBody(candidate.sequence)
		if err != nil {
			return nil, err
		}
		searched := memberSet{body.MembersRoot, candidate.record.GetAttestorEpoch()}
		if isSearched[searched] {
			continue
		}
		isSearched[searched] = true
		members, err := loadMembers(body)
		if err != nil {
			return nil, err
		}
		events, err := members.Decode()
		if err != nil {
			return nil, v.database.RecordCorruption("members of claim %d: %v", candidate.sequence, err)
		}
		for _, event := range slices.Backward(events) {
			isRevoked := v.settings.isRevoked(candidate.record.GetAttestorEpoch(), event.Height)
			if !isRevoked && event.Height >= firstHeight && filter.Matches(&event, &wallet) {
				return &ProvenEvent{Event: event.Clone(), ClaimID: body.ClaimID}, nil // A member aliases its body.
			}
		}
	}
	return nil, nil
}

// listPartlyRevokedClaims returns the claims on wallet that have several members, and both valid and revoked
// heights from firstHeight on. Their settlements are not loaded.
func (v *View) listPartlyRevokedClaims(wallet common.Address, firstHeight uint64) (claims []storedClaim, err error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	// VoidLimit is the claim count at the latest unfreeze.
	err = v.scanAddressClaims(wallet, sequenceRange{1, v.counters.VoidLimit}, false, func(sequence Sequence) (bool, error) {
		record, err := loader.loadRecord(sequence)
		epoch := record.GetAttestorEpoch()
		if bytes.Equal(record.GetSubject(), wallet[:]) && record.GetMemberCount() > 1 &&
			v.settings.isRevoked(epoch, record.GetThroughHeight()) && !v.settings.isRevoked(epoch, max(record.GetFromHeight(), firstHeight)) {
			claims = append(claims, storedClaim{sequence: sequence, record: record})
		}
		return true, err
	})
	return claims, err
}
