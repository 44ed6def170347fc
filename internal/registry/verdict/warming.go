package verdict

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	maxWarmedPolicies = 4
	// warmingIdleRatio limits WarmSummaries to a quarter of one core.
	warmingIdleRatio = 3
)

// WarmSummaries keeps the summaries of wallets current while they gain many claims, until ctx ends. So the first verdict
// on such a wallet need not read them all, if its policy is the default or was used recently.
func (e *Evaluator) WarmSummaries(ctx context.Context, store *registry.Store) {
	for idleTime := time.Duration(0); wait.Sleep(ctx, idleTime) == nil; {
		select {
		case wallet := <-store.SampleChangedWallets():
			start := time.Now()
			_ = e.warmWallet(ctx, store, wallet) // The store reports a storage failure to every reader.
			idleTime = warmingIdleRatio * time.Since(start)
		case <-ctx.Done():
			return
		}
	}
}

func (e *Evaluator) warmWallet(ctx context.Context, store *registry.Store, wallet common.Address) error {
	view, err := store.View()
	if err != nil {
		return err
	}
	defer view.Release()
	recent := e.recentPolicies.Values()
	recent = recent[max(len(recent)-maxWarmedPolicies, 0):]
	if filter, err := chainpolicy.ResolveChainFilter(view.Source().ChainID, 0, policy.NeverLiquidated, nil); err == nil {
		recent = append(recent, preparedPolicy{policy: &Policy{Filter: filter}})
	}
	for _, prepared := range recent {
		run, err := e.beginEvaluation(ctx, view, prepared.policy)
		if err != nil {
			return err
		}
		run.reader.SelectWallet(wallet)
		_, err = run.loadSummary(wallet)
		if run.reader.Close(); err != nil {
			return err
		}
	}
	return nil
}
