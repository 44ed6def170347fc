package verdict_test

import (
	"context"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// walletQuery is a read of the API. Its answer is comparable by require.Equal.
type walletQuery func(context.Context, *verdict.Evaluator, *registry.View, *verdict.Policy, common.Address) (answer any, _ error)

var walletQueries = map[string]walletQuery{
	"verdict": func(ctx context.Context, evaluator *verdict.Evaluator, view *registry.View, required *verdict.Policy, wallet common.Address) (any, error) {
		verdicts, err := evaluator.Evaluate(ctx, view, required, time.Now(), wallet)
		return protojson.Format(&bcrv1.BatchGetVerdictsResponse{Verdicts: verdicts}), err
	},
	"gaps": func(ctx context.Context, evaluator *verdict.Evaluator, view *registry.View, required *verdict.Policy, wallet common.Address) (any, error) {
		ranges, err := evaluator.GetGaps(ctx, view, required, wallet, &registrytest.Borrower)
		if err != nil {
			return nil, err
		}
		positions, err := evaluator.ListProvenPositions(ctx, view, required, wallet, ranges)
		return protojson.Format(&bcrv1.GetGapsResponse{Ranges: ranges, ProvenPositions: positions}), err
	},
	"history": func(ctx context.Context, evaluator *verdict.Evaluator, view *registry.View, required *verdict.Policy, wallet common.Address) (any, error) {
		page, err := evaluator.ReadHistory(ctx, view, required, wallet, verdict.HistoryCursor{}, 100)
		return []any{page.Events, page.TargetHeight, protojson.Format(&bcrv1.GetGapsResponse{Ranges: page.CompleteRanges})}, err
	},
	"resumed stream": func(ctx context.Context, evaluator *verdict.Evaluator, view *registry.View, required *verdict.Policy, wallet common.Address) (any, error) {
		const cursorOfUnknownEvent = 1 << 62
		monitor, err := evaluator.NewMonitor([]common.Address{wallet}, []uint64{cursorOfUnknownEvent})
		if err != nil {
			return nil, err
		}
		defer monitor.Close()
		for all, now := new(bcrv1.StreamVerdictsResponse), time.Now(); ; {
			response, err := monitor.Update(ctx, view, required, now)
			if all.Changes = append(all.Changes, response.GetChanges()...); response.GetPendingCount() == 0 {
				return protojson.Format(all), err
			}
		}
	},
}

// newVariedWallets returns wallets whose verdicts need each kind of read, and their policy.
func newVariedWallets(t *testing.T) (*registrytest.Registry, *verdict.Policy, []common.Address) {
	lender, wallets := newAgingLender(t), deriveWallets(6)
	state := lender.state
	liquidated, revoked, renewed, open, fragmented, slow := wallets[0], wallets[1], wallets[2], wallets[3], wallets[4], wallets[5]
	sealClaim := func(wallet common.Address, fromHeight, throughHeight, bond uint64) {
		statement := state.NewClaim(fromHeight, throughHeight)
		statement.Subject, statement.Bond = &wallet, bond
		state.Seal(statement)
	}
	for range 4 {
		state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, liquidated), ledgertest.NewEvent(registrytest.Liquidation, revoked))
	}
	sealClaim(liquidated, 10, 10, 3)
	sealClaim(liquidated, 11, 12, 3)
	sealClaim(revoked, 0, 13, 3)
	state.Freeze()
	state.Unfreeze(12)
	state.AddBlocks(1)
	lender.addSeries(13, registrytest.WindowMs)
	lender.sealSeriesClaim(13, state.Chain.Head(), registrytest.WindowMs)
	require.NoError(t, state.Store.Sync())
	sealClaim(slow, 0, 12, 3)
	for index := range uint64(4 * registry.GroupSize) {
		sealClaim(renewed, index%13, index%13, 3+index%3)
		sealClaim(fragmented, index%6*2, index%6*2, 3)
		for term := range 3 {
			partial := state.NewClaim(0, 13)
			partial.Subject, partial.Filter = &slow, state.NewFilter(modelTerms[term])
			state.Seal(partial)
		}
		state.Tick(0) // Ticks group the claims.
	}
	state.AdvanceClock(registrytest.WindowMs)
	require.NoError(t, state.Store.Sync())
	for index := range uint64(2 * registry.GroupSize) {
		sealClaim(open, index%13, index%13, 3)
		state.Tick(0)
	}
	require.NoError(t, state.Store.Sync())
	return state, &lender.policy, wallets
}

func TestReadErrorNeverChangesAnAnswer(t *testing.T) {
	t.Parallel()
	state, required, wallets := newVariedWallets(t)
	// The read that takes remainingCount to 0 fails.
	var remainingCount atomic.Int64
	state.Config.FS = errorfs.Wrap(state.Config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && remainingCount.Add(-1) == 0 {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	state.Config.CacheBytes = 256 << 10 // The memtable takes the cache, so each block is read again.
	for name, query := range walletQueries {
		for walletIndex, wallet := range wallets {
			expected, err := query(t.Context(), verdict.NewEvaluator(loadInlineMembers), state.View(), required, wallet)
			require.NoError(t, err)
			failureCount := 0
			for readIndex, isReached := int64(1), true; isReached; readIndex++ {
				state.Restart(func() {})
				view := state.View() // A read of a background job can take the error, and fail the store.
				remainingCount.Store(readIndex)
				actual, err := query(t.Context(), verdict.NewEvaluator(loadInlineMembers), view, required, wallet)
				if isReached = remainingCount.Swap(0) <= 0; err == nil {
					require.Equal(t, expected, actual, "%s of wallet %d with an error of read %d", name, walletIndex, readIndex)
				} else {
					require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
					failureCount++
				}
			}
			require.Positive(t, failureCount)
		}
	}
}
