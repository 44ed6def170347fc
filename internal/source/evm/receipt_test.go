package evm

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/ledger"
)

// FuzzAppendEvents compares appendEvents with go-ethereum's decoder, on any encoding of a receipt's logs.
func FuzzAppendEvents(f *testing.F) {
	address, topics := common.Address{1}, []common.Hash{{2}, {3}}
	for _, log := range [][]any{
		{address, topics, make([]byte, 300)}, {address, topics}, {address, topics, "", ""}, {topics[0], topics, ""}, {address, []any{topics[0], ""}, ""},
	} {
		encodedLogs, err := rlp.EncodeToBytes([]any{log, log})
		require.NoError(f, err)
		f.Add(encodedLogs)
	}
	f.Fuzz(func(t *testing.T, encodedLogs []byte) {
		encoded, err := rlp.EncodeToBytes([]any{"", "", types.Bloom{}, rlp.RawValue(encodedLogs)})
		require.NoError(t, err)
		var logs []receiptLog
		var expected, actual ledger.Block
		if err = appendEvents(&actual, 0, encoded); rlp.Decode(bytes.NewReader(encodedLogs), &logs) != nil {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		for i, log := range logs {
			expected.Events = append(expected.Events, ledger.Event{Position: ledger.Position{LogIndex: uint32(i)}, Contract: log.Address, Topics: log.Topics})
			expected.Events[i].SetData(log.Data)
		}
		require.Equal(t, expected.AppendPacked(nil), actual.AppendPacked(nil))
	})
}

func TestBaseReceiptEndsWithItsCommittedPhases(t *testing.T) {
	bloom, contract := strings.Repeat("00", types.BloomByteLength), strings.Repeat("11", common.AddressLength)
	for committedPhases, encodedCount := range map[string]string{"0x0": "80", "0x2": "02"} {
		var receipts []receipt
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `[{"type": "0x79", "status": "0x1", "cumulativeGasUsed": "0x5208", "logsBloom": "0x%s",
			"logs": [{"address": "0x%s", "topics": [], "data": "0x"}], "committedPhases": %q, "phaseStatuses": ["0x1"]}]`, bloom, contract, committedPhases), &receipts))
		encoded := encodeReceipts(receipts)[0]
		require.Equal(t, "0x79"+"f90121"+"01"+"825208"+"b90100"+bloom+"d8d794"+contract+"c080"+encodedCount, hexutil.Encode(encoded))
		var block ledger.Block
		require.NoError(t, appendEvents(&block, 0, encoded))
		require.Len(t, block.Events, 1)
	}
}
