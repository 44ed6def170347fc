package sealing

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const testWriteDuration = 10 * time.Millisecond

// fakeRegistry is a PackWriter and a replica. A claim with a bond of 0 is unfunded.
type fakeRegistry struct {
	t *testing.T
	// Each write takes testWriteDuration. The first staleCount are followed by an election.
	staleCount          uint64
	quorumErr, writeErr error
	prefersLargePacks   bool

	mutex      sync.Mutex
	term       uint64
	packs      map[common.Hash][]byte
	priorities []packstore.Priority
	sealed     map[common.Hash]registry.Sequence
}

func (f *fakeRegistry) CheckQuorum(packcore.Placement) error { return f.quorumErr }
func (f *fakeRegistry) PrefersLargePacks() bool              { return f.prefersLargePacks }

func (f *fakeRegistry) StorePack(_ context.Context, placement packcore.Placement, priority packstore.Priority, entries []packcore.Entry) (*registry.PackReference, error) {
	time.Sleep(testWriteDuration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	replication := packcore.NewReplication(placement, entries)
	require.LessOrEqual(f.t, len(replication.GetPack())-len(entries[len(entries)-1].Body), packcodec.TargetBytes+packcodec.EntryHeaderBytes)
	f.packs[replication.GetReference().Name], f.priorities, f.term = replication.GetPack(), append(f.priorities, priority), min(f.term+1, f.staleCount)
	return replication.GetReference(), f.writeErr
}

func (f *fakeRegistry) commitCandidates(_ context.Context, candidates []*Candidate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.LessOrEqual(f.t, len(candidates), registry.MaxBatchSealCount)
	for _, candidate := range candidates {
		switch pack := candidate.Pack; {
		case candidate.Claim.Bond == 0:
			candidate.Finish(Outcome{Err: apierror.New(apierror.InsufficientFunds, "unfunded")})
			continue
		case f.sealed[candidate.ID] != 0:
		case candidate.NeedsPack():
			candidate.Finish(Outcome{Placement: &packcore.Placement{Term: f.term}})
			continue
		case pack != nil && pack.Term != f.term:
			candidate.Finish(Outcome{Err: apierror.New(apierror.StaleSeal, "stale")})
			continue
		case pack != nil:
			body, err := packcodec.DecodeEntry(f.packs[pack.Name][candidate.BodyOffset:][:packcodec.EntryHeaderBytes+candidate.BodySize], candidate.ID)
			require.NoError(f.t, err)
			require.Equal(f.t, candidate.Members.Body, body)
			fallthrough
		default:
			f.sealed[candidate.ID] = registry.Sequence(len(f.sealed) + 1)
		}
		candidate.Finish(Outcome{Sequence: f.sealed[candidate.ID]})
	}
}

func runWithPacker(t *testing.T, fake *fakeRegistry, test func(t *testing.T, packer *Packer)) {
	synctest.Test(t, func(t *testing.T) {
		fake.t, fake.packs, fake.sealed = t, map[common.Hash][]byte{}, map[common.Hash]registry.Sequence{}
		test(t, NewPacker(fake, fake.commitCandidates, fake.commitCandidates))
	})
}

func createCandidate(number, bodyBytes int) *Candidate {
	filter, _ := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	statement := &claim.Claim{Scope: claim.Scope{Subject: new(common.Address), Filter: filter}, Bond: 2, MemberCount: uint32(min(1, bodyBytes))}
	id := common.Hash{byte(number), byte(number >> 8)}
	return &Candidate{IsVerified: true, Seal: registry.Seal{ID: id, Claim: statement, Members: claim.VerifiedMembers{Body: make([]byte, bodyBytes)}}}
}

func commitAll(ctx context.Context, packer *Packer, candidates ...*Candidate) []Outcome {
	outcomes := make([]Outcome, len(candidates))
	for i, candidate := range candidates {
		candidate.Finish = func(outcome Outcome) { outcomes[i] = outcome }
	}
	packer.CommitCandidates(ctx, candidates)
	return outcomes
}

func TestLoneCandidateWaitsOnlyForItsWrite(t *testing.T) {
	runWithPacker(t, &fakeRegistry{prefersLargePacks: true}, func(t *testing.T, packer *Packer) {
		for number, expected := range []time.Duration{0, testWriteDuration} {
			startTime := time.Now()
			require.NotZero(t, commitAll(t.Context(), packer, createCandidate(number, number))[0].Sequence)
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestBatchesRespectTheLimitsOfAPackAndACommand(t *testing.T) {
	for bodyBytes, count := range map[int]int{1: 3 * registry.MaxBatchSealCount, packcodec.TargetBytes / 3: 12} {
		fake := new(fakeRegistry)
		runWithPacker(t, fake, func(t *testing.T, packer *Packer) {
			fake.prefersLargePacks = true
			commitAll(t.Context(), packer, createCandidate(1<<15, 1)) // The next batch waits for its interval.
			candidates := make([]*Candidate, count)
			for i := range candidates {
				candidates[i] = createCandidate(i, bodyBytes)
			}
			commitAll(t.Context(), packer, candidates...)
			require.Len(t, fake.sealed, 1+count)
			require.LessOrEqual(t, len(fake.packs), 5)
		})
	}
}

func TestOnlyCandidatesThatWouldBeSealedAreWritten(t *testing.T) {
	fake := new(fakeRegistry)
	runWithPacker(t, fake, func(t *testing.T, packer *Packer) {
		unfunded := createCandidate(1, 1000)
		unfunded.Claim.Bond = 0
		outcomes := commitAll(t.Context(), packer, unfunded, createCandidate(2, 1000), createCandidate(2, 1000))
		require.Equal(t, []Outcome{{Err: outcomes[0].Err}, {Sequence: 1, WasProposed: true}, {Sequence: 1}}, outcomes)
		abandoned, cancel := context.WithCancel(t.Context())
		cancel()
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(commitAll(abandoned, packer, createCandidate(3, 1000))[0].Err))
		require.Len(t, fake.priorities, 1)
		for _, pack := range fake.packs {
			require.Less(t, len(pack), 2000)
		}
	})
}

func TestCandidateWhoseClientLeavesDuringTheWriteIsSealed(t *testing.T) {
	runWithPacker(t, &fakeRegistry{staleCount: 1}, func(t *testing.T, packer *Packer) {
		ctx, cancel := context.WithTimeout(t.Context(), testWriteDuration/2)
		defer cancel()
		require.NotZero(t, commitAll(ctx, packer, createCandidate(1, 1))[0].Sequence)
	})
}

func TestFailureIsChargedOnlyAfterAWrite(t *testing.T) {
	refusal := apierror.New(apierror.NoQuorum, "injected")
	for name, test := range map[string]struct {
		fake       *fakeRegistry
		expected   apierror.Reason
		writeCount int
	}{
		"stale twice":  {&fakeRegistry{staleCount: maxSealAttempts - 1}, 0, maxSealAttempts},
		"always stale": {&fakeRegistry{staleCount: 100}, apierror.StaleSeal, maxSealAttempts},
		"no quorum":    {&fakeRegistry{quorumErr: refusal}, apierror.NoQuorum, 0},
		"failed write": {&fakeRegistry{writeErr: refusal}, apierror.NoQuorum, 1},
	} {
		runWithPacker(t, test.fake, func(t *testing.T, packer *Packer) {
			outcome := commitAll(t.Context(), packer, createCandidate(1, 1))[0]
			require.Equal(t, test.expected, apierror.ReasonOf(outcome.Err), name)
			require.Len(t, test.fake.priorities, test.writeCount, name)
			require.Equal(t, test.writeCount > 0, outcome.WasProposed, name)
		})
	}
}

func TestSeriesWaitsForNoBatch(t *testing.T) {
	fake := &fakeRegistry{prefersLargePacks: true}
	runWithPacker(t, fake, func(t *testing.T, packer *Packer) {
		commitAll(t.Context(), packer, createCandidate(1, 1))
		series, startTime := createCandidate(2, 1), time.Now()
		series.Claim.Subject = nil
		commitAll(t.Context(), packer, series)
		require.Equal(t, testWriteDuration, time.Since(startTime))
		require.Equal(t, []packstore.Priority{packstore.PriorityClaim, packstore.PrioritySeries}, fake.priorities)
	})
}
