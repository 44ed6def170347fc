package claim

import (
	"bytes"
	"encoding/binary"
	"iter"
	"sort"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// runLength is the number of positions between restart points.
	runLength     = 64
	runOffsetSize = 4
	// minPositionSize is one byte for each of the three varints.
	minPositionSize = 3
)

// Positions is the ascending positions of a claim's members: their count, the offset of each run after the
// first, and the runs. Heights are delta-coded within a run, so Find decodes only one run. It is empty for a
// claim without members.
type Positions []byte

// EncodePositions encodes positions, which must be ascending.
func EncodePositions(positions []ledger.Position) Positions {
	if len(positions) == 0 {
		return nil
	}
	encoded := binary.AppendUvarint(make([]byte, 0, 8+5*len(positions)), uint64(len(positions)))
	offsetsStart := len(encoded)
	encoded = append(encoded, make([]byte, (len(positions)-1)/runLength*runOffsetSize)...)
	runsStart := len(encoded)
	var height uint64
	for i, position := range positions {
		if i > 0 && i%runLength == 0 {
			binary.BigEndian.PutUint32(encoded[offsetsStart+(i/runLength-1)*runOffsetSize:], uint32(len(encoded)-runsStart))
			height = 0
		}
		encoded = binary.AppendUvarint(encoded, position.Height-height)
		encoded = binary.AppendUvarint(encoded, uint64(position.TxIndex))
		encoded = binary.AppendUvarint(encoded, uint64(position.LogIndex))
		height = position.Height
	}
	return encoded
}

// Decode is the inverse of EncodePositions for at most MaxMembers positions, and accepts no other encoding.
func (p Positions) Decode() ([]ledger.Position, error) {
	table := p.parseTable()
	positions := make([]ledger.Position, table.count)
	reader, ascending := table.openRun(0), true
	for i := range positions {
		var height uint64
		if i%runLength != 0 {
			height = positions[i-1].Height
		}
		positions[i] = reader.readPosition(height)
		ascending = ascending && (i == 0 || positions[i-1].Compare(positions[i]) < 0)
	}
	if !ascending || !bytes.Equal(EncodePositions(positions), p) {
		return nil, apierror.New(apierror.InvalidArgument, "positions is not a canonical encoding of at most %d ascending positions", MaxMembers)
	}
	return positions, nil
}

// GetCount returns the number of positions, or 0 if it is impossible for the size of p.
func (p Positions) GetCount() int { return p.parseTable().count }

// VisitFrom yields the positions at height and above, in ascending order. It does not validate p.
func (p Positions) VisitFrom(height uint64) iter.Seq[ledger.Position] {
	return func(yield func(ledger.Position) bool) {
		table := p.parseTable()
		run := table.findRun(func(first ledger.Position) bool { return first.Height >= height })
		reader := table.openRun(run)
		var current ledger.Position
		for index := run * runLength; index < table.count; index++ {
			if index%runLength == 0 {
				current.Height = 0
			}
			if current = reader.readPosition(current.Height); reader.failed || current.Height >= height && !yield(current) {
				return
			}
		}
	}
}

// Contains reports whether position is a member's.
func (p Positions) Contains(position ledger.Position) bool {
	_, found := p.Find(position)
	return found
}

// CheckAbsence returns EventIsMember if position is a member's.
func (p Positions) CheckAbsence(position ledger.Position) error {
	if index, found := p.Find(position); found {
		return newMembershipError(position, index)
	}
	return nil
}

// Find returns the index of the member at position, and whether there is one. It does not validate p.
func (p Positions) Find(position ledger.Position) (int, bool) {
	table := p.parseTable()
	run := table.findRun(func(first ledger.Position) bool { return first.Compare(position) > 0 })
	reader := table.openRun(run)
	var current ledger.Position
	for index := run * runLength; index < min(table.count, (run+1)*runLength); index++ {
		current = reader.readPosition(current.Height)
		if order := current.Compare(position); order >= 0 {
			return index, order == 0 && !reader.failed
		}
	}
	return 0, false
}

type positionTable struct {
	count   int
	offsets []byte
	runs    []byte
}

// parseTable splits p into its parts. The table is empty if the count is impossible for the size of p.
func (p Positions) parseTable() positionTable {
	reader := varintReader{rest: p}
	count := reader.readUnsigned()
	if count == 0 || count > uint64(min(MaxMembers, len(reader.rest)/minPositionSize)) {
		return positionTable{}
	}
	offsetsSize := (count - 1) / runLength * runOffsetSize
	return positionTable{count: int(count), offsets: reader.rest[:offsetsSize], runs: reader.rest[offsetsSize:]}
}

// findRun returns the run before the first one whose first position satisfies isTooLate, or else the last run.
func (t *positionTable) findRun(isTooLate func(first ledger.Position) bool) int {
	return sort.Search(len(t.offsets)/runOffsetSize, func(run int) bool {
		next := t.openRun(run + 1)
		return isTooLate(next.readPosition(0))
	})
}

func (t *positionTable) openRun(run int) varintReader {
	var offset uint32
	if run > 0 {
		offset = binary.BigEndian.Uint32(t.offsets[(run-1)*runOffsetSize:])
	}
	return varintReader{rest: t.runs[min(offset, uint32(len(t.runs))):]}
}

func (r *varintReader) readPosition(previousHeight uint64) ledger.Position {
	return ledger.Position{
		Height:   previousHeight + r.readUnsigned(),
		TxIndex:  uint32(r.readUnsigned()),
		LogIndex: uint32(r.readUnsigned()),
	}
}
