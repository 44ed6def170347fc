package sealing

import (
	"context"
	"crypto/sha256"
	"github.com/wuyan-lending/bcr/internal/base/xp"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// maxSealAttempts bounds the repetitions of a stale seal, each of which follows an election, a membership change or the end
	// of its pack's retention.
	maxSealAttempts = 3
	// staleRetryDelay lets the replica that gives the next placement learn of that change.
	staleRetryDelay = 20 * time.Millisecond
	// largePackInterval is the time between batches while the writer prefers large packs.
	largePackInterval = 32 * time.Millisecond
	// batchTimeout bounds all steps of a batch. No caller can end it: one that left after the write would have stored bytes for which
	// neither a bond is locked nor a refusal is charged.
	batchTimeout = 20 * time.Second
)

// PackWriter is the part of packs.Writer that a Packer uses.
type PackWriter interface {
	CheckQuorum(packcore.Placement) error
	PrefersLargePacks() bool
	StorePack(context.Context, packcore.Placement, packstore.Priority, []packcore.Entry) (*registry.PackReference, error)
}

// Packer makes the bodies of verified candidates durable before their seals are proposed. For each batch it asks a replica which
// candidates it would seal, stores only their bodies as one pack, and commits them with its reference. It is safe for concurrent use.
type Packer struct {
	writer PackWriter
	// commit takes the batches of the Packer, and commitUnpacked the candidates that need no pack.
	commit, commitUnpacked CommitFunc
	batcher                Batcher[*packing]
	// locks maps the lock key of each packing in progress to a channel that is closed when it ends.
	locks sync.Map
}

// packing is a candidate on its way through a Packer.
type packing struct {
	*Candidate
	// ctx ends when the client has gone.
	ctx context.Context
	// finish replaces the candidate's Finish, which sets outcome instead.
	finish     func(Outcome)
	outcome    Outcome
	wasWritten bool
}

// NewPacker returns a Packer. commit must pass each call to one replica as a whole.
func NewPacker(writer PackWriter, commit, commitUnpacked CommitFunc) *Packer {
	p := &Packer{writer: writer, commit: commit, commitUnpacked: commitUnpacked}
	p.batcher.Send = func(batch []*packing) { p.sealBatch(batch, packstore.PriorityClaim) }
	p.batcher.GetMinInterval = func() time.Duration {
		if writer.PrefersLargePacks() {
			return largePackInterval
		}
		return 0
	}
	return p
}

// CommitCandidates is a CommitFunc that never returns a Placement.
func (p *Packer) CommitCandidates(ctx context.Context, candidates []*Candidate) {
	var finished sync.WaitGroup
	defer finished.Wait()
	unpacked := make([]*Candidate, 0, len(candidates))
	for _, candidate := range candidates {
		if !candidate.NeedsPack() {
			unpacked = append(unpacked, candidate)
			continue
		}
		finished.Add(1)
		finish := candidate.Finish
		p.startPacking(&packing{Candidate: candidate, ctx: ctx, finish: func(outcome Outcome) {
			finish(outcome)
			finished.Done()
		}})
	}
	if len(unpacked) > 0 {
		p.commitUnpacked(ctx, unpacked)
	}
}

// getLockKey is equal for candidates that can lock only one bond between them. Those run one at a time, so that the others get
// their answer from the state and write nothing.
func getLockKey(candidate *Candidate) common.Hash {
	if statement := candidate.Claim; statement.IsAllWallet() && len(candidate.Members.Body) > maxSmallBodyBytes {
		return sha256.Sum256(slices.Concat(statement.Account[:], statement.Filter.Hash().Bytes()))
	}
	return candidate.ID
}

func (p *Packer) startPacking(work *packing) {
	key, released := getLockKey(work.Candidate), make(chan struct{})
	if other, isLocked := p.locks.LoadOrStore(key, released); isLocked {
		go func() {
			select {
			case <-other.(chan struct{}):
				p.startPacking(work)
			case <-work.ctx.Done():
				work.finish(newAbandonedOutcome(work.ctx))
			}
		}()
		return
	}
	finish := work.finish
	work.Finish = func(outcome Outcome) { work.outcome = outcome }
	work.finish = func(outcome Outcome) {
		p.locks.Delete(key)
		close(released)
		finish(outcome)
	}
	if work.Claim.IsAllWallet() { // Every verdict waits for the series.
		go p.sealBatch([]*packing{work}, packstore.PrioritySeries)
	} else {
		p.batcher.Add(work, work.Candidate)
	}
}

func newAbandonedOutcome(ctx context.Context) Outcome {
	return Outcome{Err: apierror.New(apierror.Unavailable, "the request ended while it was queued: %v", ctx.Err())}
}

// sealBatch finishes every element of batch.
func (p *Packer) sealBatch(batch []*packing, priority packstore.Priority) {
	ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
	defer cancel()
	for attempt := 1; len(batch) > 0; attempt++ {
		time.Sleep(time.Duration(attempt-1) * staleRetryDelay)
		batch = p.runStep(ctx, batch, func(work *packing) bool {
			if work.outcome.Placement != nil && work.ctx.Err() != nil && !work.wasWritten {
				work.outcome = newAbandonedOutcome(work.ctx)
			}
			return work.outcome.Placement != nil
		})
		if len(batch) == 0 {
			return
		}
		if err := p.storeBodies(ctx, batch, priority); err != nil {
			for _, work := range batch {
				work.finish(Outcome{Err: err, WasProposed: work.wasWritten})
			}
			return
		}
		batch = p.runStep(ctx, batch, func(work *packing) bool {
			work.Pack = nil
			return apierror.ReasonOf(work.outcome.Err) == apierror.StaleSeal && attempt < maxSealAttempts
		})
	}
}

// runStep passes batch to a replica. It returns the elements that continue, and finishes the others.
func (p *Packer) runStep(ctx context.Context, batch []*packing, continues func(*packing) bool) (remaining []*packing) {
	candidates := make([]*Candidate, len(batch))
	for i, work := range batch {
		candidates[i] = work.Candidate
	}
	p.commit(ctx, candidates)
	for _, work := range batch {
		if continues(work) {
			remaining = append(remaining, work)
		} else {
			work.outcome.WasProposed = work.wasWritten
			work.finish(work.outcome)
		}
	}
	return remaining
}

func (p *Packer) storeBodies(ctx context.Context, batch []*packing, priority packstore.Priority) error {
	defer xp.Since("s.store", len(batch), time.Now())
	placement := *batch[0].outcome.Placement
	if err := p.writer.CheckQuorum(placement); err != nil {
		return err
	}
	entries := make([]packcore.Entry, len(batch))
	for i, work := range batch {
		entries[i], work.wasWritten = packcore.Entry{ClaimID: work.ID, Body: work.Members.Body}, true
	}
	pack, err := p.writer.StorePack(ctx, placement, priority, entries)
	for i, work := range batch {
		work.Pack, work.BodyOffset, work.BodySize = pack, entries[i].Offset, uint32(len(entries[i].Body))
	}
	return err
}
