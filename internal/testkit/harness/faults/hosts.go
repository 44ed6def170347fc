package faults

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
)

// The faults of whole hosts. They need a cluster in which every host runs every role.
const (
	// HostKill sends SIGKILL to every process of the targets' hosts, and restarts them at the end.
	HostKill Kind = "host_kill"
	// HostPause sends them SIGSTOP, and SIGCONT at the end.
	HostPause Kind = "host_pause"
)

func listHostKinds() []Kind {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(definitions)), func(kind Kind) bool { return !definitions[kind].needsHosts })
}

// NeedsHosts reports whether the cluster must have devnet.Config.HasHosts.
func (c Config) NeedsHosts() bool {
	return slices.ContainsFunc(c.listUsedKinds(), func(kind Kind) bool { return definitions[kind].needsHosts })
}

func (f *fault) killHosts(ctx context.Context) error {
	return f.holdOutage(ctx, f.applyToHost(func(host *devnet.Host) (err error) {
		// The restart must not hide a crash.
		for _, process := range host.ListProcesses() {
			err = errors.Join(err, process.CheckRunning())
		}
		host.Kill()
		return err
	}), f.applyToHost((*devnet.Host).Start))
}

func (f *fault) pauseHosts(ctx context.Context) error {
	pauseHost := f.applyToHost((*devnet.Host).Pause)
	return f.holdOutage(ctx, func(replica *devnet.Replica) error {
		return errors.Join(pauseHost(replica), pauseReplica(replica))
	}, f.applyToHost((*devnet.Host).Resume))
}

func (f *fault) applyToHost(action func(*devnet.Host) error) func(*devnet.Replica) error {
	return func(replica *devnet.Replica) error {
		if int(replica.ID) > len(f.cluster.Hosts) {
			return errors.New(replica.Name + " belongs to no host")
		}
		return action(f.cluster.Hosts[replica.ID-1])
	}
}
