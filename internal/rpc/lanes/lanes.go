// Package lanes names the connections between two replicas. It does no I/O, so the deterministic core can import it.
package lanes

// Lane selects one of the connections to a peer.
type Lane uint8

const (
	// Raft carries votes, heartbeats and other small consensus messages.
	Raft Lane = iota
	// Log carries log entries.
	Log
	// Refutation carries refutations to the leader.
	Refutation
	// Forward carries the other proposals to the leader.
	Forward
	// Body carries claim bodies and header chunks.
	Body
	// Count is the number of lanes.
	Count
)
