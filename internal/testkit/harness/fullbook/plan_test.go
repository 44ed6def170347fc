package fullbook

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	"github.com/wuyan-lending/bcr/ledger"
)

// loadSmallWorkload returns full-book.json with few claims, of which many are false, on a short chain and without a fault.
func loadSmallWorkload(t testing.TB) *workload.Workload {
	t.Helper()
	config, err := workload.Load("../../../../workloads/full-book.json")
	require.NoError(t, err)
	config.BookClaimCount, config.BookBlockCount, config.BorrowerCount, config.WatcherCount, config.Faults = 301, 3000, 8, 0, nil
	config.FalseShare, config.Window.Duration = 0.2, time.Second
	config.Mix = []workload.SizeClass{{Share: 0.5}, {Share: 0.4, MinMembers: 1, MaxMembers: 100}, {Share: 0.1, MinMembers: 100, MaxMembers: 600}}
	return config
}

var smallBook struct {
	sync.Once
	*Book
}

// getSmallBook returns the book of loadSmallWorkload, which the tests share and must not modify.
func getSmallBook(t testing.TB) *Book {
	t.Helper()
	smallBook.Do(func() {
		var err error
		smallBook.Book, err = PlanBook(t.Context(), loadSmallWorkload(t), 1)
		require.NoError(t, err)
	})
	return smallBook.Book
}

// The product's filter is the second opinion on the oracle here.
func TestEachClaimHasItsPlannedEventsAndSharesNone(t *testing.T) {
	book := getSmallBook(t)
	truth, err := newGroundTruth(book.Chain)
	require.NoError(t, err)
	eventHeights := make([][]uint32, len(book.Claims))
	var block ledger.Block
	for height := range uint32(book.Chain.BlockCount) {
		require.NoError(t, truth.chain.ReadBlock(uint64(height), &block))
		isTaken := make([]bool, len(block.Events))
		for index := range book.Claims {
			planned := &book.Claims[index]
			if height < planned.FromHeight || height > planned.ThroughHeight {
				continue
			}
			wallet := truth.getWallet(planned)
			for logIndex := range block.Events {
				if truth.filters[planned.FilterIndex].Matches(&block.Events[logIndex], &wallet) {
					require.False(t, isTaken[logIndex])
					isTaken[logIndex], eventHeights[index] = true, append(eventHeights[index], height)
				}
			}
		}
	}
	for index, planned := range book.Claims {
		require.Len(t, eventHeights[index], int(planned.EventCount), "claim %d", index)
		if planned.IsFalse {
			require.Greater(t, len(truth.listMatches(&planned, uint64(planned.OmittedHeight), &block)), int(planned.OmittedOrdinal))
			require.Contains(t, eventHeights[index], planned.OmittedHeight)
		}
		for _, other := range book.Claims[:index] {
			if other.WalletRank == planned.WalletRank && other.FilterIndex == planned.FilterIndex {
				require.True(t, other.ThroughHeight < planned.FromHeight || planned.ThroughHeight < other.FromHeight)
			}
		}
	}
	summary := book.Summarize()
	require.Len(t, book.ListBalances(), summary.ClaimCount)
	require.InEpsilon(t, 0.2*301, summary.FalseClaimCount, 0.3)
	require.InEpsilon(t, 301*(0.4*21+0.1*279), summary.MemberCount, 0.3)
}

func TestBookDependsOnlyOnWorkloadAndSeed(t *testing.T) {
	again, err := PlanBook(t.Context(), loadSmallWorkload(t), 1)
	require.NoError(t, err)
	require.Equal(t, getSmallBook(t), again)
	require.NoError(t, again.CheckPlannedFor(loadSmallWorkload(t), 1))
	require.ErrorContains(t, again.CheckPlannedFor(loadSmallWorkload(t), 2), "expected 301 on 3000 with seed 2")
}

func TestChainWithTooFewEventsIsRefused(t *testing.T) {
	config := loadSmallWorkload(t)
	config.BookBlockCount = 200
	_, err := PlanBook(t.Context(), config, 1)
	require.ErrorContains(t, err, "use more blocks or fewer claims")
}
