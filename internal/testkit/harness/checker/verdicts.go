package checker

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// walletKey selects the claims that bear on a verdict, since the filters of a run share no term.
type walletKey struct {
	subject     common.Address
	filterIndex uint8
}

type walletClaim struct {
	*history.Claim
	*Outcome
}

// walletClaims is the sealed claims of one walletKey, sorted by FromHeight.
type walletClaims []walletClaim

// checkVerdicts recomputes each verdict from the oracle's claims and their statuses at the verdict's commit index.
func (a *Analysis) checkVerdicts(result *Result) {
	wallets := map[walletKey]walletClaims{}
	for i := range a.Claims {
		if planned := &a.Claims[i]; a.Outcomes[i].Seal != nil {
			key := walletKey{planned.Subject, planned.FilterIndex}
			wallets[key] = append(wallets[key], walletClaim{planned, &a.Outcomes[i]})
		}
	}
	for _, claims := range wallets {
		slices.SortStableFunc(claims, func(left, right walletClaim) int { return cmp.Compare(left.FromHeight, right.FromHeight) })
	}
	for i := range a.VerdictReads {
		read := &a.VerdictReads[i]
		if !read.IsSuccess() || a.foreignSubjects[read.Policy.Subject] {
			continue
		}
		claims := wallets[walletKey{read.Policy.Subject, read.Policy.FilterIndex}]
		expected := claims.computeVerdict(read)
		result.require(read.Kind == expected && claims.supportsHeight(read), "the verdict %+v has the wrong kind or height; expected %v", read, expected)
	}
}

func (w walletClaims) computeVerdict(read *history.VerdictRead) bcrv1.VerdictKind {
	switch {
	case w.hasProvenEvent(read.CommitIndex, read.Policy.FromHeight):
		return bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	case w.isCovered(read, read.Policy.ThroughHeight, false):
		return bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	case w.isCovered(read, read.Policy.ThroughHeight, true):
		return bcrv1.VerdictKind_VERDICT_KIND_PENDING
	default:
		return bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	}
}

// supportsHeight reports whether the claims justify the height of the verdict's event or coverage.
func (w walletClaims) supportsHeight(read *history.VerdictRead) bool {
	switch read.Kind {
	case bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN:
		return true
	case bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND:
		return read.Height >= read.Policy.FromHeight && w.hasProvenEvent(read.CommitIndex, read.Height)
	default:
		return read.Height >= read.Policy.ThroughHeight && w.isCovered(read, read.Height, read.Kind == bcrv1.VerdictKind_VERDICT_KIND_PENDING)
	}
}

// hasProvenEvent reports whether, at commitIndex, a member, a refutation or evidence is at or after fromHeight.
func (w walletClaims) hasProvenEvent(commitIndex, fromHeight uint64) bool {
	return slices.ContainsFunc(w, func(sealed walletClaim) bool {
		if sealed.MemberCount > 0 && sealed.LastMemberHeight >= fromHeight && isDecidedAt(sealed.Seal, commitIndex) {
			return true
		}
		return sealed.Truth.HasOmission() && sealed.Omission.Height >= fromHeight &&
			(sealed.getStatus(commitIndex) == statusRefuted || isDecidedAt(sealed.evidence, commitIndex))
	})
}

// isCovered reports whether the claims that count cover the policy's first height through throughHeight.
func (w walletClaims) isCovered(read *history.VerdictRead, throughHeight uint64, countsOpenClaims bool) bool {
	nextHeight := read.Policy.FromHeight
	for _, sealed := range w {
		if sealed.FromHeight > nextHeight || nextHeight > throughHeight {
			break
		}
		if sealed.ThroughHeight < nextHeight || sealed.Bond < read.MinBond || isDecidedAt(sealed.evidence, read.CommitIndex) {
			continue
		}
		if status := sealed.getStatus(read.CommitIndex); status == statusFinal || (status == statusOpen && countsOpenClaims) {
			nextHeight = sealed.ThroughHeight + 1
		}
	}
	return nextHeight > throughHeight
}
