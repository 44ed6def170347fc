package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
)

// rule is one checkable consequence of a promise. It starts with the promise's name.
type rule string

const (
	ruleSealDurable    rule = "P1 an acknowledged seal is in the feed at its commit index"
	ruleClaimUnchanged rule = "P1 a claim keeps its signed digest, sequence and checkpoint"
	ruleMembersRead    rule = "P1 the members read are the members submitted"
	ruleBodyRead       rule = "P1 a body decodes to the members submitted"
	rulePositionsRead  rule = "P1 the positions read are those of the members submitted"
	ruleAbsenceProof   rule = "P1 an absence proof has the adjacent members, and a member has none"
	ruleReadEverywhere rule = "P1 every replica serves each acknowledged claim, its members and its body"

	ruleRefutationWins  rule = "P2 an acknowledged refutation is the settlement"
	ruleRefutationLost  rule = "P2 a valid refutation loses only to an earlier settlement"
	ruleClockWindow     rule = "P2 a final claim had its window on the challenge clock"
	ruleRealWindow      rule = "P2 a final claim had its window in real time outside outages"
	ruleClockRate       rule = "P2 the clock gains at most 500 ms on real time outside outages"
	ruleFalseNotFinal   rule = "P2 with designated watchers, no false claim becomes final"
	ruleWatermarkPassed rule = "P2 the threshold of watermarks has passed every final claim"

	ruleAppliedOnce  rule = "P3 a transfer, seal or settlement is applied once"
	ruleBondSplit    rule = "P3 a bond is returned, or split with one refuter"
	ruleBondSettles  rule = "P3 each acknowledged claim settles"
	ruleNoOverdraft  rule = "P3 no account is overdrawn"
	ruleFundsRefusal rule = "P3 a refusal for insufficient funds matches the balance"
	ruleBalanceRead  rule = "P3 a balance equals the replay at its commit index"
	ruleSupplyRead   rule = "P3 the supply is constant, and its parts equal the replay"

	ruleForgeryRefused     rule = "P4 a forged or expired write is refused"
	ruleCheckpointAttested rule = "P4 a claim's checkpoint is stored with the threshold of attestations"
	ruleMembersReal        rule = "P4 sealed members are distinct source events in scope"
	ruleOmissionReal       rule = "P4 an omission is a source event in scope and no member"

	ruleFeedsAgree      rule = "P5 each feed message has exactly the decisions from its cursor"
	ruleFeedComplete    rule = "P5 every replica serves the whole feed at the end"
	ruleSweepRecords    rule = "P5 sweep records are consecutive and equal the seals"
	ruleSweepCurrent    rule = "P5 a sweep stream has sent every seal through its commit index"
	ruleSweepStart      rule = "P5 a sweep stream from sequence 0 skips no open claim"
	ruleSweepRefuted    rule = "P5 a sweep stream lists only refuted claims as refuted"
	ruleSweepComplete   rule = "P5 every replica's sweep feed reaches each acknowledged claim"
	ruleStatusRead      rule = "P5 a status equals the replay at its commit index"
	ruleCountsRead      rule = "P5 the claim counts equal the replay at their commit index"
	ruleListRead        rule = "P5 a list of claims equals the replay at its commit index"
	ruleVerdictRead     rule = "P5 a verdict equals the replay at its commit index"
	ruleVerdictCoverage rule = "P5 a verdict's coverage is backed by the claims that it names"
	ruleVerdictGaps     rule = "P5 a verdict's gaps equal the replay at its commit index"
	ruleBatchOrder      rule = "P5 a batch has one verdict for each wallet, in request order"
	ruleGapsRead        rule = "P5 the ranges of GetGaps equal the replay at its commit index"
	ruleReadCurrent     rule = "P5 a read is as recent as its consistency level requires"
	ruleTransferStored  rule = "P5 an acknowledged transfer is in the feed at its commit index"
	ruleEvidenceStored  rule = "P5 acknowledged evidence is in the feed"
	ruleRefusalHolds    rule = "P5 a write takes effect only through an attempt that is not refused"
	ruleValidAccepted   rule = "P5 a valid request is not refused as invalid"
	ruleErrorDetail     rule = "P5 an error has a reason other than INTERNAL"
	ruleTransportError  rule = "P5 a transport error occurs only within 1 s of a replica not being ready"
	ruleAlwaysAnswered  rule = "P5 a responsive replica answers every request"
	ruleHistoryRead     rule = "P5 a history has every proven event, and the chain's events at the heights of final claims"

	ruleCleanIsTrue        rule = "P6 a CLEAN wallet has no event through the head that was attested max_lag before the read"
	ruleRequiredHeight     rule = "P6 the required height is attested, and at least the head of max_lag before the read"
	ruleVerdictHeights     rule = "P6 the final and swept heights are those of final and swept claims"
	ruleHeadAge            rule = "P6 a head older than max_head_age gives UNKNOWN"
	ruleCleanConfirmed     rule = "P6 a CLEAN reaches a head that the threshold of attestors could confirm in the 30 s before the read"
	ruleUnconfirmed        rule = "P6 SOURCE_UNCONFIRMED is given only by a replica that may lack the confirmations"
	ruleConfirmationSigned rule = "P6 a head confirmation signs its nonce, and an attestor's heads never go back"
	ruleSeriesSeal         rule = "P6 a series claim has the filter, bond and window of its series, and overlaps no other"
	ruleSeriesRead         rule = "P6 the heights and gaps of a series equal the replay at its commit index"
	ruleKeeperHonest       rule = "P6 a designated keeper bonds no false claim"
	ruleCleanAgain         rule = "P6 every replica gives a current CLEAN at the end"

	ruleRequiredMembers rule = "Borrowers get exactly the proven events of a scope from ListRequiredMembers"
	rulePlanComplete    rule = "Borrowers get a plan with every height that no final claim, series or own open claim covers"
	rulePlanMinimal     rule = "Borrowers get no planned range that starts or ends at a covered height"
	rulePlanContext     rule = "Borrowers get the registry's id, epoch and claim count with a plan"
	rulePreparedMembers rule = "Borrowers get every event of a scope from a source, or an error"

	ruleCertificateSigned    rule = "Certificates have canonical signatures of a majority of their signer set"
	ruleSignerSuccession     rule = "Certificates link their signer set to genesis"
	ruleCertificateStatement rule = "Certificates state the registry, the requested policy and the returned verdicts"
	ruleCertificateTrue      rule = "Certificates agree with the chain"

	ruleStreamMissesNone rule = "Monitoring gives each wallet its latest proven event, across resumptions"
	ruleStreamChange     rule = "Monitoring sends only new verdicts and proven events"
	ruleStreamVerdict    rule = "Monitoring leaves a subscriber with verdicts that equal the replay"
	ruleStreamCurrent    rule = "Monitoring starts with a linearizable read, and never goes back"
	ruleStreamComplete   rule = "Monitoring makes every subscriber current at the end"
)

const maxPrintedViolations = 5

// report counts the checks of each rule, and the cases that the history covers.
type report struct {
	checkCounts map[rule]int
	violations  map[rule][]string
	coverage    map[string]int
}

// expect counts one check of checked on op, and records a violation unless holds. op may be nil.
func (r *report) expect(checked rule, op *operation, holds bool, format string, arguments ...any) bool {
	r.checkCounts[checked]++
	if holds {
		return true
	}
	text := fmt.Sprintf(format, arguments...)
	if op != nil {
		text = fmt.Sprintf("operation %d (%s, replica index %d, %s, %v to %v, commit index %d): %s",
			op.line, describeOutcome(op), op.Replica, protocolNames[op.Protocol],
			op.Start.Round(time.Millisecond), op.End.Round(time.Millisecond), op.getCommitIndex(), text)
	}
	r.violations[checked] = append(r.violations[checked], text)
	return false
}

// describeOutcome returns the method and result of op.
func describeOutcome(op *operation) string {
	name := strings.TrimSuffix(string(proto.MessageName(op.Request.Message).Name()), "Request")
	if op.Replica <= firstGatewayIndex {
		name += " at a gateway"
	}
	switch detail := op.getErrorDetail(); {
	case op.isSuccess():
		return name + " succeeded"
	case detail != nil:
		return name + " " + detail.GetReason().String()
	default:
		return name + " unanswered"
	}
}

func (r *report) countViolations() (count int) {
	for _, violations := range r.violations {
		count += len(violations)
	}
	return count
}

func (r *report) print(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.coverage)) {
		fmt.Fprintf(output, "%8d  %s\n", r.coverage[name], name)
	}
	fmt.Fprintf(output, "\n%8s  %10s  RULE\n", "CHECKS", "VIOLATIONS")
	checkTotals, violationTotals := map[string]int{}, map[string]int{}
	for _, checked := range slices.Sorted(maps.Keys(r.checkCounts)) {
		violations := r.violations[checked]
		fmt.Fprintf(output, "%8d  %10d  %s\n", r.checkCounts[checked], len(violations), checked)
		for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
			fmt.Fprintf(output, "\tVIOLATION %s\n", violation)
		}
		promise, _, _ := strings.Cut(string(checked), " ")
		checkTotals[promise] += r.checkCounts[checked]
		violationTotals[promise] += len(violations)
	}
	fmt.Fprintln(output)
	for _, promise := range slices.Sorted(maps.Keys(checkTotals)) {
		fmt.Fprintf(output, "%s: %d checks, %d violations\n", promise, checkTotals[promise], violationTotals[promise])
	}
}
