//go:build clockoffset

package faultnode

import "time"

// SupportsClockOffset reports whether this executable can apply Conditions.WallClockOffset.
const SupportsClockOffset = true

func setWallClockOffset(offset time.Duration) {
	time.WallClockOffsetSeconds.Store(int64(offset.Seconds()))
}
