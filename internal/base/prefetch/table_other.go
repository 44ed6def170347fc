//go:build !linux

package prefetch

// MakeTable returns count zero elements for random access.
func MakeTable[Element any](count int) []Element { return make([]Element, count) }
