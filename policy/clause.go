package policy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"go.yaml.in/yaml/v3"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// overrideKey is the key with which a clause says that it means an unknown event, or a slot other than the borrower's.
const overrideKey = "allow_nonstandard"

// fileClause is a clause of a policy file.
type fileClause struct {
	contracts, events, slots stringList
	allowNonstandard         bool
	chain                    Chain
}

// parseClause returns one claim.Clause for each event of a clause in a policy file.
func parseClause(node *yaml.Node, chain Chain) (_ []claim.Clause, allowNonstandard bool, _ error) {
	parsed := fileClause{chain: chain}
	targets := map[string]any{"contracts": &parsed.contracts, "events": &parsed.events, "slots": &parsed.slots, overrideKey: &parsed.allowNonstandard}
	if err := decodeMapping(node, targets); err != nil {
		return nil, false, err
	}
	clauses, err := parsed.expandEvents()
	if err != nil {
		return nil, false, fmt.Errorf("clause at line %d: %w", node.Line, err)
	}
	return clauses, parsed.allowNonstandard, nil
}

func (f fileClause) expandEvents() ([]claim.Clause, error) {
	if len(f.contracts) == 0 || len(f.events) == 0 || len(f.slots) == 0 {
		return nil, errors.New("contracts, events and slots each need at least one entry")
	}
	contracts, err := parseContracts(f.contracts)
	if err != nil {
		return nil, err
	}
	clauses := make([]claim.Clause, len(f.events))
	for i, event := range f.events {
		if clauses[i], err = f.buildClause(contracts, event); err != nil {
			return nil, fmt.Errorf("event %.300q: %w", event, err)
		}
	}
	return clauses, nil
}

func (f fileClause) buildClause(contracts []common.Address, event string) (claim.Clause, error) {
	layout, err := resolveLayout(event)
	if err != nil {
		return claim.Clause{}, err
	}
	clause := claim.Clause{Topic0: layout.Topic0, Contracts: contracts}
	for _, name := range f.slots {
		slot, named := layout.namedSlots[name]
		if !named {
			if slot, err = claim.ParseSlot(name); err != nil {
				return claim.Clause{}, fmt.Errorf("%w, or the name of an address parameter in one of those", err)
			}
		}
		clause.Slots |= slot.Mask()
	}
	if err := layout.checkSlots(clause.Slots); err != nil {
		return claim.Clause{}, err
	}
	for _, contract := range contracts {
		if protocol := f.chain.FindProtocol(contract); protocol != nil {
			if err := cmp.Or(protocol.checkSignature(layout, clause.Slots), f.refuseNonstandard(protocol.checkStandard(layout.Topic0, clause.Slots))); err != nil {
				return claim.Clause{}, fmt.Errorf("in %s contract %s %w", protocol.Title, contract, err)
			}
		}
	}
	// An unlisted contract that emits a listed liquidation in the same layout is a new market or a fork.
	if listed, found := FindEvent(layout.Topic0); found && listed.Kind == Liquidation && listed.AddressSlots == layout.AddressSlots {
		return clause, f.refuseNonstandard(listed.checkBorrowerSlot(clause.Slots))
	}
	return clause, nil
}

// resolveLayout returns what is known of an event that is given as text or as a topic 0 in hex. Only a
// declaration says which parameters are indexed. For the other forms, the layout is that of the listed
// protocols if they have the event, and otherwise AddressSlots holds every slot that the form allows.
func resolveLayout(event string) (EventLayout, error) {
	var layout EventLayout
	if strings.HasPrefix(strings.ToLower(event), "0x") {
		topic0, err := hexfield.ParseHash("topic 0", event)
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

// checkSignature refuses a signature or slots that an event of p with the same topic 0 or name cannot have.
func (p *Protocol) checkSignature(layout EventLayout, slots claim.SlotMask) error {
	for _, event := range p.Events {
		if event.Topic0 == layout.Topic0 {
			return event.checkSlots(slots)
		}
		if strings.EqualFold(event.Name(), layout.Name()) {
			return fmt.Errorf("the signature is %s", event.Signature)
		}
	}
	return nil
}

// refuseNonstandard returns cause, which may be nil, unless the clause has overrideKey.
func (f fileClause) refuseNonstandard(cause error) error {
	if cause == nil || f.allowNonstandard {
		return nil
	}
	return fmt.Errorf("%w; if the clause is intended, add %q to it", cause, overrideKey+": true")
}
