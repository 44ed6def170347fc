package faultnode

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// unsyncedWrite holds what is needed to undo one write.
type unsyncedWrite struct {
	sequence       uint64
	offset, length int64
	previousSize   int64
	overwritten    []byte
}

// dirtyFile is a file with content that is not durable.
type dirtyFile struct {
	// handle is a duplicate descriptor, which stays valid after a close or a rename.
	handle *os.File
	writes []unsyncedWrite
	// failedWrites were pending when an fsync failed. As on Linux, no later fsync makes them durable.
	failedWrites []unsyncedWrite
}

// unsyncedEntry is a change to a directory. Undoing it moves path to originalPath, or removes path if that is
// empty, and then moves backupPath, if any, to path.
type unsyncedEntry struct {
	sequence                       uint64
	path, originalPath, backupPath string
}

// undoJournal records how to undo each change to the real file system that no fsync has covered. A file's
// content needs an fsync of the file, and its name an fsync of the directory. Creating a directory, and removing
// one recursively, count as durable immediately.
//
// Callers hold mutex across each change and its record, and for every method except dropUnsynced.
type undoJournal struct {
	// backupDirectory holds hard links to the files whose removal or replacement is not durable.
	backupDirectory string

	mutex        sync.Mutex
	lastSequence uint64
	dirtyFiles   map[uint64]*dirtyFile // by inode number
	entries      []unsyncedEntry
}

func newUndoJournal(backupDirectory string) (*undoJournal, error) {
	journal := &undoJournal{backupDirectory: backupDirectory, dirtyFiles: make(map[uint64]*dirtyFile)}
	return journal, errors.Join(os.RemoveAll(backupDirectory), os.Mkdir(backupDirectory, 0o700))
}

// recordWrite must precede the write.
func (j *undoJournal) recordWrite(descriptor int, offset, length int64) error {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return err
	}
	file := j.dirtyFiles[status.Ino]
	if file == nil {
		duplicate, err := unix.Dup(descriptor)
		if err != nil {
			return err
		}
		file = &dirtyFile{handle: os.NewFile(uintptr(duplicate), "dirty file")}
		j.dirtyFiles[status.Ino] = file
	}
	j.lastSequence++
	write := unsyncedWrite{sequence: j.lastSequence, offset: offset, length: length, previousSize: status.Size}
	write.overwritten = make([]byte, max(0, min(length, status.Size-offset)))
	if _, err := file.handle.ReadAt(write.overwritten, offset); err != nil {
		return err
	}
	file.writes = append(file.writes, write)
	file.failedWrites = slices.DeleteFunc(file.failedWrites, func(failed unsyncedWrite) bool {
		return failed.offset < offset+length && offset < failed.offset+failed.length
	})
	return nil
}

// recordFileSync records the result of an fsync that began when lastSequence was throughSequence.
func (j *undoJournal) recordFileSync(inode, throughSequence uint64, hasFailed bool) {
	file := j.dirtyFiles[inode]
	if file == nil {
		return
	}
	for len(file.writes) > 0 && file.writes[0].sequence <= throughSequence {
		if hasFailed {
			file.failedWrites = append(file.failedWrites, file.writes[0])
		}
		file.writes = file.writes[1:]
	}
	if len(file.writes)+len(file.failedWrites) == 0 {
		file.handle.Close()
		delete(j.dirtyFiles, inode)
	}
}

// changeEntry runs a change that creates, replaces or removes path. originalPath is the source of a rename.
func (j *undoJournal) changeEntry(path, originalPath string, change func() error) error {
	j.lastSequence++
	entry := unsyncedEntry{sequence: j.lastSequence, path: path, originalPath: originalPath}
	if backupPath := filepath.Join(j.backupDirectory, strconv.FormatUint(entry.sequence, 10)); os.Link(path, backupPath) == nil {
		entry.backupPath = backupPath
	}
	if err := change(); err != nil {
		return err
	}
	if originalPath != "" {
		j.forgetDescendants(originalPath)
	}
	j.entries = append(j.entries, entry)
	return nil
}

func (j *undoJournal) recordDirectorySync(directory string, throughSequence uint64) {
	j.forgetEntries(func(entry unsyncedEntry) bool {
		return entry.sequence <= throughSequence && filepath.Dir(entry.path) == filepath.Clean(directory)
	})
}

func (j *undoJournal) forgetDescendants(directory string) {
	j.forgetEntries(func(entry unsyncedEntry) bool { return strings.HasPrefix(entry.path, directory+"/") })
}

func (j *undoJournal) forgetEntries(isDurable func(unsyncedEntry) bool) {
	j.entries = slices.DeleteFunc(j.entries, func(entry unsyncedEntry) bool {
		if !isDurable(entry) {
			return false
		}
		if entry.backupPath != "" {
			os.Remove(entry.backupPath)
		}
		return true
	})
}

// dropUnsynced leaves the files as a power loss could, and blocks every later change. Half of the seeds drop all
// unsynced changes. The others keep a prefix of the directory changes and of each file's writes, and tear the next
// write.
func (j *undoJournal) dropUnsynced(seed uint64) {
	j.mutex.Lock()
	random := rand.New(rand.NewPCG(seed, 0))
	drawKeptCount := func(count int) int { return int(seed%2) * random.IntN(count+1) }
	droppedWriteCount := 0
	for _, file := range j.dirtyFiles {
		dropped := file.writes[drawKeptCount(len(file.writes)):]
		droppedWriteCount += len(dropped)
		if err := file.undoWrites(dropped, drawKeptCount); err != nil {
			slog.Error("cannot undo a write", "error", err)
		}
	}
	droppedEntries := j.entries[drawKeptCount(len(j.entries)):]
	for _, entry := range slices.Backward(droppedEntries) {
		entry.undoChange()
	}
	slog.Warn("injected power loss", "dropped_writes", droppedWriteCount, "dropped_directory_changes", len(droppedEntries))
}

func (f *dirtyFile) undoWrites(dropped []unsyncedWrite, drawKeptCount func(int) int) error {
	for _, write := range slices.Backward(slices.Concat(f.failedWrites, dropped)) {
		previous := write.overwritten
		if len(dropped) == 0 || write.sequence < dropped[0].sequence {
			previous = append(previous, make([]byte, write.length-int64(len(previous)))...) // A hole.
		}
		if _, err := f.handle.WriteAt(previous, write.offset); err != nil {
			return err
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	torn := dropped[0]
	return f.handle.Truncate(max(torn.previousSize, torn.offset+int64(drawKeptCount(int(torn.length)))))
}

// undoChange ignores errors: a path is absent if a later change to it is durable.
func (e unsyncedEntry) undoChange() {
	if e.originalPath != "" {
		_ = os.Rename(e.path, e.originalPath)
	} else {
		os.Remove(e.path)
	}
	if e.backupPath != "" {
		_ = os.Rename(e.backupPath, e.path)
	}
}
