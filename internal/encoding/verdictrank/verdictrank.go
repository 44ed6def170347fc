// Package verdictrank is the rule that combines the verdicts of several chains, or of a book's rows.
package verdictrank

import bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"

// Kinds has every kind of verdict, from the worst to the best.
var Kinds = [...]bcrv1.VerdictKind{
	bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN,
	bcrv1.VerdictKind_VERDICT_KIND_PENDING, bcrv1.VerdictKind_VERDICT_KIND_CLEAN,
}

// SelectWorst returns the first of Kinds that any of partCount parts has, and the index of the first such part. A kind
// that is not in Kinds counts as UNKNOWN. Without parts, the result is UNKNOWN and -1.
func SelectWorst(partCount int, getKind func(index int) bcrv1.VerdictKind) (kind bcrv1.VerdictKind, index int) {
	const unknownRank = 1
	worstRank, index := unknownRank, -1
	for i := range partCount {
		rank, kind := unknownRank, getKind(i)
		for candidate := range Kinds {
			if Kinds[candidate] == kind {
				rank = candidate
			}
		}
		if index < 0 || rank < worstRank {
			worstRank, index = rank, i
		}
	}
	return Kinds[worstRank], index
}

// CombineParts returns the combined verdict of parts, which are about wallet.
func CombineParts(wallet string, parts []*bcrv1.VerdictPart) *bcrv1.CombinedVerdict {
	kind, index := SelectWorst(len(parts), func(index int) bcrv1.VerdictKind { return parts[index].GetVerdict().GetKind() })
	combined := &bcrv1.CombinedVerdict{Wallet: wallet, Kind: kind, Parts: parts}
	if kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
		combined.SweptTimestamp = parts[0].GetVerdict().GetSweptTimestamp()
		for _, part := range parts {
			combined.SweptTimestamp = min(combined.SweptTimestamp, part.GetVerdict().GetSweptTimestamp())
		}
	} else if index >= 0 {
		combined.Chain, combined.Reason = parts[index].GetChain(), parts[index].GetVerdict().GetReason()
	}
	return combined
}
