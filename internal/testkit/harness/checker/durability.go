package checker

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// P1: a claim acknowledged as sealed never changes its members, scope or bond, and is readable from every replica.

// checkSeals requires each acknowledged seal to be in the feed, unchanged and at the acknowledged index.
func (a *Analysis) checkSeals(result *Result) {
	for i := range a.SealWrites {
		write := &a.SealWrites[i]
		if !write.IsSuccess() {
			continue
		}
		planned, seal := &a.Claims[write.Target], a.Outcomes[write.Target].Seal
		result.CheckCondition(seal != nil && seal.CommitIndex == write.CommitIndex && seal.StatementID == planned.ID && seal.Amount == planned.Bond,
			"claim %v was acknowledged by %+v, but the feed has the seal %+v", &planned.ID, write, seal)
	}
}

// checkClaimContents requires each read that starts after an acknowledgement to find the claim as it was sent.
func (a *Analysis) checkClaimContents(result *Result) {
	checkReadable := func(read *history.Call, claimIndex int) bool {
		if !read.IsRetryable() {
			isEarly := read.Reason == apierror.NotFound && read.Start <= a.sealAttempts[claimIndex].acknowledgedTime
			result.CheckCondition(read.IsSuccess() || isEarly, "claim %v is not readable: %+v", &a.Claims[claimIndex].ID, read)
		}
		return read.IsSuccess()
	}
	for i := range a.ClaimReads {
		if read := &a.ClaimReads[i]; checkReadable(&read.Call, read.ClaimIndex) {
			planned := &a.Claims[read.ClaimIndex]
			result.CheckCondition(read.StatementID == planned.ID, "claim %v has changed: %+v", &planned.ID, read)
		}
	}
	for i := range a.MemberReads {
		if read := &a.MemberReads[i]; checkReadable(&read.Call, read.ClaimIndex) {
			planned := &a.Claims[read.ClaimIndex]
			result.CheckCondition(read.MemberCount == planned.MemberCount && read.MembersDigest == planned.MembersDigest,
				"the members of %+v have changed: %+v", planned, read)
		}
	}
}
