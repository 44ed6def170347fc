// Package affinity pins the processes of a benchmark to cores, with taskset.
package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
)

// Assignment pins each replica to its own cores, and all other processes to the remaining ones. The zero value
// pins nothing.
type Assignment struct {
	tasksetPath                   string
	replicaCount, coresPerReplica int
}

// AssignCores gives each replica coresPerReplica cores, from core 0. With 0 it pins nothing.
func AssignCores(replicaCount, coresPerReplica int) (Assignment, error) {
	if coresPerReplica == 0 {
		return Assignment{}, nil
	}
	if replicaCount*coresPerReplica >= runtime.NumCPU() {
		return Assignment{}, fmt.Errorf("%d replicas of %d cores leave none of the %d cores for the load; lower --cores-per-replica, or set it to 0",
			replicaCount, coresPerReplica, runtime.NumCPU())
	}
	tasksetPath, err := exec.LookPath("taskset")
	if err != nil {
		return Assignment{}, fmt.Errorf("cores_per_replica needs taskset: %w", err)
	}
	return Assignment{tasksetPath, replicaCount, coresPerReplica}, nil
}

// formatCoreList returns the cores of the named process in the syntax of taskset.
func (a Assignment) formatCoreList(processName string) string {
	first, end := a.replicaCount*a.coresPerReplica, runtime.NumCPU()
	var replicaID int
	if _, err := fmt.Sscanf(processName, "replica-%d", &replicaID); err == nil && replicaID <= a.replicaCount {
		first, end = (replicaID-1)*a.coresPerReplica, replicaID*a.coresPerReplica
	}
	return fmt.Sprintf("%d-%d", first, end-1)
}

// EditCommand makes command run on the cores of the named process. Replicas are named "replica-1" and so on.
func (a Assignment) EditCommand(processName string, command *exec.Cmd) {
	if a.coresPerReplica > 0 {
		command.Args = append([]string{a.tasksetPath, "--cpu-list", a.formatCoreList(processName), command.Path}, command.Args[1:]...)
		command.Path = a.tasksetPath
		command.Env = append(command.Environ(), "GOMAXPROCS=") // The runtime then counts the pinned cores.
	}
}

// PinCurrentProcess keeps the current process off the replicas' cores until restore is called.
func (a Assignment) PinCurrentProcess() (restore func() error, err error) {
	setAffinity := func(coreList string) error {
		if a.coresPerReplica == 0 {
			return nil
		}
		defer runtime.SetDefaultGOMAXPROCS()
		if output, err := exec.Command(a.tasksetPath, "--all-tasks", "--pid", "--cpu-list", coreList, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			return fmt.Errorf("pin the harness to cores %s: %w: %s", coreList, err, output)
		}
		return nil
	}
	return func() error { return setAffinity(Assignment{}.formatCoreList("")) }, setAffinity(a.formatCoreList(""))
}
