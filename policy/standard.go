package policy

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// CheckStandard returns an InvalidArgument error if filter has an unknown event of a contract that is listed for c, or omits
// the borrower's slot of an event of such a contract or of a listed liquidation. A liquidated wallet would be CLEAN under it.
func (c Chain) CheckStandard(filter *claim.Filter) error {
	protocolsByContract := c.getListing().byContract
	for _, group := range filter.Groups() {
		var err error
		if protocol := protocolsByContract[group.Contract]; protocol != nil {
			err = protocol.checkStandard(group.Topic0, group.Slots)
		} else if listed, found := FindEvent(group.Topic0); found && listed.Kind == Liquidation {
			err = listed.checkBorrowerSlot(group.Slots)
		}
		if err != nil {
			return apierror.New(apierror.InvalidArgument, "policy.filter has event %s of contract %s, but %v; if that is intended, set %s",
				NameEvent(group.Contract, group.Topic0), group.Contract, err, overrideKey)
		}
	}
	return nil
}

// checkStandard refuses an event that p is not known to emit, and slots without the borrower's.
func (p *Protocol) checkStandard(topic0 common.Hash, slots claim.SlotMask) error {
	for i := range p.Events {
		if p.Events[i].Topic0 == topic0 {
			return p.Events[i].checkBorrowerSlot(slots)
		}
	}
	var names []string
	for _, event := range p.Events {
		names = append(names, event.Name())
	}
	return fmt.Errorf("the known events are %s", strings.Join(names, ", "))
}

func (l EventLayout) checkBorrowerSlot(slots claim.SlotMask) error {
	if slots&l.BorrowerSlot.Mask() != 0 {
		return nil
	}
	return fmt.Errorf("the borrower is in slot %s, not %s", l.BorrowerSlot, slots)
}
