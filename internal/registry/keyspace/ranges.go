package keyspace

import (
	"bytes"
	"math"
)

// DivideRange returns ascending bounds from lower to upper. They divide EventTable and WalletTable, which grow the most, into up to partCount
// parts of about equal size each. commitIndex is that of the state.
func DivideRange(lower, upper []byte, partCount, commitIndex uint64) [][]byte {
	bounds := [][]byte{lower}
	divideTable := func(table Table, lastNumber uint64) {
		for i := uint64(1); i < partCount; i++ {
			if key := table.MakeKey(lastNumber / partCount * i); bytes.Compare(bounds[len(bounds)-1], key) < 0 && bytes.Compare(key, upper) < 0 {
				bounds = append(bounds, key)
			}
		}
	}
	divideTable(EventTable, commitIndex)
	divideTable(WalletTable, math.MaxUint64)
	return append(bounds, upper)
}
