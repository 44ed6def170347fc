package registry

import (
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// CommitIndex is the position of a committed entry in the log.
type CommitIndex = statemachine.CommitIndex

// Sequence numbers the claims in seal order, from 1 and without gaps.
type Sequence = claimlog.Sequence

// ClockReading is a time on the challenge clock, in milliseconds since genesis. Durations on that clock are uint64.
type ClockReading uint64
