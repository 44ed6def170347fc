// Package racedetector works around a crash of the race detector in synctest bubbles.
package racedetector

import (
	"runtime"
	"runtime/debug"
	"slices"
)

// LimitProcessors sets GOMAXPROCS to 1 if the binary has the race detector. All timers of a bubble share one race
// context, so two that fire on different processors can crash the process: https://go.dev/issue/78156.
// No other test of the process may run until restore is called.
func LimitProcessors() (restore func()) {
	if build, ok := debug.ReadBuildInfo(); !ok || !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return func() {}
	}
	previousCount := runtime.GOMAXPROCS(1)
	return func() { runtime.GOMAXPROCS(previousCount) }
}
