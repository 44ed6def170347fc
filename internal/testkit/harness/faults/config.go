// Package faults injects faults into the processes of a local cluster, from a script or at random from a seed.
package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults/faultnode"
)

// Kind names a fault. definitions has the targets that each permits.
type Kind string

// The kinds of fault.
const (
	// Kill sends SIGKILL, and restarts the targets at the end.
	Kill Kind = "kill"
	// Pause sends SIGSTOP, and SIGCONT at the end.
	Pause Kind = "pause"
	// CrashLoop sends SIGKILL 0 to 800 ms after each start.
	CrashLoop Kind = "crash_loop"
	// RollingRestart sends SIGTERM to each replica in sequence, and restarts it.
	RollingRestart Kind = "rolling_restart"
	// MembershipChange adds two replicas, makes one the leader, and removes both at the end.
	MembershipChange Kind = "membership_change"
	// SourceOutage kills or pauses the source.
	SourceOutage Kind = "source_outage"
	// AttestorOutage makes one, a majority or all of the three attestors close their connections, or stay silent.
	AttestorOutage Kind = "attestor_outage"
	// EndpointOutage fails the endpoints of a majority or all of the attestors, or holds back the finalized head of one.
	EndpointOutage Kind = "endpoint_outage"
	// WatchersCutOff pauses every watcher, with its connections open.
	WatchersCutOff Kind = "watchers_cut_off"
	// Partition separates the targets from the other replicas and, if they are a majority, from each other. As with TCP,
	// data sent during a partition arrives after it, even if the sender has closed the connection.
	Partition Kind = "partition"
	// LossyPartition is a Partition that loses the data sent during it, and then resets those connections.
	LossyPartition Kind = "lossy_partition"
	// OneWayPartition blocks the connections that the target dials, or those that it accepts.
	OneWayPartition Kind = "one_way_partition"
	// PartialPartition separates the target from some of the other replicas.
	PartialPartition Kind = "partial_partition"
	// Delay adds Step.RoundTripMs, by default 1 to 300 ms, to the targets' peer connections.
	Delay Kind = "delay"
	// Shedding fails the connections with which the targets probe their own API, so they count as accepting no refutations.
	Shedding Kind = "shedding"
	// ClockOffset steps each target's wall clock by up to 30 days either way, and back at the end. It needs the patched
	// time.Now of scripts/build-harness.
	ClockOffset Kind = "clock_offset"
	// PowerLoss drops unsynced writes, ends the process, and restarts it at the end. Content needs an fsync of the file,
	// and a creation, rename or removal one of the directory. A write whose fsync failed is lost even if a later one
	// succeeds.
	PowerLoss Kind = "power_loss"
	// StalledDisk blocks writes and fsync.
	StalledDisk Kind = "stalled_disk"
	// FullDisk fails writes and file creation with ENOSPC.
	FullDisk Kind = "full_disk"
	// FailedFsync fails fsync with EIO. Half of the time, a power loss follows 1 s after the end.
	FailedFsync Kind = "failed_fsync"
	// OldDisk copies the target's disk, and restarts it on that copy at the end.
	OldDisk Kind = "old_disk"
	// EmptyDisk kills the targets, deletes their data, and restarts them at the end.
	EmptyDisk Kind = "empty_disk"
	// CorruptFiles inverts bytes in up to four files of a running replica, and restarts it at the end.
	CorruptFiles Kind = "corrupt_files"

	KeeperKill  Kind = "keeper_kill"
	KeeperPause Kind = "keeper_pause"
	// KeeperUnfunded withdraws a keeper's funds, and each returned bond until the end.
	KeeperUnfunded Kind = "keeper_unfunded"
	// LyingSource makes the keepers' source omit members, empty blocks or forge proofs.
	LyingSource Kind = "lying_source"
	// LyingKeeper pauses the keepers while another account extends the series with empty claims.
	LyingKeeper Kind = "lying_keeper"
)

// Target selects the replicas of a fault.
type Target string

// The targets. Those from Any to Majority are chosen at random; Minority is the largest minority.
const (
	Leader   Target = "leader"
	Follower Target = "follower"
	Any      Target = "any"
	Two      Target = "two"
	Minority Target = "minority"
	Majority Target = "majority"
	All      Target = "all"
)

// definition describes one Kind.
type definition struct {
	// inject starts the fault, calls hold, and undoes the fault.
	inject func(*fault, context.Context) error
	// targets are those that the kind permits. The first is the default.
	targets []Target
	// needsFaultNode means that the replicas must run as bcr-harness node.
	needsFaultNode bool
	// needsReadyCluster means that the fault must not overlap the recovery from another one. Together they
	// could exceed the number of lost disks that the cluster tolerates.
	needsReadyCluster bool
	// targetsKeepers means that the targets are keepers, and that the fault may overlap any fault of the replicas.
	targetsKeepers bool
	// targetsArchive means that the cluster needs an archive on an S3 server. Such a kind is drawn only if Config.Kinds names it.
	targetsArchive bool
	// needsHosts means that every replica must have a host with every role. Such a kind is drawn only if Config.Kinds names it.
	needsHosts bool
}

var (
	singleTargets   = []Target{Any, Leader, Follower}
	everyTarget     = []Target{Any, Leader, Follower, Two, Minority, Majority, All}
	keeperTargets   = []Target{All, Any}
	hostTargets     = []Target{Minority, Two, Any, Leader, Follower}
	attestorTargets = []Target{All, Any, Majority}
	wholeCluster    = []Target{All}

	// optionalKinds are drawn only if Config.Kinds names them.
	optionalKinds = []Kind{LossyPartition, Shedding}

	definitions = map[Kind]definition{
		Kill:             {inject: (*fault).killReplicas, targets: everyTarget},
		Pause:            {inject: (*fault).pauseReplicas, targets: everyTarget},
		CrashLoop:        {inject: (*fault).runCrashLoop, targets: singleTargets},
		RollingRestart:   {inject: (*fault).restartSequentially, targets: wholeCluster, needsReadyCluster: true},
		MembershipChange: {inject: (*fault).changeMembership, targets: wholeCluster, needsReadyCluster: true},
		SourceOutage:     {inject: (*fault).interruptSource, targets: wholeCluster},
		AttestorOutage:   {inject: (*fault).interruptAttestors, targets: attestorTargets},
		EndpointOutage:   {inject: (*fault).interruptEndpoints, targets: attestorTargets},
		WatchersCutOff:   {inject: (*fault).pauseWatchers, targets: wholeCluster},
		Partition:        {inject: (*fault).partitionBothWays, targets: everyTarget, needsFaultNode: true},
		LossyPartition:   {inject: (*fault).partitionBothWays, targets: everyTarget, needsFaultNode: true},
		OneWayPartition:  {inject: (*fault).partitionOneWay, targets: singleTargets, needsFaultNode: true},
		PartialPartition: {inject: (*fault).partitionPartially, targets: singleTargets, needsFaultNode: true},
		Delay:            {inject: (*fault).delayConnections, targets: everyTarget, needsFaultNode: true},
		Shedding:         {inject: (*fault).shedRefutations, targets: everyTarget, needsFaultNode: true},
		ClockOffset:      {inject: (*fault).offsetWallClocks, targets: everyTarget, needsFaultNode: true},
		PowerLoss:        {inject: (*fault).interruptPower, targets: everyTarget, needsFaultNode: true},
		StalledDisk:      {inject: (*fault).stallDisks, targets: everyTarget, needsFaultNode: true},
		FullDisk:         {inject: (*fault).fillDisks, targets: everyTarget, needsFaultNode: true},
		FailedFsync:      {inject: (*fault).failSyncs, targets: everyTarget, needsFaultNode: true},
		OldDisk:          {inject: (*fault).restoreOldDisk, targets: singleTargets, needsReadyCluster: true},
		EmptyDisk:        {inject: (*fault).eraseDisks, targets: []Target{Two, Any, Leader, Follower}, needsReadyCluster: true},
		CorruptFiles:     {inject: (*fault).corruptFiles, targets: singleTargets, needsReadyCluster: true},

		HostKill:  {inject: (*fault).killHosts, targets: hostTargets, needsHosts: true},
		HostPause: {inject: (*fault).pauseHosts, targets: hostTargets, needsHosts: true},

		ArchiveDown:           {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveSilent:         {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveSlow:           {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveFull:           {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveLostResponses:  {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveDamagedObjects: {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveDamagedWrites:  {inject: (*fault).holdOnArchive, targets: wholeCluster, targetsArchive: true},
		ArchiveRestore:        {inject: (*fault).runSuccessor, targets: wholeCluster, targetsArchive: true},

		KeeperKill:     {inject: (*fault).killKeepers, targets: keeperTargets, targetsKeepers: true},
		KeeperPause:    {inject: (*fault).pauseKeepers, targets: keeperTargets, targetsKeepers: true},
		KeeperUnfunded: {inject: (*fault).withdrawKeeperFunds, targets: keeperTargets, targetsKeepers: true},
		LyingSource:    {inject: (*fault).deceiveKeepers, targets: wholeCluster, targetsKeepers: true},
		LyingKeeper:    {inject: (*fault).sealFalseSeriesClaims, targets: wholeCluster, targetsKeepers: true},
	}
)

// ListKinds returns the kinds that this executable supports, in alphabetical order, except those of keepers, hosts and the archive, and optionalKinds.
func ListKinds() []Kind { return listSupportedKinds(false) }

// ListKeeperKinds returns the kinds whose targets are keepers, in alphabetical order.
func ListKeeperKinds() []Kind { return listSupportedKinds(true) }

func listSupportedKinds(targetsKeepers bool) []Kind {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(definitions)), func(kind Kind) bool {
		return definitions[kind].targetsKeepers != targetsKeepers || definitions[kind].needsHosts || definitions[kind].targetsArchive ||
			slices.Contains(optionalKinds, kind) || (kind == ClockOffset && !faultnode.SupportsClockOffset)
	})
}

// Config is the "faults" object of a workload. Scripted and random faults may be combined.
type Config struct {
	// Steps start at fixed times, and may overlap. Two overlapping partitions, delays or disk faults end together.
	Steps []Step `json:"steps,omitempty"`
	// MeanGapMs, if positive, enables random faults: one at a time, 0.5 to 1.5 times this far apart.
	MeanGapMs     int `json:"mean_gap_ms,omitempty"`
	MinDurationMs int `json:"min_duration_ms,omitempty"`
	MaxDurationMs int `json:"max_duration_ms,omitempty"`
	// Kinds limits the random faults. The default is ListKinds. Every kind is drawn once before any repeats. With sweep
	// threshold 0, the draws omit SourceOutage, WatchersCutOff and LyingKeeper.
	Kinds []Kind `json:"kinds,omitempty"`
	// MaxKeeperDurationMs, if positive, adds a concurrent sequence of random faults from KeeperKinds, with the same gaps.
	MaxKeeperDurationMs int `json:"max_keeper_duration_ms,omitempty"`
	// KeeperKinds defaults to ListKeeperKinds.
	KeeperKinds []Kind `json:"keeper_kinds,omitempty"`
}

// Step is one fault. It ends with the run at the latest.
type Step struct {
	Kind       Kind   `json:"kind"`
	Target     Target `json:"target,omitempty"`
	AtMs       int    `json:"at_ms"`
	DurationMs int    `json:"duration_ms"`
	// RoundTripMs is the delay that a Delay fault adds, and the longest that ArchiveSlow adds. The default is random.
	RoundTripMs int `json:"round_trip_ms,omitempty"`
	// RankGroups replaces Target, so that steps can refer to the same replicas. Rank 0 is the leader at the start of the run, and the
	// other replicas follow in the order of their ids. The first group has the targets. With further groups, a Partition or a Delay
	// affects only the connections between two groups.
	RankGroups [][]int `json:"rank_groups,omitempty"`
	// PeriodMs, unless it is 0, repeats the fault throughout DurationMs: it is in effect for the first ActiveMs of each period.
	PeriodMs int `json:"period_ms,omitempty"`
	ActiveMs int `json:"active_ms,omitempty"`
}

// Record describes a fault that was injected.
type Record struct {
	Kind       Kind     `json:"kind"`
	ReplicaIDs []uint64 `json:"replica_ids"`
	// The fault is fully in effect from Start to End.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// ClockAhead means that a replica's wall clock was ahead. Start and End then enclose the whole fault.
	ClockAhead bool `json:"clock_ahead,omitempty"`
	// QuorumLost means that no majority could communicate from Start to End.
	QuorumLost bool   `json:"quorum_lost,omitempty"`
	Detail     string `json:"detail,omitempty"`
}

func (c Config) validateFields() error {
	if c.MeanGapMs < 0 || c.MinDurationMs < 0 || c.MaxDurationMs < c.MinDurationMs {
		return errors.New("expected mean_gap_ms >= 0 and 0 <= min_duration_ms <= max_duration_ms")
	}
	if c.MaxKeeperDurationMs != 0 && c.MaxKeeperDurationMs < c.MinDurationMs {
		return errors.New("expected max_keeper_duration_ms to be 0 or at least min_duration_ms")
	}
	supportedKinds := slices.Concat(ListKinds(), ListKeeperKinds(), listHostKinds(), listArchiveKinds(), optionalKinds)
	for _, kind := range c.listUsedKinds() {
		if !slices.Contains(supportedKinds, kind) {
			return fmt.Errorf("kind %q is not one of %v (%s needs scripts/build-harness)", kind, supportedKinds, ClockOffset)
		}
	}
	for i, step := range c.Steps {
		if targets := definitions[step.Kind].targets; step.Target != "" && !slices.Contains(targets, step.Target) {
			return fmt.Errorf("step %d: target %q of %s is not one of %v", i, step.Target, step.Kind, targets)
		}
		if (step.PeriodMs != 0 || step.ActiveMs != 0) && (step.ActiveMs <= 0 || step.ActiveMs >= step.PeriodMs) {
			return fmt.Errorf("step %d: expected 0 < active_ms < period_ms", i)
		}
		if len(step.RankGroups) > 0 && (step.Target != "" || len(step.RankGroups[0]) == 0) {
			return fmt.Errorf("step %d: rank_groups excludes target, and its first group must not be empty", i)
		}
	}
	return nil
}

func (c Config) listRandomKinds() []Kind {
	if c.MeanGapMs > 0 && len(c.Kinds) == 0 {
		return ListKinds()
	}
	return slices.Clone(c.Kinds)
}

// getKeeperSchedule returns the random faults of the keepers as a Config of their own.
func (c Config) getKeeperSchedule() Config {
	if c.MaxKeeperDurationMs == 0 {
		return Config{}
	}
	schedule := Config{MeanGapMs: c.MeanGapMs, MinDurationMs: c.MinDurationMs, MaxDurationMs: c.MaxKeeperDurationMs, Kinds: c.KeeperKinds}
	if len(schedule.Kinds) == 0 {
		schedule.Kinds = ListKeeperKinds()
	}
	return schedule
}

func (c Config) listUsedKinds() []Kind {
	kinds := slices.Concat(c.listRandomKinds(), c.getKeeperSchedule().Kinds)
	for _, step := range c.Steps {
		kinds = append(kinds, step.Kind)
	}
	return kinds
}
