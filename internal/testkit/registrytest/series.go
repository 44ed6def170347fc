package registrytest

import (
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// SeriesName is the name of the series of AddSeries.
const SeriesName = "liquidations"

// NewSeriesDefinition returns the series to which the claims of NewSeriesClaim belong, without a first height.
func (r *Registry) NewSeriesDefinition() claim.SeriesDefinition {
	return claim.SeriesDefinition{Name: SeriesName, Filter: r.NewFilter(Liquidation), Bond: Bond, WindowMs: WindowMs}
}

// AddSeries registers NewSeriesDefinition from firstHeight, or lowers its first height.
func (r *Registry) AddSeries(firstHeight uint64) {
	definition := r.NewSeriesDefinition()
	definition.FirstHeight = &firstHeight
	r.MustApply(registry.EncodeAddSeries(definition))
}

// NewSeriesClaim returns an empty claim by Borrower about the liquidations of all wallets.
func (r *Registry) NewSeriesClaim(fromHeight, throughHeight uint64) *claim.Claim {
	statement := r.NewClaim(fromHeight, throughHeight)
	statement.Subject = nil
	return statement
}
