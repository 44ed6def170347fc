package policy

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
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
	sourceContracts, candidates := sourceChain.getListing().byContract, listChains()
	if sourceChain == 0 || sourceContracts == nil {
		sourceContracts, candidates = nil, []*chainListing{Mainnet.getListing()}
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
