// Package chainpolicy resolves the policy of a request for the chain of the server that answers it.
package chainpolicy

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ResolveChainFilter returns the filter of a request that gives either the name of a built-in policy or a filter,
// for a registry or source of the chain sourceChainID. policyChainID is the chain that the request names, or 0.
func ResolveChainFilter(sourceChainID, policyChainID uint64, builtin string, message *bcrv1.Filter) (*claim.Filter, error) {
	var resolved policy.Policy
	var err error
	switch {
	case (builtin == "") == (message == nil):
		err = apierror.New(apierror.InvalidArgument, "set exactly one of builtin and filter")
	case message != nil:
		resolved.Filter, err = claim.FilterFromProto(message)
	default:
		resolved, err = policy.Chain(sourceChainID).GetBuiltin(builtin)
	}
	if err != nil {
		return nil, err
	}
	return resolved.Filter, policy.CheckChain(sourceChainID, cmp.Or(policyChainID, resolved.ChainID), resolved.Filter)
}

// ResolveFirstHeight returns the height from which filter needs coverage under a policy that starts at firstHeight.
// That is the source's first height if it is higher and no contract of filter existed below it. So every height that
// the source has stays required, which the simulated chain relies on: its contracts emit events from height 0.
func ResolveFirstHeight(source ledger.Source, filter *claim.Filter, firstHeight uint64) uint64 {
	mayPrecedeSource := func(term claim.Term) bool {
		protocol := policy.Chain(source.ChainID).FindProtocol(term.Contract)
		return source.ChainID == 0 || protocol == nil || protocol.MinDeploymentHeight < source.FirstHeight
	}
	if firstHeight >= source.FirstHeight || slices.ContainsFunc(filter.Terms(), mayPrecedeSource) {
		return firstHeight
	}
	return source.FirstHeight
}
