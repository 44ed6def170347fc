package verdictrank_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestWorstKindIsThatOfTheFirstWorstPart(t *testing.T) {
	const (
		clean, events    = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
		pending, unknown = bcrv1.VerdictKind_VERDICT_KIND_PENDING, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	)
	for _, testCase := range []struct {
		kinds         []bcrv1.VerdictKind
		expected      bcrv1.VerdictKind
		expectedIndex int
	}{
		{nil, unknown, -1},
		{[]bcrv1.VerdictKind{clean, clean}, clean, 0},
		{[]bcrv1.VerdictKind{clean, pending}, pending, 1},
		{[]bcrv1.VerdictKind{pending, unknown, unknown}, unknown, 1},
		{[]bcrv1.VerdictKind{unknown, clean, events}, events, 2},
		{[]bcrv1.VerdictKind{clean, 0}, unknown, 1},
		{[]bcrv1.VerdictKind{pending, 99}, unknown, 1},
	} {
		kind, index := verdictrank.SelectWorst(len(testCase.kinds), func(index int) bcrv1.VerdictKind { return testCase.kinds[index] })
		require.Equal(t, testCase.expected, kind, testCase.kinds)
		require.Equal(t, testCase.expectedIndex, index, testCase.kinds)
	}
}
