package registry

import (
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// CommitIndex is the position of a committed entry in the log.
type CommitIndex = statemachine.CommitIndex

// Sequence numbers the claims in seal order, from 1 and without gaps.
type Sequence = claimlog.Sequence

// PackNumber numbers the packs that hold a sealed claim's body in seal order, from 1 and without gaps.
type PackNumber = claimlog.PackNumber

// ClockReading is a time on the challenge clock.
type ClockReading = statemachine.ClockReading
