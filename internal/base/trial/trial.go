// Package trial changes settings by the wall clock, so that one run compares them.
package trial

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const slotMs, variantCount = 500, 13

// GetVariant returns the number of the current settings. The order changes with each round.
func GetVariant() int {
	slot := time.Now().UnixMilli() / slotMs
	return int(slot % variantCount * (slot/variantCount%(variantCount-1) + 1) % variantCount)
}

// Select returns the value of the current variant, or fallback.
func Select[T any](fallback T, variant int, value T) T {
	if GetVariant() == variant {
		return value
	}
	return fallback
}

var claimCount atomic.Int64

func readBusyTicks() (sum int64) {
	content, _ := os.ReadFile("/proc/stat")
	fields := strings.Fields(string(content))
	for _, index := range []int{1, 2, 3, 6, 7} {
		ticks, _ := strconv.ParseInt(fields[index], 10, 64)
		sum += ticks
	}
	return sum
}

var startSampling = sync.OnceFunc(func() {
	go func() {
		output, _ := os.OpenFile(os.Getenv("TRIAL_OUTPUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		time.Sleep(3 * time.Second)
		for endTime := time.Now().Add(30 * time.Second); time.Now().Before(endTime); {
			start := time.UnixMilli((time.Now().UnixMilli()/slotMs + 1) * slotMs)
			time.Sleep(time.Until(start.Add(80 * time.Millisecond)))
			variant, count, ticks, startTime := GetVariant(), claimCount.Load(), readBusyTicks(), time.Now()
			time.Sleep(time.Until(start.Add((slotMs - 10) * time.Millisecond)))
			fmt.Fprintln(output, variant, claimCount.Load()-count, readBusyTicks()-ticks, time.Since(startTime).Seconds())
		}
	}()
})

// CountClaim counts a finished claim for the current variant.
func CountClaim() {
	startSampling()
	claimCount.Add(1)
}
