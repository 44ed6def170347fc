package policy

import (
	"cmp"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var reportedKinds = map[EventKind]bcrv1.EventKind{
	Liquidation: bcrv1.EventKind_EVENT_KIND_LIQUIDATION, BadDebt: bcrv1.EventKind_EVENT_KIND_BAD_DEBT,
	Borrow: bcrv1.EventKind_EVENT_KIND_BORROW, Repay: bcrv1.EventKind_EVENT_KIND_REPAYMENT, BalanceChange: bcrv1.EventKind_EVENT_KIND_OTHER,
}

// IsCounted reports whether histories and summaries count an event with mark.
func IsCounted(mark bcrv1.EventMark) bool {
	return mark != bcrv1.EventMark_EVENT_MARK_THIRD_PARTY_PAYMENT
}

// MarkEvent returns the mark of an event on c that does not mean what its name suggests, and otherwise 0.
func (c Chain) MarkEvent(event *ledger.Event) bcrv1.EventMark {
	_, mark := c.ClassifyEvent(event)
	return mark
}

// ClassifyEvent returns the kind of an event on c, and the result of MarkEvent.
func (c Chain) ClassifyEvent(event *ledger.Event) (bcrv1.EventKind, bcrv1.EventMark) {
	if len(event.Topics) > 0 {
		if protocol, layout := c.findLayout(event.Contract, event.Topics[0]); layout != nil {
			return reportedKinds[layout.Kind], findMark(protocol, layout, event)
		}
	}
	return bcrv1.EventKind_EVENT_KIND_OTHER, 0
}

// FindUniformKind reports whether all events with the given contracts and topics 0 have one kind and are counted, whatever their content.
func (c Chain) FindUniformKind(events iter.Seq2[common.Address, common.Hash]) (uniform bcrv1.EventKind, isUniform bool) {
	for contract, topic0 := range events {
		protocol, layout := c.findLayout(contract, topic0)
		kind := bcrv1.EventKind_EVENT_KIND_OTHER
		if layout != nil {
			kind = reportedKinds[layout.Kind]
		}
		if uniform = cmp.Or(uniform, kind); uniform != kind || layout != nil && namesPayer(protocol, layout) {
			return 0, false
		}
	}
	return uniform, true
}

// findLayout returns nil for an event that c does not list.
func (c Chain) findLayout(contract common.Address, topic0 common.Hash) (*Protocol, *EventLayout) {
	protocol := c.FindProtocol(contract)
	for i := 0; protocol != nil && i < len(protocol.Events); i++ {
		if protocol.Events[i].Topic0 == topic0 {
			return protocol, &protocol.Events[i]
		}
	}
	return nil, nil
}

// namesPayer reports whether an event can have EVENT_MARK_THIRD_PARTY_PAYMENT.
func namesPayer(protocol *Protocol, layout *EventLayout) bool {
	return protocol.Name == "compound-v2" && layout.Kind == Repay
}

func findMark(protocol *Protocol, layout *EventLayout, event *ledger.Event) bcrv1.EventMark {
	isBorrowerIn := func(slot claim.Slot) bool {
		return slices.ContainsFunc(claim.AppendMatches(nil, event), func(match claim.Match) bool {
			return match.Slots.Has(slot) && match.Slots.Has(layout.BorrowerSlot)
		})
	}
	switch {
	// Each liquidation emits RepayBorrow with the liquidator as the payer, and a borrower cannot be their own liquidator.
	case namesPayer(protocol, layout) && !isBorrowerIn(claim.Data0):
		return bcrv1.EventMark_EVENT_MARK_THIRD_PARTY_PAYMENT
	case protocol.Name == "crvusd" && layout.Kind == Liquidation && isBorrowerIn(claim.Topic1):
		return bcrv1.EventMark_EVENT_MARK_SELF_LIQUIDATION
	default:
		return 0
	}
}

// IsBorrower reports whether event is of a listed protocol of c, and has wallet in the slot of its borrower.
func (c Chain) IsBorrower(event *ledger.Event, wallet common.Address) bool {
	protocol := c.FindProtocol(event.Contract)
	return protocol != nil && slices.ContainsFunc(protocol.Events, func(layout EventLayout) bool {
		return len(event.Topics) > 0 && layout.Topic0 == event.Topics[0] && slices.ContainsFunc(claim.AppendMatches(nil, event), func(match claim.Match) bool {
			return match.Subject == wallet && match.Slots.Has(layout.BorrowerSlot)
		})
	})
}
