package keyspace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDivideRangeReturnsOnlyAscendingBoundsWithinTheRange(t *testing.T) {
	end := FirstLocalTable.MakeKey()
	require.Equal(t, [][]byte{nil, end}, DivideRange(nil, end, 1, 100))
	require.Equal(t, [][]byte{nil, EventTable.MakeKey(50), WalletTable.MakeKey(math.MaxInt64), end}, DivideRange(nil, end, 2, 100))
	lower, upper := DeadlineTable.MakeKey(), PackTable.MakeKey()
	require.Equal(t, [][]byte{lower, EventTable.MakeKey(0), upper}, DivideRange(lower, upper, 4, 3))
	require.Equal(t, [][]byte{upper, OutcomeTable.MakeKey()}, DivideRange(upper, OutcomeTable.MakeKey(), 4, 100))
}
