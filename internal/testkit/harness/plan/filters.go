package plan

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// drawOwnFilter decides whether the claim at index, whose content is drawn, has a filter of its own. An empty claim
// then becomes one of transfers, about a wallet that is not on the chain. A claim of liquidations stays as it is.
func (d *claimDrawer) drawOwnFilter(index int) {
	if d.workload.OwnFilterShare == 0 || d.random.Float64() >= d.workload.OwnFilterShare {
		return
	}
	planned := &d.Claims[index]
	if planned.Truth == history.Complete && planned.MemberCount == 0 {
		planned.FilterIndex, planned.Subject = history.TransferFilter, deriveUnusedAddress(index, 0)
	}
	d.submissions[index].hasOwnFilter = planned.FilterIndex == history.TransferFilter
}

// buildFilter returns the filter of the claim at index. A filter of its own adds terms that match no event.
func (p *Plan) buildFilter(index int) *claim.Filter {
	shared := p.corpus.filters[p.Claims[index].FilterIndex]
	if !p.submissions[index].hasOwnFilter {
		return shared
	}
	terms := slices.Grow(slices.Clone(shared.Terms()), p.workload.OwnFilterTermCount)
	for added := terms[0]; len(terms) < p.workload.OwnFilterTermCount; terms = append(terms, added) {
		added.Contract = deriveUnusedAddress(index, len(terms))
	}
	filter, _ := claim.NewFilter(terms) // The workload's term count is valid.
	return filter
}

func deriveUnusedAddress(claimIndex, termIndex int) (address common.Address) {
	binary.LittleEndian.PutUint64(address[:], uint64(claimIndex)+1)
	binary.BigEndian.PutUint64(address[8:], uint64(termIndex))
	return address
}
