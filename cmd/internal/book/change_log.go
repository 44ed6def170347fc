package book

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// PrepareOutput sets SyncOutput and OmitsHeader for a run that appends to file, and ends a row that a crash has truncated.
func (f *Follower) PrepareOutput(ctx context.Context, file *os.File) error {
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode().Type() == fs.ModeNamedPipe:
		f.SyncOutput = func() error { return waitForPipeReader(ctx, file) }
		return nil
	case !info.Mode().IsRegular():
		return nil
	}
	if err := filesystem.SyncEntries(os.Open, file.Name()); err != nil { // The file may be new, and must outlast the cursors.
		return fmt.Errorf("sync the directories of the output file: %w", err)
	}
	if f.SyncOutput, f.OmitsHeader = file.Sync, info.Size() > 0; info.Size() == 0 {
		return nil
	}
	suffix, err := f.readMissingSuffix(file.Name())
	if err != nil {
		return fmt.Errorf("--cursor must read the output file, to end a row that a crash truncated: %w", err)
	}
	if _, err := file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	_, err = file.Write(suffix)
	return err
}

// readMissingSuffix returns the bytes after which the change log at path has a whole header, and a new row can start.
// The log is never truncated, because a consumer may have read it to its end.
func (f Format) readMissingSuffix(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var header bytes.Buffer
	f.isChangeLog = true
	if err := f.encodeResults(&header, slices.Values([]result{}), true); err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(file, max(header.Len(), 1<<16))
	if content, err := reader.Peek(header.Len()); errors.Is(err, io.EOF) && bytes.HasPrefix(header.Bytes(), content) {
		return header.Bytes()[len(content):], nil
	}
	// A quotation mark opens a CSV cell at its start, and reopens it directly after a closing one.
	isQuoted, canOpenQuote, isAtLineStart := false, true, true
	character, err := reader.ReadByte()
	for ; err == nil; character, err = reader.ReadByte() {
		isQuote := !f.JSONLines && character == '"' && (isQuoted || canOpenQuote)
		isQuoted, isAtLineStart = isQuoted != isQuote, character == '\n'
		canOpenQuote = isQuote || isAtLineStart || character == ','
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, err
	case isQuoted:
		return []byte("\"\n"), nil
	case !isAtLineStart:
		return []byte("\n"), nil
	default:
		return nil, nil
	}
}
