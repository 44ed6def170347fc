package registry

// GetSizeBytes returns the size of the state's live files, or 0 while the state is closed or has failed.
func (s *Store) GetSizeBytes() uint64 {
	view, err := s.acquireLatest()
	if err != nil {
		return 0
	}
	defer view.Release()
	return view.database.pebble.Metrics().Table.Local.LiveSize + view.database.claims.GetSizeBytes()
}
