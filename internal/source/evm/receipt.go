package evm

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/wuyan-lending/bcr/ledger"
)

// The receipts of these transaction types have fields after the four standard ones.
const (
	// depositType is that of an OP Stack deposit.
	depositType = 0x7e
	// phasedType is that of Base's transactions with phases of calls.
	phasedType = 0x79
)

// receipt holds the consensus fields of a JSON-RPC receipt. go-ethereum's type cannot encode a deposit, and
// requires fields that no hash covers.
type receipt struct {
	Type hexutil.Uint64 `json:"type"`
	// Root is the state root that takes the place of Status before Byzantium.
	Root                  *hexutil.Bytes  `json:"root"`
	Status                *hexutil.Uint64 `json:"status"`
	CumulativeGasUsed     hexutil.Uint64  `json:"cumulativeGasUsed"`
	Bloom                 types.Bloom     `json:"logsBloom"`
	Logs                  []receiptLog    `json:"logs"`
	DepositNonce          *hexutil.Uint64 `json:"depositNonce"`
	DepositReceiptVersion *hexutil.Uint64 `json:"depositReceiptVersion"`
	CommittedPhases       *hexutil.Uint64 `json:"committedPhases"`

	// From and To are not verified. They only identify a state-sync receipt.
	From common.Address  `json:"from"`
	To   *common.Address `json:"to"`
}

// receiptLog has the fields of a log in the order of its RLP encoding. It omits the endpoint's logIndex.
type receiptLog struct {
	Address common.Address `json:"address"`
	Topics  []common.Hash  `json:"topics"`
	Data    hexutil.Bytes  `json:"data"`
}

func (r *receipt) hasRoot() bool { return r.Root != nil && len(*r.Root) > 0 }

// isStateSync reports whether r has the form of the receipt that Polygon adds for its bridge's events.
func (r *receipt) isStateSync() bool {
	return r.From == common.Address{} && r.To != nil && *r.To == common.Address{}
}

// rawReceipts is a block's receipts in their consensus encoding: a result of debug_getRawReceipts, and a
// types.DerivableList.
type rawReceipts []hexutil.Bytes

func (r rawReceipts) Len() int { return len(r) }

func (r rawReceipts) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(r[index]) }

// convertToArbitrumClassic returns r as the tries of Arbitrum One held receipts before Nitro: without the type that a
// Nitro node reports for them, and with the byte 0 whatever their status.
func (r rawReceipts) convertToArbitrumClassic() rawReceipts {
	const classicType = 0x78
	converted := make(rawReceipts, len(r))
	for i, encoded := range r {
		converted[i] = bytes.Clone(bytes.TrimPrefix(encoded, []byte{classicType}))
		if fields, _, err := rlp.SplitList(converted[i]); err == nil && len(fields) > 0 {
			fields[0] = 0
		}
	}
	return converted
}

// encodeReceipts gives every other type than depositType and phasedType the four standard fields. The receipts root decides whether that is right.
func encodeReceipts(receipts []receipt) rawReceipts {
	encoded := make(rawReceipts, len(receipts))
	for i := range receipts {
		receipt := &receipts[i]
		fields := []any{receipt.Status, receipt.CumulativeGasUsed, &receipt.Bloom, receipt.Logs}
		if receipt.hasRoot() {
			fields[0] = receipt.Root
		}
		if receipt.Type == depositType && receipt.DepositReceiptVersion != nil {
			fields = append(fields, receipt.DepositNonce, receipt.DepositReceiptVersion)
		}
		if receipt.Type == phasedType && receipt.CommittedPhases != nil {
			fields = append(fields, receipt.CommittedPhases)
		}
		var buffer bytes.Buffer
		if receipt.Type != types.LegacyTxType {
			buffer.WriteByte(byte(receipt.Type))
		}
		_ = rlp.Encode(&buffer, fields) // Every field has an encoding, and a bytes.Buffer accepts every write.
		encoded[i] = buffer.Bytes()
	}
	return encoded
}

// rlpReader splits RLP values without reflection or copying. After malformed input, err is set and every result is empty.
type rlpReader struct{ err error }

// readValue removes the first value from unread with rlp.SplitList or rlp.SplitString, and returns its content.
func (r *rlpReader) readValue(unread *[]byte, split func([]byte) (content, rest []byte, err error)) (content []byte) {
	if r.err == nil {
		content, *unread, r.err = split(*unread)
	}
	if r.err != nil {
		content, *unread = nil, nil
	}
	return content
}

// readFixed fills value from a string of exactly its size.
func (r *rlpReader) readFixed(unread *[]byte, value []byte) {
	content := r.readValue(unread, rlp.SplitString)
	if copy(value, content); r.err == nil && len(content) != len(value) {
		r.err = fmt.Errorf("a field has %d bytes; expected %d", len(content), len(value))
	}
}

// appendEvents adds to block the logs of a receipt of any type that begins with the four standard fields.
func appendEvents(block *ledger.Block, txIndex uint32, encoded []byte) error {
	const maxType = 0x7f // EIP-2718
	if len(encoded) > 0 && encoded[0] <= maxType {
		encoded = encoded[1:]
	}
	var reader rlpReader
	var bloom types.Bloom
	fields := reader.readValue(&encoded, rlp.SplitList)
	reader.readValue(&fields, rlp.SplitString) // The status or the state root.
	reader.readValue(&fields, rlp.SplitString) // The cumulative gas.
	reader.readFixed(&fields, bloom[:])
	trailingBytes := len(encoded)
	for logs := reader.readValue(&fields, rlp.SplitList); len(logs) > 0; {
		log := reader.readValue(&logs, rlp.SplitList)
		event := ledger.Event{Position: ledger.Position{Height: block.Height, TxIndex: txIndex, LogIndex: uint32(len(block.Events))}}
		reader.readFixed(&log, event.Contract[:])
		topics := reader.readValue(&log, rlp.SplitList)
		event.Topics = make([]common.Hash, len(topics)/(1+common.HashLength))
		for i := range event.Topics {
			reader.readFixed(&topics, event.Topics[i][:])
		}
		event.SetData(reader.readValue(&log, rlp.SplitString))
		block.Events, trailingBytes = append(block.Events, event), trailingBytes+len(topics)+len(log)
	}
	if reader.err == nil && trailingBytes > 0 {
		return fmt.Errorf("the receipt or its logs have %d trailing bytes", trailingBytes)
	}
	return reader.err
}
