package harness

import (
	"context"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/fullbook"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// When all roles of the main job compete for the cores of one machine, each gets a share of them as Go processors, like a replica.
// With one for every core, the idle threads of each role spin and queue ahead of the others' work. See journal/claim-cycle.md.

func sharesProcessors(config *workload.Workload) bool {
	return config.ProveAtSource && config.CoresPerReplica == 0
}

// getProcessorShare returns the processors of the source, those of all watchers, and the fewest of the generator.
func getProcessorShare() int {
	const roleCount, minProcessorCount = 4, 8
	return min(max(runtime.NumCPU()/roleCount, minProcessorCount), runtime.NumCPU())
}

func limitSourceProcessors(processName string, command *exec.Cmd) {
	if processName == "source" {
		command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", getProcessorShare()))
	}
}

// adaptProcessors keeps the processors of this process above its use of the cores, which depends on the workload's reads, until ctx ends.
func adaptProcessors(ctx context.Context) {
	const interval, headroomFactor = 500 * time.Millisecond, 1.5
	defer runtime.SetDefaultGOMAXPROCS()
	for startTime, startCPUTime := time.Now(), fullbook.ReadCPUTime(); wait.Sleep(ctx, interval) == nil; {
		now, cpuTime := time.Now(), fullbook.ReadCPUTime()
		neededCount := int(math.Ceil(headroomFactor * float64(cpuTime-startCPUTime) / float64(now.Sub(startTime))))
		runtime.GOMAXPROCS(min(max(neededCount, getProcessorShare()), runtime.NumCPU()))
		startTime, startCPUTime = now, cpuTime
	}
}
