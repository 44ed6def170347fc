package registrytest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// This file edits a snapshot, and so repeats the formats of packages keyspace, snapshotstream and registry.
const (
	snapshotHeaderSize = 12
	frameHeaderSize    = 8
	frameBytes         = 1 << 20

	// These are indexes of counters.
	commitIndexCounter, claimCounter, startedCounter, queuedCounter, settledCounter = 0, 2, 8, 9, 10
)

// GrowSeries appends count final, empty claims of one height each to series 1, whose claims must be final and reach the
// latest checkpoint. No claim may be open. It writes the keys of those claims directly, because applying them would
// verify count checkpoints. They share one new checkpoint, whose blocks are 1 s apart and are not in
// Chain: afterwards, seal claims with BuildSealEntries. It writes no status counts, so ListClaims can skip these claims.
func (r *Registry) GrowSeries(count uint64) {
	view := r.View()
	header, pairs := r.readSnapshot()
	var settings registrypb.Settings
	var series registrypb.Series
	require.NoError(r.t, proto.Unmarshal(pairs["S"], &settings))
	require.NoError(r.t, proto.Unmarshal(pairs[string(makeKey('T', 1))], &series))
	run, checkpoint := series.GetRuns()[len(series.GetRuns())-1], settings.GetCheckpoint()
	require.Zero(r.t, view.GetRegistry().GetOpenClaimCount())
	require.Equal(r.t, checkpoint.GetHeight()+1, run.GetFinalEndHeight())
	history := seriesHistory{
		count: count, series: &series, previous: proto.CloneOf(checkpoint), timestamp: r.Chain.Header(checkpoint.GetHeight()).Timestamp,
		claimCount: uint64(view.LastSequence()), commitIndex: uint64(view.CommitIndex()), clockMs: uint64(view.ClockMs()),
	}

	checkpoint.Height += count
	run.FinalEndHeight, run.EndHeight = checkpoint.GetHeight()+1, checkpoint.GetHeight()+1
	pairs["S"], pairs[string(makeKey('T', 1))] = encodeMessage(&settings), encodeMessage(&series)
	pairs[string(makeKey('k', checkpoint.GetAttestorEpoch(), checkpoint.GetHeight()))] = encodeMessage(&bcrv1.SignedCheckpoint{Checkpoint: checkpoint})
	binary.BigEndian.PutUint64(pairs["A"], history.getFinalIndex(count))
	binary.BigEndian.PutUint64(pairs["C"][8*commitIndexCounter:], history.getFinalIndex(count))
	for _, counter := range []int{claimCounter, startedCounter, queuedCounter, settledCounter} {
		binary.BigEndian.PutUint64(pairs["C"][8*counter:], history.claimCount+count)
	}

	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		merger := &snapshotMerger{writer: writer, pairs: pairs, keys: slices.Sorted(maps.Keys(pairs))}
		history.writeTables(merger.addPair)
		merger.finishMerge()
	}()
	require.NoError(r.t, r.Store.RestoreSnapshot(io.MultiReader(bytes.NewReader(header), reader)))
}

func (r *Registry) readSnapshot() (header []byte, pairs map[string][]byte) {
	var snapshot bytes.Buffer
	require.NoError(r.t, r.Store.WriteSnapshot(&snapshot))
	header, pairs = snapshot.Next(snapshotHeaderSize), make(map[string][]byte)
	for snapshot.Len() > 0 {
		for payload := snapshot.Next(int(binary.BigEndian.Uint32(snapshot.Next(frameHeaderSize)))); len(payload) > 0; {
			key, keySize := protowire.ConsumeBytes(payload)
			value, valueSize := protowire.ConsumeBytes(payload[keySize:])
			pairs[string(key)], payload = value, payload[keySize+valueSize:]
		}
	}
	return header, pairs
}

// seriesHistory generates the claims numbered 1 through count after the given state. Each takes two log entries.
type seriesHistory struct {
	count, timestamp                 uint64
	series                           *registrypb.Series
	previous                         *bcrv1.Checkpoint
	claimCount, commitIndex, clockMs uint64
}

func (h *seriesHistory) getFinalIndex(number uint64) uint64 { return h.commitIndex + 2*number }

// deriveID returns pseudorandom ids that ascend with number.
func (h *seriesHistory) deriveID(number uint64) []byte {
	id := sha256.Sum256(makeKey(0, h.claimCount+number))
	binary.BigEndian.PutUint64(id[:], math.MaxUint64/h.count*number)
	return id[:]
}

// writeTables calls add for each pair in key order.
func (h *seriesHistory) writeTables(add func(key, value []byte)) {
	for _, writePair := range []func(number, sequence uint64){
		func(number, sequence uint64) {
			height := h.previous.GetHeight() + number
			add(makeKey('c', sequence), encodeMessage(&registrypb.Claim{
				Id: h.deriveID(number), Account: Borrower[:], RegistryEpoch: 1, Salt: makeKey(0, 0, 0, 0, number)[1:],
				FromHeight: height, ThroughHeight: height, ThroughTimestamp: h.timestamp + number,
				Bond: h.series.GetBond(), WindowMs: h.series.GetWindowMs(), FilterId: h.series.GetFilterId(), SeriesId: 1,
				AttestorEpoch: h.previous.GetAttestorEpoch(), CheckpointHeight: h.previous.GetHeight() + h.count,
				SealIndex: h.getFinalIndex(number) - 1, SealClockMs: h.clockMs,
			}))
		},
		func(number, sequence uint64) {
			add(makeKey('f', h.getFinalIndex(number), 0), encodeMessage(&registrypb.FeedRecord{ClockMs: h.clockMs, SettledSequences: []uint64{sequence}}))
		},
		func(number, sequence uint64) {
			add(makeKey('n', 1, h.previous.GetHeight()+number), binary.AppendUvarint(nil, sequence))
		},
		func(number, sequence uint64) {
			add(makeKey('s', sequence), encodeMessage(&registrypb.Settlement{
				Status: bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, CommitIndex: h.getFinalIndex(number), ClockMs: h.clockMs, DeadlineClockMs: h.clockMs,
			}))
		},
		func(_, sequence uint64) { add(makeKey('t', sequence), binary.BigEndian.AppendUint64(nil, h.clockMs)) },
	} {
		for number := uint64(1); number <= h.count; number++ {
			writePair(number, h.claimCount+number)
		}
	}
}

// snapshotMerger writes the frames of a snapshot that has both pairs and the ascending arguments of addPair.
type snapshotMerger struct {
	writer *io.PipeWriter
	pairs  map[string][]byte
	// keys lists the unwritten keys of pairs in ascending order.
	keys     []string
	payload  []byte
	checksum uint32
}

func (m *snapshotMerger) addPair(key, value []byte) {
	for ; len(m.keys) > 0 && m.keys[0] < string(key); m.keys = m.keys[1:] {
		m.writePair([]byte(m.keys[0]), m.pairs[m.keys[0]])
	}
	m.writePair(key, value)
}

func (m *snapshotMerger) writePair(key, value []byte) {
	if len(m.payload) >= frameBytes {
		m.writeFrame()
	}
	m.payload = protowire.AppendBytes(protowire.AppendBytes(m.payload, key), value)
}

func (m *snapshotMerger) writeFrame() {
	m.checksum = crc32.Update(m.checksum, crc32.MakeTable(crc32.Castagnoli), m.payload)
	// A write fails only after the reader has failed, which reports its error.
	_ = binary.Write(m.writer, binary.BigEndian, []uint32{uint32(len(m.payload)), m.checksum})
	_, _ = m.writer.Write(m.payload)
	m.payload = m.payload[:0]
}

func (m *snapshotMerger) finishMerge() {
	for _, key := range m.keys {
		m.writePair([]byte(key), m.pairs[key])
	}
	m.writeFrame()
	m.writeFrame()
}

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), prefix)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func encodeMessage(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // The messages have no invalid strings.
	return encoded
}
