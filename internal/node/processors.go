package node

import (
	"runtime"
	"sync"
)

// spareSchedulerSlots is the amount by which GOMAXPROCS exceeds the processor count. Go polls the network only
// when a slot is idle, or every 10 ms, and has no priorities. With spare slots the kernel schedules instead, and
// it runs a thread that a Raft message woke ahead of those that verify claims. See journal/admission.md.
const spareSchedulerSlots = 4

// configureProcessors raises GOMAXPROCS and returns the processor count. It keeps a value that the environment
// or a CPU quota lowered.
var configureProcessors = sync.OnceValue(func() int {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount == runtime.NumCPU() {
		runtime.GOMAXPROCS(processorCount + spareSchedulerSlots)
	}
	return processorCount
})
