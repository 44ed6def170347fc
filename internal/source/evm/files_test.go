package evm

import (
	"bytes"
	"encoding/json"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestEveryRealBlockVerifies(t *testing.T) {
	paths := sourcetest.FindBlockFiles(t, "*")
	require.Len(t, paths, 32)
	eventCount, excludedByHeight := 0, make(map[uint64]int)
	for _, path := range paths {
		blocks, excludedLogCount, err := ReadFiles(path)
		require.NoError(t, err)
		eventCount += len(blocks[0].Events)
		if excludedLogCount > 0 {
			excludedByHeight[blocks[0].Height] = excludedLogCount
		}
	}
	require.Equal(t, map[uint64]int{10_000_000: 1}, excludedByHeight)
	require.Equal(t, 18_276-1, eventCount)
}

func TestReadFilesRequiresOneLinkedRun(t *testing.T) {
	paths := sourcetest.FindBlockFiles(t, "mainnet-1400001[012]")
	blocks, _, err := ReadFiles(paths[1], paths[0])
	require.NoError(t, err)
	require.EqualValues(t, 14_000_010, blocks[0].Height)
	_, _, err = ReadFiles(paths[0], paths[2])
	require.ErrorContains(t, err, "block 14000011 is missing")
	_, _, err = ReadFiles(paths[0], paths[0])
	require.ErrorContains(t, err, "block 14000010 is in two files")
}

// parseEdited parses mainnet block 13004256 after edit has changed it.
func parseEdited(t *testing.T, edit func(block *sourcetest.EVMBlock, firstLog map[string]any)) (ledger.Block, error) {
	block := sourcetest.LoadBlocks(t, "mainnet-13004256")[0]
	edit(&block, block.Receipts[0]["logs"].([]any)[0].(map[string]any))
	text, err := json.Marshal(block)
	require.NoError(t, err)
	parsed, _, err := parseBlockFile(text)
	return parsed, err
}

func TestAlteredReceiptsAreRejected(t *testing.T) {
	for name, edit := range map[string]func(*sourcetest.EVMBlock, map[string]any){
		"log data": func(_ *sourcetest.EVMBlock, log map[string]any) { log["data"] = "0x01" },
		"missing log": func(block *sourcetest.EVMBlock, _ map[string]any) {
			block.Receipts[0]["logs"] = block.Receipts[0]["logs"].([]any)[1:]
		},
		"missing receipt": func(block *sourcetest.EVMBlock, _ map[string]any) { block.Receipts = block.Receipts[1:] },
		"type":            func(block *sourcetest.EVMBlock, _ map[string]any) { block.Receipts[3]["type"] = "0x6a" },
		"null receipt":    func(block *sourcetest.EVMBlock, _ map[string]any) { block.Receipts[1] = nil },
		"no receipts":     func(block *sourcetest.EVMBlock, _ map[string]any) { block.Receipts = nil },
		"order":           func(block *sourcetest.EVMBlock, _ map[string]any) { slices.Reverse(block.Receipts) },
	} {
		_, err := parseEdited(t, edit)
		require.ErrorContains(t, err, "block 13004256", name)
		require.ErrorContains(t, err, "do not reproduce receiptsRoot", name)
	}
}

func TestAnyReceiptTypeThatReproducesTheRootIsAccepted(t *testing.T) {
	blocks, _, err := ReadFiles(sourcetest.FindBlockFiles(t, "../evm-additions/arbitrum-150000000")...)
	require.NoError(t, err)
	require.Len(t, blocks[0].Events, 18)

	fields, err := rlp.EncodeToBytes([]any{uint(1), uint(2), types.Bloom{}, []receiptLog{{Address: common.Address{3}}}, "a further field"})
	require.NoError(t, err)
	receipts := rawReceipts{append([]byte{0x7d}, fields...)}
	block, err := (&verifiedHeader{receiptsRoot: types.DeriveSha(receipts, trie.NewStackTrie(nil))}).buildBlock(receipts)
	require.NoError(t, err)
	require.Equal(t, common.Address{3}, block.Events[0].Contract)
}

func TestReceiptsWithoutRootBeforeByzantiumAreExplained(t *testing.T) {
	block := sourcetest.LoadBlocks(t, "mainnet-4000000")[0]
	for _, receipt := range block.Receipts {
		receipt["root"], receipt["status"] = nil, "0x1"
	}
	text, err := json.Marshal(block)
	require.NoError(t, err)
	_, _, err = parseBlockFile(text)
	require.ErrorContains(t, err, "they lack the field root")
}

func TestUnverifiedFieldsDoNotAffectBlock(t *testing.T) {
	expected, err := parseEdited(t, func(*sourcetest.EVMBlock, map[string]any) {})
	require.NoError(t, err)
	actual, err := parseEdited(t, func(block *sourcetest.EVMBlock, log map[string]any) {
		log["logIndex"], log["transactionIndex"], log["removed"] = "0x99", "0x99", true
		for _, receipt := range block.Receipts {
			receipt["from"], receipt["to"] = common.Address{}, common.Address{}
		}
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// encodeSyntheticFile returns the file of a valid block with one log, as go-ethereum encodes it.
func encodeSyntheticFile(t testing.TB) []byte {
	receipts := types.Receipts{{Type: types.DynamicFeeTxType, Status: 1, Logs: []*types.Log{{Topics: []common.Hash{{1}}, Data: []byte{2}}}}}
	header := &types.Header{Number: big.NewInt(7), Difficulty: new(big.Int), Time: 0x55, ReceiptHash: types.DeriveSha(receipts, trie.NewStackTrie(nil))}
	text, err := json.Marshal(map[string]any{"block": header, "receipts": receipts})
	require.NoError(t, err)
	return text
}

func TestAlteredHeaderIsRejected(t *testing.T) {
	_, _, err := parseBlockFile(bytes.Replace(encodeSyntheticFile(t), []byte(`"0x55"`), []byte(`"0x56"`), 1))
	require.ErrorContains(t, err, "the header at height 7 does not hash to")
}

func FuzzParseBlockFile(f *testing.F) {
	f.Add(encodeSyntheticFile(f))
	expected, _, err := parseBlockFile(encodeSyntheticFile(f))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, text []byte) {
		if block, _, err := parseBlockFile(text); err == nil && block.Hash == expected.Hash {
			require.Equal(t, expected, block)
		}
	})
}
