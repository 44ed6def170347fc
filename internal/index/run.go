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

type posting struct {
	keyID        uint32
	heightOffset uint32
}

// runBuilder turns consecutive blocks into a run: a segment on the heap. It belongs to one goroutine, and reuses its
// buffers from run to run.
type runBuilder struct {
	summary    segmentSummary
	nextHeight uint64
	keys       dictionary[listKey]
	addresses  dictionary[common.Address]
	// postings and addressIDs are parallel and in height order. Their ids are those of the dictionaries.
	postings   []posting
	addressIDs []uint32

	matches []claim.Match
	grouped []posting
	owners  []owned[uint32]
	sorter  ownerSorter[uint32]
	output  bytes.Buffer
}

// begin starts an empty run at a height.
func (b *runBuilder) begin(sourceID common.Hash, shard Shard, from uint64) {
	b.summary = segmentSummary{SourceID: sourceID, Shard: shard, HeightRange: HeightRange{From: from}}
	b.nextHeight = from
	b.keys.reset()
	b.addresses.reset()
	b.postings, b.addressIDs = b.postings[:0], b.addressIDs[:0]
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
	b.summary.PostingCount = uint64(len(b.postings))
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
		b.addPosting(&event.Contract, &key)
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
	b.postings = append(b.postings, posting{b.keys.intern(key), uint32(b.nextHeight - b.summary.From)})
	b.addressIDs = append(b.addressIDs, b.addresses.intern(owner))
}

// finish encodes the run, which must have at least one block.
func (b *runBuilder) finish() (*segment, error) {
	keys, sortedKeyIDs := b.sortKeys()
	owners, postingEnds := b.groupPostings(sortedKeyIDs)
	b.output.Reset()
	output := segmentEncoder{output: &b.output}
	encoder := newPartitionEncoder(keys, &b.summary)
	var rank int
	var postingStart uint32
	for partitionIndex := range uint64(1) << encoder.partitionBits {
		for ; rank < len(owners) && selectPartition(owners[rank].owner.hash, encoder.partitionBits) == partitionIndex; rank++ {
			if err := encodeRecord(encoder, owners[rank].owner, b.grouped[postingStart:postingEnds[rank]]); err != nil {
				return nil, err
			}
			postingStart = postingEnds[rank]
		}
		if err := output.addPartition(encoder.finishPartition()); err != nil {
			return nil, err
		}
	}
	if err := output.finish(keys, &b.summary); err != nil {
		return nil, err
	}
	return decodeSegment("of "+b.summary.HeightRange.String(), bytes.Clone(b.output.Bytes()))
}

// sortKeys returns the key table, and the id in it of each key of the dictionary.
func (b *runBuilder) sortKeys() (*keyTable, []uint32) {
	keys := b.keys.values
	order := make([]uint32, len(keys))
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(left, right uint32) int { return keys[left].compare(&keys[right]) })
	entries, sortedKeyIDs := make([]keyEntry, len(keys)), make([]uint32, len(keys))
	for sortedID, dictionaryID := range order {
		entries[sortedID].key = &keys[dictionaryID]
		sortedKeyIDs[dictionaryID] = uint32(sortedID)
	}
	for _, added := range b.postings {
		entries[sortedKeyIDs[added.keyID]].postingCount++
	}
	return newKeyTable(entries), sortedKeyIDs
}

// groupPostings fills b.grouped with the postings in order of owner and then of height, by a counting sort. It returns
// the owners in that order, and the end of each one's postings.
func (b *runBuilder) groupPostings(sortedKeyIDs []uint32) (owners []owned[uint32], postingEnds []uint32) {
	b.owners = b.owners[:0]
	for addressID := range b.addresses.values {
		b.owners = append(b.owners, owned[uint32]{newHashedAddress(&b.addresses.values[addressID]), uint32(addressID)})
	}
	owners = b.sorter.sortStably(b.owners, 0)
	ranks := make([]uint32, len(owners))
	for rank := range owners {
		ranks[owners[rank].value] = uint32(rank)
	}
	postingEnds = make([]uint32, len(owners))
	postingRanks := b.addressIDs
	for i, addressID := range b.addressIDs {
		postingRanks[i] = ranks[addressID]
		postingEnds[postingRanks[i]]++
	}
	convertCountsToStarts(postingEnds)
	b.grouped = slices.Grow(b.grouped[:0], len(b.postings))[:len(b.postings)]
	for i, added := range b.postings {
		end := &postingEnds[postingRanks[i]]
		b.grouped[*end] = posting{sortedKeyIDs[added.keyID], added.heightOffset}
		*end++
	}
	return owners, postingEnds
}

func encodeRecord(encoder *partitionEncoder, owner hashedAddress, postings []posting) error {
	for _, added := range postings {
		encoder.addCount(added.keyID, 1)
	}
	if err := encoder.beginRecord(owner); err != nil {
		return err
	}
	for _, added := range postings {
		encoder.appendPosting(added.keyID, uint64(added.heightOffset))
	}
	return nil
}
