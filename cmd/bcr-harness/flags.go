package main

import (
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// runFlags are the flags that run and capacity share.
type runFlags struct {
	options harness.Options
	// overrides holds the values of the flags that replace a field of the workload.
	overrides workload.Workload
	seed      uint64
	isJSON    bool
}

func (f *runFlags) bindFlags(command *cobra.Command) {
	flags := command.Flags()
	f.bindSeed(command)
	f.bindPace(command)
	flags.IntVar(&f.overrides.ReplicaCount, "replicas", 0, "number of replicas (default: the workload's)")
	flags.IntVar(&f.overrides.GatewayCount, "gateways", 0, "number of gateways (default: the workload's)")
	flags.IntVar(&f.overrides.WatcherCount, "watchers", 0, "number of watchers (default: the workload's)")
	flags.IntVar(&f.overrides.SweepThreshold, "sweep-threshold", 0, "designated watchers that must pass a claim (default: the workload's)")
	flags.IntVar(&f.overrides.CoresPerReplica, "cores-per-replica", 0, "cores that each replica is pinned to; 0 pins nothing (default: the workload's)")
	flags.StringVar(&f.options.Binary, "bcr", "", "bcr `executable` (default: the one beside bcr-harness, or built from the checkout)")
	flags.StringVar(&f.options.Directory, "dir", "", "existing `directory` for temporary data; put it on the disk to measure (default: $TMPDIR)")
	flags.StringVar(&f.options.SourceDirectory, "source-dir", "", "source data `directory` to create or reuse (default: a temporary one)")
	flags.StringVar(&f.options.AgedDirectory, "aged-dir", "", "`directory` that keeps the retained claims of a workload for later runs on --source-dir")
	flags.StringVar(&f.options.ArchiveURL, "archive", "", "`URL` of an archive to which packs go under load, instead of the replicas (default: none)")
	flags.StringArrayVar(&f.options.NodeArgs, "node-arg", nil, "extra `argument` of each replica; repeatable")
	flags.StringVar(&f.options.ProfileDirectory, "profile-dir", "", "`directory` for CPU profiles of the first third of the load")
	bindJSONFlag(command, &f.isJSON)
	f.options.Logger = newLogger(command)
}

func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func (f *runFlags) bindSeed(command *cobra.Command) {
	command.Flags().Uint64Var(&f.seed, "seed", 1, "seed of the claims and the faults")
}

func (f *runFlags) bindPace(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.overrides.Duration.Duration, "duration", 0, "duration of the load (default: the workload's)")
	flags.Float64Var(&f.overrides.Rate, "rate", 0, "claims offered each second (default: the workload's)")
	flags.IntVar(&f.overrides.BorrowerCount, "borrowers", 0, "closed-loop senders, for which --rate is an upper bound; 0 is open-loop (default: the workload's)")
}

func bindStartTime(command *cobra.Command, startTime *time.Time) {
	command.Flags().TimeVar(startTime, "start-time", time.Time{}, []string{time.RFC3339},
		"RFC 3339 `time` at which the load starts, for several harnesses on one cluster (default: when prepared)")
}

func bindJSONFlag(command *cobra.Command, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print the result as JSON")
}

// loadWorkload reads a workload file and applies the flags that are set.
func (f *runFlags) loadWorkload(command *cobra.Command, path string) (*workload.Workload, error) {
	if f.options.AgedDirectory != "" && f.options.SourceDirectory == "" {
		return nil, errors.New("--aged-dir needs --source-dir")
	}
	config, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	for name, override := range map[string]func(){
		"duration":          func() { config.Duration = f.overrides.Duration },
		"rate":              func() { config.Rate = f.overrides.Rate },
		"borrowers":         func() { config.BorrowerCount = f.overrides.BorrowerCount },
		"claims":            func() { config.BookClaimCount = f.overrides.BookClaimCount },
		"blocks":            func() { config.BookBlockCount = f.overrides.BookBlockCount },
		"replicas":          func() { config.ReplicaCount = f.overrides.ReplicaCount },
		"gateways":          func() { config.GatewayCount = f.overrides.GatewayCount },
		"watchers":          func() { config.WatcherCount = f.overrides.WatcherCount },
		"sweep-threshold":   func() { config.SweepThreshold = f.overrides.SweepThreshold },
		"cores-per-replica": func() { config.CoresPerReplica = f.overrides.CoresPerReplica },
	} {
		if command.Flags().Changed(name) {
			override()
		}
	}
	return config, nil
}
