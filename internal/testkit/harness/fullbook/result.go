package fullbook

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Result is what one generator saw. Its times count from StartTime, on that machine's monotonic clock.
type Result struct {
	BookDigest, RegistryID common.Hash
	StartTime              time.Time
	GatewayURLs            []string
	// Records has one element for each claim that the generator started.
	Records []ClaimRecord
	// Calls has the calls that failed for good.
	Calls checker.Result
	// RetryCounts counts, by reason, the calls that the client gave up and the generator repeated.
	RetryCounts map[string]int
	// CPUTime is that of the process, from the first claim to the last verdict.
	CPUTime time.Duration
	// RepeatLatencies has one element for each repeated verdict. Those were read during RepeatDuration.
	RepeatLatencies []time.Duration
	RepeatDuration  time.Duration

	RegistrySamples []RegistrySample
	// These hold the samples of each process by its URL.
	ReplicaSamples map[string][]ReplicaSample
	WatcherSamples map[string][]WatcherSample
}

// Save writes the result to a file.
func (r *Result) Save(path string) error { return saveFile(path, r) }

// LoadResult reads a file that Result.Save wrote.
func LoadResult(path string) (*Result, error) { return loadFile[Result](path) }

// ClaimRecord is the course of one claim. A time is 0 if the claim did not get that far. It holds no pointer, so millions of
// them cost the garbage collector nothing.
type ClaimRecord struct {
	// ClaimIndex is the index in the book.
	ClaimIndex int
	// The times from CallStart to SubmitStart belong to the last call of ClaimHistory. CheckEnd is the end of the last read of the
	// registry between proving and signing.
	Start, CallStart, ProveStart, ProveEnd, CheckEnd, SubmitStart, SubmitEnd time.Duration
	VerdictStart, VerdictEnd                                                 time.Duration

	// IDPrefix is the first bytes of the claim id that the seal's response had.
	IDPrefix            uint64
	Sequence, SealIndex uint64

	VerdictKind   bcrv1.VerdictKind
	VerdictReason bcrv1.VerdictReason
	// A CLEAN verdict has a coverage, and one with EVENTS_FOUND an event.
	CoverageFromHeight, CoverageThroughHeight uint64
	EventPosition                             ledger.Position
}

// RegistrySample is one linearizable read of the registry's counters.
type RegistrySample struct {
	Time                                    time.Duration
	CommitIndex, ClaimCount, OpenClaimCount uint64
	// SweptIndex is the commit index that the threshold of designated watchers has passed.
	SweptIndex uint64
}

// ReplicaSample is one replica's status. Only Time is set if it did not answer.
type ReplicaSample struct {
	Time                                  time.Duration
	ID, Term, AppliedIndex, MissingBodies uint64
	IsReady, IsLeader                     bool
	Refusal                               string
}

// WatcherSample is the progress of the watchers of one process. Only Time is set if it did not answer.
type WatcherSample struct {
	Time         time.Duration
	WatcherCount int
	// MinCheckedCount is the number of claims that the slowest of them has counted.
	MinCheckedCount uint64
}
