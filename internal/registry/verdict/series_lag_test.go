package verdict

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMaxSeriesLagIsAtMostHalfOfMaxAge(t *testing.T) {
	// A parsed policy has a MaxLag of 0 if max_lag is off, and a maxAge of 0 if its target is fixed.
	for _, testCase := range []struct{ maxLag, maxAge, expected time.Duration }{
		{0, 5 * time.Second, 2500 * time.Millisecond},
		{time.Minute, 5 * time.Second, 2500 * time.Millisecond},
		{0, time.Hour, 10 * time.Second},
		{time.Minute, time.Hour, time.Minute},
		{time.Minute, 0, time.Minute},
		{0, time.Millisecond, time.Millisecond},
	} {
		parsed := Policy{MaxLag: testCase.maxLag, maxAge: testCase.maxAge}
		assert.Equal(t, testCase.expected, parsed.getMaxSeriesLag(), "max_lag %v, max_age %v", testCase.maxLag, testCase.maxAge)
	}
}
