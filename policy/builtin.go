package policy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// The names of the built-in policies that span all listed protocols of a chain.
const (
	NeverLiquidated = "never-liquidated"
	Borrows         = "borrows"
	Repayments      = "repayments"
)

// listDate is the day on which the contracts of every chain were last compared with the protocols' own lists.
const listDate = "2027-01-08"

var commonExclusions = []string{
	"Other chains and protocols, and markets added after " + listDate,
	"Positions that a wallet holds through a proxy contract or a sub-account",
}

// unlistedProtocols is what a fixed list of contracts and wallet slots cannot cover.
var unlistedProtocols = []string{
	"Protocols whose markets come from factories, such as Euler v2 and LlamaLend",
	"Protocols whose events name no wallet, such as Maker, Fluid and Liquity v2",
}

// catalog is the listed protocols of one chain, and the built-in policies that follow from them.
type catalog struct {
	chain      Chain
	protocols  []Protocol
	byContract map[common.Address]*Protocol
	builtins   []Policy
}

var listCatalogs = sync.OnceValue(func() []catalog {
	return []catalog{
		newCatalog(Mainnet, "Ethereum mainnet", mainnetProtocols),
		newCatalog(OPMainnet, "OP Mainnet", opMainnetProtocols),
		newCatalog(Base, "Base", baseProtocols),
		newCatalog(Arbitrum, "Arbitrum One", arbitrumProtocols),
	}
})

func newCatalog(chain Chain, chainTitle string, protocols []Protocol) catalog {
	result := catalog{chain: chain, protocols: protocols, byContract: make(map[common.Address]*Protocol)}
	addBuiltin := func(name, subject string, kind EventKind, covered []Protocol, exclusions ...string) {
		var clauses []claim.Clause
		var titles []string
		exclusions = slices.Concat(commonExclusions, exclusions)
		for _, protocol := range covered {
			added := protocol.buildClauses(kind)
			if len(added) == 0 {
				exclusions = append(exclusions, protocol.Title)
				continue
			}
			clauses, titles = append(clauses, added...), append(titles, protocol.Title)
			if kind == Liquidation {
				exclusions = append(exclusions, protocol.Exclusions...)
			}
		}
		if len(covered) == 1 {
			titles[0] += ": " + covered[0].Markets
		}
		result.builtins = append(result.builtins, Policy{
			Name:        name,
			Description: fmt.Sprintf("%s on %s in %s.", subject, chainTitle, strings.Join(titles, ", ")),
			ChainID:     uint64(chain),
			Date:        listDate,
			Exclusions:  slices.Clip(exclusions),
			Filter:      mustDefine(claim.NewFilterFromClauses(clauses)),
			MaxAge:      DefaultMaxAge,
		})
	}
	for i, protocol := range protocols {
		for _, contract := range protocol.Contracts {
			result.byContract[contract] = &protocols[i]
		}
		addBuiltin(protocol.Name, "No liquidation", Liquidation, protocols[i:i+1])
	}
	addBuiltin(NeverLiquidated, "No liquidation", Liquidation, protocols, unlistedProtocols...)
	addBuiltin(Borrows, "Borrows", Borrow, protocols, unlistedProtocols...)
	addBuiltin(Repayments, "Repayments", Repay, protocols, unlistedProtocols...)
	return result
}

// getCatalog returns an empty catalog for a chain without listed protocols.
func (c Chain) getCatalog() catalog {
	for _, candidate := range listCatalogs() {
		if candidate.chain == cmp.Or(c, Mainnet) {
			return candidate
		}
	}
	return catalog{}
}

// ListProtocols returns the protocols behind the built-in policies of c. The caller must not modify them.
func (c Chain) ListProtocols() []Protocol { return c.getCatalog().protocols }

// FindProtocol returns the listed protocol that has contract on c, or nil. The caller must not modify it.
func (c Chain) FindProtocol(contract common.Address) *Protocol {
	return c.getCatalog().byContract[contract]
}

// ListBuiltins returns one policy for each protocol of c, and then NeverLiquidated, Borrows and Repayments.
func (c Chain) ListBuiltins() []Policy { return slices.Clone(c.getCatalog().builtins) }

// GetBuiltin returns the named built-in policy of c. The error is FailedPrecondition if c has none, and otherwise
// InvalidArgument with a list of the names.
func (c Chain) GetBuiltin(name string) (Policy, error) {
	builtins := c.getCatalog().builtins
	if index := slices.IndexFunc(builtins, func(builtin Policy) bool { return builtin.Name == name }); index >= 0 {
		return builtins[index], nil
	}
	if len(builtins) == 0 {
		return Policy{}, apierror.New(apierror.FailedPrecondition,
			"%.200q is not a built-in policy of chain %d (only chains %d, %d, %d and %d have any)", name, c, Mainnet, OPMainnet, Base, Arbitrum)
	}
	var names []string
	for _, builtin := range builtins {
		names = append(names, builtin.Name)
	}
	return Policy{}, apierror.New(apierror.InvalidArgument,
		"%.200q is not a built-in policy of chain %d (%s)", name, builtins[0].ChainID, strings.Join(names, ", "))
}

// GetBuiltin returns the named built-in policy of Mainnet.
func GetBuiltin(name string) (Policy, error) { return Mainnet.GetBuiltin(name) }
