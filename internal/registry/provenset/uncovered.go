package provenset

import (
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// uncoveredPageSize bounds the positions that FindUncoveredEvent holds.
const uncoveredPageSize = 1 << 14

// FindUncoveredEvent returns the last event that query selects from position from on, or nil. The match index must have no such
// event, so only a claim whose last matches an unfreeze has revoked can list one, and no other claim's body is loaded.
// It ignores the Ranges and the MaxCount of query.
func (s *Set) FindUncoveredEvent(view *registry.View, query Query, from claim.Bound) (*registry.ProvenEvent, error) {
	query.MaxCount, query.isPartlyRevokedOnly = uncoveredPageSize, true
	for {
		query.Ranges = []claim.Range{{From: from, End: claim.Bound{Height: ledger.MaxHeight + 1}}}
		isLastPage := true
		found, err := runSearch(s, view, &query, func(page *search, entries []entry) ([]registry.ProvenEvent, error) {
			if isLastPage = len(entries) < uncoveredPageSize; len(entries) == 0 {
				return nil, nil
			}
			last := entries[len(entries)-1]
			if from = last.Bound; !isLastPage {
				return nil, nil // The next page begins with last, so it is not empty.
			}
			return page.loadProvenEvent(last)
		})
		if len(found) > 0 {
			return &found[0], err
		}
		if isLastPage || err != nil {
			return nil, err
		}
	}
}

// loadProvenEvent returns the event of member, with the first claim that lists it.
func (s *search) loadProvenEvent(member entry) ([]registry.ProvenEvent, error) {
	events, err := s.loadEvents([]entry{member})
	if err != nil {
		return nil, err
	}
	outlines, err := s.view.ListOutlines(member.sequence, 1)
	if err != nil {
		return nil, err
	}
	return []registry.ProvenEvent{{Event: events[0], ClaimID: outlines[0].ID}}, nil
}
