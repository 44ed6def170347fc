package raftlog

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	m.Run()
}

const firstSegmentPath = "/log/0000000000000001.log"

// content is a comparable copy of a log.
type content struct {
	state State
	base  EntryID
	ids   []EntryID
	data  []string
}

func copyContent(log *Log) content {
	copied := content{state: log.State, base: log.GetBase()}
	for _, entry := range log.GetEntriesAfter(log.GetBase().Index) {
		copied.ids, copied.data = append(copied.ids, IdentifyEntry(entry)), append(copied.data, string(entry.GetData()))
	}
	return copied
}

func newConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: "/log", SegmentBytes: 10_000, Logger: slog.New(slog.DiscardHandler)}
}

func openLog(t require.TestingT, fileSystem vfs.FS) (*Log, *Writer) {
	log, writer, err := Open(newConfig(fileSystem))
	require.NoError(t, err)
	return log, writer
}

func createEntries(firstIndex, term uint64, count, dataBytes int) []*raftpb.Entry {
	entry := &pb.Entry{Term: term, Data: slices.Repeat([]byte{byte(term)}, dataBytes)}
	return EntriesFromProto(firstIndex, slices.Repeat([]*pb.Entry{entry}, count))
}

// writeRecords writes a complete log with one entry in each record.
func writeRecords(t require.TestingT, fileSystem vfs.FS, count, dataBytes int) (*Log, *Writer) {
	log, writer := openLog(t, fileSystem)
	log.State = State{Term: 1, Vote: 2, Complete: true}
	for range count {
		log.Append(createEntries(log.GetLast().Index+1, 1, 1, dataBytes))
		require.NoError(t, writer.Write(log.TakeRecord()))
	}
	return log, writer
}

func changeRandomly(t *rapid.T, log *Log) {
	log.RaiseTerm(log.Term+1, 1)
	log.Complete = true
	index := rapid.Uint64Range(log.GetBase().Index, log.GetLast().Index).Draw(t, "index")
	switch rapid.IntRange(0, 9).Draw(t, "operation") {
	case 9:
		log.Reset(EntryID{Term: log.Term, Index: rapid.Uint64Range(0, 2*index).Draw(t, "base")})
	case 7, 8:
		log.CompactEntries(index, 0)
	case 6:
		log.Append(createEntries(index+1, log.Term, 1, 10))
	default:
		log.Append(createEntries(log.GetLast().Index+1, log.Term, 3, rapid.IntRange(0, 3000).Draw(t, "bytes")))
	}
}

func TestCrashLeavesLastWrittenOrNextRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, isFailing := vfs.NewCrashableMem(), false
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing && operation.Kind != errorfs.OpFileClose && rapid.IntRange(0, 3).Draw(t, "failure") == 3 {
				return syscall.EIO
			}
			return nil
		})
		log, writer := openLog(t, errorfs.Wrap(disk, injector))
		possible := []content{copyContent(log)}
		for range 40 {
			changeRandomly(t, log)
			record := log.TakeRecord()
			possible, isFailing = append(possible, copyContent(log)), true
			err := writer.Write(record)
			for err != nil && rapid.Bool().Draw(t, "retry") {
				err = writer.Write(record)
			}
			if isFailing = false; err == nil {
				if possible = possible[len(possible)-1:]; rapid.Bool().Draw(t, "continue") {
					continue
				}
			}
			if percent := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "surviving percent"); percent < 100 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(log.Term, 0))})
			}
			log, writer = openLog(t, errorfs.Wrap(disk, injector))
			require.Contains(t, possible, copyContent(log))
		}
	})
}

func TestDamagedHeaderIsRepairedExactlyOrDetected(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 4, 10)
	intact, _ := openLog(t, disk)
	data, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(t, err)
	for offset := range headerBytes {
		data[offset] ^= 1
		log, _ := openLog(t, disk)
		require.Equal(t, copyContent(intact), copyContent(log), "offset %d", offset)
		require.False(t, log.TailUncertain, "offset %d", offset)
		data[headerBytes] ^= 2 // The first frame's marker no longer confirms the header.
		log, _ = openLog(t, disk)
		require.False(t, log.Complete, "offset %d", offset)
		data[offset], data[headerBytes] = data[offset]^1, data[headerBytes]^2
	}
}

func TestDamageToAnyByteIsDetectedOrDropsOnlyLastRecord(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 4, 10)
	data, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(t, err)
	lastFrameOffset := len(data) - (len(data)-headerBytes)/4
	for offset := headerBytes; offset < len(data); offset++ {
		data[offset] ^= 1
		log, _ := openLog(t, disk)
		require.Equal(t, offset >= lastFrameOffset, log.Complete, "offset %d", offset)
		if log.Complete {
			require.Equal(t, EntryID{Term: 1, Index: 3}, log.GetLast())
		}
		data[offset] ^= 1
	}
}

func TestDamagedLastRecordMakesTailUncertain(t *testing.T) {
	for name, compactedIndex := range map[string]uint64{"new segment": 0, "reused segment": 25} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			log, writer := writeRecords(t, disk, 30, 1000)
			log.CompactEntries(compactedIndex, 0)
			for range 12 {
				log.Append(createEntries(log.GetLast().Index+1, 1, 1, 1000))
				require.NoError(t, writer.Write(log.TakeRecord()))
			}
			require.Equal(t, compactedIndex > 0, writer.isReused)
			data, err := disk.UnsafeGetFileDataBuffer(writer.getPath(writer.segments[len(writer.segments)-1]))
			require.NoError(t, err)
			requireTail := func(isUncertain bool) {
				reopened, _ := openLog(t, disk)
				require.True(t, reopened.Complete)
				require.Equal(t, isUncertain, reopened.TailUncertain)
			}
			requireTail(false)
			lastFrame := data[headerBytes+writer.frameBytes-len(writer.buffer):][:len(writer.buffer)]
			for offset := range 2 * frameHeaderBytes {
				lastFrame[offset] ^= 1
				requireTail(true)
				lastFrame[offset] ^= 1
			}
			clear(lastFrame)

			for _, isUncertain := range []bool{true, false} { // Later records keep the flag until recovery clears it.
				log, writer = openLog(t, disk)
				require.True(t, log.TailUncertain)
				log.TailUncertain = isUncertain
				require.NoError(t, writer.Write(log.TakeRecord()))
				requireTail(isUncertain)
			}
		})
	}
}

const headFileCount = 1

func TestEmptiedOrMissingLastSegmentMakesTailUncertain(t *testing.T) {
	for name, damageSegment := range map[string]func(disk vfs.FS, path string) error{
		"missing": vfs.FS.Remove,
		"empty": func(disk vfs.FS, path string) error {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			return file.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			_, writer := writeRecords(t, disk, 30, 1000)
			require.NoError(t, damageSegment(disk, writer.getPath(writer.segments[len(writer.segments)-1])))
			_, writer = openLog(t, disk)
			require.NoError(t, writer.appendRecord(writer.unconfirmed)) // A crash interrupts the first write of a run.
			for _, isUncertain := range []bool{true, true, false} {     // Recovery clears the flag during the second run.
				log, writer := openLog(t, disk)
				require.True(t, log.Complete)
				require.Equal(t, isUncertain, log.TailUncertain)
				log.TailUncertain = log.Term < 10
				log.RaiseTerm(log.Term+10, 1)
				require.NoError(t, writer.Write(log.TakeRecord()))
			}
		})
	}
}

func TestLastSegmentThatReturnsHidesNoLaterRecord(t *testing.T) {
	disk := vfs.NewMem()
	_, writer := writeRecords(t, disk, 30, 1000)
	path := writer.getPath(writer.segments[len(writer.segments)-1])
	require.NoError(t, disk.Rename(path, "/moved"))
	log, writer := openLog(t, disk)
	log.Term = 2
	log.Append(createEntries(log.GetLast().Index+1, 2, 1, 1000))
	require.NoError(t, writer.Write(log.TakeRecord()))
	require.NoError(t, disk.Rename("/moved", path))
	reopened, _ := openLog(t, disk)
	require.EqualValues(t, 2, reopened.Term)
	require.False(t, reopened.Complete)
	require.Equal(t, log.GetLast(), reopened.TakeSuffix().Last)
}

func TestCrashBeforeTheFirstNewRecordOfASegmentLeavesTheTailCertain(t *testing.T) {
	disk := vfs.NewMem()
	_, writer := writeRecords(t, disk, 30, 1000)
	for runIndex := range 3 {
		if runIndex == 1 {
			require.NoError(t, writer.appendRecord(writer.unconfirmed))
		} else {
			require.NoError(t, writer.startSegment())
		}
		var log *Log
		log, writer = openLog(t, disk)
		require.False(t, log.TailUncertain)
	}
}

func TestMembershipOutlastsReleasedSegments(t *testing.T) {
	disk := vfs.NewMem()
	log, writer := openLog(t, disk)
	log.SetMembership(0, &pb.Membership{Index: 7})
	require.NoError(t, writer.Write(log.TakeRecord()))
	require.NoError(t, writer.Close())
	for range 3 {
		log.Append(createEntries(log.GetLast().Index+1, 1, 1, 10_000))
		require.NoError(t, writer.Write(log.TakeRecord()))
	}
	_, err := disk.Stat(firstSegmentPath)
	require.Error(t, err)
	log, _ = openLog(t, disk)
	require.EqualValues(t, 7, log.GetMembership().GetMembership().GetIndex())
}

func TestTwoDamagedLastRecordsAreNotTakenForTornWrite(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 4, 10)
	data, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(t, err)
	data[len(data)-1]++
	data[len(data)-1-(len(data)-headerBytes)/4]++
	log, _ := openLog(t, disk)
	require.False(t, log.Complete)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 1, 10)
	data, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(t, err)
	data[0]++
	binary.LittleEndian.PutUint32(data[headerBytes-4:], crc32.Checksum(data[:headerBytes-4], castagnoli))
	_, _, err = Open(newConfig(disk))
	require.ErrorContains(t, err, "format version 3")
}

func TestMissingSegmentMakesLogIncomplete(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 3, 10_000)
	require.NoError(t, disk.Remove(firstSegmentPath))
	log, _ := openLog(t, disk)
	require.Equal(t, content{state: State{Term: 1, Vote: 2}}, copyContent(log))
}

func TestRestartDoesNotWriteEntriesAgain(t *testing.T) {
	disk := vfs.NewMem()
	original, _ := writeRecords(t, disk, 30, 1000)
	for range 3 {
		log, writer := openLog(t, disk)
		require.Equal(t, copyContent(original), copyContent(log))
		record := log.TakeRecord()
		require.Empty(t, record.GetEntries())
		require.NoError(t, writer.Write(record))
	}
}

func TestUnreadableSegmentIsReplaced(t *testing.T) {
	disk := vfs.NewMem()
	writeRecords(t, disk, 5, 10)
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead && operation.Path == firstSegmentPath {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
	config := newConfig(failing)
	config.IsReplaceable = func() bool { return false }
	_, _, err := Open(config)
	require.ErrorIs(t, err, syscall.EIO)

	config.IsReplaceable = func() bool { return true }
	log, writer, err := Open(config)
	require.NoError(t, err)
	require.False(t, log.Complete)
	require.NoError(t, writer.appendRecord(log.TakeRecord()))
	reopened, _ := openLog(t, disk)
	require.Equal(t, copyContent(log), copyContent(reopened), "a segment that is readable again must not hide later records")

	require.NoError(t, writer.Write(log.TakeRecord()))
	_, err = disk.Stat(firstSegmentPath)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestCompactionDeletesObsoleteSegments(t *testing.T) {
	disk := vfs.NewMem()
	log, writer := writeRecords(t, disk, 10, 10_000)
	log.CompactEntries(9, 25_000)
	require.Equal(t, EntryID{Term: 1, Index: 8}, log.GetBase())
	require.NoError(t, writer.Write(log.TakeRecord()))
	names, err := disk.List("/log")
	require.NoError(t, err)
	require.Len(t, names, 3+maxSpareCount+headFileCount)
}

func TestReusedSegmentHidesItsOldRecords(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, writer := writeRecords(t, disk, 30, 1000)
	log.CompactEntries(25, 0)
	for range 12 {
		log.Append(createEntries(log.GetLast().Index+1, 1, 1, 1000))
		require.NoError(t, writer.Write(log.TakeRecord()))
	}
	names, err := disk.List("/log")
	require.NoError(t, err)
	records, err := readSegment(disk, disk.PathJoin("/log", slices.Max(names)))
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.NotContains(t, names, disk.PathBase(firstSegmentPath))

	reopened, _ := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, copyContent(log), copyContent(reopened))
}

func TestGetEntriesLimitsSizeButReturnsAtLeastOne(t *testing.T) {
	log := NewLog()
	log.Append(createEntries(1, 1, 5, 0))
	require.Len(t, log.GetEntries(1, 5, 0), 1)
	require.Len(t, log.GetEntries(1, 5, 3*entryOverheadBytes-1), 2)
	require.Len(t, log.GetEntries(1, 5, 3*entryOverheadBytes), 3)
	require.Empty(t, log.GetEntries(5, 5, 0))
}

func TestReplacingEntriesLeavesReturnedSlicesIntact(t *testing.T) {
	log := NewLog()
	log.Append(createEntries(1, 1, 3, 0))
	returned := log.GetEntriesAfter(0)
	log.Append(createEntries(2, 2, 1, 0))
	require.Equal(t, EntryID{Term: 2, Index: 2}, log.GetLast())
	require.Equal(t, EntryID{Term: 1, Index: 2}, IdentifyEntry(returned[1]))
}

func FuzzDecodeSegment(f *testing.F) {
	disk := vfs.NewMem()
	writeRecords(f, disk, 3, 10)
	data, err := disk.UnsafeGetFileDataBuffer(firstSegmentPath)
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _ := decodeSegment(data)
		var replayed replay
		for _, record := range records {
			replayed.addRecord(record)
		}
		log, _ := replayed.buildLog()
		require.True(t, log.Contains(log.GetLast()))
	})
}

// BenchmarkOpen reads the largest log that a replica retains, as an idle and as a busy cluster write it.
func BenchmarkOpen(b *testing.B) {
	for _, dataBytes := range []int{16, 1024} {
		b.Run(fmt.Sprint("entry_bytes=", dataBytes), func(b *testing.B) {
			disk := vfs.NewMem()
			writeRecords(b, disk, (128<<20)/(dataBytes+entryOverheadBytes), dataBytes)
			for b.Loop() {
				openLog(b, disk)
			}
		})
	}
}
