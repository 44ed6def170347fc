package checker

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Indexes into the Decisions of newBookHistory.
const (
	bookSealIndex = finalizationIndex + 1 + iota
	bookFinalizationIndex
	emptySeriesSealIndex
	lastSeriesSealIndex
)

// Indexes into its BookReads.
const (
	cleanReadIndex = iota
	staleReadIndex
	eventReadIndex
)

// newBookHistory extends newLegalHistory with a wallet that its own claim covers through height 100, and that a series
// covers at 101 and shows to be liquidated at 102.
func newBookHistory() *history.History {
	run, wallet := newLegalHistory(), common.Address{6}
	newSeal := func(commitIndex uint64, class history.ClaimClass, fromHeight, throughHeight uint64, memberCount uint32) history.Decision {
		id := common.Hash{byte(commitIndex)}
		return history.Decision{
			Kind: history.Seal, CommitIndex: commitIndex, ClockMs: 5000, ID: id, StatementID: id, Account: borrower, Counterparty: wallet, Amount: 2,
			Class: class, FromHeight: fromHeight, ThroughHeight: throughHeight, MemberCount: memberCount, WindowMs: 1000,
		}
	}
	newRead := func(startMs int, commitIndex uint64) history.VerdictRead {
		return history.VerdictRead{
			Call: newCall(startMs, startMs+10, commitIndex, 0), Policy: history.Scope{Subject: wallet}, MaxLag: history.PromisedMaxLag,
			Kind: clean, FinalEnd: 101, SweptEnd: 102, RequiredEnd: 102,
		}
	}
	run.Setup.HasBook, run.Setup.OracleHeight = true, 200
	// Block 102 becomes final 12 s before the run, so the read at 17,999 ms is the last that may lack it.
	run.Setup.StartTime, run.Setup.GenesisTimeMs, run.Setup.BlockIntervalMs = time.UnixMilli(115_000), 1000, 1000
	run.Liquidations = []history.Liquidation{{Wallet: wallet, Position: ledger.Position{Height: 102}}}
	run.Checkpoints = []history.Checkpoint{{Height: 101, Time: 6 * time.Second}, {Height: 102, Time: 8 * time.Second}}
	run.Decisions = append(run.Decisions,
		newSeal(70, history.WalletClaim, 0, 100, 0),
		history.Decision{Kind: history.Settlement, CommitIndex: 71, ClockMs: 6000, ID: common.Hash{70}, Status: statusFinal, Account: borrower, Amount: 2},
		newSeal(72, history.SeriesClaim, 101, 101, 0),
		newSeal(80, history.SeriesClaim, 102, 102, 1))
	run.BookReads = []history.VerdictRead{newRead(7000, 72), newRead(17_999, 72), newRead(9000, 80)}
	run.BookReads[staleReadIndex].IsStale = true
	run.BookReads[eventReadIndex].Kind, run.BookReads[eventReadIndex].Height = eventsFound, 102
	return run
}

func settleLastSeriesClaim(run *history.History, settlement history.Decision) {
	settlement.Kind, settlement.CommitIndex, settlement.ID, settlement.Account = history.Settlement, 80, common.Hash{80}, borrower
	run.Decisions = append(run.Decisions, settlement)
}

func TestEachViolationOnTheBookFailsItsCheck(t *testing.T) {
	type recorded = history.History
	for _, test := range []struct {
		check, name string
		mutate      func(run *recorded)
	}{
		{"P6", "clean 10 s after the liquidation", func(run *recorded) { run.BookReads[staleReadIndex].Start += time.Millisecond }},
		{"P6", "clean 30 s after a later block was final", func(run *recorded) { run.Setup.GenesisTimeMs-- }},
		{"P6", "clean after a shorter lag", func(run *recorded) { run.BookReads[staleReadIndex].MaxLag = time.Second }},
		{"P6", "liquidation within the swept heights", func(run *recorded) { run.BookReads[cleanReadIndex].SweptEnd++ }},
		{"P6", "clean without a tail", func(run *recorded) { run.BookReads[staleReadIndex].SweptEnd-- }},
		{"P6", "no clean verdict", func(run *recorded) { run.BookReads = run.BookReads[eventReadIndex:] }},
		{"P6", "no change to events found", func(run *recorded) { run.BookReads = run.BookReads[:eventReadIndex] }},
		{"P1", "series claim changed", func(run *recorded) { run.Decisions[lastSeriesSealIndex].StatementID[1]++ }},
		{"P2", "short series window", func(run *recorded) {
			settleLastSeriesClaim(run, history.Decision{Status: statusFinal, Amount: 2, ClockMs: 5999})
		}},
		{"P3", "series bond never settled", func(run *recorded) { run.Setup.SettledCommitIndex = 72 }},
		{"P4", "invented series member", func(run *recorded) { run.Decisions[emptySeriesSealIndex].MemberCount++ }},
		{"P4", "complete series claim refuted", func(run *recorded) {
			settleLastSeriesClaim(run, history.Decision{Status: statusRefuted, Omission: run.Liquidations[0].Position})
		}},
		{"P5", "linearizable read is stale", func(run *recorded) { run.BookReads[staleReadIndex].IsStale = false }},
		{"sweep", "false series claim final", func(run *recorded) {
			run.Decisions[lastSeriesSealIndex].MemberCount = 0
			settleLastSeriesClaim(run, history.Decision{Status: statusFinal, Amount: 2, ClockMs: 6000})
		}},
		{"sweep", "keeper bonds a false claim", func(run *recorded) {
			run.Decisions[lastSeriesSealIndex].MemberCount, run.Setup.Keepers = 0, []common.Address{borrower}
		}},
		{"verdicts", "series member forgotten", func(run *recorded) { run.BookReads[eventReadIndex].Kind = unknown }},
		{"verdicts", "open claim counted as final", func(run *recorded) { run.BookReads[cleanReadIndex].FinalEnd++ }},
		{"verdicts", "swept without watchers", func(run *recorded) {
			run.SweepOutages = []history.Interval{{Start: 4 * time.Second, End: history.Never}}
		}},
		{"verdicts", "series coverage ignored", func(run *recorded) {
			run.BookReads[cleanReadIndex].Kind, run.BookReads[cleanReadIndex].VerdictReason = unknown, bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED
		}},
	} {
		t.Run(test.check+" "+test.name, func(t *testing.T) {
			run := newBookHistory()
			test.mutate(run)
			require.Contains(t, listFailedChecks(run), test.check)
		})
	}
}

func TestRefutationOfASeriesClaimProvesTheWalletsEvent(t *testing.T) {
	run := newBookHistory()
	run.Decisions[lastSeriesSealIndex].MemberCount = 0
	settleLastSeriesClaim(run, history.Decision{Status: statusRefuted, Counterparty: loser, PaidAmount: 1, BurnedAmount: 1, Omission: run.Liquidations[0].Position})
	require.Empty(t, listFailedChecks(run))
}

func TestUnclaimedHistoryNeedsAClockThatIsAhead(t *testing.T) {
	run := newBookHistory()
	read := run.BookReads[cleanReadIndex]
	read.Kind, read.VerdictReason, read.UsesReplicaClock = unknown, bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED, true
	run.BookReads, run.ClockSkews = append(run.BookReads, read), []history.Interval{{End: read.Start - 1}}
	require.Contains(t, listFailedChecks(run), "verdicts")
	run.ClockSkews[0].End++
	require.Empty(t, listFailedChecks(run))
}
