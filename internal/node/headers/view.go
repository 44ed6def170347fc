package headers

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// gatherCount is about the number of cache misses that a core can have outstanding.
const gatherCount = 32

// View reads the headers that one committed checkpoint attests. It is immutable and takes no locks. For a height
// whose entry is absent or corrupt, its methods schedule a fetch and fail with apierror.HeadersMissing.
type View struct {
	Checkpoint      ledger.Checkpoint
	store           *Store
	lastGoodHeights []uint64
}

// GetEventsRoots sets roots[i] to the events root of the block at heights[i].
func (v *View) GetEventsRoots(heights []uint64, roots []common.Hash) error {
	for chunk := range slices.Chunk(heights, gatherCount) {
		var entries [gatherCount]entry
		if err := v.getEntries(chunk, entries[:]); err != nil {
			return err
		}
		for i := range chunk {
			roots[i] = entries[i].eventsRoot()
		}
		roots = roots[len(chunk):]
	}
	return nil
}

// GetTimestamp returns the timestamp of the block at height.
func (v *View) GetTimestamp(height uint64) (uint64, error) {
	found, err := v.getEntry(height)
	return found.getTimestamp(), err
}

// CheckUnfreezeCount fails with apierror.HeadersMissing unless v reflects exactly unfreezeCount unfreezes. The table learns of
// an unfreeze shortly after the state, and until then holds revoked headers.
func (v *View) CheckUnfreezeCount(unfreezeCount int) error {
	if len(v.lastGoodHeights) != unfreezeCount {
		return apierror.New(apierror.HeadersMissing, "the header table reflects %d unfreezes; expected %d", len(v.lastGoodHeights), unfreezeCount)
	}
	return nil
}

func (v *View) getEntry(height uint64) (entry, error) {
	var found [1]entry
	if err := v.getEntries([]uint64{height}, found[:]); err != nil {
		return entry{}, err
	}
	return found[0], nil
}

// getEntries sets entries[i], which must be zero, to the entry of heights[i].
func (v *View) getEntries(heights []uint64, entries []entry) error {
	firstHeight := v.store.config.Source.FirstHeight
	v.store.table.gatherEntries(firstHeight, heights, entries)
	for i, height := range heights {
		if height < firstHeight || height > v.Checkpoint.Height {
			return apierror.New(apierror.HeadersMissing,
				"height %d is outside this replica's attested range, %d to %d", height, firstHeight, v.Checkpoint.Height)
		}
		if !entries[i].isValid(v.getTag(height)) {
			v.store.requestHeight(height)
			return apierror.New(apierror.HeadersMissing, "this replica has yet to fetch the header at height %d", height)
		}
	}
	return nil
}

func (v *View) getTag(height uint64) entryTag {
	tag := entryTag{sourceID: v.store.config.Source.ID, height: height}
	for i, lastGoodHeight := range v.lastGoodHeights {
		if lastGoodHeight < height {
			tag.generation = i + 1
		}
	}
	return tag
}

// countValidEntries returns the length of the valid prefix of the entries from fromHeight.
func (v *View) countValidEntries(fromHeight uint64, entries []byte) uint64 {
	count := uint64(0)
	for encoded := range slices.Chunk(entries, entryBytes) {
		if len(encoded) < entryBytes || !(*entry)(encoded).isValid(v.getTag(fromHeight+count)) {
			break
		}
		count++
	}
	return count
}

// findInvalidHeight returns the first of heights that has no valid entry, or else the height after them.
func (v *View) findInvalidHeight(heights heightRange) uint64 {
	const entriesPerRead = 512
	var buffer [entriesPerRead * entryBytes]byte
	for height := heights.From; ; {
		count := min(heights.Through+1-height, entriesPerRead)
		entries := buffer[:count*entryBytes]
		v.store.table.readEntries(height-v.store.config.Source.FirstHeight, entries)
		validCount := v.countValidEntries(height, entries)
		if height += validCount; validCount < entriesPerRead {
			return height
		}
	}
}

// readValidEntries returns the valid prefix of a range of the table.
func (v *View) readValidEntries(heights heightRange) []byte {
	entries := make([]byte, heights.countHeights()*entryBytes)
	v.store.table.readEntries(heights.From-v.store.config.Source.FirstHeight, entries)
	return entries[:v.countValidEntries(heights.From, entries)*entryBytes]
}
