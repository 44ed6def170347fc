package policy

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Chain is an EIP-155 chain id. It selects the contracts behind the name of a built-in policy. As a receiver, 0
// means Mainnet.
type Chain uint64

// The chains that have built-in policies.
const (
	Mainnet   Chain = ledger.MainnetChainID
	OPMainnet Chain = 10
	Base      Chain = 8453
	Arbitrum  Chain = 42161
)

// ResolveChainFilter returns the filter of a request that gives either the name of a built-in policy or a filter,
// for a registry or source of the chain sourceChainID. policyChainID is the chain that the request names, or 0.
func ResolveChainFilter(sourceChainID, policyChainID uint64, builtin string, message *bcrv1.Filter) (*claim.Filter, error) {
	var resolved Policy
	var err error
	switch {
	case (builtin == "") == (message == nil):
		err = apierror.New(apierror.InvalidArgument, "set exactly one of builtin and filter")
	case message != nil:
		resolved.Filter, err = claim.FilterFromProto(message)
	default:
		resolved, err = Chain(sourceChainID).GetBuiltin(builtin)
	}
	if err != nil {
		return nil, err
	}
	return resolved.Filter, CheckChain(sourceChainID, cmp.Or(policyChainID, resolved.ChainID), resolved.Filter)
}

// CheckChain returns a FailedPrecondition error unless a registry of the chain sourceChainID can answer for filter,
// which is about the chain policyChainID. If that is 0, a filter with a contract that is listed for another chain
// and not for the registry's is about that chain, and any other filter is about any chain.
func CheckChain(sourceChainID, policyChainID uint64, filter *claim.Filter) error {
	if policyChainID == 0 {
		policyChainID = uint64(findOtherChain(Chain(sourceChainID), filter))
	}
	switch {
	case policyChainID == 0 || policyChainID == sourceChainID:
		return nil
	case sourceChainID == 0:
		return apierror.New(apierror.FailedPrecondition,
			"the policy is for chain %d, but the registry does not name its chain: its operator must add source.chain_id to genesis.json", policyChainID)
	}
	return apierror.New(apierror.FailedPrecondition, "the policy is for chain %d, but the source's chain is %d", policyChainID, sourceChainID)
}

// findOtherChain returns a chain that lists a contract of filter that sourceChain does not list, or 0. Protocols reuse their
// rollup addresses on other chains, so only Mainnet counts if sourceChain is 0 or has no listed protocols.
func findOtherChain(sourceChain Chain, filter *claim.Filter) Chain {
	sourceContracts, candidates := sourceChain.getCatalog().byContract, listCatalogs()
	if sourceChain == 0 || sourceContracts == nil {
		sourceContracts, candidates = nil, []catalog{Mainnet.getCatalog()}
	}
	for _, group := range filter.Groups() {
		if sourceContracts[group.Contract] != nil {
			continue
		}
		for i := range candidates {
			if candidates[i].byContract[group.Contract] != nil {
				return candidates[i].chain
			}
		}
	}
	return 0
}

// ResolveFirstHeight returns the height from which filter needs coverage under a policy that starts at firstHeight.
// That is the source's first height if it is higher and no contract of filter existed below it. So every height that
// the source has stays required, which the simulated chain relies on: its contracts emit events from height 0.
func ResolveFirstHeight(source ledger.Source, filter *claim.Filter, firstHeight uint64) uint64 {
	mayPrecedeSource := func(term claim.Term) bool {
		protocol := Chain(source.ChainID).FindProtocol(term.Contract)
		return source.ChainID == 0 || protocol == nil || protocol.MinDeploymentHeight < source.FirstHeight
	}
	if firstHeight >= source.FirstHeight || slices.ContainsFunc(filter.Terms(), mayPrecedeSource) {
		return firstHeight
	}
	return source.FirstHeight
}
