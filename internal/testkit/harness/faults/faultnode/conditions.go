// Package faultnode injects disk, network and clock faults into the replica process that it runs in.
//
// The harness writes the desired Conditions to a control file, which the process polls. The conditions
// therefore persist across a restart.
package faultnode

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	pollInterval = 10 * time.Millisecond
	// appliedSuffix names the copy of the control file that the process writes once it is in effect.
	appliedSuffix = ".applied"
)

// DiskFault is a way in which a disk fails. The zero value is a healthy disk.
type DiskFault string

const (
	// DiskStalled blocks every write and fsync.
	DiskStalled DiskFault = "stalled"
	// DiskFull fails every write and file creation with ENOSPC.
	DiskFull DiskFault = "full"
	// DiskFailingSync fails every fsync with EIO.
	DiskFailingSync DiskFault = "failing_sync"
)

// Conditions are the faults in effect on one replica.
type Conditions struct {
	// BlockedPeers are the replicas to which this one's own connections silently carry nothing.
	BlockedPeers []uint64 `json:"blocked_peers"`
	// LosesBlockedData closes a connection once it is unblocked, in place of delivering what was sent meanwhile.
	LosesBlockedData bool `json:"loses_blocked_data"`
	// RoundTripDelays is the delay added to this replica's own connections to each peer.
	RoundTripDelays map[uint64]time.Duration `json:"round_trip_delays"`
	Disk            DiskFault                `json:"disk"`
	WallClockOffset time.Duration            `json:"wall_clock_offset"`
	// IsShedding fails the connections of Environment.DialContext.
	IsShedding bool `json:"is_shedding"`
	// PowerLossSeed, unless it is 0, makes the process drop unsynced writes, chosen by the seed, and exit.
	PowerLossSeed uint64 `json:"power_loss_seed"`
}

func getControlPath(replicaDirectory string) string {
	return filepath.Join(replicaDirectory, "faults.json")
}

// WriteConditions atomically replaces a replica's control file. It does not sync, so a busy disk does not delay it.
func WriteConditions(replicaDirectory string, conditions Conditions) error {
	controlPath := getControlPath(replicaDirectory)
	content, err := json.Marshal(conditions)
	if err != nil {
		return err
	}
	if err := os.WriteFile(controlPath+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(controlPath+".new", controlPath)
}

// AreConditionsApplied reports whether the process has applied the current content of a control file.
func AreConditionsApplied(replicaDirectory string) bool {
	controlPath := getControlPath(replicaDirectory)
	desired, _ := os.ReadFile(controlPath) // An absent file means no faults.
	applied, _ := os.ReadFile(controlPath + appliedSuffix)
	return bytes.Equal(desired, applied)
}

// Environment provides the file system and the dialer of one replica.
type Environment struct {
	controlPath    string
	appliedContent []byte
	conditions     atomic.Pointer[Conditions]
	journal        *undoJournal
}

// NewEnvironment returns an Environment with the conditions that the control file now holds.
func NewEnvironment(replicaDirectory string) (*Environment, error) {
	controlPath := getControlPath(replicaDirectory)
	journal, err := newUndoJournal(controlPath + ".unlinked")
	if err != nil {
		return nil, err
	}
	environment := &Environment{controlPath: controlPath, journal: journal}
	environment.conditions.Store(new(Conditions))
	return environment, environment.applyControlFile()
}

// Run applies each change of the control file until ctx ends.
func (e *Environment) Run(ctx context.Context) error {
	for wait.Sleep(ctx, pollInterval) == nil {
		if err := e.applyControlFile(); err != nil {
			return err
		}
	}
	return nil
}

func (e *Environment) applyControlFile() error {
	content, err := os.ReadFile(e.controlPath)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && bytes.Equal(content, e.appliedContent)) {
		return nil
	} else if err != nil {
		return err
	}
	conditions := new(Conditions)
	if err := json.Unmarshal(content, conditions); err != nil {
		return err
	}
	if conditions.PowerLossSeed != 0 {
		e.journal.dropUnsynced(conditions.PowerLossSeed)
		os.Exit(1)
	}
	e.conditions.Store(conditions)
	setWallClockOffset(conditions.WallClockOffset)
	e.appliedContent = content
	return os.WriteFile(e.controlPath+appliedSuffix, content, 0o600)
}
