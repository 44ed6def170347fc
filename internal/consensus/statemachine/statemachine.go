// Package statemachine defines the contract between the replication layer and the state that it replicates.
package statemachine

import "io"

// RulesVersion is written into every new entry. A release that applies any entry differently must raise it and keep
// the earlier rules for earlier entries, because each replica is upgraded at its own applied index.
const RulesVersion = 5

// CommitIndex is the position of a committed entry in the log. The initial state has index 0.
type CommitIndex uint64

// ClockReading is a time on the challenge clock, in milliseconds since genesis. Durations on that clock are uint64.
type ClockReading uint64

// Tick advances the challenge clock.
type Tick struct {
	// CreditMs is added to the clock. It may be 0.
	CreditMs uint64
	// StartDelayMs postpones the windows that this tick starts: they begin at the clock after CreditMs plus
	// StartDelayMs. It covers the time before the seals were readable that later ticks can still credit.
	StartDelayMs uint64
}

// Entry is a committed command or tick. Exactly one of Command and Tick is set.
type Entry struct {
	Index CommitIndex
	Term  uint64
	// ConfigurationIndex is the index of the last membership change before the entry, or 0.
	ConfigurationIndex CommitIndex
	// RulesVersion is that of the replica that created the entry.
	RulesVersion uint32
	// Command is immutable and may be retained.
	Command []byte
	Tick    *Tick
}

// Applied identifies the log prefix that a state reflects.
type Applied struct {
	Index CommitIndex
	// Metadata is opaque to the state machine and equal on all replicas at Index. It is empty in a state that
	// was created from genesis or from a backup.
	Metadata []byte
}

// StateMachine is a deterministic replicated state. Apply, RestoreSnapshot and Reopen are never called
// concurrently with each other; the other methods may be called at any time.
type StateMachine interface {
	// GetApplied returns the value that was stored with the current state.
	GetApplied() Applied
	// GetEpoch returns a number that increases when the state is restored from a backup, which starts an unrelated log.
	GetEpoch() uint64
	// Apply stores the effects of entries together with applied in one atomic write, which need not be durable,
	// and returns one result per entry. Indexes increase but have gaps, and entries may be empty. An error means
	// that storage failed; a refused command is a result.
	Apply(entries []Entry, applied Applied) ([]any, error)
	// HasBacklog reports whether the last tick left work for the next one, which is then proposed early.
	HasBacklog() bool
	// Sync makes durable every Apply that returned before the call.
	Sync() error
	// GetSizeBytes estimates the disk space that RestoreSnapshot needs for a snapshot of the current state.
	GetSizeBytes() uint64
	// DescribeBase identifies the data that the next RestoreSnapshot can keep, unless an Apply precedes it. It may return nil.
	DescribeBase() []byte
	// WriteSnapshotFrom writes a consistent, checksummed and self-delimiting copy of the state and its Applied value. It may omit
	// what base, the DescribeBase of the receiver, has in common with it.
	WriteSnapshotFrom(writer io.Writer, base []byte) error
	// RestoreSnapshot atomically and durably replaces the state. After an error the state is unchanged.
	RestoreSnapshot(reader io.Reader) error
	// Reopen makes the state usable after Apply failed. The state may revert to any earlier one.
	Reopen() error
}
