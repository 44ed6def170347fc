package evm

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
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
