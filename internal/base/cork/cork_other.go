//go:build !linux

package cork

// setCork does nothing on this system.
func setCork(uintptr, int) {}
