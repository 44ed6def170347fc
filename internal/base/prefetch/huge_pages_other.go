//go:build !linux

package prefetch

func requestHugePages([]byte) {}
