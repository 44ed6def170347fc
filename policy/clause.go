package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"go.yaml.in/yaml/v3"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// parseClause returns one claim.Clause for each event of a clause in a policy file.
func parseClause(node *yaml.Node) ([]claim.Clause, error) {
	var contracts, events, slots stringList
	if err := decodeMapping(node, map[string]any{"contracts": &contracts, "events": &events, "slots": &slots}); err != nil {
		return nil, err
	}
	clauses, err := expandClause(contracts, events, slots)
	if err != nil {
		return nil, fmt.Errorf("clause at line %d: %w", node.Line, err)
	}
	return clauses, nil
}

func expandClause(addresses, events, slotNames []string) ([]claim.Clause, error) {
	if len(addresses) == 0 || len(events) == 0 || len(slotNames) == 0 {
		return nil, errors.New("contracts, events and slots each need at least one entry")
	}
	contracts, err := parseContracts(addresses)
	if err != nil {
		return nil, err
	}
	clauses := make([]claim.Clause, len(events))
	for i, event := range events {
		if clauses[i], err = buildClause(contracts, event, slotNames); err != nil {
			return nil, fmt.Errorf("event %.300q: %w", event, err)
		}
	}
	return clauses, nil
}

func buildClause(contracts []common.Address, event string, slotNames []string) (claim.Clause, error) {
	layout, err := resolveLayout(event)
	if err != nil {
		return claim.Clause{}, err
	}
	clause := claim.Clause{Topic0: layout.Topic0, Contracts: contracts}
	for _, name := range slotNames {
		slot, named := layout.namedSlots[name]
		if !named {
			if slot, err = claim.ParseSlot(name); err != nil {
				return claim.Clause{}, fmt.Errorf("%w, or the name of an address parameter in one of those", err)
			}
		}
		clause.Slots |= slot.Mask()
	}
	return clause, cmp.Or(layout.checkSlots(clause.Slots), checkAgainstProtocols(clause, layout.Name()))
}

// resolveLayout returns what is known of an event that is given as text or as a topic 0 in hex. Only a
// declaration says which parameters are indexed. For the other forms, the layout is that of the listed
// protocols if they have the event, and otherwise AddressSlots holds every slot that the form allows.
func resolveLayout(event string) (EventLayout, error) {
	var layout EventLayout
	if strings.HasPrefix(strings.ToLower(event), "0x") {
		topic0, err := ledger.ParseHash("topic 0", event)
		if err != nil {
			return EventLayout{}, err
		}
		layout = EventLayout{Topic0: topic0, AddressSlots: ^claim.NoSlot.Mask()}
	} else {
		parsed, err := parseSignature(event)
		if err != nil {
			return EventLayout{}, err
		}
		if layout = parsed.computeLayout(); parsed.isDeclaration() {
			return layout, nil
		}
		layout.AddressSlots = findPossibleSlots(parsed.parameters, int(claim.Topic1), 0)
	}
	if listed, found := FindEvent(layout.Topic0); found {
		return listed, nil
	}
	return layout, nil
}

// Name returns the event's name.
func (l EventLayout) Name() string {
	name, _, _ := strings.Cut(l.Signature, "(")
	return name
}

func (l EventLayout) checkSlots(slots claim.SlotMask) error {
	if missing := slots &^ l.AddressSlots; missing != 0 {
		return fmt.Errorf("the signature has no address in slot %s (slots with an address: %s)", missing, cmp.Or(l.AddressSlots.String(), "none"))
	}
	return nil
}

// checkAgainstProtocols refuses a clause that contradicts what a listed contract is known to emit.
func checkAgainstProtocols(clause claim.Clause, eventName string) error {
	for _, protocol := range protocols {
		index := slices.IndexFunc(clause.Contracts, func(contract common.Address) bool { return slices.Contains(protocol.Contracts, contract) })
		if index < 0 {
			continue
		}
		for _, event := range protocol.Events {
			var err error
			if event.Topic0 == clause.Topic0 {
				err = event.checkSlots(clause.Slots)
			} else if strings.EqualFold(event.Name(), eventName) {
				err = fmt.Errorf("the signature is %s", event.Signature)
			}
			if err != nil {
				return fmt.Errorf("in %s contract %s %w", protocol.Title, clause.Contracts[index], err)
			}
		}
	}
	return nil
}
