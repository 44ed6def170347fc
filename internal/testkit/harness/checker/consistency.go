package checker

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// P5: a read is tagged with a commit index and reflects every decision up to it. An unavailable registry refuses
// writes explicitly and never silently drops them.

// checkReadFreshness requires that no read misses an entry that a response had shown before the read started.
func (a *Analysis) checkReadFreshness(result *Result) {
	for read := range a.YieldReads {
		if read.IsRetryable() {
			continue
		}
		if !result.CheckCondition(read.IsSuccess() || read.Reason == apierror.NotFound, "the valid read %+v was refused", read) {
			continue
		}
		result.CheckCondition(read.CommitIndex > 0 && a.FindCommitInterval(read.CommitIndex+1).End >= read.Start,
			"the read %+v has no commit index, or a lower one than a response that preceded it", read)
	}
}

// checkStatuses requires each claim read to equal the feed at its commit index.
func (a *Analysis) checkStatuses(result *Result) {
	for i := range a.ClaimReads {
		if read := &a.ClaimReads[i]; !read.IsRetryable() {
			expected := a.Outcomes[read.ClaimIndex].getStatus(read.CommitIndex)
			result.CheckCondition(read.Status == expected, "claim %v has the status %v at the commit index of %+v", &a.Claims[read.ClaimIndex].ID, expected, read)
		}
	}
}

// attemptSummary summarizes all attempts of one request.
type attemptSummary struct {
	// firstEffectiveStart is the start of the first attempt that was not refused, or history.Never.
	firstEffectiveStart time.Duration
	// acknowledgedTime is the end of the first successful attempt, or history.Never.
	acknowledgedTime time.Duration
}

func summarizeAttempts(writes []history.Write, requestCount int) []attemptSummary {
	summaries := make([]attemptSummary, requestCount)
	for i := range summaries {
		summaries[i] = attemptSummary{history.Never, history.Never}
	}
	for i := range writes {
		write, summary := &writes[i], &summaries[writes[i].Target]
		if !write.IsRefusal() {
			summary.firstEffectiveStart = min(summary.firstEffectiveStart, write.Start)
		}
		if write.IsSuccess() {
			summary.acknowledgedTime = min(summary.acknowledgedTime, write.End)
		}
	}
	return summaries
}

// checkWriteOutcomes requires each answer to a write to be true: an acknowledged write took effect, a refused
// attempt did not, and a valid request is refused only with a retryable reason.
func (a *Analysis) checkWriteOutcomes(result *Result) {
	a.checkRequests(result, a.SealWrites, len(a.Claims), func(index int) (*common.Hash, *history.Decision) {
		return &a.Claims[index].ID, a.Outcomes[index].Seal
	}, func(write *history.Write) bool {
		if a.Claims[write.Target].Truth == history.Forged {
			return write.Reason == apierror.InvalidProof || write.Reason == apierror.InsufficientFunds
		}
		return write.Reason == apierror.InsufficientFunds // checkBalances compares it with the balance.
	})
	a.checkRequests(result, a.TransferWrites, len(a.Transfers), func(index int) (*common.Hash, *history.Decision) {
		return &a.Transfers[index].ID, a.appliedTransfers[index]
	}, func(*history.Write) bool { return false })

	var winningAttempts []history.Write
	for _, write := range a.RefutationWrites {
		if outcome := &a.Outcomes[write.Target]; outcome.IsRefuted() && outcome.Settlement.Counterparty == write.Payee {
			winningAttempts = append(winningAttempts, write)
		}
	}
	summaries := summarizeAttempts(winningAttempts, len(a.Claims))
	for _, write := range winningAttempts {
		a.requireEffectiveAttempt(result, a.Outcomes[write.Target].Settlement, summaries[write.Target])
	}
}

func (a *Analysis) checkRequests(result *Result, writes []history.Write, requestCount int,
	getRequest func(index int) (*common.Hash, *history.Decision), isLegalRefusal func(*history.Write) bool,
) {
	for i := range writes {
		write := &writes[i]
		id, decision := getRequest(write.Target)
		switch {
		case write.IsSuccess():
			result.CheckCondition(decision != nil && decision.CommitIndex == write.CommitIndex,
				"request %v was acknowledged by %+v, but the feed has %+v", id, write, decision)
		case !write.IsRetryable():
			// A refusal for funds that is not stored covers only its own attempt: another may find funds later.
			allowsLaterSeal := write.Reason == apierror.InsufficientFunds && !write.IsStored
			isUnapplied := decision == nil || (allowsLaterSeal && decision.CommitIndex > write.CommitIndex)
			result.CheckCondition(isLegalRefusal(write) && isUnapplied, "request %v was refused by %+v, and the feed has %+v", id, write, decision)
		}
	}
	for index, summary := range summarizeAttempts(writes, requestCount) {
		if _, decision := getRequest(index); decision != nil {
			a.requireEffectiveAttempt(result, decision, summary)
		}
	}
}

func (a *Analysis) requireEffectiveAttempt(result *Result, decision *history.Decision, summary attemptSummary) {
	result.CheckCondition(summary.firstEffectiveStart < a.FindCommitInterval(decision.CommitIndex).End,
		"%+v took effect although every attempt until then was refused", decision)
}
