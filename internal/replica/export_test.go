package replica

// CompactEarly makes every replica that is created afterwards retain only a few dozen entries.
func CompactEarly() {
	limits.SyncIntervalBytes, limits.RetainedBytes = 8<<10, 8<<10
}
