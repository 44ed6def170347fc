package health

import (
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// readDefaultPolicy describes the policy of a default verdict, unless the chain has no built-in policies.
func (o *observation) readDefaultPolicy(view *registry.View) error {
	catalog, err := view.GetPolicyCatalog()
	for _, builtin := range catalog.ListBuiltins() {
		if builtin.Name == policy.NeverLiquidated {
			o.defaultTerms = builtin.Filter.Terms()
			o.isSourceTooLate = chainpolicy.ResolveFirstHeight(view.Source(), builtin.Filter, 0) < view.Source().FirstHeight
		}
	}
	return err
}

// isCurrent reports whether series has every claim that was possible overdueAge ago.
func (a assessment) isCurrent(series *bcrv1.Series) bool {
	dueHeight, isDue := a.getDueHeight()
	return !isDue || dueHeight < series.GetDefinition().GetFirstHeight() || series.TipHeight != nil && series.GetTipHeight() >= dueHeight
}

// coversDefaultPolicy reports whether each term of the default policy is in a current series that accepts claims on the next blocks.
func (a assessment) coversDefaultPolicy() bool {
	isCovered := map[claim.Term]bool{}
	for _, series := range a.series {
		definition, err := claim.SeriesDefinitionFromProto(series.GetDefinition())
		if err != nil || !a.claimsNextBlock(series) {
			continue
		}
		for _, term := range definition.Filter.Terms() {
			isCovered[term] = true
		}
	}
	return !slices.ContainsFunc(a.defaultTerms, func(term claim.Term) bool { return !isCovered[term] })
}

// claimsNextBlock reports whether the block after the checkpoint belongs to series. The gap of a retired one may reach beyond it.
func (a assessment) claimsNextBlock(series *bcrv1.Series) bool {
	checkpoint := a.registry.GetCheckpoint()
	if series.GetRetired() {
		return series.GetAcceptsRepairs() && slices.ContainsFunc(series.GetGaps(), func(gap *bcrv1.EventRange) bool { return gap.GetThroughHeight() > checkpoint.GetHeight() })
	}
	return a.isCurrent(series) && (checkpoint == nil || series.GetDefinition().GetFirstHeight() <= checkpoint.GetHeight()+1)
}
