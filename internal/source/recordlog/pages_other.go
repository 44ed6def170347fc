//go:build !linux

package recordlog

// PunchHole frees no disk space on this system.
func (f *File) PunchHole(int64, int64) error { return nil }

// isPageCached cannot tell on this system.
func isPageCached([]byte) bool { return false }

// getMemoryBytes cannot tell on this system.
func getMemoryBytes() int64 { return 0 }
