package replica

import "testing"

// CompactEarly makes the replicas of a test retain only a few dozen entries.
func CompactEarly(t *testing.T) {
	original := limits
	t.Cleanup(func() { limits = original })
	limits.SyncIntervalBytes, limits.RetainedBytes = 8<<10, 8<<10
}
