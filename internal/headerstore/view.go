package headerstore

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// View reads the headers that one committed checkpoint attests. It is immutable and takes no locks. For a height
// whose entry is absent or corrupt, its methods schedule a fetch and fail with apierror.HeadersMissing.
type View struct {
	Checkpoint      ledger.Checkpoint
	store           *Store
	lastGoodHeights []uint64
}

// GetEventsRoot returns the events root of the block at height.
func (v *View) GetEventsRoot(height uint64) (common.Hash, error) {
	found, err := v.getEntry(height)
	return found.eventsRoot(), err
}

// GetTimestamp returns the timestamp of the block at height.
func (v *View) GetTimestamp(height uint64) (uint64, error) {
	found, err := v.getEntry(height)
	return found.timestamp(), err
}

func (v *View) getEntry(height uint64) (entry, error) {
	firstHeight := v.store.config.Source.FirstHeight
	if height < firstHeight || height > v.Checkpoint.Height {
		return entry{}, apierror.New(apierror.HeadersMissing,
			"height %d is outside this replica's attested range, %d to %d", height, firstHeight, v.Checkpoint.Height)
	}
	found := v.store.table.readEntry(height - firstHeight)
	if !found.isValid(v.getTag(height)) {
		v.store.requestHeight(height)
		return entry{}, apierror.New(apierror.HeadersMissing, "this replica has yet to fetch the header at height %d", height)
	}
	return found, nil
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

// readValidEntries returns the valid prefix of a range of the table.
func (v *View) readValidEntries(heights heightRange) []byte {
	entries := make([]byte, heights.count()*entryBytes)
	v.store.table.readEntries(heights.From-v.store.config.Source.FirstHeight, entries)
	return entries[:v.countValidEntries(heights.From, entries)*entryBytes]
}
