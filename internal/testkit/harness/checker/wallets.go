package checker

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// walletKey selects the claims that bear on a verdict, since the filters of a run share no term.
type walletKey struct {
	subject     common.Address
	filterIndex uint8
}

// claimedRange is the coverage of one sealed claim.
type claimedRange struct {
	fromHeight, throughHeight, bond uint64
	*Outcome
}

// provenEvent is a member or an omission, with the commit index that proved it.
type provenEvent struct{ height, commitIndex uint64 }

// walletRecord is what the feed proves about one walletKey. Its ranges are sorted by fromHeight.
type walletRecord struct {
	ranges, seriesRanges []claimedRange
	events               []provenEvent
}

// walletIndex holds the record of every wallet.
type walletIndex struct {
	records      map[walletKey]walletRecord
	seriesRanges []claimedRange
}

func (a *Analysis) indexWallets() *walletIndex {
	index := &walletIndex{records: map[walletKey]walletRecord{}}
	for i := range a.Claims {
		if a.Outcomes[i].Seal != nil {
			index.addPlannedClaim(&a.Claims[i], &a.Outcomes[i])
		}
	}
	for _, sealed := range a.unplannedClaims {
		index.addUnplannedClaim(sealed)
	}
	compareRanges := func(left, right claimedRange) int { return cmp.Compare(left.fromHeight, right.fromHeight) }
	slices.SortStableFunc(index.seriesRanges, compareRanges)
	for _, record := range index.records {
		slices.SortStableFunc(record.ranges, compareRanges)
	}
	return index
}

func (w *walletIndex) addPlannedClaim(planned *history.Claim, outcome *Outcome) {
	key := walletKey{planned.Subject, planned.FilterIndex}
	w.addRange(key, claimedRange{planned.FromHeight, planned.ThroughHeight, planned.Bond, outcome})
	if planned.MemberCount > 0 {
		w.addEvent(key, planned.LastMemberHeight, outcome.Seal)
	}
	for _, decision := range outcome.listOmissions() {
		if planned.Truth.HasOmission() {
			w.addEvent(key, planned.Omission.Height, decision)
		}
	}
}

func (w *walletIndex) addUnplannedClaim(sealed *unplannedClaim) {
	addLiquidation := func(event history.Liquidation, proof *history.Decision) {
		w.addEvent(walletKey{event.Wallet, history.LiquidationFilter}, event.Position.Height, proof)
	}
	seal := sealed.Seal
	if covered := (claimedRange{seal.FromHeight, seal.ThroughHeight, seal.Amount, &sealed.Outcome}); seal.Class == history.SeriesClaim {
		w.seriesRanges = append(w.seriesRanges, covered)
	} else {
		w.addRange(walletKey{seal.Counterparty, history.LiquidationFilter}, covered)
	}
	if seal.MemberCount > 0 {
		for _, event := range sealed.events {
			addLiquidation(event, seal)
		}
	}
	for _, decision := range sealed.listOmissions() {
		if index := sealed.findOmission(decision); index >= 0 {
			addLiquidation(sealed.events[index], decision)
		}
	}
}

func (w *walletIndex) addRange(key walletKey, covered claimedRange) {
	record := w.records[key]
	record.ranges = append(record.ranges, covered)
	w.records[key] = record
}

func (w *walletIndex) addEvent(key walletKey, height uint64, proof *history.Decision) {
	record := w.records[key]
	record.events = append(record.events, provenEvent{height, proof.CommitIndex})
	w.records[key] = record
}

func (w *walletIndex) getRecord(scope history.Scope) walletRecord {
	record := w.records[walletKey{scope.Subject, scope.FilterIndex}]
	if scope.FilterIndex == history.LiquidationFilter {
		record.seriesRanges = w.seriesRanges
	}
	return record
}

// hasProvenEvent reports whether, at commitIndex, a member, a refutation or evidence is at or after fromHeight.
func (w *walletRecord) hasProvenEvent(commitIndex, fromHeight uint64) bool {
	return slices.ContainsFunc(w.events, func(event provenEvent) bool { return event.height >= fromHeight && event.commitIndex <= commitIndex })
}

// isCovered reports whether the heights from the policy's first up to end, exclusive, are covered by final claims and by
// the open claims that countsWhileOpen accepts.
func (w *walletRecord) isCovered(read *history.VerdictRead, end uint64, countsWhileOpen func(*Outcome) bool) bool {
	nextHeight := read.Policy.FromHeight
	for own, series := w.ranges, w.seriesRanges; nextHeight < end; {
		var next claimedRange
		switch {
		case len(series) > 0 && series[0].fromHeight <= nextHeight:
			next, series = series[0], series[1:]
		case len(own) > 0 && own[0].fromHeight <= nextHeight:
			next, own = own[0], own[1:]
		default:
			return false
		}
		if next.throughHeight < nextHeight || next.bond < read.MinBond || (len(next.evidence) > 0 && isDecidedAt(next.evidence[0], read.CommitIndex)) {
			continue
		}
		if status := next.getStatus(read.CommitIndex); status == statusFinal || (status == statusOpen && countsWhileOpen(next.Outcome)) {
			nextHeight = next.throughHeight + 1
		}
	}
	return true
}
