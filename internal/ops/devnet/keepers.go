package devnet

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// keeperFundingDivisor divides the funded account's balance into the amount for a keeper that genesis does not fund.
const keeperFundingDivisor = 10

func (c *Cluster) startKeepers(ctx context.Context) error {
	if c.config.KeeperCount > len(c.Genesis.DesignatedAccounts.Keepers) {
		if err := c.registerKeepers(ctx); err != nil {
			return fmt.Errorf("register the keepers: %w", err)
		}
	}
	for number := 1; number <= c.config.KeeperCount; number++ {
		keeper := c.newProcess(fmt.Sprintf("keeper-%d", number), append(c.configureHost(number).ListArguments(provision.Keeper), c.config.KeeperArgs...))
		c.Keepers = append(c.Keepers, keeper)
		if err := keeper.Start(); err != nil {
			return err
		}
	}
	return nil
}

// registerKeepers funds and designates the keepers of a cluster that began with fewer, and adds the default series if
// it never had one. The designation is last, so that the next start repeats an interrupted call.
func (c *Cluster) registerKeepers(ctx context.Context) error {
	registry, err := client.New(client.Config{ReplicaURLs: c.ListClientURLs()})
	if err != nil {
		return err
	}
	defer registry.Close()
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil || len(state.GetDesignatedAccounts().GetKeepers()) >= c.config.KeeperCount {
		return err
	}
	accounts, accountsErr := provision.EnsureDesignatedKeys(c.Layout, c.config.KeeperCount)
	token, tokenErr := provision.ReadChainToken(c.Layout.OperatorTokenPath(), c.Genesis.RegistryID)
	limits, limitsErr := claim.LimitsFromProto(state.GetLimits())
	listed, listErr := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	if err := cmp.Or(accountsErr, tokenErr, limitsErr, listErr); err != nil {
		return err
	}
	admin := registry.NewAdmin(token)
	if series := provision.ListDefaultSeries(c.Genesis.Source, limits); len(series) > 0 && len(listed.GetSeries()) == 0 {
		series[0].FirstHeight = &c.Genesis.Source.FirstHeight // Existing claims may end at any height, or have an older filter.
		if _, err := admin.AddSeries(ctx, &bcrv1.AddSeriesRequest{Definition: series[0].ToProto()}); err != nil {
			return err
		}
	}
	if err := c.fundAccounts(ctx, registry, accounts.Keepers[len(state.GetDesignatedAccounts().GetKeepers()):]); err != nil {
		return err
	}
	_, err = admin.SetDesignatedAccounts(ctx, &bcrv1.SetDesignatedAccountsRequest{Accounts: accounts.ToProto()})
	return err
}

func (c *Cluster) fundAccounts(ctx context.Context, registry *client.Client, recipients []common.Address) error {
	key, err := client.LoadKey(c.Layout.FundedKeyPath())
	if err != nil {
		return err
	}
	funded := client.NewAccount(registry, key)
	for _, recipient := range recipients {
		balance, err := registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: funded.Address().Hex()})
		if amount := balance.GetAvailable() / keeperFundingDivisor; amount > 0 {
			_, err = funded.Transfer(ctx, recipient, amount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// WaitForSeries waits until every active series is swept, without a gap, through the source's current checkpoint.
// A series with a window of at most 1 s must also be final through it.
// It reads the first replica, and returns at once if the cluster has no keeper.
func (c *Cluster) WaitForSeries(ctx context.Context) error {
	if len(c.Keepers) == 0 {
		return nil
	}
	checkpoint, err := c.waitForSourceCheckpoint(ctx, c.SourceURL, ctx.Err)
	if err != nil {
		return err
	}
	return pollUntilSuccess(ctx, ctx.Err, func(ctx context.Context) error {
		listed, err := c.ListReplicas()[0].Client.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
		for _, series := range listed.GetSeries() {
			height := series.SweptHeight
			if series.GetDefinition().GetWindowMs() <= defaultMinWindowMs {
				height = series.FinalHeight
			}
			isCurrent := height != nil && *height >= checkpoint.GetHeight() && len(series.GetGaps()) == 0
			if !isCurrent && !series.GetRetired() {
				return fmt.Errorf("series %s has not reached height %d", series.GetDefinition().GetName(), checkpoint.GetHeight())
			}
		}
		return err
	})
}
