package encode

import (
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// windowPostingsPerGroup lengthens the windows of a record with many groups, each of which costs a rank in every window.
	windowPostingsPerGroup = 4
	// maxWindowHeights lets a height offset in a window fit a keyedValue.
	maxWindowHeights = 1 << 32
	// maxHeightPostings is for a record whose address is both the subject and the derived owner of every event.
	maxHeightPostings = 2 * ledger.MaxBlockEvents
)

// inputGroup is a group in an input of a merge.
type inputGroup struct {
	segment.PostingGroup
	input *mergeInput
	// The current window has the postings with indexes in [decodedCount, endIndex).
	decodedCount, endIndex uint64
}

// mergeInput is one worker's access to an input of a merge.
type mergeInput struct {
	segment.Reader
	// outputKeyIDs maps the input's key ids to those of the output.
	outputKeyIDs []uint32
	// heightShift is the offset in the output of the input's first height.
	heightShift uint64
}

// mergeRecord merges the records of one address. records is in order of input, and thus of height.
//
// Key ids, and so groups, differ between the inputs and the output, so the postings are decoded and sorted again. A long
// record is decoded in windows of heights, after a pass that counts its tags.
func (w *mergeWorker) mergeRecord(records []owned[inputRecord]) error {
	postingCount, err := w.collectGroups(records)
	if err != nil || postingCount == 0 { // A migration can move all lists of a record.
		return err
	}
	heightCount, windowPostings := w.Summary.CountHeights(), w.windowPostings+uint64(len(w.groups))*windowPostingsPerGroup
	if postingCount <= windowPostings && heightCount <= maxWindowHeights {
		w.measureWindow(heightCount)
		if err := w.decodeWindow(0); err != nil {
			return err
		}
		return w.encoder.addRecord(records[0].owner, w.postings)
	}
	if err := w.declareCounts(); err != nil {
		return err
	}
	if err := w.encoder.beginRecord(records[0].owner); err != nil {
		return err
	}
	return w.mergeWindows(windowPostings, heightCount/(postingCount/windowPostings+1))
}

// collectGroups sets w.groups, and returns their number of postings.
func (w *mergeWorker) collectGroups(records []owned[inputRecord]) (postingCount uint64, err error) {
	w.groups = w.groups[:0]
	for i := range records {
		input, firstGroup := &w.readers[records[i].value.inputIndex], len(w.groups)
		w.groups = w.format.appendGroups(w.groups, input, records[i].value.offset)
		for _, group := range w.groups[firstGroup:] {
			postingCount += group.Count
			w.tally.addPostings(&input.Reader, group.Count)
		}
		if input.Err != nil {
			return 0, input.Err
		}
	}
	return postingCount, nil
}

// declareCounts passes the count of each output key to the encoder.
func (w *mergeWorker) declareCounts() error {
	counts := make(map[uint32]uint64)
	for i := range w.groups {
		group := &w.groups[i]
		tagsStart, step := group.LocateTags(), uint64(1)
		if group.TagWidth == 0 {
			step = group.Count
		}
		for index := uint64(0); index < group.Count; index += step {
			counts[group.readOutputKeyID(tagsStart, index)] += step
		}
		if group.input.TrackBits(tagsStart, group.Count*group.TagWidth); group.input.Err != nil {
			return group.input.Err
		}
	}
	for _, keyID := range slices.Sorted(maps.Keys(counts)) {
		w.encoder.addCount(uint64(keyID), counts[keyID])
	}
	return nil
}

// mergeWindows encodes the record's postings in windows of one height or of at most 2 × windowPostings postings. length
// is an estimate of the number of heights that have windowPostings.
func (w *mergeWorker) mergeWindows(windowPostings, length uint64) error {
	for from, heightCount := uint64(0), w.Summary.CountHeights(); from < heightCount; {
		length = min(max(length, 1), heightCount-from)
		postingCount := w.measureWindow(from + length)
		if postingCount > 2*windowPostings && length > 1 || postingCount > 0 && length > maxWindowHeights {
			length /= 2
			continue
		}
		if length == 1 && postingCount > maxHeightPostings {
			return w.newInputError("a record has more postings at one height than a block allows")
		}
		if err := w.decodeWindow(from); err != nil {
			return err
		}
		w.encoder.appendPostings(w.encoder.sortByKey(w.postings, w.encoder.keyWidth), from)
		if from += length; postingCount < windowPostings/2 {
			length *= 2
		}
	}
	return nil
}

// measureWindow ends the current window before a height offset, and returns its number of postings.
func (w *mergeWorker) measureWindow(end uint64) (postingCount uint64) {
	for i := range w.groups {
		group := &w.groups[i]
		group.endIndex = group.countBelow(end)
		postingCount += group.endIndex - group.decodedCount
	}
	return postingCount
}

// decodeWindow sets w.postings to those of the current window, with height offsets from its start at from. The postings
// of one key are in order of height.
func (w *mergeWorker) decodeWindow(from uint64) error {
	w.postings = w.postings[:0]
	for i := range w.groups {
		group := &w.groups[i]
		if group.endIndex > group.decodedCount {
			w.postings = group.appendPostings(w.postings, from)
		}
		if group.input.Err != nil {
			return group.input.Err
		}
	}
	return nil
}

// CountBelow returns the number of the group's postings below a height offset of the output. It is at least
// g.decodedCount even in a malformed list, so no posting is decoded twice.
func (g *inputGroup) countBelow(end uint64) uint64 {
	switch input := g.input; {
	case end <= input.heightShift:
		return 0
	case end >= input.heightShift+input.HeightCount:
		return g.Count
	default:
		heights := segment.LayOutList(g.LocateHeights(), g.Count, input.HeightCount)
		return max(input.CountBelow(&heights, end-input.heightShift), g.decodedCount)
	}
}

// appendPostings decodes the postings of the current window, which starts at the height offset from.
func (g *inputGroup) appendPostings(postings []keyedValue, from uint64) []keyedValue {
	reader, shift, tagsStart := &g.input.Reader, g.input.heightShift, g.LocateTags()
	reader.TrackBits(tagsStart+g.decodedCount*g.TagWidth, (g.endIndex-g.decodedCount)*g.TagWidth)
	cursor := segment.ListCursor{PostingList: segment.LayOutList(g.LocateHeights(), g.Count, reader.HeightCount)}
	for cursor.Seek(reader, max(from, shift)-shift, g.decodedCount); cursor.Index < g.endIndex && reader.Err == nil; {
		keyID := g.readOutputKeyID(tagsStart, cursor.Index)
		offset := cursor.ReadValue(reader) + shift
		if offset < from {
			reader.Fail("a list is not sorted")
		}
		postings = append(postings, newKeyedValue(keyID, uint32(offset-from)))
	}
	g.decodedCount = g.endIndex
	return postings
}

// readOutputKeyID does not track the tag.
func (g *inputGroup) readOutputKeyID(tagsStart, index uint64) uint32 {
	keyID := g.ReadKeyID(g.input.Data, tagsStart, index)
	if keyID >= uint64(len(g.input.outputKeyIDs)) {
		g.input.Fail("a posting's key id is out of range")
		return 0
	}
	return g.input.outputKeyIDs[keyID]
}
