package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Indexes into the Decisions of newLegalHistory.
const (
	completeSealIndex = iota + 1
	falseSealIndex
	refutationIndex
	finalizationIndex
)

var borrower, winner, loser = common.Address{1}, common.Address{2}, common.Address{3}

func newCall(startMs, endMs int, commitIndex uint64, reason apierror.Reason) history.Call {
	interval := history.Interval{Start: time.Duration(startMs) * time.Millisecond, End: time.Duration(endMs) * time.Millisecond}
	return history.Call{Interval: interval, CommitIndex: commitIndex, Reason: reason}
}

// newLegalHistory returns a run in which claim 0 is complete and becomes final, and claim 1 is false and is refuted.
func newLegalHistory() *history.History {
	completeID, falseID := common.Hash{1}, common.Hash{2}
	omission := ledger.Position{Height: 50}
	completeScope := history.Scope{Subject: common.Address{4}, FromHeight: 10, ThroughHeight: 100}
	falseScope := history.Scope{Subject: common.Address{5}, ThroughHeight: 100}
	return &history.History{
		Setup: history.Setup{WindowMs: 2000},
		Claims: []history.Claim{
			{ID: completeID, Account: borrower, Bond: 10, Scope: completeScope},
			{ID: falseID, Account: borrower, Bond: 7, Scope: falseScope, Members: history.Members{Truth: history.OmitsOnlyEvent, Omission: omission}},
		},
		Decisions: []history.Decision{
			{Kind: history.GenesisBalance, Account: borrower, Amount: 100},
			{Kind: history.Seal, CommitIndex: 10, ID: completeID, StatementID: completeID, Account: borrower, Amount: 10},
			{Kind: history.Seal, CommitIndex: 11, ID: falseID, StatementID: falseID, Account: borrower, Amount: 7},
			{
				Kind: history.Settlement, CommitIndex: 20, ID: falseID, Status: statusRefuted,
				Account: borrower, Counterparty: winner, PaidAmount: 3, BurnedAmount: 4, Omission: omission,
			},
			{Kind: history.Settlement, CommitIndex: 30, ClockMs: 2000, ID: completeID, Status: statusFinal, Account: borrower, Amount: 10},
		},
		SealWrites: []history.Write{
			{Call: newCall(0, 10, 10, 0), Target: 0},
			{Call: newCall(0, 10, 0, apierror.OutcomeUnknown), Target: 1},
			{Call: newCall(40, 50, 11, 0), Target: 1},
		},
		RefutationWrites: []history.Write{
			{Call: newCall(100, 110, 20, 0), Target: 1, Payee: winner},
			{Call: newCall(100, 110, 21, apierror.ClaimSettled), Target: 1, Payee: loser},
		},
		ClaimReads: []history.ClaimRead{
			{Call: newCall(20, 30, 11, 0), ClaimIndex: 1, StatementID: falseID, Status: statusOpen},
			{Call: newCall(2100, 2110, 30, 0), ClaimIndex: 0, StatementID: completeID, Status: statusFinal},
			{Call: newCall(1, 2, 9, apierror.NotFound), ClaimIndex: 0},
		},
		MemberReads:  []history.MemberRead{{Call: newCall(20, 30, 11, 0)}},
		BalanceReads: []history.BalanceRead{{Call: newCall(120, 130, 21, 0), Account: winner, Funds: history.Funds{Available: 3}}},
		SupplyReads:  []history.SupplyRead{{Call: newCall(120, 130, 21, 0), Total: 100, Funds: history.Funds{Available: 86, Escrowed: 10, Burned: 4}}},
		ClockReads:   []history.ClockRead{{Call: newCall(20, 30, 11, 0)}, {Call: newCall(5000, 5010, 60, 0), ClockMs: 4950}},
		VerdictReads: []history.VerdictRead{
			{Call: newCall(20, 30, 11, 0), Policy: completeScope, Kind: pending, Height: 100},
			{Call: newCall(2100, 2110, 30, 0), Policy: completeScope, Kind: clean, Height: 100},
			{Call: newCall(120, 130, 21, 0), Policy: falseScope, Kind: eventsFound, Height: 50},
			{Call: newCall(2100, 2110, 30, 0), Policy: completeScope, MinBond: 11, Kind: unknown},
		},
	}
}

func listFailedChecks(recorded *history.History) (names []string) {
	for _, result := range AnalyzeHistory(recorded).Check() {
		if result.ViolationCount > 0 {
			names = append(names, result.Name)
		}
	}
	return names
}

func TestLegalHistoryPassesEveryCheck(t *testing.T) {
	for _, result := range AnalyzeHistory(newBookHistory()).Check() {
		require.Empty(t, result.Examples)
		require.Positive(t, result.CheckedCount, result.Name)
	}
}

func TestEachViolationFailsItsCheck(t *testing.T) {
	type recorded = history.History
	for _, test := range []struct {
		check, name string
		mutate      func(run *recorded)
	}{
		{"P1", "lost seal", func(run *recorded) { run.Decisions = slices.Delete(run.Decisions, completeSealIndex, falseSealIndex) }},
		{"P1", "changed statement", func(run *recorded) { run.ClaimReads[0].StatementID[31] = 1 }},
		{"P1", "changed members", func(run *recorded) { run.MemberReads[0].MembersDigest++ }},
		{"P1", "missing on a replica", func(run *recorded) { run.MemberReads[0].Reason = apierror.NotFound }},
		{"P2", "short window on the clock", func(run *recorded) { run.Decisions[finalizationIndex].ClockMs-- }},
		{"P2", "window runs during an outage", func(run *recorded) { run.QuorumOutages = []history.Interval{newCall(500, 700, 0, 0).Interval} }},
		{"P2", "clock runs during an outage", func(run *recorded) { run.QuorumOutages = []history.Interval{newCall(3000, 4000, 0, 0).Interval} }},
		{"P2", "deadline reached early", func(run *recorded) { run.ClaimReads[0].DeadlineClockMs, run.ClockReads[0].ClockMs = 20, 20 }},
		{"P2", "clock runs backwards", func(run *recorded) { run.ClockReads[0].ClockMs = 5000 }},
		{"P2", "two winners", func(run *recorded) { run.RefutationWrites[1].Reason = 0 }},
		{"P2", "valid refutation refused", func(run *recorded) { run.RefutationWrites[1].Reason = apierror.InvalidProof }},
		{"P2", "refused while open", func(run *recorded) { run.RefutationWrites[1].Call = newCall(12, 15, 11, apierror.ClaimSettled) }},
		{"P2", "final and then refuted", func(run *recorded) { run.ClaimReads[0].Status = statusFinal }},
		{"P3", "settled twice", func(run *recorded) { run.Decisions = append(run.Decisions, run.Decisions[finalizationIndex]) }},
		{"P3", "never settled", func(run *recorded) { run.Decisions = run.Decisions[:finalizationIndex] }},
		{"P3", "wrong split", func(run *recorded) { run.Decisions[refutationIndex].PaidAmount++ }},
		{"P3", "overdraft", func(run *recorded) { run.Decisions[0].Amount, run.SupplyReads = 16, nil }},
		{"P3", "paid twice outside the feed", func(run *recorded) { run.BalanceReads[0].Available *= 2 }},
		{"P3", "supply changes", func(run *recorded) { run.SupplyReads[0].Total++ }},
		{"P3", "funded claim refused", func(run *recorded) { run.SealWrites[0].Reason = apierror.InsufficientFunds }},
		{"P4", "forged member sealed", func(run *recorded) { run.Claims[0].Truth = history.Forged }},
		{"P4", "complete claim refuted", func(run *recorded) { run.Claims[1].Truth = history.Complete }},
		{"P4", "invented event accepted", func(run *recorded) { run.InvalidRefutationWrites = run.RefutationWrites }},
		{"P5", "stale read", func(run *recorded) { run.ClockReads[0].Call = newCall(200, 210, 11, 0) }},
		{"P5", "read without a commit index", func(run *recorded) { run.ClaimReads[2].CommitIndex = 0 }},
		{"P5", "status behind its commit index", func(run *recorded) { run.ClaimReads[0].CommitIndex = 20 }},
		{"P5", "refused attempt takes effect", func(run *recorded) { run.SealWrites[1].Reason = apierror.NoQuorum }},
		{"P5", "valid claim refused", func(run *recorded) { run.SealWrites[2].Reason = apierror.InvalidProof }},
		{"P5", "acknowledged transfer dropped", func(run *recorded) {
			run.Transfers, run.TransferWrites = []history.Transfer{{ID: common.Hash{9}}}, run.SealWrites[:1]
		}},
		{"sweep", "false claim final", func(run *recorded) { run.Claims[0].Truth = history.OmitsFirst }},
		{"sweep", "final without watchers", func(run *recorded) { run.SweepOutages = []history.Interval{{End: history.Never}} }},
		{"verdicts", "clean while open", func(run *recorded) { run.VerdictReads[0].Kind = clean }},
		{"verdicts", "clean with a gap", func(run *recorded) { run.VerdictReads[1].Policy.FromHeight-- }},
		{"verdicts", "coverage overstated", func(run *recorded) { run.VerdictReads[1].Height++ }},
		{"verdicts", "omission forgotten", func(run *recorded) { run.VerdictReads[2].Kind = unknown }},
		{"run", "recorded failure", func(run *recorded) { run.Failures = []string{"replica-1 exited"} }},
		{"run", "nothing sealed", func(run *recorded) { run.Decisions = nil }},
	} {
		t.Run(test.check+" "+test.name, func(t *testing.T) {
			run := newLegalHistory()
			test.mutate(run)
			require.Contains(t, listFailedChecks(run), test.check)
		})
	}
}

func TestSettlementWithUnspecifiedStatusIsRejected(t *testing.T) {
	planned := newLegalHistory()
	planned.Decisions[finalizationIndex].Status = statusAbsent
	require.Contains(t, listFailedChecks(planned), "P3")

	// No other check reads the status of a claim that the run did not plan.
	for status, expected := range map[bcrv1.ClaimStatus][]string{statusFinal: nil, statusAbsent: {"P3"}, statusOpen: {"P3"}} {
		run, foreignID := newLegalHistory(), common.Hash{9}
		run.Decisions = append(run.Decisions,
			history.Decision{Kind: history.Seal, CommitIndex: 70, ID: foreignID, Account: borrower, Counterparty: common.Address{6}, Amount: 1},
			history.Decision{Kind: history.Settlement, CommitIndex: 71, ID: foreignID, Status: status, Account: borrower, Amount: 1})
		require.Equal(t, expected, listFailedChecks(run), status)
	}
}

func TestClockMayCatchUpAfterLagging(t *testing.T) {
	run := newLegalHistory()
	run.ClockReads = nil
	for nowMs := 3000; nowMs < 9000; nowMs += 100 {
		reading := history.ClockRead{Call: newCall(nowMs, nowMs, uint64(nowMs), 0), ClockMs: uint64(nowMs)}
		if nowMs > 6000 && nowMs < 7000 {
			reading.ClockMs = 6000
		}
		run.ClockReads = append(run.ClockReads, reading)
	}
	require.Empty(t, listFailedChecks(run))
}

func TestPorcupineFindsAStaleReadWithoutCommitIndexes(t *testing.T) {
	run := newLegalHistory()
	run.ClaimReads[0].Call = newCall(200, 210, 21, 0)
	var result Result
	AnalyzeHistory(run).checkLinearizability(&result)
	require.Equal(t, 1, result.ViolationCount)
}

func TestPorcupineDecidesManyConcurrentEqualReads(t *testing.T) {
	run := newLegalHistory()
	// These reads span the refutation, which lasts from 100 to 110 ms. Those that see it start first, so the search
	// applies it too early and must backtrack.
	for i := range 100 {
		run.ClaimReads = append(run.ClaimReads,
			history.ClaimRead{Call: newCall(60, 300+i, 21, 0), ClaimIndex: 1, Status: statusRefuted, Payee: winner},
			history.ClaimRead{Call: newCall(70, 300+i, 11, 0), ClaimIndex: 1, Status: statusOpen})
	}
	var result Result
	AnalyzeHistory(run).checkLinearizability(&result)
	require.Empty(t, result.Examples)

	staleRead := history.ClaimRead{Call: newCall(111, 350, 11, 0), ClaimIndex: 1, Status: statusOpen}
	run.ClaimReads = slices.Insert(run.ClaimReads, len(run.ClaimReads)/2, staleRead)
	AnalyzeHistory(run).checkLinearizability(&result)
	require.Len(t, result.Examples, 1)
	require.Contains(t, result.Examples[0], "Porcupine: Illegal")
}

func TestVerdictOnASubjectWithForeignClaimsIsSkipped(t *testing.T) {
	run := newLegalHistory()
	run.VerdictReads[0].Kind = clean
	run.Decisions = append(run.Decisions, history.Decision{Kind: history.Seal, CommitIndex: 40, ID: common.Hash{9}, Counterparty: run.Claims[0].Subject})
	require.Empty(t, listFailedChecks(run))
}

func TestOnlyAnUnstoredRefusalForFundsAllowsALaterSeal(t *testing.T) {
	listFailures := func(commitIndex uint64, isStored bool) []string {
		run, refusal := newLegalHistory(), history.Write{Call: newCall(0, 10, commitIndex, apierror.InsufficientFunds)}
		refusal.IsStored = isStored
		run.SealWrites = append(run.SealWrites, refusal)
		return listFailedChecks(run)
	}
	require.NotContains(t, listFailures(9, false), "P5")
	require.Contains(t, listFailures(9, true), "P5")
	require.Contains(t, listFailures(10, false), "P5")
}
