package index

import "math"

// heightSource supplies the height offsets of the lists of a record.
type heightSource interface {
	// readHeights sets stream.heights to at least one and at most stream.unreadCount further heights of its list.
	readHeights(stream *listStream)
}

// listStream is the state of one list of the group that is being encoded.
type listStream struct {
	heights []uint64
	// unreadCount is the number of the list's postings after heights.
	unreadCount uint64
	// nextPart starts at listSummary.firstPart. It and the fields below belong to the heightSource.
	nextPart int
	// partCount is the number of postings that cursor has left.
	partCount uint64
	reader    *segmentReader
	cursor    groupCursor
	buffer    [64]uint64
}

// groupEncoder merges the lists of a group, and writes their tags and heights.
type groupEncoder struct {
	source  heightSource
	streams [maxGroupLength]listStream
	// tournament is a binary tree in heap order whose leaves are the next posting of each list, as its height and tag.
	// Each other node is the minimum of its children.
	tournament [2 * maxGroupLength]uint64
	leafCount  uint64
	// unwrittenCounts has for each list the number of postings whose tags are not written yet.
	unwrittenCounts [maxGroupLength]uint64
	heights         listEncoder
}

func (e *groupEncoder) writeGroup(buffer bitBuffer, group *groupLayout, heightCount uint64, source heightSource) {
	e.source, e.heights = source, listEncoder{postingList: layOutList(group.locateHeights(), group.count, heightCount)}
	for tag, list := range group.lists {
		e.streams[tag].unreadCount, e.streams[tag].nextPart, e.unwrittenCounts[tag] = list.count, list.firstPart, list.count
	}
	if group.length == 1 {
		e.writeOnlyList(buffer)
		return
	}
	e.startTournament(group.length)
	for index := uint64(0); index < group.count; index += chunkLength {
		if index%rowInterval == 0 && index > 0 {
			row, width := group.locateRow(index), group.getRowFieldWidth()
			for tag := range group.length {
				buffer.put(row+tag*width, e.unwrittenCounts[tag])
			}
		}
		e.writeChunk(buffer, group.locateChunk(index/chunkLength), min(group.count-index, chunkLength))
	}
}

func (e *groupEncoder) writeOnlyList(buffer bitBuffer) {
	for stream := &e.streams[0]; e.refillStream(stream); stream.heights = nil {
		for _, height := range stream.heights {
			e.heights.appendValue(buffer, height)
		}
	}
}

// refillStream replaces the exhausted stream.heights, and returns false at the end of the list.
func (e *groupEncoder) refillStream(stream *listStream) bool {
	if stream.unreadCount == 0 {
		return false
	}
	e.source.readHeights(stream)
	stream.unreadCount -= uint64(len(stream.heights))
	return true
}

// readPosting returns the next leaf of a list, which is the largest integer after its last posting.
func (e *groupEncoder) readPosting(tag uint64) uint64 {
	stream := &e.streams[tag]
	if len(stream.heights) == 0 && !e.refillStream(stream) {
		return math.MaxUint64
	}
	height := stream.heights[0]
	stream.heights = stream.heights[1:]
	return height<<tagWidth | tag
}

func (e *groupEncoder) startTournament(listCount uint64) {
	e.leafCount = 1 << countBits(listCount-1)
	for tag := range e.leafCount {
		e.tournament[e.leafCount+tag] = e.readPosting(tag)
	}
	for node := e.leafCount - 1; node > 0; node-- {
		e.tournament[node] = min(e.tournament[2*node], e.tournament[2*node+1])
	}
}

// writeChunk writes the next length postings, with their tags at a bit position.
func (e *groupEncoder) writeChunk(buffer bitBuffer, position, length uint64) {
	var planes [tagWidth]uint64
	for i := range length {
		winner := e.tournament[1]
		tag, bit := winner%maxGroupLength, uint64(1)<<(i%64)
		e.heights.appendValue(buffer, winner>>tagWidth)
		planes[0] |= -(tag & 1) & bit
		planes[1] |= -(tag >> 1 & 1) & bit
		planes[2] |= -(tag >> 2 & 1) & bit
		planes[3] |= -(tag >> 3) & bit
		e.unwrittenCounts[tag]--
		e.replaceLeaf(tag, e.readPosting(tag))
	}
	for i, plane := range planes {
		buffer.put(position+uint64(i)*length, plane)
	}
}

func (e *groupEncoder) replaceLeaf(tag, posting uint64) {
	const nodeCount = uint64(len(e.tournament))
	for node := e.leafCount + tag; node > 1; node /= 2 {
		e.tournament[node%nodeCount] = posting
		posting = min(posting, e.tournament[(node^1)%nodeCount])
	}
	e.tournament[1] = posting
}
