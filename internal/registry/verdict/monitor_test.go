package verdict_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// subscriber keeps the last change of each wallet.
type subscriber struct {
	evaluator *verdict.Evaluator
	monitor   *verdict.Monitor
	policy    verdict.Policy
	wallets   []common.Address
	latest    map[string]*bcrv1.VerdictChange
}

func newSubscriber(t require.TestingT, required verdict.Policy, wallets []common.Address) *subscriber {
	s := &subscriber{policy: required, wallets: wallets, latest: make(map[string]*bcrv1.VerdictChange)}
	s.resumeOnNewReplica(t)
	return s
}

func (s *subscriber) resumeOnNewReplica(t require.TestingT) {
	s.resumeOn(t, verdict.NewEvaluator(loadInlineMembers))
}

func (s *subscriber) resumeOn(t require.TestingT, evaluator *verdict.Evaluator) {
	var cursors []uint64
	for _, wallet := range s.wallets {
		cursors = append(cursors, s.latest[hexfield.FormatAddress(wallet)].GetCursor())
	}
	var err error
	s.evaluator = evaluator
	s.monitor, err = s.evaluator.NewMonitor(s.wallets, cursors)
	require.NoError(t, err)
}

// receiveResponse returns the number of changed wallets in one response, and the number of pending ones.
func (s *subscriber) receiveResponse(t require.TestingT, view *registry.View, now time.Time) (changedCount, pendingCount int) {
	s.evaluator.RecordHead(view, now)
	response, err := s.monitor.Update(context.Background(), view, &s.policy, now)
	require.NoError(t, err)
	return s.applyChanges(t, response), int(response.GetPendingCount())
}

func (s *subscriber) applyChanges(t require.TestingT, response *bcrv1.StreamVerdictsResponse) (changedCount int) {
	for _, change := range response.GetChanges() {
		for _, wallet := range change.GetWallets() {
			require.NotEqual(t, s.latest[wallet].GetCursor(), change.GetCursor(), "the change repeats the previous one")
			s.latest[wallet] = change
			changedCount++
		}
	}
	return changedCount
}

// checkAllVerdicts receives responses until no wallet is pending, and compares each wallet with its full verdict.
func (s *subscriber) checkAllVerdicts(t require.TestingT, view *registry.View, now time.Time) []*bcrv1.Verdict {
	for pendingCount := 1; pendingCount > 0; {
		_, pendingCount = s.receiveResponse(t, view, now)
	}
	verdicts, err := s.evaluator.Evaluate(context.Background(), view, &s.policy, now, s.wallets...)
	require.NoError(t, err)
	for _, expected := range verdicts {
		actual := s.latest[expected.GetWallet()]
		requireVerdict(t, actual.GetKind(), actual.GetReason(), expected)
		require.True(t, proto.Equal(expected.GetEvent(), actual.GetEvent()), expected)
	}
	return verdicts
}

func deriveWallets(count int) (wallets []common.Address) {
	for i := range count {
		wallets = append(wallets, registrytest.DeriveWallet(i))
	}
	return wallets
}

func TestMonitorReportsExactlyTheChangesOfFullVerdicts(t *testing.T) {
	reasonCounts := make(map[bcrv1.VerdictReason]int)
	wallets := slices.Concat(modelWallets, deriveWallets(10))
	rapid.Check(t, func(t *rapid.T) {
		m, now := newModel(t), time.Now()
		m.MustApply(registry.EncodeAddSeries(claim.SeriesDefinition{
			Name: "all", Filter: m.NewFilter(modelTerms...), Bond: 4, WindowMs: 300, FirstHeight: new(rapid.Uint64Range(0, 4).Draw(t, "firstHeight")),
		}))
		var subscribers []*subscriber
		for range 12 {
			subscribers = append(subscribers, newSubscriber(t, verdict.Policy{
				Filter: m.drawFilter(t), FirstHeight: rapid.Uint64Range(0, 6).Draw(t, "firstHeight"), TargetTimestamp: 1,
				MinBond: rapid.Uint64Range(0, 6).Draw(t, "minBond"), MinWindowMs: 100 * rapid.Uint64Range(0, 2).Draw(t, "minWindow"),
				MaxLag:   rapid.SampledFrom([]time.Duration{time.Nanosecond, 3 * time.Second, maxLag, 0}).Draw(t, "maxLag"),
				Lookback: rapid.SampledFrom([]time.Duration{0, 0, 0, 2, 4, 7}).Draw(t, "lookbackBlockCount") * getBlockTime(m.Registry),
			}, wallets))
		}
		checkSubscribers := func(t *rapid.T) {
			now = now.Add(time.Second)
			// The last ones skip updates, so that several changes coincide.
			for _, next := range subscribers[:rapid.IntRange(4, len(subscribers)).Draw(t, "updatedCount")] {
				useChainTimes(next.evaluator, m.Registry)
				for _, checked := range next.checkAllVerdicts(t, m.View(), now) {
					reasonCounts[checked.GetReason()]++
				}
			}
		}
		drawRecentHeight := func(t *rapid.T) uint64 { return m.Chain.Head() - rapid.Uint64Range(0, m.Chain.Head()).Draw(t, "depth") }
		actions := m.listActions()
		actions[""], actions["keeper"] = checkSubscribers, m.extendSeries
		actions["block"] = func(*rapid.T) { m.AddBlocks(1) }
		actions["finalize"] = func(*rapid.T) { m.reportSweep(false); m.AdvanceClock(300) }
		actions["resume"] = func(t *rapid.T) { subscribers[rapid.IntRange(0, 3).Draw(t, "subscriber")].resumeOnNewReplica(t) }
		actions["book"] = func(t *rapid.T) {
			for _, wallet := range rapid.SliceOfN(rapid.SampledFrom(wallets), 3, 8).Draw(t, "subjects") {
				throughHeight := drawRecentHeight(t)
				statement := m.NewClaim(rapid.SampledFrom([]uint64{0, 0, 0, throughHeight}).Draw(t, "from"), throughHeight)
				statement.Subject, statement.Filter = &wallet, m.NewFilter(modelTerms[rapid.IntRange(0, 1).Draw(t, "firstTerm"):]...)
				statement.Bond, statement.WindowMs = rapid.Uint64Range(2, 9).Draw(t, "bond"), 200
				m.sealClaim(t, statement)
			}
		}
		actions["age"] = func(t *rapid.T) {
			for _, next := range subscribers {
				next.policy.TargetTimestamp = m.Chain.Header(m.Chain.Head() - drawRecentHeight(t)).Timestamp
				next.policy.MinHeadTimestamp = m.Chain.Header(drawRecentHeight(t)).Timestamp + rapid.Uint64Range(0, 1).Draw(t, "excess")
			}
		}
		actions["freeze"] = func(t *rapid.T) {
			m.Freeze()
			checkSubscribers(t)
			m.Unfreeze(m.Chain.Head())
			checkSubscribers(t)
			m.AddBlocks(1)
		}
		actions["watchers"] = func(*rapid.T) {
			for _, watcher := range []common.Address{{1}, registrytest.Watcher} {
				m.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{watcher}, Threshold: 1}))
			}
		}
		t.Repeat(actions)
	})
	t.Log("verdicts checked:", reasonCounts)
	require.Len(t, reasonCounts, len(bcrv1.VerdictReason_name)-5, "a stream always confirms its head, and this one has one chain, needs no attestors, has no block in the future and is never behind")
}

// TestMonitorEvaluatesNoUnchangedWallet relies on the limit of an update: more evaluations would leave wallets pending.
func TestMonitorEvaluatesNoUnchangedWallet(t *testing.T) {
	const walletCount, firstSeriesHeight = 3000, 100
	state, wallets, now := registrytest.New(t, designateWatcher), deriveWallets(walletCount), time.Now()
	state.AddBlocks(2 * firstSeriesHeight)
	state.AddSeries(firstSeriesHeight)
	var index uint64
	state.Append(state.BuildSealEntries(state.NewClaim(0, firstSeriesHeight), walletCount, func(statement *claim.Claim) {
		statement.Subject, statement.ThroughHeight = &wallets[index], firstSeriesHeight+index%50
		index++
	})...)
	tipHeight := uint64(firstSeriesHeight - 1)
	extendSeries := func(omitted ...ledger.Position) *registry.Seal {
		seal := state.Seal(state.NewSeriesClaim(tipHeight+1, state.Chain.Head()), omitted...)
		tipHeight = state.Chain.Head()
		reportSweep(state, false)
		state.AdvanceClock(registrytest.WindowMs)
		return seal
	}
	extendSeries()
	book := newSubscriber(t, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: state.Chain.Header(tipHeight).Timestamp, MaxLag: maxLag}, wallets)
	book.checkAllVerdicts(t, state.View(), now)
	requireChanges := func(expectedCount int, reason bcrv1.VerdictReason) {
		t.Helper()
		now, book.policy.TargetTimestamp = now.Add(2*maxLag), state.Chain.Header(tipHeight-1).Timestamp
		changedCount, pendingCount := book.receiveResponse(t, state.View(), now)
		require.Equal(t, []int{expectedCount, 0}, []int{changedCount, pendingCount})
		require.Equal(t, reason, book.checkAllVerdicts(t, state.View(), now)[1].GetReason())
	}

	state.AddBlocks(1)
	extendSeries()
	requireChanges(0, noReason)

	for range 2 { // A second liquidation is a change too.
		state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, wallets[0]))
		extendSeries()
		requireChanges(1, noReason)
	}

	state.AddBlocks(1, liquidation)
	requireChanges(walletCount-1, tailUnclaimed)
	omitted := ledger.Position{Height: state.Chain.Head()}
	seal := extendSeries(omitted)
	requireChanges(walletCount-1, noReason)
	require.Nil(t, state.SubmitEvidence(seal, omitted).Err)
	requireChanges(walletCount-1, tailUnclaimed)
}

func TestCursorOfAnEventThatARestoreLostGivesTheCurrentVerdict(t *testing.T) {
	original, restored := newCleanRegistry(t), newCleanRegistry(t)
	original.AddBlocks(1, liquidation)
	original.Seal(original.NewClaim(10, 10))
	required := verdict.Policy{Filter: original.NewFilter(registrytest.Liquidation), TargetTimestamp: 1, MaxLag: maxLag}
	lender := newSubscriber(t, required, []common.Address{registrytest.Borrower})
	requireVerdict(t, eventsFound, eventProven, lender.checkAllVerdicts(t, original.View(), time.Now())[0])

	require.NoError(t, restored.Store.BeginEpoch(2, false))
	lender.resumeOnNewReplica(t)
	requireVerdict(t, unknown, awaitingCheckpoint, lender.checkAllVerdicts(t, restored.View(), time.Now())[0])
}

func TestMonitorRefusesAnInvalidSetOfWallets(t *testing.T) {
	evaluator := verdict.NewEvaluator(loadInlineMembers)
	for _, wallets := range [][]common.Address{nil, {{1}}, {{1}, {1}}} {
		_, err := evaluator.NewMonitor(wallets, []uint64{0, 0})
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	}
	for _, wallets := range [][]common.Address{nil, {{1}, {2}, {1}}} {
		_, err := evaluator.NewMonitor(wallets, nil)
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	}
	_, err := evaluator.NewMonitor([]common.Address{{2}, {1}}, nil)
	require.NoError(t, err)
}

func TestMonitorFollowsTheSweepOfAClaimOnTheWallet(t *testing.T) {
	state, now := registrytest.New(t, designateWatcher), time.Now()
	state.AddBlocks(10)
	state.Seal(state.NewClaim(0, 8))
	reportSweep(state, false)
	state.AdvanceClock(registrytest.WindowMs)
	state.Seal(state.NewClaim(9, 9))
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1, MaxLag: maxLag}
	lender := newSubscriber(t, required, []common.Address{registrytest.Borrower})
	requireVerdict(t, pending, tailUnswept, lender.checkAllVerdicts(t, state.View(), now)[0])
	reportSweep(state, false)
	requireVerdict(t, clean, noReason, lender.checkAllVerdicts(t, state.View(), now)[0])
	state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{{1}}, Threshold: 1}))
	requireVerdict(t, pending, tailUnswept, lender.checkAllVerdicts(t, state.View(), now)[0])
}

func TestMonitorKeepsAClaimOnTheHeightThatASeriesLoses(t *testing.T) {
	state, now := registrytest.New(t), time.Now()
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Watcher))
	omitted := ledger.Position{Height: 10}
	seal := state.Seal(state.NewSeriesClaim(10, 10), omitted)
	state.Seal(state.NewClaim(10, 10))
	state.AdvanceClock(registrytest.WindowMs)
	lender := newLender(t, state, state.Chain.Header(10).Timestamp, now)
	lender.requireReason(t, state, now, noReason)
	require.Nil(t, state.SubmitEvidence(seal, omitted).Err)
	lender.requireReason(t, state, now, noReason)
}

func TestWalletsOfOneEventGetTheClaimsThatProvedItForThem(t *testing.T) {
	state := registrytest.New(t)
	event := ledger.Event{Contract: modelTerms[0].Contract, Topics: []common.Hash{modelTerms[0].Topic0}}
	for _, wallet := range modelWallets {
		event.Topics = append(event.Topics, common.BytesToHash(wallet.Bytes()))
	}
	state.AddBlocks(1, event)
	filter, expected := state.NewFilter(modelTerms...), make(map[string]string)
	for _, wallet := range modelWallets {
		statement := state.NewClaim(0, 0)
		statement.Subject, statement.Filter = &wallet, filter
		expected[hexfield.FormatAddress(wallet)] = state.Seal(statement).ID.Hex()
	}
	lender := newSubscriber(t, verdict.Policy{Filter: filter}, modelWallets)
	lender.checkAllVerdicts(t, state.View(), time.Now())
	for wallet, claimID := range expected {
		require.Equal(t, claimID, lender.latest[wallet].GetEventClaimId())
	}
}

func TestMonitorFollowsAnySetOfLossesOfASeriesInOneUpdate(t *testing.T) {
	const blockCount = 4
	for lostMask := 1; lostMask < 1<<blockCount; lostMask++ {
		state, now := registrytest.New(t), time.Now()
		state.AddSeries(0)
		var seals []*registry.Seal
		for height := range uint64(blockCount) {
			state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Watcher))
			seals = append(seals, state.Seal(state.NewSeriesClaim(height, height), ledger.Position{Height: height}))
		}
		state.AdvanceClock(registrytest.WindowMs)
		var lenders []*subscriber
		for firstHeight := range uint64(blockCount) {
			for targetHeight := range uint64(blockCount) {
				required := verdict.Policy{Filter: seals[0].Claim.Filter, FirstHeight: firstHeight, TargetTimestamp: state.Chain.Header(targetHeight).Timestamp}
				lenders = append(lenders, newSubscriber(t, required, []common.Address{registrytest.Borrower}))
				lenders[len(lenders)-1].requireReason(t, state, now, noReason)
			}
		}
		for height, seal := range seals {
			if lostMask>>height&1 != 0 {
				require.Nil(t, state.SubmitEvidence(seal, ledger.Position{Height: uint64(height)}).Err)
			}
		}
		for _, lender := range lenders {
			lender.checkAllVerdicts(t, state.View(), now)
		}
	}
}

func TestMonitorJoinsAFinalSeriesClaimToTheFirstSealedClaimOfAWallet(t *testing.T) {
	lender := newAgingLender(t)
	lender.addSeries(9, 50_000)
	lender.sealSeriesClaim(9, 9, 50_000)
	lender.state.AddBlocks(10)
	lender.now = lender.now.Add(120 * time.Second) // Block 19 is current.
	lender.sealClaim(10, 19, registrytest.WindowMs)
	lender.sealClaim(0, 8, registrytest.WindowMs)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 49_999))
	requireVerdict(t, clean, noReason, lender.readAfter(t, 1))
}
