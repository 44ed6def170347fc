package evm

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

const (
	// depositType is the transaction type of an OP Stack deposit.
	depositType = 0x7e
	// stateSyncType is that of a Polygon state sync since PIP-74, whose receipt is under the receipts root.
	stateSyncType = 0x7f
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

// isStateSync reports whether r has the form of the receipt that Polygon adds for its bridge's events.
func (r *receipt) isStateSync() bool {
	return r.From == common.Address{} && r.To != nil && *r.To == common.Address{}
}

// receiptList is a result of eth_getBlockReceipts, and a types.DerivableList.
type receiptList []receipt

func (l receiptList) Len() int { return len(l) }

func (l receiptList) EncodeIndex(index int, buffer *bytes.Buffer) {
	receipt := &l[index]
	fields := []any{receipt.Status, receipt.CumulativeGasUsed, &receipt.Bloom, receipt.Logs}
	if receipt.Root != nil && len(*receipt.Root) > 0 {
		fields[0] = receipt.Root
	}
	if receipt.Type == depositType && receipt.DepositReceiptVersion != nil {
		fields = append(fields, receipt.DepositNonce, receipt.DepositReceiptVersion)
	}
	if receipt.Type != types.LegacyTxType {
		buffer.WriteByte(byte(receipt.Type))
	}
	_ = rlp.Encode(buffer, fields) // Every field has an encoding, and a bytes.Buffer accepts every write.
}

// verifyRoot returns the number of leading receipts that root commits to: all, or all but a state-sync one.
func (l receiptList) verifyRoot(root common.Hash) (committedCount int, err error) {
	for i := range l {
		if kind := l[i].Type; kind > types.SetCodeTxType && kind != depositType && kind != stateSyncType {
			return 0, fmt.Errorf("receipt %d has the unknown type %s", i, kind)
		}
	}
	computed := l.computeRoot()
	if computed == root {
		return len(l), nil
	}
	if last := len(l) - 1; last >= 0 && l[last].isStateSync() && l[:last].computeRoot() == root {
		return last, nil
	}
	return 0, fmt.Errorf("the receipts have the root %s; expected receiptsRoot %s", computed, root)
}

func (l receiptList) computeRoot() common.Hash { return types.DeriveSha(l, trie.NewStackTrie(nil)) }
