package policy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// The names of the built-in policies that span all listed protocols of a chain.
const (
	NeverLiquidated = "never-liquidated"
	Borrows         = "borrows"
	Repayments      = "repayments"
)

// unlistedProtocols is what a fixed list of contracts and wallet slots cannot cover.
var unlistedProtocols = []string{
	"Protocols whose markets come from factories, such as Euler v2 and LlamaLend",
	"Protocols whose events name no wallet, such as Maker, Fluid and Liquity v2",
}

// chainListing is the listed protocols of one chain, and the built-in policies that follow from them.
type chainListing struct {
	chain      Chain
	title      string
	protocols  []Protocol
	byContract map[common.Address]*Protocol
	names      []string
	// versions holds the versions of each of names, oldest first.
	versions map[string][]Policy
}

var listChains = sync.OnceValue(func() []*chainListing {
	return []*chainListing{
		newChainListing(Mainnet, "Ethereum mainnet", mainnetProtocols),
		newChainListing(OPMainnet, "OP Mainnet", opMainnetProtocols),
		newChainListing(Base, "Base", baseProtocols),
		newChainListing(Arbitrum, "Arbitrum One", arbitrumProtocols),
	}
})

func newChainListing(chain Chain, title string, protocols []Protocol) *chainListing {
	result := &chainListing{
		chain: chain, title: title, protocols: protocols, byContract: make(map[common.Address]*Protocol), versions: make(map[string][]Policy),
	}
	for i, protocol := range protocols {
		for _, contract := range protocol.Contracts {
			result.byContract[contract] = &protocols[i]
		}
		result.addVersions(protocol.Name, "No liquidation", Liquidation, protocols[i:i+1], nil)
	}
	result.addVersions(NeverLiquidated, "No liquidation", Liquidation, protocols, unlistedProtocols)
	result.addVersions(Borrows, "Borrows", Borrow, protocols, unlistedProtocols)
	result.addVersions(Repayments, "Repayments", Repay, protocols, unlistedProtocols)
	return result
}

// addVersions defines a version of name for each release that gave it more terms.
func (l *chainListing) addVersions(name, subject string, kind EventKind, protocols []Protocol, otherExclusions []string) {
	l.names = append(l.names, name)
	releases := ListReleases()
	if kind != Liquidation {
		releases = releases[1:] // The first release had only policies for liquidations.
	}
	for _, release := range releases {
		var clauses []claim.Clause
		var titles []string
		exclusions := append([]string{
			"Other chains and protocols, and markets that were not listed on " + release.Date,
			"Positions that a wallet holds through a proxy contract or a sub-account",
		}, otherExclusions...)
		for _, protocol := range selectAtDate(protocols, release.Date) {
			added := protocol.buildClauses(kind)
			if len(added) == 0 {
				exclusions = append(exclusions, protocol.Title)
				continue
			}
			clauses, titles = append(clauses, added...), append(titles, protocol.Title)
			if len(protocols) == 1 {
				titles[0] += ": " + protocol.Markets
			}
			if kind == Liquidation {
				exclusions = append(exclusions, protocol.Exclusions...)
			}
		}
		if len(clauses) == 0 {
			continue
		}
		filter := mustDefine(claim.NewFilterFromClauses(clauses))
		if earlier := l.versions[name]; len(earlier) > 0 && earlier[len(earlier)-1].Filter.Hash() == filter.Hash() {
			continue
		}
		l.versions[name] = append(l.versions[name], Policy{
			Name:        name,
			Version:     name + "@" + release.Date,
			Description: fmt.Sprintf("%s on %s in %s.", subject, l.title, strings.Join(titles, ", ")),
			ChainID:     uint64(l.chain),
			Date:        release.Date,
			Exclusions:  slices.Clip(exclusions),
			Filter:      filter,
			MaxAge:      DefaultMaxAge,
		})
	}
}

var emptyListing chainListing

// getListing returns an empty listing for a chain without listed protocols.
func (c Chain) getListing() *chainListing {
	for _, candidate := range listChains() {
		if candidate.chain == cmp.Or(c, Mainnet) {
			return candidate
		}
	}
	return &emptyListing
}

// ListProtocols returns the protocols behind the newest built-in policies of c. The caller must not modify them.
func (c Chain) ListProtocols() []Protocol { return c.getListing().protocols }

// FindProtocol returns the listed protocol that has contract on c, or nil. The caller must not modify it.
func (c Chain) FindProtocol(contract common.Address) *Protocol {
	return c.getListing().byContract[contract]
}

// ListBuiltins is Catalog.ListBuiltins with the newest versions.
func (c Chain) ListBuiltins() []Policy { return Catalog{Chain: c}.ListBuiltins() }

// GetBuiltin is Catalog.GetBuiltin, with a bare name for the newest version.
func (c Chain) GetBuiltin(name string) (Policy, error) { return Catalog{Chain: c}.GetBuiltin(name) }

// GetBuiltin returns the named built-in policy of Mainnet.
func GetBuiltin(name string) (Policy, error) { return Mainnet.GetBuiltin(name) }
