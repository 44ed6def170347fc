package feeds

import (
	"context"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A batch ends at the record that reaches either limit, and a message at the batch that does.
const (
	maxSweepRecords        = 2048
	maxMessageFilterWeight = 256 << 10
)

// Six chunks from firstChunkRecords hold just over maxSweepRecords.
const firstChunkRecords = 33

// maxLiveBacklog is the most seals that the feed publishes at once. More appear when a snapshot is installed.
const maxLiveBacklog = 32 * maxSweepRecords

const (
	// sweepBatchInterval is the least time between two published batches.
	sweepBatchInterval = 10 * time.Millisecond
	// sweepIdleInterval is the time before a batch without seals or refutations. These are the largest part of an
	// idle follower's CPU time, and the API promises a message every 500 ms.
	sweepIdleInterval = 450 * time.Millisecond
	// The mean time between the messages to one subscriber is sendIntervalPerSubscriber for each subscriber of
	// the replica, up to maxSendInterval. See journal/sweep-feed.md.
	sendIntervalPerSubscriber = 2 * time.Millisecond
	maxSendInterval           = 100 * time.Millisecond
)

// Each replica that assigns a false claim causes one attempt to refute it. So on busy feeds, each block of sequences is assigned
// by assigningVoterCount voters, and in a market crash by one. See journal/refutation-stagger.md and journal/market-crash.md.
const (
	assigningVoterCount = 2
	// A feed is busy from minBusySeals a second. minCrashRefutations a second are a market crash.
	minBusySeals, minCrashRefutations = 300, 1500
)

// In a market crash, batches end at multiples of sequencesPerAssignment, and a message at the first such end that is unassigned. Otherwise
// the seals of one slow commit would all go to one watcher, and those at the end of a block to two. A batch that is still unassigned
// after maxAssignmentDelay ends no message, so that subscribers which do not read cannot slow the others.
const (
	maxAssignmentDelay = 50 * time.Millisecond
)

var sequencesPerBlock, sequencesPerAssignment, xRelay = registry.Sequence(exp.Knob("BLOCK", 4096)), registry.Sequence(exp.Knob("PART", 256)), exp.Knob("RELAY", 0)

var xSpare = exp.Knob("SPARE", 0)

// rateDetector tells whether the latest second, or the current one so far, had a threshold of events. Only one goroutine may add.
type rateDetector struct {
	count     int
	startTime time.Time
	isHigh    atomic.Bool
}

func (d *rateDetector) addEvents(count, threshold int) {
	if d.count += count; d.count >= threshold || time.Since(d.startTime) >= time.Second {
		d.isHigh.Store(d.count >= threshold)
		d.count, d.startTime = 0, time.Now()
	}
}

// filterDefinition is a filter with its weight: about the bytes that it takes in a message and in a subscriber's table.
// The weight also bounds the terms, which a short encoding can expand to.
type filterDefinition struct {
	*bcrv1.SweepFilter
	weight int
}

func getFilterWeight(filter *claim.Filter) int {
	const entryWeight, termWeight = 64, 16
	return entryWeight + max(len(filter.Encode()), termWeight*len(filter.Terms()))
}

// sweepBatch is the seals with sequences from firstSequence to nextSequence-1, and the state that they were
// read in. It is immutable once published, except for its link to the next batch.
type sweepBatch struct {
	commitIndex                  registry.CommitIndex
	clockMs                      registry.ClockReading
	registryEpoch, unfreezeEpoch uint64
	firstSequence, nextSequence  registry.Sequence
	// firstCommitIndex is that of the first seal, or 0.
	firstCommitIndex registry.CommitIndex
	records          []byte
	recordCount      int
	filters          []filterDefinition
	refutedSequences []uint64
	storedOmissions  []byte
	// isPartial reports that the state had later seals.
	isPartial     bool
	assignedCount uint32

	// err, if set, replaces the fields above and ends every stream.
	err         error
	publishTime time.Time
	// next is set before superseded is closed.
	next       *sweepBatch
	superseded chan struct{}
}

// sweepFeed reads and encodes new seals once for all subscribers. The batches form a linked list of which the
// feed holds only the end, so a batch is garbage once every subscriber has passed it, and the feed never
// waits for a subscriber.
type sweepFeed struct {
	state *registry.Store
	// isSeries restricts the feed to series claims. They are few, so it neither paces its messages nor lists refutations.
	isSeries bool
	// assignsSequences, unless nil, reports whether this feed assigns the claims from first through last, as opposed to other feeds.
	assignsSequences func(first, last registry.Sequence) bool
	// recordBatch, unless nil, is called before each batch is published.
	recordBatch func(*sweepBatch)
	// The goroutine in publishBatches is the only writer of latest, and owns announcedIndex: the commit index through
	// which refutations have been published.
	latest                   atomic.Pointer[sweepBatch]
	announcedIndex           registry.CommitIndex
	sealRate, refutationRate rateDetector
	// readVersion is that of the latest read of that goroutine.
	readVersion registry.SeriesVersion

	// pages has recent pages of the backlog.
	pages *cache.Cache[pageKey, *sweepBatch]

	subscriberCount, designatedCount atomic.Int64
	// unassignedSequence is the lowest sequence above all those that were sent to a subscriber.
	unassignedSequence atomic.Uint64
}

func newSweepFeed(state *registry.Store, isSeries bool) *sweepFeed {
	feed := &sweepFeed{state: state, isSeries: isSeries, pages: cache.New[pageKey, *sweepBatch](pageCacheBytes)}
	feed.latest.Store(&sweepBatch{err: apierror.New(apierror.Recovering, "the replica is starting"), superseded: make(chan struct{})})
	return feed
}

// drawSendInterval returns the time until a subscriber's next message. The jitter spreads the subscribers
// evenly, so that one of them is due soon after every batch, and each is assigned an equal share.
func (f *sweepFeed) drawSendInterval() time.Duration {
	if f.isSeries {
		return 0
	}
	mean := min(time.Duration(f.subscriberCount.Load())*sendIntervalPerSubscriber, maxSendInterval)
	return mean*3/4 + rand.N(mean/2)
}

// assignClaims returns how many of the sequences from firstSequence to nextSequence-1, counted from the last,
// no earlier call has covered, or 0 if other replicas assign them.
func (f *sweepFeed) assignClaims(firstSequence, nextSequence registry.Sequence) uint32 {
	for {
		unassigned := f.unassignedSequence.Load()
		if registry.Sequence(unassigned) >= nextSequence || firstSequence == nextSequence {
			return 0
		}
		if f.unassignedSequence.CompareAndSwap(unassigned, uint64(nextSequence)) {
			firstAssigned := max(registry.Sequence(unassigned), firstSequence)
			if f.assignsSequences != nil && !f.assignsSequences(firstAssigned, nextSequence-1) {
				return 0
			}
			return uint32(nextSequence - firstAssigned)
		}
	}
}

// endsAssignment reports whether a message must end with batch, and leave the later ones to other subscribers.
func (f *sweepFeed) endsAssignment(batch *sweepBatch) bool {
	if f.state == nil && xRelay == 1 {
		return batch.assignedCount > 0 && registry.Sequence(f.unassignedSequence.Load()) < batch.nextSequence && time.Since(batch.publishTime) < 4*maxAssignmentDelay
	}
	return f.refutationRate.isHigh.Load() && batch.nextSequence%sequencesPerAssignment == 0 &&
		registry.Sequence(f.unassignedSequence.Load()) < batch.nextSequence && time.Since(batch.publishTime) < maxAssignmentDelay
}

// newVoterAssignment returns assignsSequences for the feed of a replica. getVoterIndex is that of Config.
func (f *sweepFeed) newVoterAssignment(getVoterIndex func() (index, voterCount int)) func(first, last registry.Sequence) bool {
	return func(first, last registry.Sequence) bool {
		if getVoterIndex == nil || !f.sealRate.isHigh.Load() {
			return true
		}
		index, voterCount := getVoterIndex()
		assigningCount := assigningVoterCount
		if f.refutationRate.isHigh.Load() {
			assigningCount = 1
		}
		assignsBlockOf := func(sequence registry.Sequence) bool {
			return (int(sequence/sequencesPerBlock)+index)%voterCount < assigningCount
		}
		return index < 0 || assignsBlockOf(first) || assignsBlockOf(last)
	}
}

// publishBatch appends batch to the list. Only one goroutine may call it.
func (f *sweepFeed) publishBatch(batch *sweepBatch) {
	previous := f.latest.Load()
	batch.publishTime, batch.superseded = time.Now(), make(chan struct{})
	previous.next = batch
	f.latest.Store(batch)
	close(previous.superseded)
}

func (f *sweepFeed) publishBatches(ctx context.Context) {
	for ctx.Err() == nil {
		previous := f.latest.Load()
		batch, stateSuperseded, err := f.readNextBatch(previous)
		if err != nil {
			batch = &sweepBatch{err: err}
		}
		hasChanges := batch.recordCount > 0 || batch.firstSequence != previous.nextSequence || len(batch.refutedSequences)+len(batch.storedOmissions) > 0
		if hasChanges || time.Since(previous.publishTime) >= sweepIdleInterval {
			f.sealRate.addEvents(batch.recordCount, minBusySeals)
			f.refutationRate.addEvents(len(batch.refutedSequences), minCrashRefutations)
			if f.recordBatch != nil {
				f.recordBatch(batch)
			}
			f.publishBatch(batch)
		}
		if !batch.isPartial {
			waitForNextBatch(ctx, sweepBatchInterval, sweepIdleInterval-time.Since(f.latest.Load().publishTime), stateSuperseded)
		}
	}
}

// readNextBatch reads the seals since previous. At the start, or if they are more than maxLiveBacklog, the
// batch is empty and subscribers read the gap from the state.
func (f *sweepFeed) readNextBatch(previous *sweepBatch) (batch *sweepBatch, stateSuperseded <-chan struct{}, err error) {
	view, err := f.state.View()
	if err != nil {
		return nil, nil, err
	}
	defer view.Release()
	firstSequence, endSequence := previous.nextSequence, view.LastSequence()+1
	if previous.err != nil || firstSequence > endSequence || endSequence-firstSequence > maxLiveBacklog {
		firstSequence, f.announcedIndex = endSequence, view.CommitIndex()
	}
	if f.refutationRate.isHigh.Load() {
		endSequence = min(endSequence, (firstSequence/sequencesPerAssignment+1)*sequencesPerAssignment)
	}
	readSequence := firstSequence
	if f.isSeries && !previous.isPartial && view.GetSeriesVersion().Equals(f.readVersion) {
		readSequence = endSequence // The previous read has found every series claim, and a search of the open ones costs several seeks.
	}
	if batch, err = f.readBatch(view, readSequence, endSequence); err != nil {
		return nil, view.Superseded(), err
	}
	if batch.firstSequence, f.readVersion = firstSequence, view.GetSeriesVersion(); f.isSeries {
		return batch, view.Superseded(), nil
	}
	err = batch.readOmissions(view, f.announcedIndex, view.CommitIndex())
	f.announcedIndex = view.CommitIndex()
	return batch, view.Superseded(), err
}

func (b *sweepBatch) readOmissions(view *registry.View, afterCommitIndex, throughCommitIndex registry.CommitIndex) error {
	refutedSequences, omissions, err := view.ListOmissions(afterCommitIndex, throughCommitIndex)
	b.refutedSequences, b.storedOmissions = refutedSequences, claim.AppendStoredOmissions(nil, omissions)
	return err
}

// readBatch reads as many of the seals from firstSequence to endSequence-1 as one message holds. view must
// contain all of them.
func (f *sweepFeed) readBatch(view *registry.View, firstSequence, endSequence registry.Sequence) (*sweepBatch, error) {
	batch := &sweepBatch{
		commitIndex: view.CommitIndex(), registryEpoch: view.Epoch(), clockMs: view.ClockMs(),
		unfreezeEpoch: view.UnfreezeEpoch(), firstSequence: firstSequence,
	}
	var records []claim.SweepRecord
	isFull, filterWeight, hasFilter := false, 0, map[uint64]bool{}
	for record, err := range f.iterateRecords(view, firstSequence, endSequence) {
		if err != nil {
			return nil, err
		}
		if records = append(records, *record); !hasFilter[record.FilterID] {
			filter, err := view.GetFilter(record.FilterID)
			if err != nil {
				return nil, err
			}
			hasFilter[record.FilterID] = true
			definition := filterDefinition{&bcrv1.SweepFilter{FilterId: record.FilterID, Encoded: filter.Encode()}, getFilterWeight(filter)}
			batch.filters, filterWeight = append(batch.filters, definition), filterWeight+definition.weight
		}
		if isFull = len(records) == maxSweepRecords || filterWeight >= maxMessageFilterWeight; isFull {
			break
		}
	}
	batch.records, batch.recordCount, batch.nextSequence = claim.AppendSweepRecords(nil, records), len(records), endSequence
	var last claim.SweepRecord
	if len(records) > 0 {
		batch.firstCommitIndex, last = registry.CommitIndex(records[0].CommitIndex), records[len(records)-1]
	}
	if isFull {
		batch.nextSequence = registry.Sequence(last.Sequence + 1)
	}
	if batch.isPartial = batch.nextSequence <= view.LastSequence(); batch.isPartial {
		// A watcher signs this index as passed, so it must precede every claim that is left out. Those of one entry share an index.
		following, err := view.AppendSweepRecords(nil, batch.nextSequence, 1)
		if err != nil {
			return nil, err
		}
		batch.commitIndex = registry.CommitIndex(min(last.CommitIndex, following[0].CommitIndex-1))
	}
	return batch, nil
}

// iterateRecords yields the feed's records from firstSequence to endSequence-1. It reads chunks of doubling size, because large
// filters fill a batch after a few records.
func (f *sweepFeed) iterateRecords(view *registry.View, firstSequence, endSequence registry.Sequence) iter.Seq2[*claim.SweepRecord, error] {
	appendRecords := view.AppendSweepRecords
	if f.isSeries {
		appendRecords = view.AppendSeriesSweepRecords
	}
	return func(yield func(*claim.SweepRecord, error) bool) {
		for next, chunkSize := firstSequence, firstChunkRecords; next < endSequence; chunkSize *= 2 {
			chunk, err := appendRecords(nil, next, min(int(endSequence-next), chunkSize))
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range chunk {
				if next = registry.Sequence(chunk[i].Sequence + 1); next > endSequence || !yield(&chunk[i], nil) {
					return
				}
			}
			if len(chunk) < chunkSize {
				return
			}
		}
	}
}
