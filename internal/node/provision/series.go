package provision

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	// DefaultKeeperCount is the number of keepers of a new registry.
	DefaultKeeperCount = 2
	// DefaultSeriesBond is far above a borrower's usual bond, because a series claim backs every wallet, and counts only
	// for lenders whose min_bond it meets.
	DefaultSeriesBond = 1_000_000
	// fundedClaimCount is the number of open claims that a keeper's default balance bonds: 11 days at one a second.
	fundedClaimCount = 1_000_000
)

// DefineSeries returns a series from the latest checkpoint whose claims meet both lenderPolicy and limits.
func DefineSeries(lenderPolicy policy.Policy, limits claim.Limits) claim.SeriesDefinition {
	return claim.SeriesDefinition{
		Name:     lenderPolicy.Name,
		Filter:   lenderPolicy.Filter,
		Bond:     max(DefaultSeriesBond, lenderPolicy.MinBond, limits.MinBond),
		WindowMs: max(uint64(lenderPolicy.MinWindow.Milliseconds()), limits.MinWindowMs),
	}
}

// ListDefaultSeries returns the never-liquidated series, or none if the chain of source has no such policy.
func ListDefaultSeries(source ledger.Source, limits claim.Limits) []claim.SeriesDefinition {
	filter, err := chainpolicy.ResolveChainFilter(cmp.Or(source.ChainID, ledger.MainnetChainID), 0, policy.NeverLiquidated, nil)
	if err != nil {
		return nil
	}
	return []claim.SeriesDefinition{DefineSeries(policy.Policy{Name: policy.NeverLiquidated, Filter: filter}, limits)}
}

// getKeeperBalance returns KeeperBalance, or its default.
func (c Config) getKeeperBalance() (uint64, error) {
	if c.KeeperBalance != 0 {
		return c.KeeperBalance, nil
	}
	bond := uint64(DefaultSeriesBond)
	for _, definition := range c.Series {
		bond = max(bond, definition.Bond)
	}
	overflow, balance := bits.Mul64(bond, fundedClaimCount)
	if overflow != 0 {
		return 0, fmt.Errorf("%d bonds of %d exceed 2^64-1: set the keepers' balance", fundedClaimCount, bond)
	}
	return balance, nil
}

// DesignateHosts makes the watcher, keeper and relay of each replica's host the designated ones of c. It generates the keys that do not exist.
func (c *Config) DesignateHosts(layout Layout) error {
	c.WatcherCount, c.ExternalWatchers, c.Designated = 0, nil, claim.DesignatedAccounts{}
	for _, replica := range c.Replicas {
		var host InstalledHost
		if err := host.ensureKeys(layout.GetHostPaths(int(replica.ID))); err != nil {
			return err
		}
		c.ExternalWatchers = append(c.ExternalWatchers, host.Watcher)
		c.Designated.Keepers, c.Designated.Relays = append(c.Designated.Keepers, host.Keeper), append(c.Designated.Relays, host.Relay)
	}
	return nil
}

// EnsureDesignatedKeys returns the accounts of keeperCount keeper keys in layout, and of the relay key of each host or
// of the only source. It generates the keys that do not exist.
func EnsureDesignatedKeys(layout Layout, keeperCount int) (accounts claim.DesignatedAccounts, err error) {
	if err := filesystem.CreateDirectory(string(layout), directoryMode); err != nil {
		return accounts, err
	}
	if accounts.Keepers, err = ensureNumberedKeys(layout.KeeperKeyPath, keeperCount); err != nil {
		return accounts, err
	}
	if hostCount := layout.CountHosts(); hostCount > 0 {
		accounts.Relays, err = ensureNumberedKeys(func(id int) string { return layout.GetHostPaths(id).RelayKey }, hostCount)
		return accounts, err
	}
	relay, err := EnsureAccountKey(layout.RelayKeyPath())
	accounts.Relays = append(accounts.Relays, relay)
	return accounts, err
}
