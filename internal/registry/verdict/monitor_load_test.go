package verdict_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// cleanBook is a subscriber whose wallets a series has made clean. They are more than an update reads.
type cleanBook struct {
	*subscriber
	t     *testing.T
	state *registrytest.Registry
	now   time.Time
}

const bookWalletCount = 2000

func newCleanBook(t *testing.T) *cleanBook {
	state := registrytest.New(t)
	state.AddBlocks(10)
	state.AddSeries(0)
	state.Seal(state.NewSeriesClaim(0, 9))
	state.AdvanceClock(registrytest.WindowMs)
	required := verdict.Policy{Filter: state.NewFilter(registrytest.Liquidation), TargetTimestamp: 1, MaxLag: maxLag}
	book := &cleanBook{subscriber: newSubscriber(t, required, deriveWallets(bookWalletCount)), t: t, state: state, now: time.Now()}
	t.Cleanup(book.monitor.Close)
	book.checkAllVerdicts(t, state.View(), book.now)
	return book
}

// sealThirdPartyClaims seals a claim with a long window through the head on each wallet but the first.
func (b *cleanBook) sealThirdPartyClaims() {
	subjects := b.wallets
	b.state.Append(b.state.BuildSealEntries(b.state.NewClaim(0, b.state.Chain.Head()), bookWalletCount-1, func(statement *claim.Claim) {
		subjects = subjects[1:]
		statement.Subject, statement.WindowMs = &subjects[0], 1<<20
	})...)
}

// receiveAfter returns the number of pending wallets in the response after elapsedTime.
func (b *cleanBook) receiveAfter(elapsedTime time.Duration) (pendingCount int) {
	b.now = b.now.Add(elapsedTime)
	_, pendingCount = b.receiveResponse(b.t, b.state.View(), b.now)
	return pendingCount
}

func (b *cleanBook) countReason(reason bcrv1.VerdictReason) (walletCount int) {
	for _, change := range b.latest {
		if change.GetReason() == reason {
			walletCount++
		}
	}
	return walletCount
}

// startBacklog leaves every wallet clean for the subscriber, and most of them awaiting a search that finds an unswept tail.
func (b *cleanBook) startBacklog() {
	b.state.AddBlocks(1)
	b.sealThirdPartyClaims()
	require.Zero(b.t, b.receiveAfter(0))
	require.Greater(b.t, b.receiveAfter(maxLag+1), bookWalletCount/2)
}

func TestClaimsOnCleanWalletsCostAMonitorNoRead(t *testing.T) {
	book := newCleanBook(t)
	for height := uint64(10); height < 13; height++ {
		book.state.AddBlocks(1)
		book.sealThirdPartyClaims()
		require.Zero(t, book.receiveAfter(0))
		book.state.Seal(book.state.NewSeriesClaim(height, height))
		book.state.AdvanceClock(registrytest.WindowMs)
		require.Zero(t, book.receiveAfter(2*maxLag))
		require.Equal(t, bookWalletCount, book.countReason(noReason))
	}
}

func TestAlertDoesNotWaitForSearches(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	lastWallet := common.Address{}
	for _, wallet := range book.wallets {
		if wallet.Cmp(lastWallet) > 0 {
			lastWallet = wallet
		}
	}
	book.state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, lastWallet))
	statement := book.state.NewClaim(11, 11)
	statement.Subject = &lastWallet
	book.state.Seal(statement)
	require.Positive(t, book.receiveAfter(0))
	require.Equal(t, eventsFound, book.latest[hexfield.FormatAddress(lastWallet)].GetKind())
	book.checkAllVerdicts(t, book.state.View(), book.now)
}

func TestMonitorThatIsBehindWithdrawsCleanVerdicts(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	book.receiveAfter(5 * time.Second)
	require.Zero(t, book.countReason(streamBehind))
	pendingCount := book.receiveAfter(1)
	require.Positive(t, pendingCount)
	require.Equal(t, []int{0, pendingCount}, []int{book.countReason(noReason), book.countReason(streamBehind)})
	book.checkAllVerdicts(t, book.state.View(), book.now)
}

func TestFreezeDoesNotWaitForSearches(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	book.state.Freeze()
	book.receiveAfter(0)
	require.Equal(t, bookWalletCount, book.countReason(bcrv1.VerdictReason_VERDICT_REASON_FROZEN))
}

func TestRefusedSearchIsRepeatedAndOtherErrorsEndTheUpdate(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	// updateWithError returns the result of the first update that yields. A stall of the process can end an update before that.
	updateWithError := func(reason apierror.Reason) (*bcrv1.StreamVerdictsResponse, error) {
		hasYielded := false
		ctx := verdict.WithYield(t.Context(), func() error { hasYielded = true; return apierror.New(reason, "yield failed") })
		for {
			response, err := book.monitor.Update(ctx, book.state.View(), &book.policy, book.now)
			if hasYielded || err != nil {
				return response, err
			}
			require.Positive(t, response.GetPendingCount(), "no search yielded")
			book.applyChanges(t, response)
		}
	}
	response, err := updateWithError(apierror.Overloaded)
	require.NoError(t, err)
	require.Greater(t, int(response.GetPendingCount()), bookWalletCount/2)
	book.applyChanges(t, response)
	_, err = updateWithError(apierror.Unavailable)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	book.checkAllVerdicts(t, book.state.View(), book.now)
}

func TestMonitorThatIsBehindKeepsOtherVerdicts(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	book.checkAllVerdicts(t, book.state.View(), book.now)
	book.sealThirdPartyClaims()
	book.receiveAfter(0)
	require.Positive(t, book.receiveAfter(time.Minute))
	require.Zero(t, book.countReason(streamBehind))
}

// startSlowSearch returns a subscriber of the borrower, whose search yields over 100 times, and of the watcher.
func startSlowSearch(t *testing.T) (*registrytest.Registry, *subscriber) {
	state, filter := registrytest.New(t), getNeverLiquidated(t)
	state.AddBlocks(5000, ledgertest.NewEvent(filter.Terms()[2], registrytest.Watcher))
	sealOneHeightClaims(state, filter, 5000, thirdPartyPatterns["alternating partial filters"])
	return state, newSubscriber(t, verdict.Policy{Filter: filter}, []common.Address{registrytest.Borrower, common.MaxAddress, registrytest.Watcher})
}

func TestSlowSearchIsAbandoned(t *testing.T) {
	for name, hasEvent := range map[string]bool{"for a new event": true, "after three seconds": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			state, lender := startSlowSearch(t)
			view, err := state.Store.View()
			require.NoError(t, err)
			defer view.Release()
			yieldCount, delay := 0, 1100*time.Millisecond
			if hasEvent {
				statement := state.NewClaim(0, 0)
				statement.Subject, statement.Filter, delay = &registrytest.Watcher, lender.policy.Filter, 110*time.Millisecond
				state.Seal(statement)
			}
			ctx := verdict.WithYield(t.Context(), func() error {
				if yieldCount++; yieldCount <= 3 {
					time.Sleep(delay)
				}
				return nil
			})
			response, err := lender.monitor.Update(ctx, view, &lender.policy, time.Now())
			require.NoError(t, err)
			require.LessOrEqual(t, yieldCount, 3)
			require.GreaterOrEqual(t, int(response.GetPendingCount()), 2)
			lender.applyChanges(t, response)
			lender.checkAllVerdicts(t, state.View(), time.Now())
		})
	}
}

func TestUpdateBeginsNoSearchAfterItsDuration(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	pendingCount := book.receiveAfter(0)
	ctx := verdict.WithYield(t.Context(), sync.OnceValue(func() error { time.Sleep(110 * time.Millisecond); return nil }))
	response, err := book.monitor.Update(ctx, book.state.View(), &book.policy, book.now)
	require.NoError(t, err)
	require.Greater(t, int(response.GetPendingCount()), pendingCount-50)
}

func TestQueuedWalletThatASeriesMakesCleanIsNotBehind(t *testing.T) {
	book := newCleanBook(t)
	book.startBacklog()
	book.state.Seal(book.state.NewSeriesClaim(10, 10))
	book.state.AdvanceClock(registrytest.WindowMs)
	require.Positive(t, book.receiveAfter(6*time.Second))
	require.Equal(t, bookWalletCount, book.countReason(noReason))
}
