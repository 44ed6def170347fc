package index

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// dictionary gives dense ids to values, in order of first occurrence.
type dictionary[T comparable] struct {
	ids    map[T]uint32
	values []T
}

func (d *dictionary[T]) intern(value *T) uint32 {
	id, ok := d.ids[*value]
	if !ok {
		if d.ids == nil {
			d.ids = make(map[T]uint32)
		}
		id = uint32(len(d.values))
		d.ids[*value] = id
		d.values = append(d.values, *value)
	}
	return id
}

func (d *dictionary[T]) reset() {
	clear(d.ids)
	d.values = d.values[:0]
}

// bucketBits is the number of hash bits by which a run's postings are scattered as they arrive. A bucket then fits the
// processor's cache while it is sorted. No run has enough postings for more partitions than buckets.
const bucketBits = 8

type posting struct {
	owner        common.Address
	keyID        uint32
	heightOffset uint32
}

// runBuilder turns consecutive blocks into a run: a segment on the heap. It belongs to one goroutine, and reuses its
// buffers from run to run.
type runBuilder struct {
	summary    segmentSummary
	nextHeight uint64
	keys       dictionary[listKey]
	// buckets hold postings in height order, with the ids of keys.
	buckets [1 << bucketBits][]posting

	matches   []claim.Match
	addresses dictionary[common.Address]
	ownerIDs  []uint32
	owners    []owned[uint32]
	sorter    ownerSorter[uint32]
	grouped   []keyedValue
	output    bytes.Buffer
}

// begin starts an empty run at a height.
func (b *runBuilder) begin(sourceID common.Hash, shard Shard, from uint64) {
	b.summary = segmentSummary{SourceID: sourceID, Shard: shard, HeightRange: HeightRange{From: from}}
	b.nextHeight = from
	b.keys.reset()
	for i := range b.buckets {
		b.buckets[i] = b.buckets[i][:0]
	}
}

func (b *runBuilder) addBlock(block *ledger.Block) error {
	if block.Height != b.nextHeight {
		return fmt.Errorf("the index got block %d, expected block %d", block.Height, b.nextHeight)
	}
	for i := range block.Events {
		b.addEvent(&block.Events[i])
	}
	b.summary.Through = block.Height
	b.summary.EventCount += uint64(len(block.Events))
	b.nextHeight++
	return nil
}

func (b *runBuilder) addEvent(event *ledger.Event) {
	if len(event.Topics) == 0 {
		return
	}
	key := newListKey(&event.Topics[0], &event.Contract)
	if b.summary.Shard.contains(nil) {
		key.setSlots(claim.NoSlot.Mask())
		b.addPosting(new(key.deriveOwner()), &key)
	}
	b.matches = claim.AppendMatches(b.matches[:0], event)
	for i := range b.matches {
		if match := &b.matches[i]; b.summary.Shard.contains(&match.Subject) {
			key.setSlots(match.Slots)
			b.addPosting(&match.Subject, &key)
		}
	}
}

func (b *runBuilder) addPosting(owner *common.Address, key *listKey) {
	bucket := &b.buckets[selectPartition(hashAddress(owner), bucketBits)]
	*bucket = append(*bucket, posting{*owner, b.keys.intern(key), uint32(b.nextHeight - b.summary.From)})
	b.summary.PostingCount++
}

// finish encodes the run, which must have at least one block.
func (b *runBuilder) finish() (*segment, error) {
	keys, sortedKeyIDs := b.sortKeys()
	b.output.Reset()
	output := segmentEncoder{output: &b.output}
	encoder := newPartitionEncoder(len(keys), &b.summary)
	for buckets := range slices.Chunk(b.buckets[:], len(b.buckets)>>encoder.partitionBits) {
		for _, postings := range buckets {
			if err := b.encodeBucket(encoder, postings, sortedKeyIDs); err != nil {
				return nil, err
			}
		}
		if err := output.addPartition(encoder.finishPartition()); err != nil {
			return nil, err
		}
	}
	if err := output.finish(keys, &b.summary); err != nil {
		return nil, err
	}
	return decodeSegment("of "+b.summary.String(), bytes.Clone(b.output.Bytes()))
}

// sortKeys returns the key table, and the id in it of each key of the dictionary.
func (b *runBuilder) sortKeys() (table []tableKey, sortedKeyIDs []uint32) {
	keys := b.keys.values
	order := make([]uint32, len(keys))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(left, right uint32) int { return keys[left].compare(&keys[right]) })
	postingCounts := make([]uint32, len(keys))
	for i := range b.buckets {
		for j := range b.buckets[i] {
			postingCounts[b.buckets[i][j].keyID]++
		}
	}
	table, sortedKeyIDs = make([]tableKey, len(keys)), make([]uint32, len(keys))
	for keyIndex, dictionaryID := range order {
		table[keyIndex] = tableKey{listKey: &keys[dictionaryID], postingCount: uint64(postingCounts[dictionaryID])}
	}
	assignKeyIDs(table)
	for keyIndex, dictionaryID := range order {
		sortedKeyIDs[dictionaryID] = table[keyIndex].keyID
	}
	return table, sortedKeyIDs
}

func (b *runBuilder) encodeBucket(encoder *partitionEncoder, postings []posting, sortedKeyIDs []uint32) error {
	starts := b.groupByOwner(postings, sortedKeyIDs)
	b.owners = b.owners[:0]
	for ownerID := range b.addresses.values {
		b.owners = append(b.owners, owned[uint32]{newHashedAddress(&b.addresses.values[ownerID]), uint32(ownerID)})
	}
	for _, record := range b.sorter.sortStably(b.owners, bucketBits) {
		if err := encoder.addRecord(record.owner, b.grouped[starts[record.value]:starts[record.value+1]]); err != nil {
			return err
		}
	}
	return nil
}

// groupByOwner fills b.addresses, and b.grouped by a counting sort. The owner with id i has the postings from
// starts[i] to starts[i+1].
func (b *runBuilder) groupByOwner(postings []posting, sortedKeyIDs []uint32) (starts []uint32) {
	b.addresses.reset()
	b.ownerIDs = b.ownerIDs[:0]
	for i := range postings {
		b.ownerIDs = append(b.ownerIDs, b.addresses.intern(&postings[i].owner))
	}
	starts = make([]uint32, len(b.addresses.values)+1)
	ends := starts[1:]
	for _, ownerID := range b.ownerIDs {
		ends[ownerID]++
	}
	convertCountsToStarts(ends)
	b.grouped = slices.Grow(b.grouped[:0], len(postings))[:len(postings)]
	for i, ownerID := range b.ownerIDs {
		b.grouped[ends[ownerID]] = newKeyedValue(sortedKeyIDs[postings[i].keyID], postings[i].heightOffset)
		ends[ownerID]++
	}
	return starts
}
