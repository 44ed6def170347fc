package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// checkAttempts checks the write key, which took effect at index. One of its attempts must be valid, not
// refused, and sent before index was known to be committed; and none may have got a stored or conclusive refusal.
func (c *checker) checkAttempts(key string, index uint64) {
	attempts := c.attempts[key]
	if len(attempts) == 0 {
		return // Another client, such as a watcher, sent it.
	}
	hasCause := slices.ContainsFunc(attempts, func(op *operation) bool {
		return op.Forgery == "" && !op.isRefusal() && c.knownIndex.getAt(op.Start) < index
	})
	hasConclusiveRefusal := slices.ContainsFunc(attempts, func(op *operation) bool {
		return op.getErrorDetail().GetStored() || op.getErrorDetail().GetConclusive()
	})
	c.expect(ruleRefusalHolds, attempts[0], hasCause && !hasConclusiveRefusal, "write %s took effect at %d", key, index)
}

// checkErrors checks that failures are explicit. A timeout is excused if a probe of the replica failed meanwhile.
func (c *checker) checkErrors() {
	failedProbes := map[int][]*operation{}
	for _, op := range c.operations {
		if isProbe(op) && !op.isSuccess() {
			failedProbes[op.Replica] = append(failedProbes[op.Replica], op)
		}
	}
	for _, op := range c.operations {
		if op.IsServerError {
			reason := op.getErrorDetail().GetReason()
			c.expect(ruleErrorDetail, op,
				reason != bcrv1.Reason_REASON_UNSPECIFIED && reason != bcrv1.Reason_REASON_INTERNAL, "%s", op.Error)
		}
		isTimeout := op.Response.Message == nil && op.End-op.Start >= requestTimeout
		isConcurrent := func(probe *operation) bool { return probe.Start <= op.End && op.Start <= probe.End }
		c.expect(ruleAlwaysAnswered, op, !isTimeout || slices.ContainsFunc(failedProbes[op.Replica], isConcurrent),
			"%s", op.Error)
	}
}

// checkTransportErrors finds the resets and undecodable responses that no fault explains. Without it, a defect in
// one protocol would only look like lost requests.
func (c *checker) checkTransportErrors() {
	const margin = time.Second
	unreadyProbes := map[int][]*operation{}
	for _, op := range c.operations {
		if status, _ := op.Response.Message.(*bcrv1.GetReplicaStatusResponse); isProbe(op) && !status.GetReady() {
			unreadyProbes[op.Replica] = append(unreadyProbes[op.Replica], op)
		}
	}
	for _, op := range c.operations {
		// The checker cancels its own polls at the end of the load.
		if op.isSuccess() || op.IsServerError || strings.HasSuffix(op.Error, context.Canceled.Error()) {
			continue
		}
		isNear := func(probe *operation) bool { return probe.Start <= op.End+margin && op.Start <= probe.End+margin }
		c.expect(ruleTransportError, op, slices.ContainsFunc(unreadyProbes[op.Replica], isNear), "%s", op.Error)
	}
}

func (c *checker) checkWrites() {
	for _, op := range c.operations {
		_, isRead := op.getConsistency()
		switch {
		case isRead || !op.isDefinitive():
		case op.Forgery != "":
			c.expect(ruleForgeryRefused, op, !op.isSuccess(), "accepted despite: %s", op.Forgery)
		case op.isSuccess():
			c.checkAcknowledgement(op)
		default:
			c.checkRefusal(op)
		}
	}
}

func (c *checker) checkAcknowledgement(op *operation) {
	index, key := op.getCommitIndex(), getWriteKey(op)
	switch request := op.Request.Message.(type) {
	case *bcrv1.SubmitClaimRequest:
		claim, bond := c.claims[key], request.GetClaim().GetBond()
		c.expect(ruleSealDurable, op, claim != nil && proto.Equal(op.Response.Message, &bcrv1.SubmitClaimResponse{
			CommitIndex: claim.seal.GetSealIndex(), ClaimId: key, Sequence: claim.seal.GetSequence(),
			BurnIfRefuted: bond - bond/2,
		}), "the feed has no seal that matches %v", op.Response.Message)
	case *bcrv1.SubmitTransferRequest:
		transfer, decision := request.GetTransfer(), c.transfers[key]
		expected := &bcrv1.AppliedTransfer{
			TransferId: key, Sender: transfer.GetAuthorization().GetAccount(),
			Recipient: transfer.GetRecipient(), Amount: transfer.GetAmount(),
		}
		if decision.GetTransfer().GetSignature() != "" { // v0.5.0 and earlier stored neither field.
			expected.Transfer, expected.Signature = transfer, request.GetSignature()
		}
		c.expect(ruleTransferStored, op,
			decision.GetCursor().GetCommitIndex() == index && proto.Equal(decision.GetTransfer(), expected),
			"the feed has %v for transfer %s", decision, key)
	case *bcrv1.RefuteRequest:
		settlement := c.claims[request.GetClaimId()].getSettlementAt(index)
		acknowledged := op.Response.Message.(*bcrv1.RefuteResponse).GetSettlement()
		c.expect(ruleRefutationWins, op,
			proto.Equal(settlement, acknowledged) && settlement.GetPayee() == request.GetPayee() &&
				proto.Equal(settlement.GetOmission().GetEvent(), request.GetProof().GetEvent()),
			"claim %s has settlement %v", request.GetClaimId(), settlement)
	case *bcrv1.SubmitEvidenceRequest:
		omitted := c.chain.findEvent(request.GetProof().GetEvent())
		c.expect(ruleEvidenceStored, op, c.claims[request.GetClaimId()].isProvenAt(omitted, index),
			"the feed lacks the omission %v of claim %s", request.GetProof().GetEvent().GetPosition(), request.GetClaimId())
	}
}

// checkRefusal checks that the state justifies a non-retryable refusal of a valid write.
func (c *checker) checkRefusal(op *operation) {
	index := op.getCommitIndex()
	expectReason := func(expected bcrv1.Reason) bool {
		return c.expect(ruleValidAccepted, op, op.getErrorDetail().GetReason() == expected, "%s", op.Error)
	}
	expectOverdraft := func(authorization *bcrv1.Authorization, amount uint64) {
		if expectReason(bcrv1.Reason_REASON_INSUFFICIENT_FUNDS) {
			available := c.balances[authorization.GetAccount()].getAt(index).available
			isCurrent := op.getErrorDetail().GetStored() || index >= c.knownIndex.getAt(op.Start)
			c.expect(ruleFundsRefusal, op, index > 0 && isCurrent && available < amount,
				"amount %d, available %d, commit index is current: %t", amount, available, isCurrent)
		}
	}
	switch request := op.Request.Message.(type) {
	case *bcrv1.SubmitClaimRequest:
		c.expect(ruleValidAccepted, op, !c.claims[getWriteKey(op)].isSealedAt(max(index, c.knownIndex.getAt(op.Start))),
			"the claim was already sealed: %s", op.Error)
		if scope := request.GetClaim().GetScope(); scope.GetSubject() == "" && listTerms(scope.GetFilter())[0].slot != 0 {
			expectReason(bcrv1.Reason_REASON_FAILED_PRECONDITION) // A keeper was first, or has priority.
		} else {
			expectOverdraft(request.GetClaim().GetAuthorization(), request.GetClaim().GetBond())
		}
	case *bcrv1.MergeBooksRequest:
		c.expect(ruleValidAccepted, op, c.hasSupersededSigners(op, request.GetBooks()), "%s", op.Error)
	case *bcrv1.SubmitTransferRequest:
		expectOverdraft(request.GetTransfer().GetAuthorization(), request.GetTransfer().GetAmount())
	case *bcrv1.RefuteRequest:
		if expectReason(bcrv1.Reason_REASON_CLAIM_SETTLED) {
			settlement := c.claims[request.GetClaimId()].getSettlementAt(index)
			c.coverage["refutation lost to "+settlement.GetStatus().String()]++
			c.expect(ruleRefutationLost, op, settlement != nil && settlement.GetPayee() != request.GetPayee(),
				"claim %s has settlement %v", request.GetClaimId(), settlement)
		}
	default:
		c.expect(ruleValidAccepted, op, false, "%s", op.Error)
	}
}
