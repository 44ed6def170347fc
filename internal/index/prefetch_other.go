//go:build !(amd64 || arm64) || purego

package index

func prefetchLines(*byte, uint64, uint64) {}
