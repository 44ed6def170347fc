// Package evm reads the finalized blocks of an EVM chain from a JSON-RPC endpoint or from files, verifies
// their logs against the block header, and stores them as the blocks of a source.
package evm

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/segmentio/encoding/json"

	"github.com/wuyan-lending/bcr/ledger"
)

var errRootMismatch = errors.New("the receipts do not reproduce receiptsRoot")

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
	if header.Hash() != stated.Hash {
		return fmt.Errorf("the header at height %d does not hash to its stated hash %s: upgrade bcr if a fork has added a header field, "+
			"and otherwise use another endpoint", header.Number, stated.Hash)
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

func (h *verifiedHeader) commitsTo(receipts rawReceipts) bool {
	return types.DeriveSha(receipts, trie.NewStackTrie(nil)) == h.receiptsRoot
}

// buildBlock verifies receipts against the header and numbers their logs.
func (h *verifiedHeader) buildBlock(receipts rawReceipts) (block ledger.Block, err error) {
	if !h.commitsTo(receipts) {
		if receipts = receipts.convertToArbitrumClassic(); !h.commitsTo(receipts) {
			return block, errRootMismatch
		}
	}
	block = ledger.Block{Height: h.height, Hash: h.hash, ParentHash: h.parentHash, Timestamp: h.timestamp}
	for txIndex, encoded := range receipts {
		if err := appendEvents(&block, uint32(txIndex), encoded); err != nil {
			return block, fmt.Errorf("receipt %d of block %d has an unknown layout, so upgrade bcr: %w", txIndex, h.height, err)
		}
	}
	return block, block.Validate()
}

// buildBlockFromJSON is buildBlock for a result of eth_getBlockReceipts. excludedLogCount counts the logs of a
// state-sync receipt, which are left out because the header does not commit to them.
func (h *verifiedHeader) buildBlockFromJSON(receipts []receipt) (block ledger.Block, excludedLogCount int, err error) {
	encoded := encodeReceipts(receipts)
	block, err = h.buildBlock(encoded)
	if last := len(receipts) - 1; errors.Is(err, errRootMismatch) && last >= 0 && receipts[last].isStateSync() {
		block, err = h.buildBlock(encoded[:last])
		excludedLogCount = len(receipts[last].Logs)
	}
	if errors.Is(err, errRootMismatch) {
		return block, 0, fmt.Errorf("block %d, with %d receipts for %d transactions: %w: %w",
			h.height, len(receipts), h.transactionCount, err, h.explainMismatch(receipts))
	}
	return block, excludedLogCount, err
}

// explainMismatch returns the probable cause of errRootMismatch, and its remedy.
func (h *verifiedHeader) explainMismatch(receipts []receipt) error {
	precedesByzantium := h.height < params.MainnetChainConfig.ByzantiumBlock.Uint64() && matchesMainnetSchedule(h.height, h.timestamp)
	switch {
	case len(receipts) == 0 || len(receipts) < h.transactionCount:
		return fmt.Errorf("receipts are %w", errPruned)
	case !receipts[0].hasRoot() && (receipts[0].Status == nil || precedesByzantium):
		return errors.New("they lack the field root, which they need before Byzantium: enable debug_getRawReceipts, use another endpoint, " +
			"or create the source with a --first-height after that fork")
	default:
		return errors.New("they are altered, or their type has further fields: enable debug_getRawReceipts, or use another endpoint")
	}
}

// checkLink returns an error unless child directly follows parent.
func checkLink(parent, child *ledger.Block) error {
	if child.Height != parent.Height+1 {
		return fmt.Errorf("block %d is missing: block %d follows block %d", parent.Height+1, child.Height, parent.Height)
	}
	if child.ParentHash != parent.Hash {
		return fmt.Errorf("block %d has parent hash %s, but its predecessor has the hash %s: they are on different forks, so use an endpoint "+
			"whose nodes agree on the final chain", child.Height, child.ParentHash, parent.Hash)
	}
	return nil
}
