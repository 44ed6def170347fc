package registry

// GetSizeBytes returns the size of the state's live files without the evicted positions, or 0 while the state is closed or has failed.
// It reads no disk, so it counts those that were evicted since the last Sync.
func (s *Store) GetSizeBytes() uint64 {
	view, err := s.acquireLatest()
	if err != nil {
		return 0
	}
	defer view.Release()
	db := view.database
	size := db.pebble.Metrics().Table.Local.LiveSize + db.claims.GetSizeBytes()
	return size - min(size, db.evictedBytes.Load())
}
