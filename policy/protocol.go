package policy

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// EventKind is the meaning of a lending event.
type EventKind int

// Each built-in filter holds the events of one kind.
const (
	Liquidation EventKind = iota + 1
	BadDebt
	Borrow
	Repay
	// BalanceChange is an event that does not distinguish a borrow from a withdrawal, or a repayment from a deposit.
	BalanceChange
)

// EventLayout describes the topics and data of one event.
type EventLayout struct {
	Kind EventKind
	// Signature is the canonical signature, whose Keccak-256 is Topic0.
	Signature string
	Topic0    common.Hash
	// TopicCount includes topic 0.
	TopicCount    int
	DataWordCount int
	BorrowerSlot  claim.Slot
	// AddressSlots is the slots that hold an address.
	AddressSlots claim.SlotMask

	// namedSlots maps the names of address parameters to their slots.
	namedSlots map[string]claim.Slot
}

// Protocol is a lending protocol. Each of its contracts emits each of its events.
type Protocol struct {
	// Name is also the name of the protocol's built-in policy.
	Name  string
	Title string
	// Markets describes Contracts.
	Markets string
	// Date is the day, as YYYY-MM-DD, on which Contracts last grew.
	Date      string
	Contracts []common.Address
	Events    []EventLayout
	// MinDeploymentHeight is a height below which none of Contracts existed.
	MinDeploymentHeight uint64
	// Exclusions describes the liquidations that Events do not report.
	Exclusions []string

	// earlierListings is in order of date.
	earlierListings []listing
}

// listing is an earlier state of a Protocol, which had the first contractCount of its Contracts.
type listing struct {
	date, markets string
	contractCount int
}

// selectAtDate returns protocols as they were listed on date.
func selectAtDate(protocols []Protocol, date string) (selected []Protocol) {
	for _, protocol := range protocols {
		for _, earlier := range slices.Backward(protocol.earlierListings) {
			if protocol.Date > date {
				protocol.Date, protocol.Markets, protocol.Contracts = earlier.date, earlier.markets, protocol.Contracts[:earlier.contractCount]
			}
		}
		if protocol.Date <= date {
			selected = append(selected, protocol)
		}
	}
	return selected
}

// buildClauses returns the clauses that select the borrower of each event of a kind.
func (p *Protocol) buildClauses(kind EventKind) (clauses []claim.Clause) {
	for _, event := range p.Events {
		if event.Kind == kind {
			clauses = append(clauses, claim.Clause{Topic0: event.Topic0, Slots: event.BorrowerSlot.Mask(), Contracts: p.Contracts})
		}
	}
	return clauses
}

// listEvents yields each event of each listed protocol on any chain, beginning with Mainnet.
func listEvents(yield func(*Protocol, EventLayout) bool) {
	for _, chain := range listChains() {
		for i := range chain.protocols {
			for _, event := range chain.protocols[i].Events {
				if !yield(&chain.protocols[i], event) {
					return
				}
			}
		}
	}
}

// FindEvent returns the layout that the listed protocols use for topic0. It reports false if none has the event, or
// if they index different parameters of it.
func FindEvent(topic0 common.Hash) (layout EventLayout, found bool) {
	if listed := getLayoutsByTopic()[topic0]; listed != nil {
		return *listed, true
	}
	return EventLayout{}, false
}

// getLayoutsByTopic maps a topic 0 with conflicting layouts to nil.
var getLayoutsByTopic = sync.OnceValue(func() map[common.Hash]*EventLayout {
	layouts := make(map[common.Hash]*EventLayout)
	for _, event := range listEvents {
		if previous, isListed := layouts[event.Topic0]; isListed && (previous == nil || previous.BorrowerSlot != event.BorrowerSlot) {
			layouts[event.Topic0] = nil
		} else {
			layouts[event.Topic0] = &event
		}
	}
	return layouts
})

// NameEvent returns a name such as "Aave v2 LiquidationCall" for an event of a listed protocol, and otherwise
// topic0 in hex.
func NameEvent(contract common.Address, topic0 common.Hash) string {
	for protocol, event := range listEvents {
		if event.Topic0 == topic0 && slices.Contains(protocol.Contracts, contract) {
			return protocol.Title + " " + event.Name()
		}
	}
	return topic0.Hex()
}

func defineEvent(kind EventKind, borrowerParameter, declaration string) EventLayout {
	layout := mustDefine(parseSignature(declaration)).computeLayout()
	layout.Kind, layout.BorrowerSlot = kind, layout.namedSlots[borrowerParameter]
	return layout
}

func defineContracts(addresses ...string) []common.Address {
	return mustDefine(parseContracts(addresses))
}

func parseContracts(addresses []string) ([]common.Address, error) {
	var parser hexfield.FieldParser
	contracts := make([]common.Address, len(addresses))
	for i, address := range addresses {
		contracts[i] = parser.ParseAddress("contracts", address)
	}
	return contracts, parser.Err()
}

// mustDefine panics if a definition that is compiled into the package is invalid.
func mustDefine[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
