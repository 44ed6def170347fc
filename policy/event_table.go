package policy

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// EventTable is what NameEvent, DecodeAmounts and GetBlockURL know, for the web pages and the TypeScript client.
type EventTable struct {
	// Events is keyed by contract and topic 0, joined by a space. Tokens is keyed by address. Both are in lowercase.
	Events map[string]TableEvent `json:"events"`
	Tokens map[string]Token      `json:"tokens"`
	// ExplorerURLs is keyed by chain id.
	ExplorerURLs map[Chain]string `json:"explorerUrls"`
}

// TableEvent is an event of a listed protocol. Its Amounts apply only to an event with TopicCount topics and DataLength bytes.
type TableEvent struct {
	Name       string        `json:"name"`
	TopicCount int           `json:"topicCount"`
	DataLength int           `json:"dataLength"`
	Amounts    []AmountField `json:"amounts,omitempty"`
}

// BuildEventTable returns the table of the listed protocols of all chains.
func BuildEventTable() EventTable {
	table := EventTable{Events: map[string]TableEvent{}, Tokens: map[string]Token{}, ExplorerURLs: blockExplorerURLs}
	for protocol, layout := range listEvents {
		for _, contract := range protocol.Contracts {
			table.Events[hexfield.FormatAddress(contract)+" "+layout.Topic0.Hex()] = TableEvent{
				NameEvent(contract, layout.Topic0), layout.TopicCount, layout.DataWordCount * common.HashLength, amountFields[protocol.Name][layout.Name()],
			}
		}
	}
	for address, asset := range tokens {
		table.Tokens[hexfield.FormatAddress(address)] = asset
	}
	return table
}
