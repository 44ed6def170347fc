package certify

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wuyan-lending/bcr/certificate"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestOwnVerdictSupportsOnlyItselfAndLessCoverage(t *testing.T) {
	const clean, eventsFound, pending, unknown = 1, 2, 3, 4
	supportingKinds := map[bcrv1.VerdictKind][]bcrv1.VerdictKind{
		clean: {clean}, eventsFound: {eventsFound}, pending: {clean, pending}, unknown: {clean, pending, unknown},
	}
	for proposed, expected := range supportingKinds {
		var actual []bcrv1.VerdictKind
		for own := range supportingKinds {
			if isSupported(certificate.Verdict{Kind: proposed}, &bcrv1.Verdict{Kind: own}) {
				actual = append(actual, own)
			}
		}
		assert.ElementsMatch(t, expected, actual, proposed)
	}
	own := &bcrv1.Verdict{Kind: clean, FinalHeight: new(uint64(5)), SweptHeight: new(uint64(7)), SweptTimestamp: 70}
	assert.True(t, isSupported(certificate.Verdict{Kind: clean, FinalHeight: 5, SweptHeight: 6, SweptTimestamp: 60}, own))
	for _, proposed := range []certificate.Verdict{{Kind: clean, FinalHeight: 6}, {Kind: clean, SweptHeight: 8}, {Kind: clean, SweptTimestamp: 71}} {
		assert.False(t, isSupported(proposed, own), proposed)
	}
}
