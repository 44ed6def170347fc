package policy

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ResolveChainFilter returns the filter of a request that gives either the name of a built-in policy or a filter,
// for a registry or source of the chain registryChainID. policyChainID is the chain that the request names, or 0.
func ResolveChainFilter(registryChainID, policyChainID uint64, builtin string, message *bcrv1.Filter) (*claim.Filter, error) {
	filter, err := ResolveFilter(builtin, message)
	if err != nil {
		return nil, err
	}
	return filter, CheckChain(registryChainID, policyChainID, filter)
}

// CheckChain returns a FailedPrecondition error unless a registry of the chain registryChainID can answer for filter,
// which is about the chain policyChainID. If that is 0, a filter with a contract that is listed for Ethereum mainnet
// is about mainnet, and any other filter is about any chain.
func CheckChain(registryChainID, policyChainID uint64, filter *claim.Filter) error {
	if policyChainID == 0 && registryChainID != ledger.MainnetChainID && slices.ContainsFunc(filter.Terms(), isMainnetTerm) {
		policyChainID = ledger.MainnetChainID
	}
	switch {
	case policyChainID == 0 || policyChainID == registryChainID:
		return nil
	case registryChainID == 0:
		return apierror.New(apierror.FailedPrecondition,
			"the policy is for chain %d, but the registry does not name its chain: its operator must add source.chain_id to genesis.json", policyChainID)
	}
	return apierror.New(apierror.FailedPrecondition, "the policy is for chain %d, but the source's chain is %d", policyChainID, registryChainID)
}

func isMainnetTerm(term claim.Term) bool {
	return slices.ContainsFunc(protocols, func(protocol Protocol) bool { return slices.Contains(protocol.Contracts, term.Contract) })
}

// ResolveFirstHeight returns the height from which filter needs coverage under a policy that starts at firstHeight.
// That is the source's first height if it is higher and no contract of filter existed below it.
func ResolveFirstHeight(source ledger.Source, filter *claim.Filter, firstHeight uint64) uint64 {
	if firstHeight >= source.FirstHeight {
		return firstHeight
	}
	for _, term := range filter.Terms() {
		isDeployedLater := func(protocol Protocol) bool {
			return protocol.MinDeploymentHeight >= source.FirstHeight && slices.Contains(protocol.Contracts, term.Contract)
		}
		if source.ChainID != ledger.MainnetChainID || !slices.ContainsFunc(protocols, isDeployedLater) {
			return firstHeight
		}
	}
	return source.FirstHeight
}
