// Package logarchive keeps the committed log, checkpoints of the state and every pack in the archive, and reads them for a restore.
// It also reads the packs back, before the replicas may evict them and again in a scrub, which also covers the newest checkpoint and its log.
//
// Each registry epoch has these objects below epochs/EPOCH/, so a cluster that was left running overwrites nothing of a later one:
//
//	log/GROUP/AFTER_LAST_TIME        the entries after the position AFTER and through LAST
//	checkpoints/LAST_TIME_REPLICA    the part count of the state at LAST, written after those parts
//	checkpoint-parts/CHECKPOINT/N    a part of that state
//	head                             the progress of the upload; the only object that is replaced
//
// The object epoch-markers/EPOCH precedes all of those, so that a restore notices their deletion.
//
// A position is a term and an index. TIME is the writer's Unix time in milliseconds, at which LAST was committed. A log object or
// a checkpoint is written only once the archive has every pack that was sealed through LAST and is not lost. Each object is a Zstandard frame
// with a checksum. Nothing is ever deleted. See journal/log-archive.md.
package logarchive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/zstd"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	epochsDirectory      = "epochs/"
	markersDirectory     = "epoch-markers/"
	checkpointsDirectory = "checkpoints/"
	headKey              = "head"
	chunkNameFormat      = "%d.%d_%d.%d_%d"
	checkpointNameFormat = "%d.%d_%d_%d"

	// entriesPerGroup bounds a listing. The entries of one log object are in one group.
	entriesPerGroup = 1 << 16
	// targetObjectBytes is the size of a part, and that after which a log object takes no further batch.
	targetObjectBytes = 4 << 20
	// maxObjectBytes allows for the largest command after that.
	maxObjectBytes = 32 << 20

	requestTimeout = 30 * time.Second
	// The whole upload waits for a write whose response is lost, so the first attempt gets only minWriteTimeout, the time for its
	// bytes at minWriteBytesPerSecond, and twice the recent latency. Without that, an overloaded archive would get each write several times.
	minWriteTimeout, minWriteBytesPerSecond = time.Second, 4 << 20
	// maxAttemptCount lets a long upload or restore outlast a failed request.
	maxAttemptCount = 6
)

var errDamaged = errors.New("the object is damaged")

// chunkName identifies a log object.
type chunkName struct {
	after, last raftlog.EntryID
	unixMs      int64
}

func (n chunkName) String() string {
	return fmt.Sprintf(chunkNameFormat, n.after.Term, n.after.Index, n.last.Term, n.last.Index, n.unixMs)
}

func (n chunkName) getKey() string { return getGroupDirectory(n.after.Index) + n.String() }

func getGroupDirectory(afterIndex uint64) string {
	return fmt.Sprintf("log/%d/", afterIndex/entriesPerGroup)
}

// parseChunkName rejects other names, such as those of a directory's temporary files.
func parseChunkName(text string) (n chunkName, isValid bool) {
	_, err := fmt.Sscanf(text, chunkNameFormat, &n.after.Term, &n.after.Index, &n.last.Term, &n.last.Index, &n.unixMs)
	return n, err == nil && n.String() == text
}

// checkpointName has the replica, because two that write the same position may have different genesis files.
type checkpointName struct {
	last      raftlog.EntryID
	unixMs    int64
	replicaID uint64
}

func (n checkpointName) String() string {
	return fmt.Sprintf(checkpointNameFormat, n.last.Term, n.last.Index, n.unixMs, n.replicaID)
}

func (n checkpointName) getPartKey(partIndex int) string {
	return fmt.Sprintf("checkpoint-parts/%v/%d", n, partIndex)
}

func parseCheckpointName(text string) (n checkpointName, isValid bool) {
	_, err := fmt.Sscanf(text, checkpointNameFormat, &n.last.Term, &n.last.Index, &n.unixMs, &n.replicaID)
	return n, err == nil && n.String() == text
}

func parseEpoch(text string) (epoch uint64, isValid bool) {
	epoch, err := strconv.ParseUint(text, 10, 64)
	return epoch, err == nil
}

type checkpointManifest struct {
	PartCount int `json:"part_count"`
}

// head describes what the archive has. A late write can replace it with an earlier one, which only repeats some uploads.
type head struct {
	WriterID      uint64 `json:"writer_id"`
	WriterStartMs int64  `json:"writer_start_ms"`
	// WriteMs differs between a writer's heads, which shows that it is running.
	WriteMs int64 `json:"write_ms"`
	// IsVacant marks the last head of a writer that has left service or become the leader.
	IsVacant bool `json:"is_vacant,omitempty"`

	// The archive has every pack through PackNumber, which has PackName.
	PackNumber registry.PackNumber `json:"pack_number"`
	PackName   common.Hash         `json:"pack_name"`
	// It has the entries after LogStart and through LogEnd, which include all that were committed by LogEndMs. They are zero until a log begins.
	LogStart raftlog.EntryID `json:"log_start"`
	LogEnd   raftlog.EntryID `json:"log_end"`
	LogEndMs int64           `json:"log_end_ms"`
	// Checkpoint is the last complete one. ReplayBytes is the cost of the entries since the last one began.
	Checkpoint      raftlog.EntryID `json:"checkpoint"`
	CheckpointBytes uint64          `json:"checkpoint_bytes"`
	ReplayBytes     uint64          `json:"replay_bytes"`
	// RestorableMs is the time of the last position that a restore can reach.
	RestorableMs int64 `json:"restorable_ms"`
	// The pass of the scrub that began at ScrubStartMs has checked the packs through ScrubbedNumber.
	ScrubbedNumber registry.PackNumber `json:"scrubbed_number"`
	ScrubStartMs   int64               `json:"scrub_start_ms"`
	LogScrub       logScrub            `json:"log_scrub"`
}

// isLogRestorable reports whether a checkpoint leads to LogEnd.
func (h *head) isLogRestorable() bool {
	return h.LogStart.Index != 0 && h.Checkpoint.Compare(h.LogStart) >= 0
}

// epochStore reads and writes the objects of one registry epoch. It is safe for concurrent use.
type epochStore struct {
	bucket *archive.Bucket
	epoch  uint64
	codec  *codec
}

// codec starts no goroutine, and so need not be closed.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newCodec() *codec {
	// Only invalid options fail.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(maxConcurrentParts))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes))
	return &codec{encoder, decoder}
}

func (s epochStore) getPrefix() string { return fmt.Sprintf("%s%d/", epochsDirectory, s.epoch) }

// repeatRequest doubles timeout after each attempt, up to requestTimeout.
func repeatRequest(ctx context.Context, timeout time.Duration, request func(context.Context) error) (err error) {
	for range maxAttemptCount {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		timeout = min(2*timeout, requestTimeout)
		err = request(attemptCtx)
		if cancel(); err == nil || ctx.Err() != nil || errors.Is(err, archive.ErrNotFound) {
			break
		}
	}
	return err
}

func (s epochStore) putMarker(ctx context.Context) error {
	return putBytes(ctx, s.bucket, fmt.Sprint(markersDirectory, s.epoch), []byte("The registry has had this epoch. A restore selects no earlier one by default.\n"))
}

func (s epochStore) putObject(ctx context.Context, key string, content []byte) error {
	return putBytes(ctx, s.bucket, s.getPrefix()+key, s.codec.encoder.EncodeAll(content, nil))
}

func putBytes(ctx context.Context, bucket *archive.Bucket, fullKey string, content []byte) error {
	timeout := minWriteTimeout + time.Duration(len(content))*time.Second/minWriteBytesPerSecond + 2*bucket.GetPutLatency()
	return repeatRequest(ctx, min(timeout, requestTimeout), func(ctx context.Context) error { return bucket.Put(ctx, fullKey, content) })
}

func getBytes(ctx context.Context, bucket *archive.Bucket, fullKey string, maxSize int64) (content []byte, _ error) {
	err := repeatRequest(ctx, requestTimeout, func(ctx context.Context) (err error) {
		content, err = bucket.Get(ctx, fullKey, 0, maxSize)
		return err
	})
	return content, err
}

func (s epochStore) getObject(ctx context.Context, key string) ([]byte, error) {
	compressed, err := getBytes(ctx, s.bucket, s.getPrefix()+key, maxObjectBytes)
	if err != nil {
		return nil, err
	}
	content, err := s.codec.decoder.DecodeAll(compressed, nil)
	if err != nil || len(content) == 0 {
		return nil, s.describeDamage(key, err)
	}
	return content, nil
}

func (s epochStore) describeDamage(key string, cause error) error {
	return errors.Join(fmt.Errorf("read %s%s in the archive: %w", s.getPrefix(), key, errDamaged), cause)
}

func (s epochStore) putJSON(ctx context.Context, key string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.putObject(ctx, key, content)
}

func (s epochStore) getJSON(ctx context.Context, key string, value any) error {
	content, err := s.getObject(ctx, key)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// listNames returns the names in the directory fullKey that parse accepts.
func listNames[Name any](ctx context.Context, bucket *archive.Bucket, fullKey string, parse func(string) (Name, bool)) (names []Name, _ error) {
	var texts []string
	err := repeatRequest(ctx, requestTimeout, func(ctx context.Context) (err error) {
		texts, err = bucket.List(ctx, fullKey)
		return err
	})
	for _, text := range texts {
		if name, isValid := parse(text); isValid {
			names = append(names, name)
		}
	}
	return names, err
}
