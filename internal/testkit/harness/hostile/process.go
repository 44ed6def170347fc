package hostile

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
)

// HeldRequests is the number of requests to keep open on each replica.
type HeldRequests struct {
	StalledRefutationCount int
	// SweepStreamCount is divided between Hosts 1 and 2.
	SweepStreamCount int
	// FloodingHostCount is that of FloodRefutations.
	FloodingHostCount int
}

// Run holds the requests until ctx ends.
func (r HeldRequests) Run(ctx context.Context, replicaURLs []string) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, url := range replicaURLs {
		clients.Go(func() { Host(1).HoldSweepStreams(ctx, url, r.SweepStreamCount/2) })
		clients.Go(func() { Host(2).HoldSweepStreams(ctx, url, r.SweepStreamCount/2) })
		clients.Go(func() { Host(3).StallRefutations(ctx, url, r.StalledRefutationCount) })
		clients.Go(func() { FloodRefutations(ctx, url, r.FloodingHostCount) })
	}
}

// RunInProcess is Run in a child process, where the requests take neither the file descriptors nor the run queues of the
// measured clients. It returns an error if the process exits before ctx ends.
func (r HeldRequests) RunInProcess(ctx context.Context, harnessBinary string, replicaURLs []string) error {
	if r == (HeldRequests{}) {
		return nil
	}
	args := []string{
		"hold-requests", fmt.Sprint("--stalled-refutations=", r.StalledRefutationCount), fmt.Sprint("--sweep-streams=", r.SweepStreamCount),
		fmt.Sprint("--flooding-hosts=", r.FloodingHostCount),
	}
	command := exec.CommandContext(ctx, harnessBinary, append(args, replicaURLs...)...)
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); ctx.Err() == nil {
		return fmt.Errorf("the process exited early: %w: %s", err, output)
	}
	return nil
}
