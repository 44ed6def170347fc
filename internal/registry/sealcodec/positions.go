package sealcodec

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// Positions is a claim's member positions as the log and the state hold them. It is either a claim.Positions, which never begins with a
// zero, or this shorter form:
//
//	positions: 0, count (varint), runs of up to runLength positions
//	run:       first height less that of the previous run (varint), size of the rest (varint), slope, the order of each stream, codes
//
// Each position has three Rice codes. The first is its height less the previous one. In the previous position's block, the others are
// the increases of the transaction index, and of the log index. In a new block, they are the transaction index, and the zigzag difference of the log index from
// the transaction index × slope / slopeUnit. The first position of a run is in a new block.
type Positions []byte

// Each stream has its own order in a run.
const (
	heightStream = iota
	txStream
	logStream
	// These two take the place of txStream and logStream within a block.
	txIncreaseStream
	logIncreaseStream
	streamCount
)

const (
	runLength            = 128
	orderBits, slopeBits = 5, 7
	slopeUnit            = 8
)

func predictLogIndex(txIndex uint32, slope uint64) int64 {
	return int64(uint64(txIndex) * slope / slopeUnit)
}

// CompressPositions returns the shorter form of plain.
func CompressPositions(plain claim.Positions) Positions {
	count := plain.GetCount()
	if count == 0 {
		return Positions(plain)
	}
	compressed := binary.AppendUvarint(append(make([]byte, 0, len(plain)), 0), uint64(count))
	var previous ledger.Position
	var runHeight uint64
	writer, run, visitedCount := bitWriter{encoded: make([]byte, 0, 8*runLength)}, make([]ledger.Position, 0, runLength), 0
	for next := range plain.VisitFrom(0) {
		if next.Height > ledger.MaxHeight || next.Height < previous.Height || next.Height == previous.Height && (next.TxIndex < previous.TxIndex || next.LogIndex < previous.LogIndex) {
			break
		}
		if previous, run, visitedCount = next, append(run, next), visitedCount+1; len(run) == runLength || visitedCount == count {
			writeRun(&writer, run)
			compressed = protowire.AppendBytes(binary.AppendUvarint(compressed, run[0].Height-runHeight), writer.finishBytes())
			runHeight, run = run[0].Height, run[:0]
		}
	}
	if visitedCount < count || len(compressed) >= len(plain) {
		return Positions(plain)
	}
	return compressed
}

func writeRun(writer *bitWriter, run []ledger.Position) {
	var txSum, logSum uint64
	for _, next := range run {
		txSum, logSum = txSum+uint64(next.TxIndex), logSum+uint64(next.LogIndex)
	}
	slope := min((logSum*slopeUnit+txSum/2)/max(txSum, 1), 1<<slopeBits-1)
	var values [runLength][3]uint64
	var bitCounts, valueCounts [streamCount]uint
	previous := run[0]
	for i, next := range run {
		stream := txStream
		values[i] = [3]uint64{next.Height - previous.Height, uint64(next.TxIndex), protowire.EncodeZigZag(int64(next.LogIndex) - predictLogIndex(next.TxIndex, slope))}
		if i > 0 && next.Height == previous.Height {
			stream, values[i][1], values[i][2] = txIncreaseStream, uint64(next.TxIndex-previous.TxIndex), uint64(next.LogIndex-previous.LogIndex)
		}
		bitCounts[heightStream] += uint(bits.Len64(values[i][0]))
		bitCounts[stream] += uint(bits.Len64(values[i][1]))
		bitCounts[stream+1] += uint(bits.Len64(values[i][2]))
		valueCounts[stream]++
		previous = next
	}
	valueCounts[heightStream], valueCounts[logStream], valueCounts[logIncreaseStream] = uint(len(run)-1), valueCounts[txStream], valueCounts[txIncreaseStream]
	writer.writeBits(slope, slopeBits)
	var orders [streamCount]uint
	for stream := range orders {
		// Unlike the mean, the mean bit count is not dominated by a few large values.
		orders[stream] = min(bitCounts[stream]/max(valueCounts[stream], 1), 1<<orderBits-1)
		writer.writeBits(uint64(orders[stream]), orderBits)
	}
	for i := range run {
		stream := txStream
		if i > 0 && values[i][0] == 0 {
			stream = txIncreaseStream
		}
		writer.writeRice(values[i][0], orders[heightStream])
		writer.writeRice(values[i][1], orders[stream])
		writer.writeRice(values[i][2], orders[stream+1])
	}
}

func (p Positions) isCompressed() bool { return len(p) > 0 && p[0] == 0 }

// GetCount returns the number of the positions.
func (p Positions) GetCount() int {
	if !p.isCompressed() {
		return claim.Positions(p).GetCount()
	}
	count, _ := binary.Uvarint(p[1:])
	return int(min(count, claim.MaxMembers))
}

// VisitFrom yields the positions at height and above, in ascending order. It decodes at most one run that precedes them, and does not validate p.
func (p Positions) VisitFrom(height uint64) iter.Seq[ledger.Position] {
	if !p.isCompressed() {
		return claim.Positions(p).VisitFrom(height)
	}
	return func(yield func(ledger.Position) bool) {
		reader := byteReader{unread: p[1:]}
		reader.readVarint()
		runHeight := reader.readVarint()
		for count := p.GetCount(); count > 0 && !reader.isTruncated; count -= runLength {
			codes := bitReader{encoded: reader.readBytes(reader.readVarint())}
			nextRunHeight := runHeight + reader.readVarint()
			if (count <= runLength || nextRunHeight >= height) && !visitRun(&codes, runHeight, min(count, runLength), height, yield) {
				return
			}
			runHeight = nextRunHeight
		}
	}
}

func visitRun(codes *bitReader, runHeight uint64, count int, minHeight uint64, yield func(ledger.Position) bool) (proceeds bool) {
	slope := codes.readBits(slopeBits)
	var orders [streamCount]uint
	for stream := range orders {
		orders[stream] = uint(codes.readBits(orderBits))
	}
	current := ledger.Position{Height: runHeight}
	for i := range count {
		if increase := codes.readRice(orders[heightStream]); i > 0 && increase == 0 {
			current.TxIndex += uint32(codes.readRice(orders[txIncreaseStream]))
			current.LogIndex += uint32(codes.readRice(orders[logIncreaseStream]))
		} else {
			current.Height, current.TxIndex = current.Height+increase, uint32(codes.readRice(orders[txStream]))
			current.LogIndex = uint32(predictLogIndex(current.TxIndex, slope) + protowire.DecodeZigZag(codes.readRice(orders[logStream])))
		}
		if current.Height >= minHeight && !yield(current) {
			return false
		}
	}
	return true
}

// Contains reports whether position is a member's.
func (p Positions) Contains(position ledger.Position) bool {
	for next := range p.VisitFrom(position.Height) {
		if order := next.Compare(position); order >= 0 {
			return order == 0
		}
	}
	return false
}

// Decompress is the inverse of CompressPositions.
func (p Positions) Decompress() claim.Positions {
	if !p.isCompressed() {
		return claim.Positions(p)
	}
	positions := make([]ledger.Position, 0, p.GetCount())
	for next := range p.VisitFrom(0) {
		positions = append(positions, next)
	}
	return claim.EncodePositions(positions)
}
