// Package summary has the arithmetic of a wallet's event counts: their sum over chains or wallets, and what they prove about a bound.
// It does no I/O.
package summary

import (
	"cmp"
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func addTally(sum, added *bcrv1.EventTally) {
	if added.GetCount() > 0 && (sum.GetCount() == 0 || added.GetFirstTimestamp() < sum.GetFirstTimestamp()) {
		sum.FirstTimestamp = added.GetFirstTimestamp()
	}
	sum.LastTimestamp = max(sum.GetLastTimestamp(), added.GetLastTimestamp())
	sum.Count, sum.UncountedCount = sum.GetCount()+added.GetCount(), sum.GetUncountedCount()+added.GetUncountedCount()
}

// AddTallies adds each of added to the element of sums with its kind, and returns sums, which ascends by kind.
func AddTallies(sums []*bcrv1.EventTally, added ...*bcrv1.EventTally) []*bcrv1.EventTally {
	for _, next := range added {
		index, hasKind := slices.BinarySearchFunc(sums, next.GetKind(), func(sum *bcrv1.EventTally, kind bcrv1.EventKind) int { return cmp.Compare(sum.GetKind(), kind) })
		if !hasKind {
			sums = slices.Insert(sums, index, &bcrv1.EventTally{Kind: next.GetKind()})
		}
		addTally(sums[index], next)
	}
	return sums
}

// ComputeTotal returns the sum of tallies, without a kind.
func ComputeTotal(tallies []*bcrv1.EventTally) *bcrv1.EventTally {
	total := new(bcrv1.EventTally)
	for _, next := range tallies {
		addTally(total, next)
	}
	return total
}

// CombineParts returns the combined summary of parts. It is not complete without any.
func CombineParts(parts ...*bcrv1.SummaryPart) *bcrv1.CombinedSummary {
	combined := &bcrv1.CombinedSummary{Parts: parts, Complete: len(parts) > 0}
	for i, part := range parts {
		added := part.GetSummary()
		if i == 0 || added.GetTimestamp() < combined.GetTimestamp() {
			combined.Wallet, combined.Timestamp = added.GetWallet(), added.GetTimestamp()
		}
		if combined.GetComplete() && !added.GetComplete() {
			combined.Complete, combined.Chain, combined.Reason = false, part.GetChain(), added.GetReason()
		}
		combined.Tallies = AddTallies(combined.Tallies, added.GetTallies()...)
	}
	return combined
}

// Result is what a summary proves about Bounds. Its zero value is Unknown.
type Result int

// The possible results.
const (
	Unknown Result = iota
	Met
	NotMet
)

// String returns UNKNOWN, MET or NOT_MET.
func (r Result) String() string {
	return [...]string{Unknown: "UNKNOWN", Met: "MET", NotMet: "NOT_MET"}[r]
}

// Bounds limits the number of a wallet's counted events, of all kinds together. A nil field sets no limit.
type Bounds struct {
	AtLeast, AtMost *uint64
}

// FormatResult names a result of Check. Without a limit nothing is met, so Met is then COMPLETE.
func (b Bounds) FormatResult(result Result) string {
	if result == Met && b == (Bounds{}) {
		return "COMPLETE"
	}
	return result.String()
}

// Counted is a *bcrv1.Summary or a *bcrv1.CombinedSummary.
type Counted interface {
	GetComplete() bool
	GetTallies() []*bcrv1.EventTally
}

// Check returns what counted proves. Proven events can meet AtLeast and exceed AtMost, but only complete coverage shows the opposite.
// Bounds without a limit are met by a complete summary.
func (b Bounds) Check(counted Counted) Result {
	count := ComputeTotal(counted.GetTallies()).GetCount()
	hasTooFew := b.AtLeast != nil && count < *b.AtLeast
	switch {
	case b.AtMost != nil && count > *b.AtMost, hasTooFew && counted.GetComplete():
		return NotMet
	case counted.GetComplete(), b.AtLeast != nil && b.AtMost == nil && !hasTooFew:
		return Met
	default:
		return Unknown
	}
}
