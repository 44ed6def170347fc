package sourcetest

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"
)

// GenerateBlocks returns a deterministic, valid chain of count blocks from height 0, each with one log.
func GenerateBlocks(t testing.TB, count int) []EVMBlock {
	receipts := types.Receipts{{Status: types.ReceiptStatusSuccessful, Logs: []*types.Log{{Address: common.Address{1}, Topics: []common.Hash{{1}}}}}}
	text, err := json.Marshal(receipts)
	require.NoError(t, err)
	var decoded []map[string]any
	require.NoError(t, json.Unmarshal(text, &decoded))
	blocks, receiptsRoot := make([]EVMBlock, count), types.DeriveSha(receipts, trie.NewStackTrie(nil))
	var parentHash common.Hash
	for height := range blocks {
		header := &types.Header{
			Number: big.NewInt(int64(height)), ParentHash: parentHash, Time: uint64(height + 1), Difficulty: new(big.Int), ReceiptHash: receiptsRoot,
		}
		blocks[height], parentHash = EVMBlock{Header: header, Receipts: decoded}, header.Hash()
	}
	return blocks
}

// WriteBlockFiles returns the paths of temporary files from which blocks can be imported.
func WriteBlockFiles(t testing.TB, blocks []EVMBlock) (paths []string) {
	directory := t.TempDir()
	for i, block := range blocks {
		text, err := json.Marshal(block)
		require.NoError(t, err)
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%d.json", block.Header.Number)))
		require.NoError(t, os.WriteFile(paths[i], text, 0o600))
	}
	return paths
}
