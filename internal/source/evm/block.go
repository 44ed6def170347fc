// Package evm reads the finalized blocks of an EVM chain from a JSON-RPC endpoint or from files, verifies
// their logs against the block header, and stores them as the blocks of a source.
package evm

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/wuyan-lending/bcr/ledger"
)

// verifiedHeader is a result of eth_getBlockByNumber whose fields hash to the stated block hash.
type verifiedHeader struct {
	height, timestamp              uint64
	hash, parentHash, receiptsRoot common.Hash
	// transactionCount is not verified. It only explains a mismatch.
	transactionCount int
}

// UnmarshalJSON fails unless the header has the stated hash.
func (h *verifiedHeader) UnmarshalJSON(text []byte) error {
	var header types.Header
	var stated struct {
		Hash         common.Hash       `json:"hash"`
		Transactions []json.RawMessage `json:"transactions"`
	}
	if err := cmp.Or(json.Unmarshal(text, &header), json.Unmarshal(text, &stated)); err != nil {
		return err
	}
	if hash := header.Hash(); hash != stated.Hash {
		return fmt.Errorf("the header at height %d hashes to %s; expected %s", header.Number, hash, stated.Hash)
	}
	if !header.Number.IsUint64() || header.Number.Uint64() > ledger.MaxHeight {
		return fmt.Errorf("height %d is above the limit %d", header.Number, uint64(ledger.MaxHeight))
	}
	*h = verifiedHeader{
		height:           header.Number.Uint64(),
		timestamp:        header.Time,
		hash:             stated.Hash,
		parentHash:       header.ParentHash,
		receiptsRoot:     header.ReceiptHash,
		transactionCount: len(stated.Transactions),
	}
	return nil
}

// buildBlock verifies receipts against the header and numbers their logs. excludedLogCount counts the logs of
// a state-sync receipt, which are left out because the header does not commit to them.
func (h *verifiedHeader) buildBlock(receipts receiptList) (block ledger.Block, excludedLogCount int, err error) {
	committedCount, err := receipts.verifyRoot(h.receiptsRoot)
	if err != nil {
		return block, 0, fmt.Errorf("block %d, with %d receipts for %d transactions: %w", h.height, len(receipts), h.transactionCount, err)
	}
	block = ledger.Block{Height: h.height, Hash: h.hash, ParentHash: h.parentHash, Timestamp: h.timestamp}
	for txIndex, receipt := range receipts[:committedCount] {
		for _, log := range receipt.Logs {
			position := ledger.Position{Height: h.height, TxIndex: uint32(txIndex), LogIndex: uint32(len(block.Events))}
			event := ledger.Event{Position: position, Contract: log.Address, Topics: log.Topics}
			event.SetData(log.Data)
			block.Events = append(block.Events, event)
		}
	}
	for _, receipt := range receipts[committedCount:] {
		excludedLogCount += len(receipt.Logs)
	}
	return block, excludedLogCount, block.Validate()
}

// checkLink returns an error unless child directly follows parent.
func checkLink(parent, child *ledger.Block) error {
	if child.Height != parent.Height+1 {
		return fmt.Errorf("block %d is missing: block %d follows block %d", parent.Height+1, child.Height, parent.Height)
	}
	if child.ParentHash != parent.Hash {
		return fmt.Errorf("block %d has parent hash %s; expected %s", child.Height, child.ParentHash, parent.Hash)
	}
	return nil
}
