package walletrecord_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/walletrecord"
)

// wallet holds the nodes of one wallet, and counts their reads.
type wallet struct {
	head      walletrecord.Head
	nodes     map[claimlog.Sequence][]byte
	claims    []walletrecord.Span
	readCount int
}

func (w *wallet) readNode(sequence claimlog.Sequence) ([]byte, error) {
	w.readCount++
	return w.nodes[sequence], nil
}

// addClaims adds mostly renewals of one height, between which other wallets get claims.
func (w *wallet) addClaims(t *testing.T, random *rand.Rand, count int) {
	for range count {
		height := uint64(len(w.claims))
		record := &registrypb.Claim{Id: []byte{byte(height)}, FilterId: 1, FromHeight: height, ThroughHeight: height, Bond: random.Uint64(), WindowMs: random.Uint64N(9)}
		if random.IntN(100) == 0 {
			record.FilterId, record.ThroughHeight = 2, height+random.Uint64N(50)
		}
		span := walletrecord.NewSpan(w.head.LastSequence+1+claimlog.Sequence(random.IntN(3)), record)
		span.SetPriority(record.GetFilterId() == 1)
		spans, err := walletrecord.AppendRecord(nil, w.readNode, w.head)
		require.NoError(t, err)
		w.nodes[span.LastSequence] = w.head.AppendNode(nil, &span, spans)
		w.head, w.claims = w.head.AddClaim(span.LastSequence), append(w.claims, span)
	}
}

// expandSpans returns the claims of spans, and checks the bounds of each group against its claims.
func (w *wallet) expandSpans(t *testing.T, spans []walletrecord.Span) (claims []walletrecord.Span) {
	for _, span := range spans {
		if !span.IsGroup() {
			claims = append(claims, span)
			continue
		}
		children, err := walletrecord.AppendChildren(nil, w.readNode, &span)
		require.NoError(t, err)
		require.Len(t, children, walletrecord.GroupSize)
		members := w.expandSpans(t, children)
		expected := walletrecord.Span{
			ClaimCount: uint64(len(members)), FirstSequence: members[0].LastSequence, LastSequence: members[len(members)-1].LastSequence,
			FilterID: 1, FromHeight: members[0].FromHeight, MinBond: members[0].MinBond, MinWindowMs: members[0].MinWindowMs, IsContiguous: true,
		}
		for _, member := range members {
			expected.ThroughHeight, expected.Priority = max(expected.ThroughHeight, member.ThroughHeight), max(expected.Priority, member.Priority)
			expected.MinBond, expected.MaxBond = min(expected.MinBond, member.MinBond), max(expected.MaxBond, member.MaxBond)
			expected.MinWindowMs, expected.MaxWindowMs = min(expected.MinWindowMs, member.MinWindowMs), max(expected.MaxWindowMs, member.MaxWindowMs)
			if member.FilterID != 1 {
				expected.FilterID, expected.IsContiguous = 0, false
			}
		}
		require.Equal(t, expected, span)
		claims = append(claims, members...)
	}
	return claims
}

func TestRecordIncludesEachClaimOnceAndNeedsFewReads(t *testing.T) {
	tested, random := &wallet{nodes: make(map[claimlog.Sequence][]byte)}, rand.New(rand.NewPCG(1, 2))
	for claimCount, expectedSpanCount := range []int{0: 0, 1: 1, 15: 15, 16: 1, 17: 2, 255: 30, 256: 1, 4095: 45, 4096: 1, 4096 + 273: 4} {
		if claimCount > 0 && expectedSpanCount == 0 {
			continue
		}
		tested.addClaims(t, random, claimCount-len(tested.claims))
		tested.readCount = 0
		record, err := walletrecord.AppendRecord(nil, tested.readNode, tested.head)
		require.NoError(t, err)
		require.Len(t, record, expectedSpanCount)
		require.LessOrEqual(t, tested.readCount, walletrecord.GroupSize)
		require.Equal(t, tested.claims, tested.expandSpans(t, record))
	}
}

func TestTruncatedNodeIsCorruption(t *testing.T) {
	tested := &wallet{nodes: make(map[claimlog.Sequence][]byte)}
	tested.addClaims(t, rand.New(rand.NewPCG(1, 2)), walletrecord.GroupSize)
	record, err := walletrecord.AppendRecord(nil, tested.readNode, tested.head)
	require.NoError(t, err)
	node := tested.nodes[tested.head.LastSequence]
	for size := range node {
		tested.nodes[tested.head.LastSequence] = node[:size]
		_, err := walletrecord.AppendChildren(nil, tested.readNode, &record[0])
		require.ErrorIs(t, err, failstop.ErrCorrupt, "%d bytes", size)
	}
}
