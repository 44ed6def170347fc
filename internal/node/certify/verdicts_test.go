package certify

import (
	"testing"
	"time"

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

func TestSignerChecksTheDateAndTheEventHeight(t *testing.T) {
	const eventsFound = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	own, now := &bcrv1.Verdict{Kind: eventsFound, Event: &bcrv1.Event{Position: &bcrv1.Position{Height: 7}}}, uint64(time.Now().Unix())
	isSigned := func(eventHeight, timestamp, proposerTimestamp uint64) bool {
		undated, err := removeDate(certificate.Verdict{Kind: eventsFound, FinalHeight: eventHeight, SweptTimestamp: timestamp}, own, proposerTimestamp)
		return err == nil && isSupported(undated, own)
	}
	assert.True(t, isSigned(7, now, now))
	assert.True(t, isSigned(0, 0, now), "an undated book")
	assert.False(t, isSigned(6, now, now))
	assert.False(t, isSigned(8, now, now))
	assert.False(t, isSigned(7, now-3600, now))
	assert.False(t, isSigned(7, now-3600, now-3600))
	assert.False(t, isSigned(7, now+3600, now+3600))
}
