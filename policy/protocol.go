package policy

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// EventKind is the meaning of a lending event.
type EventKind int

// The built-in filters hold exactly the events of kind Liquidation.
const (
	Liquidation EventKind = iota + 1
	BadDebt
	Borrow
	Repay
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
	Markets   string
	Contracts []common.Address
	Events    []EventLayout
	// MinDeploymentHeight is a height below which none of Contracts existed, or 0 if none is known.
	MinDeploymentHeight uint64
}

// ListProtocols returns the protocols behind the built-in policies. The caller must not modify them.
func ListProtocols() []Protocol { return protocols }

// FindEvent returns the layout that the listed protocols use for topic0, and whether any does.
func FindEvent(topic0 common.Hash) (EventLayout, bool) {
	for _, protocol := range protocols {
		for _, event := range protocol.Events {
			if event.Topic0 == topic0 {
				return event, true
			}
		}
	}
	return EventLayout{}, false
}

// NameEvent returns a name such as "Aave v2 LiquidationCall" for an event of a listed protocol, and otherwise
// topic0 in hex.
func NameEvent(contract common.Address, topic0 common.Hash) string {
	if layout, found := FindEvent(topic0); found {
		for _, protocol := range protocols {
			if slices.Contains(protocol.Contracts, contract) {
				return protocol.Title + " " + layout.Name()
			}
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
	var parser ledger.FieldParser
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
