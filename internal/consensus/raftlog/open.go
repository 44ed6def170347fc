package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// lostSequenceGap exceeds the number of lost records, so that none hides a later one if it becomes readable again.
const lostSequenceGap = 1 << 40

// suffixSequenceGap replaces lostSequenceGap if the earlier records have a Suffix, so that a later Open finds it again.
const suffixSequenceGap = 2 * lostSequenceGap

// Config locates a log.
type Config struct {
	FS vfs.FS
	// Directory is created by the first write.
	Directory string
	// SegmentBytes is the size at which a new segment file starts.
	SegmentBytes int
	// IsReplaceable reports whether the other replicas can replace the log. Unless it does, a read error fails Open. It may be nil.
	IsReplaceable func() bool
	Logger        *slog.Logger
}

// Open reads a log without writing anything. An unreadable last record or a missing last segment sets TailUncertain. A log that
// has lost other records is returned without entries and not Complete, like that of an empty disk, but may have a Suffix.
func Open(config Config) (*Log, *Writer, error) {
	names, err := config.FS.List(config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("list the Raft log: %w", err)
	}
	slices.Sort(names)
	writer := &Writer{config: config}
	var replayed replay
	for _, name := range names {
		var file segment
		if _, err := fmt.Sscanf(name, headNameFormat, &file.number); err == nil {
			writer.headNumbers = append(writer.headNumbers, file.number)
			continue
		}
		if _, err := fmt.Sscanf(name, segmentNameFormat, &file.number); err != nil {
			continue
		}
		if err := writer.replaySegment(&replayed, file); err != nil {
			return nil, nil, err
		}
	}
	if writer.isLastSegmentMissing() { // Its number stays unused, so a later Open sees the gap until a new record follows.
		writer.segments, replayed.isTailUncertain = append(writer.segments, segment{number: slices.Max(writer.headNumbers), isUnreadable: true}), true
	}
	log, isIntact := replayed.buildLog()
	for index := range writer.segments {
		writer.segments[index].mayHoldSuffix = log.suffix != nil && !writer.segments[index].isUnreadable
	}
	if isIntact {
		writer.unconfirmed = replayed.last
	} else {
		config.Logger.Error("the Raft log is corrupt and will be copied from a peer", "directory", config.Directory)
	}
	return log, writer, nil
}

// replaySegment adds the records of file to replayed, and file to the segments of w.
func (w *Writer) replaySegment(replayed *replay, file segment) error {
	records, err := readSegment(w.config.FS, w.getPath(file))
	if errors.Is(err, errNoFrame) {
		if err = nil; w.mayHaveAcknowledged(file) { // The names of the head files precede those of the segments.
			err = errTailUncertain
		}
	}
	if file.isUnreadable = failstop.IsUnreadable(w.config.FS, err); file.isUnreadable {
		if w.config.IsReplaceable == nil || !w.config.IsReplaceable() {
			return failstop.DescribeIrreplaceable(w.config.Directory, err)
		}
		w.config.Logger.Error("a Raft log segment is unreadable", "error", err)
		err = errTailLost
	}
	if err != nil && !errors.Is(err, errTailLost) && !errors.Is(err, errTailUncertain) {
		return fmt.Errorf("read %s: %w", w.getPath(file), err)
	}
	if count := len(w.segments); count > 0 && file.number != w.segments[count-1].number+1 {
		replayed.isTailUncertain = true
	}
	for _, record := range records {
		file.maxIndex = max(file.maxIndex, record.GetLastIndex())
		replayed.addRecord(record)
	}
	replayed.isTailLost = replayed.isTailLost || errors.Is(err, errTailLost)
	replayed.isTailUncertain = replayed.isTailUncertain || err != nil
	w.segments = append(w.segments, file)
	return nil
}

func readSegment(fileSystem vfs.FS, path string) ([]*pb.Record, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	return decodeSegment(data)
}

// replay accumulates records.
type replay struct {
	last *pb.Record
	// entries is the known suffix of the log, which ends at last.LastIndex.
	entries    []*pb.Entry
	membership *pb.MembershipSnapshot
	// isTailUncertain reports an unreadable record after last, and isTailLost more than a torn write explains.
	isTailUncertain, isTailLost bool
	// suffix precedes the last suffixSequenceGap. It is nil if a record after that gap is, or may have been, Complete.
	suffix *Suffix
}

func (r *replay) addRecord(record *pb.Record) {
	if record.GetSequence() == r.last.GetSequence() {
		return // The record was written again after a failure or a restart.
	}
	// A lower sequence was written while the previous records were missing, and counts as a gap too.
	switch gap := record.GetSequence() - r.last.GetSequence() - 1; {
	case record.GetComplete() || r.isTailLost || gap != 0 && gap != suffixSequenceGap:
		r.suffix = nil
	case gap == suffixSequenceGap:
		r.suffix = r.buildSuffix()
	case r.suffix != nil && r.isTailUncertain:
		r.suffix.tailUncertain = true
	}
	// The subtraction wraps if the record starts above the known suffix, which then is useless as well.
	replacedCount := r.last.GetLastIndex() - (record.GetLastIndex() - uint64(len(record.GetEntries())))
	if record.GetSequence() != r.last.GetSequence()+1 || replacedCount > uint64(len(r.entries)) {
		replacedCount = uint64(len(r.entries)) // A missing record may have replaced any earlier entry.
	}
	r.entries = append(r.entries[:uint64(len(r.entries))-replacedCount], record.GetEntries()...)
	r.membership = cmp.Or(record.GetMembership(), r.membership)
	r.last, r.isTailUncertain, r.isTailLost = record, false, false
}

func (r *replay) buildLog() (log *Log, isIntact bool) {
	log = NewLog()
	log.sequence, log.Term, log.Vote = r.last.GetSequence(), r.last.GetTerm(), r.last.GetVote()
	base := EntryIDFromProto(r.last.GetBase())
	retainedCount := r.last.GetLastIndex() - base.Index
	if r.isTailLost || retainedCount > uint64(len(r.entries)) {
		gap := uint64(lostSequenceGap)
		if log.suffix = r.buildSuffix(); log.suffix != nil {
			gap = suffixSequenceGap
		}
		log.sequence += gap
		log.TailUncertain = log.suffix == nil || log.suffix.tailUncertain
		return log, false
	}
	if log.suffix = r.suffix; log.suffix != nil && r.isTailUncertain {
		log.suffix.tailUncertain = true
	}
	log.Reset(base)
	log.Append(EntriesFromProto(base.Index+1, r.entries[uint64(len(r.entries))-retainedCount:]))
	log.recordedIndex = r.last.GetLastIndex()
	log.Complete, log.CommitIndex = r.last.GetComplete(), r.last.GetCommitIndex()
	log.TailUncertain, log.Epoch = r.isTailUncertain || r.last.GetTailUncertain(), r.last.GetEpoch()
	if index := r.membership.GetAppliedIndex(); index >= base.Index && index <= log.CommitIndex {
		log.membership = r.membership
	}
	return log, true
}

// buildSuffix returns the known entries if they end a Complete log, or nil.
func (r *replay) buildSuffix() *Suffix {
	if r.isTailLost || !r.last.GetComplete() {
		return nil
	}
	last := EntryID{Index: r.last.GetLastIndex(), Term: r.last.GetTerm()}
	entries := EntriesFromProto(last.Index+1-uint64(len(r.entries)), r.entries)
	if len(entries) > 0 {
		last = IdentifyEntry(entries[len(entries)-1])
	}
	return &Suffix{r.last.GetEpoch(), last, r.last.GetCommitIndex(), entries, r.isTailUncertain || r.last.GetTailUncertain()}
}
