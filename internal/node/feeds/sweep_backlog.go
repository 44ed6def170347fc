package feeds

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// When a replica fails, all its watchers read the same backlog from the others. So pages end at multiples of maxSweepRecords,
// where the subscribers' reads coincide, and each page is read from the state once. See journal/sweep-backlog.md.

const (
	// refutationLookahead is the number of log entries after its last seal for which a page lists refutations.
	refutationLookahead = 2 * maxSweepRecords
	// pageCacheBytes holds about 450,000 claims in each of the cache's generations.
	pageCacheBytes = 32 << 20
)

// pageKey identifies a page that is followed by further seals. Its records never change, but a message must name the current epochs.
type pageKey struct {
	firstSequence                registry.Sequence
	registryEpoch, unfreezeEpoch uint64
}

// sendBacklog sends one message of the seals through latest.
func (f *Feeds) sendBacklog(ctx context.Context, subscriber *sweepSubscriber, latest *sweepBatch) (err error) {
	feed, firstSequence := subscriber.feed, subscriber.nextSequence
	page := feed.findPage(firstSequence, latest)
	if page == nil {
		page, err = readState(ctx, f, func(view *registry.View) (*sweepBatch, error) {
			if cached := feed.findPage(firstSequence, latest); cached != nil { // Another read may have ended while this one was queued.
				return cached, nil
			}
			return feed.readPage(view, firstSequence, latest.nextSequence)
		})
	}
	if err == nil {
		_, err = subscriber.sendBatches(page, page)
	}
	return err
}

// findPage returns the cached page from firstSequence, or nil if there is none that ends within latest.
func (f *sweepFeed) findPage(firstSequence registry.Sequence, latest *sweepBatch) *sweepBatch {
	if page, isCached := f.pages.Get(pageKey{firstSequence, latest.registryEpoch, latest.unfreezeEpoch}); isCached && page.nextSequence <= latest.nextSequence {
		return page
	}
	return nil
}

// readPage reads the first seals from firstSequence to endSequence-1. It adds the refutations that followed them: otherwise every
// watcher that reconnects would read each false claim.
func (f *sweepFeed) readPage(view *registry.View, firstSequence, endSequence registry.Sequence) (*sweepBatch, error) {
	if f.isSeries {
		return f.readBatch(view, firstSequence, endSequence)
	}
	// The last page is not divided, so that a subscriber reaches the published batches with one read.
	isLast := endSequence-firstSequence <= maxSweepRecords
	if !isLast {
		endSequence = (firstSequence/maxSweepRecords + 1) * maxSweepRecords
	}
	page, err := f.readBatch(view, firstSequence, endSequence)
	if err != nil {
		return nil, err
	}
	err = page.readOmissions(view, page.firstCommitIndex, min(page.commitIndex+refutationLookahead, view.CommitIndex()))
	if err == nil && !isLast {
		f.pages.Add(pageKey{firstSequence, page.registryEpoch, page.unfreezeEpoch}, page, page.estimateSize())
	}
	return page, err
}

// readMissedAnnouncements returns the refutations between the seal of nextSequence and the one before it, or nil without the latter.
// A subscriber that resumes there may lack them, and no page lists them. They are many after an election, since refutations commit first.
func readMissedAnnouncements(view *registry.View, nextSequence registry.Sequence) (*sweepBatch, error) {
	if nextSequence <= 1 || nextSequence-1 > view.LastSequence() {
		return nil, nil
	}
	seals, err := view.AppendSweepRecords(nil, nextSequence-1, 2)
	if err != nil || len(seals) == 0 {
		return nil, err
	}
	after, through := registry.CommitIndex(seals[0].CommitIndex), view.CommitIndex()
	if len(seals) > 1 {
		through = registry.CommitIndex(seals[1].CommitIndex)
	}
	missed := new(sweepBatch)
	return missed, missed.readOmissions(view, after, min(through, after+refutationLookahead))
}

func (b *sweepBatch) estimateSize() int {
	size := 256 + cap(b.records) + cap(b.storedOmissions) + 8*cap(b.refutedSequences)
	for _, filter := range b.filters {
		size += filter.weight
	}
	return size
}
