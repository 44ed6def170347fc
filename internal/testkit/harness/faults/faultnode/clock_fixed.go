//go:build !clockoffset

package faultnode

import "time"

// SupportsClockOffset reports whether this executable can apply Conditions.WallClockOffset.
//
// Go reads the clock without libc, and Linux has no wall clock for each process, so an offset needs a patched
// time package. That recompiles every package, and is off by default. Build with scripts/build-harness for runs
// that must include the fault. See journal/fault-injection.md.
const SupportsClockOffset = false

func setWallClockOffset(time.Duration) {}
