package verdict_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// slowWallet is a new subscriber of the borrower, who is clean through height 9 by ownSeal. That claim omits an event of
// unrelatedTerm at height 0. A search of the borrower takes several updates.
type slowWallet struct {
	*subscriber
	t       *testing.T
	state   *registrytest.Registry
	ownSeal *registry.Seal
	now     time.Time
	// lastResponse is that of the latest updateSlowly.
	lastResponse *bcrv1.StreamVerdictsResponse
}

var unrelatedTerm = claim.Term{Contract: common.Address{9}, Topic0: common.Hash{9}, Slot: claim.Topic1}

func newSlowWallet(t *testing.T) *slowWallet {
	state := registrytest.New(t)
	state.AddBlocks(1, ledgertest.NewEvent(unrelatedTerm, registrytest.Borrower))
	state.AddBlocks(10)
	own := state.NewClaim(0, 9)
	own.Filter = state.NewFilter(registrytest.Liquidation, unrelatedTerm)
	wallet := &slowWallet{t: t, state: state, now: time.Now(), ownSeal: state.Seal(own, ledger.Position{})}
	sealOneHeightClaims(state, own.Filter, 200, func(index uint64, statement *claim.Claim) {
		statement.FromHeight, statement.ThroughHeight, statement.Filter = 0, 10, state.NewFilter(modelTerms[index%2])
	})
	state.AdvanceClock(registrytest.WindowMs)
	wallet.subscriber = newSubscriber(t, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 9}, []common.Address{registrytest.Borrower})
	t.Cleanup(wallet.monitor.Close)
	return wallet
}

// updateSlowly receives one response, during which each yield outlasts an update. It returns the borrower's last change, or nil.
func (w *slowWallet) updateSlowly(onYield func()) *bcrv1.VerdictChange {
	view, err := w.state.Store.View()
	require.NoError(w.t, err)
	defer view.Release()
	w.evaluator.RecordHead(view, w.now)
	ctx := verdict.WithYield(w.t.Context(), func() error {
		onYield()
		time.Sleep(101 * time.Millisecond)
		return nil
	})
	response, err := w.monitor.Update(ctx, view, &w.policy, w.now)
	require.NoError(w.t, err)
	w.applyChanges(w.t, response)
	w.lastResponse = response
	return w.latest[hexfield.FormatAddress(registrytest.Borrower)]
}

func (w *slowWallet) receiveFirstChange(onYield func()) *bcrv1.VerdictChange {
	for range 30 {
		if change := w.updateSlowly(onYield); change != nil {
			return change
		}
	}
	require.FailNow(w.t, "the search did not end in 30 updates")
	return nil
}

func TestSlowSearchEndsDespiteConstantClaimsWithUnrelatedEvents(t *testing.T) {
	for requiredLag, expected := range map[time.Duration]bcrv1.VerdictReason{0: noReason, maxLag: tailUnclaimed} {
		t.Run(expected.String(), func(t *testing.T) {
			t.Parallel()
			wallet := newSlowWallet(t)
			wallet.policy.MaxLag = requiredLag
			change := wallet.receiveFirstChange(func() {
				statement := wallet.state.NewClaim(0, 0)
				statement.Filter = wallet.state.NewFilter(unrelatedTerm)
				wallet.state.Seal(statement)
			})
			require.Equal(t, expected, change.GetReason())
		})
	}
}

func TestSlowSearchReportsNoCleanThatALaterEntryEnded(t *testing.T) {
	for expected, apply := range map[bcrv1.VerdictReason]func(*slowWallet){
		historyUnclaimed: func(wallet *slowWallet) {
			require.Nil(wallet.t, wallet.state.SubmitEvidence(wallet.ownSeal, ledger.Position{}).Err)
		},
		eventProven: func(wallet *slowWallet) {
			wallet.state.AddBlocks(1, liquidation)
			wallet.state.Seal(wallet.state.NewClaim(11, 11))
		},
		bcrv1.VerdictReason_VERDICT_REASON_FROZEN: func(wallet *slowWallet) { wallet.state.Freeze() },
	} {
		t.Run(expected.String(), func(t *testing.T) {
			t.Parallel()
			wallet := newSlowWallet(t)
			require.Nil(t, wallet.updateSlowly(func() {}))
			apply(wallet)
			require.Equal(t, expected, wallet.receiveFirstChange(func() {}).GetReason())
			wallet.checkAllVerdicts(t, wallet.state.View(), time.Now())
		})
	}
}

func TestSlowSearchThatIsBehindIsNoOutageOfTheBook(t *testing.T) {
	wallet := newSlowWallet(t)
	requireVerdict(t, clean, noReason, wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)[0])
	require.Nil(t, wallet.state.SubmitEvidence(wallet.ownSeal, ledger.Position{}).Err)
	require.Equal(t, clean, wallet.updateSlowly(func() {}).GetKind())
	wallet.now = wallet.now.Add(6 * time.Second)
	change := wallet.updateSlowly(func() {})
	require.Equal(t, streamBehind, change.GetReason())
	require.True(t, change.GetNeedsWalletClaim())
}

// refuteUnrelatedClaim makes a stream search the borrower again.
func (w *slowWallet) refuteUnrelatedClaim() {
	statement := w.state.NewClaim(0, 0)
	statement.Filter = w.state.NewFilter(unrelatedTerm)
	require.Nil(w.t, w.state.Refute(w.state.Seal(statement, ledger.Position{}), ledger.Position{}).Err)
}

func TestConstantRefutationsOfOtherClaimsKeepASlowWalletClean(t *testing.T) {
	t.Parallel()
	wallet := newSlowWallet(t)
	wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)
	for range 22 {
		wallet.refuteUnrelatedClaim()
		wallet.now = wallet.now.Add(250 * time.Millisecond)
		require.Equal(t, clean, wallet.updateSlowly(func() {}).GetKind())
	}
}

func TestSlowSearchReportsAnEventThatAwaitsItsRead(t *testing.T) {
	wallet := newSlowWallet(t)
	wallet.wallets = append(wallet.wallets, deriveWallets(1000)...)
	wallet.resumeOnNewReplica(t)
	t.Cleanup(wallet.monitor.Close)
	wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)
	wallet.refuteUnrelatedClaim()
	wallet.updateSlowly(func() {})
	var events []ledger.Event
	for _, address := range wallet.wallets {
		events = append(events, ledgertest.NewEvent(registrytest.Liquidation, address))
	}
	wallet.state.AddSeries(11)
	wallet.state.AddBlocks(1, events...)
	wallet.state.Seal(wallet.state.NewSeriesClaim(11, 11))
	borrower := hexfield.FormatAddress(registrytest.Borrower)
	previous := wallet.latest[borrower]
	wallet.receiveResponse(t, wallet.state.View(), wallet.now)
	require.True(t, wallet.latest[borrower] == previous || wallet.latest[borrower].GetKind() == eventsFound)
	requireVerdict(t, eventsFound, eventProven, wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)[0])
}

func TestCleanVerdictsAreCurrentUnlessACleanOrUnevaluatedWalletIsPending(t *testing.T) {
	for requiredLag, kind := range map[time.Duration]bcrv1.VerdictKind{0: clean, maxLag: unknown} {
		wallet := newSlowWallet(t)
		wallet.policy.MaxLag = requiredLag
		require.Nil(t, wallet.updateSlowly(func() {}))
		require.False(t, wallet.lastResponse.GetCleanVerdictsCurrent())
		wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)
		wallet.refuteUnrelatedClaim()
		require.Equal(t, kind, wallet.updateSlowly(func() {}).GetKind())
		require.EqualValues(t, 1, wallet.lastResponse.GetPendingCount())
		require.Equal(t, kind != clean, wallet.lastResponse.GetCleanVerdictsCurrent())
	}
}

// sealSlowClaims seals claims of other terms through the head, whose search yields too often for a quick one.
func sealSlowClaims(state *registrytest.Registry, wallet common.Address) {
	filters := []*claim.Filter{state.NewFilter(modelTerms[0]), state.NewFilter(modelTerms[1])}
	sealOneHeightClaims(state, filters[0], 5000, func(index uint64, statement *claim.Claim) {
		statement.Subject, statement.Filter, statement.Bond = &wallet, filters[index%2], registrytest.Bond
		statement.FromHeight, statement.ThroughHeight = 0, state.Chain.Head()
	})
}

func TestResultOfAnAbandonedSlowSearchGoesToNoOtherWallet(t *testing.T) {
	wallet := newSlowWallet(t)
	sealSlowClaims(wallet.state, common.MaxAddress)
	wallet.wallets = append(wallet.wallets, common.MaxAddress)
	wallet.resumeOnNewReplica(t)
	t.Cleanup(wallet.monitor.Close)
	require.Nil(t, wallet.updateSlowly(func() {}))
	wallet.state.AddBlocks(1, liquidation)
	wallet.state.Seal(wallet.state.NewClaim(11, 11))
	requireVerdict(t, unknown, historyUnclaimed, wallet.checkAllVerdicts(t, wallet.state.View(), wallet.now)[1])
}

func TestSlowWalletKeepsAClaimOnTheHeightThatASeriesLoses(t *testing.T) {
	state, now := registrytest.New(t), time.Now()
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Watcher))
	omitted := ledger.Position{Height: 10}
	seal := state.Seal(state.NewSeriesClaim(10, 10), omitted)
	state.Seal(state.NewClaim(10, 10))
	state.AddBlocks(1)
	sealSlowClaims(state, registrytest.Borrower)
	state.AdvanceClock(registrytest.WindowMs)
	lender := newSubscriber(t, verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetHeight: 10}, []common.Address{registrytest.Borrower})
	t.Cleanup(lender.monitor.Close)
	lender.requireReason(t, state, now, noReason)
	require.Nil(t, state.SubmitEvidence(seal, omitted).Err)
	lender.requireReason(t, state, now, noReason)
}
