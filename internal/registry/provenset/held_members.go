package provenset

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// maxEntriesPerMember bounds the entries of each stream that are compared with a claim. Only a false claim's scope has more entries than
// members.
const maxEntriesPerMember = 2

// markHeldMembers reports, for each member of the newest claim, whether it has found it in the chunks. It compares only positions: an entry
// that no unfreeze has revoked is of the same block as the member, and later unfreezes revoke both alike. The result is nil if the
// positions are deleted, and is valid until the next call.
func (u *updater) markHeldMembers(outline *registry.ClaimOutline) (isHeld []bool, _ error) {
	encoded, positionsErr := u.view.FindPositions(outline.Sequence)
	filter, filterErr := u.view.GetFilter(outline.FilterID)
	u.positions = u.positions[:0]
	for position := range encoded.VisitFrom(0) {
		u.positions = append(u.positions, getBound(position))
	}
	positions := u.positions
	if err := cmp.Or(positionsErr, filterErr); len(positions) != int(outline.MemberCount) || err != nil {
		return nil, err
	}
	u.mergedCount += len(positions)
	u.isHeld = append(u.isHeld[:0], make([]bool, len(positions))...)
	last := positions[len(positions)-1]
	s := search{
		Query: &Query{Wallet: outline.Wallet, Filter: filter, Yield: func() error { return nil }}, view: u.view, reader: u.reader, run: u.held,
		bounds:   claim.Range{From: positions[0], End: claim.Bound{Height: last.Height, LogIndex: last.LogIndex + 1}},
		maxCount: maxEntriesPerMember * len(positions),
	}
	err := s.visitStreams(func(run []entry) {
		index := 0
		for _, held := range run {
			for positions[index].IsBefore(held.Bound) { // No entry of run is after last.
				index++
			}
			if positions[index] == held.Bound {
				u.isHeld[index] = true
			}
		}
	})
	u.held = s.run
	return u.isHeld, err
}

// removeHeldMembers returns the members whose element of isHeld is false or absent. The result is valid until the next call.
func (u *updater) removeHeldMembers(members claim.Members, isHeld []bool) claim.Members {
	if !slices.Contains(isHeld, true) {
		return members
	}
	remaining := slices.Grow(u.newMembers[:0], len(members))
	for _, isRemoved := range isHeld {
		size := ledger.GetPackedSize(members)
		if !isRemoved {
			remaining = append(remaining, members[:size]...)
		}
		members = members[size:]
	}
	u.newMembers = append(remaining, members...)
	return u.newMembers
}
