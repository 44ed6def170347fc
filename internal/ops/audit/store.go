package audit

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// The first byte of each key. Numbers are big-endian.
const (
	summaryPrefix  = "h" // The summary, as JSON
	balancePrefix  = "b" // account: balance
	claimPrefix    = "c" // claim id: claimRecord, or nothing once that is no longer needed
	transferPrefix = "t" // transfer id: nothing
	seriesPrefix   = "s" // series id, start of the range, claim id: seriesClaim
	failedPrefix   = "f" // commit index, ordinal: the decision whose claimCheck has failed
)

const (
	formatVersion             = 1
	cacheBytes, memTableBytes = 256 << 20, 64 << 20
)

// store holds what the audit derives from the feed, so that its memory does not grow with the history. Reads see all writes, but
// only saveCheckpoint makes those durable, atomically and with the summary of the same decisions. After a failure, reads find
// nothing and err is set, which the caller checks before it trusts them. It is not safe for concurrent use.
type store struct {
	database *pebble.DB
	guard    *failstop.Guard
	batch    *pebble.Batch
	err      error
}

// openStore sets saved to the summary of the last checkpoint, if there is one.
func openStore(directory string, saved *summary) (*store, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name = fmt.Sprint("bcr.audit.v", formatVersion) // Pebble refuses a directory with another name.
	options := &pebble.Options{FS: vfs.Default, Comparer: &comparer, FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: cacheBytes, MemTableSize: memTableBytes}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit it.
	s := &store{guard: failstop.NewGuard(options, slog.With("directory", directory))}
	var err error
	if s.database, err = pebble.Open(directory, options); err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, cmp.Or(s.guard.Err(), err))
	}
	s.batch = s.database.NewIndexedBatch()
	if content, isFound := s.getBytes(summaryPrefix); isFound {
		s.recordError(json.Unmarshal(content, saved))
	}
	if s.err != nil {
		return nil, errors.Join(s.err, s.close())
	}
	return s, nil
}

func (s *store) close() error { return errors.Join(s.batch.Close(), s.database.Close()) }

func (s *store) recordError(err error) {
	if err = cmp.Or(err, s.guard.Err()); err != nil && s.err == nil {
		s.err = fmt.Errorf("the audit's data directory has failed: %w", err)
	}
}

func (s *store) getBytes(key string) (content []byte, isFound bool) {
	value, closer, err := s.batch.Get([]byte(key))
	if err == nil {
		defer closer.Close()
		return append([]byte{}, value...), true
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		s.recordError(err)
	}
	return nil, false
}

func (s *store) setBytes(key string, content []byte) {
	s.recordError(s.batch.Set([]byte(key), content, nil))
}

func (s *store) deleteKey(key string) { s.recordError(s.batch.Delete([]byte(key), nil)) }

// getRecord leaves record unchanged if the value is absent or empty.
func (s *store) getRecord(key string, record any) (isFound bool) {
	content, isFound := s.getBytes(key)
	if len(content) > 0 {
		s.decodeRecord(content, record)
	}
	return isFound
}

func (s *store) decodeRecord(content []byte, record any) {
	_, err := binary.Decode(content, binary.BigEndian, record)
	s.recordError(err)
}

func (s *store) setRecord(key string, record any) { s.setBytes(key, []byte(formatKey("", record))) }

// formatKey appends parts, which have fixed sizes, to prefix.
func formatKey(prefix string, parts ...any) string {
	key := []byte(prefix)
	for _, part := range parts {
		key, _ = binary.Append(key, binary.BigEndian, part) // Only a type without a fixed size fails.
	}
	return string(key)
}

// scanPrefix yields the rest of each key of reader that has prefix, and its value until the next step. It sees no later write.
func (s *store) scanPrefix(reader pebble.Reader, prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte{prefix[0] + 1}})
		if err != nil {
			s.recordError(err)
			return
		}
		defer func() { s.recordError(iterator.Close()) }()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if rest, hasPrefix := strings.CutPrefix(string(iterator.Key()), prefix); !hasPrefix || !yield(rest, iterator.Value()) {
				return
			}
		}
	}
}

func (s *store) saveCheckpoint(current *summary) error {
	content, err := json.Marshal(current)
	s.recordError(err)
	if s.setBytes(summaryPrefix, content); s.err == nil {
		s.recordError(s.batch.Commit(pebble.NoSync)) // The guard disables the write-ahead log.
		s.recordError(s.guard.WaitForFlush(s.database.AsyncFlush()))
		s.recordError(s.batch.Close())
		s.batch = s.database.NewIndexedBatch()
	}
	return s.err
}
