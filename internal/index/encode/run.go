package encode

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// dictionary gives dense ids to values, in order of first occurrence.
type dictionary[T comparable] struct {
	ids    map[T]uint32
	values []T
}

func (d *dictionary[T]) internValue(value *T) uint32 {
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

func (d *dictionary[T]) clearValues() {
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

// RunBuilder converts consecutive blocks into a run: a segment on the heap. It belongs to one goroutine, and reuses its
// buffers from run to run.
type RunBuilder struct {
	Summary    segment.Summary
	NextHeight uint64
	keys       dictionary[segment.ListKey]
	// buckets hold postings in height order, with the ids of keys.
	buckets [1 << bucketBits][]posting

	byShard   []*RunBuilder
	matches   []claim.Match
	addresses dictionary[common.Address]
	ownerIDs  []uint32
	owners    []owned[uint32]
	sorter    ownerSorter[uint32]
	grouped   []keyedValue
	output    bytes.Buffer
}

// BeginRun starts an empty run at a height.
func (b *RunBuilder) BeginRun(sourceID common.Hash, shard segment.Shard, from uint64) {
	b.Summary = segment.Summary{SourceID: sourceID, Shard: shard, HeightRange: segment.HeightRange{From: from}}
	b.NextHeight = from
	b.keys.clearValues()
	for i := range b.buckets {
		b.buckets[i] = b.buckets[i][:0]
	}
}

// AddBlock adds the events of the block at b.NextHeight.
func (b *RunBuilder) AddBlock(block *ledger.Block) error { return DivideBlock([]*RunBuilder{b}, block) }

// DivideBlock is AddBlock on each of builders, in one pass over the events. They are of different shards of one index.
func DivideBlock(builders []*RunBuilder, block *ledger.Block) error {
	first := builders[0]
	first.byShard = append(first.byShard[:0], make([]*RunBuilder, max(first.Summary.Shard.Count, 1))...)
	for _, b := range builders {
		if block.Height != b.NextHeight {
			return fmt.Errorf("the index got block %d, expected block %d", block.Height, b.NextHeight)
		}
		first.byShard[b.Summary.Shard.Index] = b
	}
	for i := range block.Events {
		first.divideEvent(&block.Events[i])
	}
	for _, b := range builders {
		b.Summary.Through = block.Height
		b.Summary.EventCount += uint64(len(block.Events))
		b.NextHeight++
	}
	return nil
}

// divideEvent adds each posting of event to the element of b.byShard for its shard.
func (b *RunBuilder) divideEvent(event *ledger.Event) {
	if len(event.Topics) == 0 {
		return
	}
	key, shardCount := segment.NewListKey(&event.Topics[0], &event.Contract), uint32(len(b.byShard))
	if target := b.byShard[segment.SelectShard(nil, shardCount)]; target != nil {
		key.SetSlots(claim.NoSlot.Mask())
		target.addPosting(new(key.DeriveOwner()), &key)
	}
	b.matches = claim.AppendMatches(b.matches[:0], event)
	for i := range b.matches {
		match := &b.matches[i]
		if target := b.byShard[segment.SelectShard(&match.Subject, shardCount)]; target != nil {
			key.SetSlots(match.Slots)
			target.addPosting(&match.Subject, &key)
		}
	}
}

func (b *RunBuilder) addPosting(owner *common.Address, key *segment.ListKey) {
	bucket := &b.buckets[segment.SelectPartition(segment.HashAddress(owner), bucketBits)]
	*bucket = append(*bucket, posting{*owner, b.keys.internValue(key), uint32(b.NextHeight - b.Summary.From)})
	b.Summary.PostingCount++
}

// FinishRun encodes the run, which must have at least one block.
func (b *RunBuilder) FinishRun() (*segment.Segment, error) {
	keys, sortedKeyIDs := b.sortKeys()
	b.output.Reset()
	output := segmentEncoder{output: &b.output}
	encoder := newPartitionEncoder(len(keys), &b.Summary)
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
	if err := output.finishSegment(keys, &b.Summary); err != nil {
		return nil, err
	}
	return segment.Decode("of "+b.Summary.String(), bytes.Clone(b.output.Bytes()))
}

// sortKeys returns the key table, and the id in it of each key of the dictionary.
func (b *RunBuilder) sortKeys() (table []segment.TableKey, sortedKeyIDs []uint32) {
	keys := b.keys.values
	order := make([]uint32, len(keys))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(left, right uint32) int { return keys[left].Compare(&keys[right]) })
	postingCounts := make([]uint32, len(keys))
	for i := range b.buckets {
		for j := range b.buckets[i] {
			postingCounts[b.buckets[i][j].keyID]++
		}
	}
	table, sortedKeyIDs = make([]segment.TableKey, len(keys)), make([]uint32, len(keys))
	for keyIndex, dictionaryID := range order {
		table[keyIndex] = segment.TableKey{ListKey: &keys[dictionaryID], PostingCount: uint64(postingCounts[dictionaryID])}
	}
	assignKeyIDs(table)
	for keyIndex, dictionaryID := range order {
		sortedKeyIDs[dictionaryID] = table[keyIndex].KeyID
	}
	return table, sortedKeyIDs
}

func (b *RunBuilder) encodeBucket(encoder *partitionEncoder, postings []posting, sortedKeyIDs []uint32) error {
	starts := b.groupByOwner(postings, sortedKeyIDs)
	b.owners = b.owners[:0]
	for ownerID := range b.addresses.values {
		b.owners = append(b.owners, owned[uint32]{segment.NewHashedAddress(&b.addresses.values[ownerID]), uint32(ownerID)})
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
func (b *RunBuilder) groupByOwner(postings []posting, sortedKeyIDs []uint32) (starts []uint32) {
	b.addresses.clearValues()
	b.ownerIDs = b.ownerIDs[:0]
	for i := range postings {
		b.ownerIDs = append(b.ownerIDs, b.addresses.internValue(&postings[i].owner))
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
