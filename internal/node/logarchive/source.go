package logarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// A restore downloads as many objects at once as readAheadBytes allow at the size of the last one. Those of a quiet registry are so
	// small that only their number matters, and S3 serves 5,500 reads a second for each prefix.
	readAheadBytes, minConcurrentReads, maxConcurrentReads = 128 << 20, 8, 256
	// maxPositionAge bounds how far the restored position precedes RestorePoint.Time, if the archive has later entries.
	maxPositionAge = 5 * time.Second
)

// RestorePoint selects an archived commit position. The zero value is the last one of the newest epoch.
type RestorePoint struct {
	Epoch uint64 `json:"epoch"`
	// CommitIndex, unless it is 0, is restored exactly.
	CommitIndex uint64 `json:"commit_index"`
	// Time, unless it is zero, selects the last position that a replica has seen committed by then. See maxPositionAge.
	Time time.Time `json:"time,omitzero"`
}

// Source has what a restore to one RestorePoint reads.
type Source struct {
	// Epoch is the selected registry epoch, and NewestEpoch the highest that the archive has or had.
	Epoch, NewestEpoch uint64

	store epochStore
	point RestorePoint
	// checkpoints has those that do not follow point, newest first. checkpoint is the one that was read last.
	checkpoints []checkpointName
	checkpoint  checkpointName
	// logEnd is that of the head. It is read only without RestorePoint.CommitIndex.
	logEnd raftlog.EntryID
}

// OpenSource fails unless the epoch of point has a checkpoint that does not follow it.
func OpenSource(ctx context.Context, bucket *archive.Bucket, point RestorePoint) (*Source, error) {
	epochs, listErr := listNames(ctx, bucket, epochsDirectory, parseEpoch)
	markedEpochs, markerErr := listNames(ctx, bucket, markersDirectory, parseEpoch)
	if err := cmp.Or(listErr, markerErr); err != nil {
		return nil, err
	}
	if len(epochs) == 0 {
		return nil, errors.New("the archive has no log of this registry")
	}
	s := &Source{NewestEpoch: slices.Max(append(markedEpochs, epochs...)), point: point}
	if s.Epoch = cmp.Or(point.Epoch, s.NewestEpoch); !slices.Contains(epochs, s.Epoch) {
		return nil, fmt.Errorf("the archive has no objects of registry epoch %d: put them back, or select one of the epochs %v with --from-epoch, which omits all later writes", s.Epoch, epochs)
	}
	s.store = epochStore{bucket, s.Epoch, newCodec()}
	if point.CommitIndex == 0 {
		var stored head
		if err := s.store.getJSON(ctx, headKey, &stored); err != nil {
			return nil, fmt.Errorf("%w; the archive has registry epochs %v, and --commit-index needs no head", err, epochs)
		}
		s.logEnd = stored.LogEnd
	}
	checkpoints, err := listNames(ctx, bucket, s.store.getPrefix()+checkpointsDirectory, parseCheckpointName)
	if err != nil {
		return nil, err
	}
	s.checkpoints = slices.DeleteFunc(checkpoints, func(name checkpointName) bool { return name.last.Index > s.getMaxIndex() || s.isTooLate(name.unixMs) })
	if len(s.checkpoints) == 0 {
		return nil, fmt.Errorf("registry epoch %d has no complete checkpoint at or before that position; the archive has epochs %v", s.Epoch, epochs)
	}
	slices.SortFunc(s.checkpoints, func(left, right checkpointName) int { return right.last.Compare(left.last) })
	return s, nil
}

func (s *Source) getMaxIndex() uint64 { return cmp.Or(s.point.CommitIndex, math.MaxUint64) }

func (s *Source) isTooLate(unixMs int64) bool {
	return !s.point.Time.IsZero() && unixMs > s.point.Time.UnixMilli()
}

// downloadObjects visits the objects with keys in order.
func (s *Source) downloadObjects(ctx context.Context, keys []string, visit func(index int, content []byte) error) error {
	type result struct {
		content []byte
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	var reads errgroup.Group
	defer reads.Wait() //nolint:errcheck // The errors are in the results.
	defer cancel()
	var pending []chan result
	readCount := minConcurrentReads
	for index := range keys {
		for len(pending) < min(readCount, len(keys)-index) {
			key, results := keys[index+len(pending)], make(chan result, 1)
			pending = append(pending, results)
			reads.Go(func() error {
				content, err := s.store.getObject(ctx, key)
				results <- result{content, err}
				return nil
			})
		}
		next := <-pending[0]
		if pending = pending[1:]; next.err != nil {
			return next.err
		}
		readCount = min(max(readAheadBytes/len(next.content), minConcurrentReads), maxConcurrentReads, 2*readCount)
		if err := visit(index, next.content); err != nil {
			return err
		}
	}
	return nil
}

// ReadCheckpoint passes the stream that Config.WriteCheckpoint wrote to restore. If an object of it is missing or damaged, it calls
// restore again with the previous checkpoint.
func (s *Source) ReadCheckpoint(ctx context.Context, reportProgress progress.Func, restore func(io.Reader) error) (err error) {
	for _, s.checkpoint = range s.checkpoints {
		reader, writer := io.Pipe()
		var download errgroup.Group
		download.Go(func() error {
			err := s.downloadCheckpoint(ctx, writer, reportProgress)
			writer.CloseWithError(err)
			return err
		})
		err = restore(reader)
		reader.Close()
		downloadErr := download.Wait()
		if err == nil || !errors.Is(downloadErr, errDamaged) && !errors.Is(downloadErr, archive.ErrNotFound) {
			return err
		}
		slog.Warn("skipping a checkpoint", "commit_index", s.checkpoint.last.Index, "error", downloadErr)
	}
	return err
}

func (s *Source) downloadCheckpoint(ctx context.Context, writer io.Writer, reportProgress progress.Func) error {
	var manifest checkpointManifest
	if err := s.store.getJSON(ctx, checkpointsDirectory+s.checkpoint.String(), &manifest); err != nil {
		return err
	}
	keys := make([]string, manifest.PartCount)
	for i := range keys {
		keys[i] = s.checkpoint.getPartKey(i)
	}
	return s.downloadObjects(ctx, keys, func(index int, content []byte) error {
		reportProgress.Report("checkpoint_parts", uint64(index), uint64(len(keys)))
		_, err := writer.Write(content)
		return err
	})
}

// ReplayLog advances machine from the checkpoint to the restore point. It fails rather than stop at a missing or damaged object.
func (s *Source) ReplayLog(ctx context.Context, machine statemachine.StateMachine, reportProgress progress.Func) error {
	_, err := s.followLog(ctx, func(position raftlog.EntryID, chain []chunkName) (raftlog.EntryID, error) {
		keys := make([]string, len(chain))
		for i, name := range chain {
			keys[i] = name.getKey()
		}
		err := s.downloadObjects(ctx, keys, func(index int, content []byte) (err error) {
			reportProgress.Report("entries", position.Index-s.checkpoint.last.Index, max(cmp.Or(s.point.CommitIndex, s.logEnd.Index), position.Index)-s.checkpoint.last.Index)
			position, err = s.applyChunk(machine, position, chain[index], content)
			return err
		})
		if err != nil {
			return position, err
		}
		return position, machine.Sync()
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; add --commit-index %d to restore the entries before that", err, machine.GetApplied().Index)
	}
	return err
}

// FindExactPoint returns a point with the epoch and the commit index at which ReplayLog would end, from the names of the objects. It
// keeps RestorePoint.Time, without which that index would select the branch of a later vouch.
func (s *Source) FindExactPoint(ctx context.Context) (RestorePoint, error) {
	position, err := s.followLog(ctx, func(_ raftlog.EntryID, chain []chunkName) (raftlog.EntryID, error) {
		return chain[len(chain)-1].last, nil
	})
	if err != nil && ctx.Err() == nil {
		return RestorePoint{}, fmt.Errorf("%w; add --commit-index %d to restore the entries before that", err, position.Index)
	}
	return RestorePoint{Epoch: s.Epoch, CommitIndex: min(position.Index, s.getMaxIndex()), Time: s.point.Time}, err
}

// advanceFunc takes the objects of one group that continue the log after position, and returns the position after them.
type advanceFunc func(position raftlog.EntryID, chain []chunkName) (raftlog.EntryID, error)

// followLog returns the last position that advance has reached. It fails if that precedes a skipped checkpoint, which has followed a
// gap in the log or a vouch.
func (s *Source) followLog(ctx context.Context, advance advanceFunc) (position raftlog.EntryID, _ error) {
	position = s.checkpoint.last
	err := s.followGroups(ctx, &position, advance)
	if newest := s.checkpoints[0].last; err == nil && position.Compare(newest) < 0 {
		err = fmt.Errorf("the log does not lead to the damaged checkpoint at term %d and commit index %d", newest.Term, newest.Index)
	}
	return position, err
}

func (s *Source) followGroups(ctx context.Context, position *raftlog.EntryID, advance advanceFunc) error {
	for positionMs := s.checkpoint.unixMs; position.Index < s.getMaxIndex(); {
		names, err := listNames(ctx, s.store.bucket, s.store.getPrefix()+getGroupDirectory(position.Index), parseChunkName)
		if err != nil {
			return err
		}
		chain, hasLaterChunk := s.selectChunks(names, *position)
		if len(chain) == 0 {
			// The entries of an outage of the archive all have the time of its end, so some of them may precede the point.
			if positionTime := time.UnixMilli(positionMs); hasLaterChunk && s.point.Time.Sub(positionTime) > maxPositionAge {
				return fmt.Errorf("the archive received nothing from %s until after --time, so the commit times of the entries after index %d are unknown",
					positionTime.UTC().Format(time.RFC3339), position.Index)
			}
			if s.point.CommitIndex == 0 && (hasLaterChunk || position.Compare(s.logEnd) >= 0) {
				return nil
			}
			return fmt.Errorf("the archive lacks the entries after commit index %d, and should have them through %d", position.Index, cmp.Or(s.point.CommitIndex, s.logEnd.Index))
		}
		for _, name := range chain {
			positionMs = max(positionMs, name.unixMs)
		}
		if *position, err = advance(*position, chain); err != nil {
			return err
		}
	}
	return nil
}

// selectChunks returns the objects that continue the log after position, and whether one more follows RestorePoint.Time. They can
// overlap after a change of the writer. After a vouch the log may fork, and the branch with the higher term is the registry's.
func (s *Source) selectChunks(names []chunkName, position raftlog.EntryID) (chain []chunkName, hasLaterChunk bool) {
	slices.SortFunc(names, func(left, right chunkName) int { return cmp.Compare(left.after.Index, right.after.Index) })
	for position.Index < s.getMaxIndex() {
		var selected chunkName
		for hasLaterChunk = false; len(names) > 0 && names[0].last.Index <= position.Index; {
			names = names[1:]
		}
		for i := 0; i < len(names) && names[i].after.Index <= position.Index; i++ {
			switch name := names[i]; {
			case name.last.Index <= position.Index || name.last.Term < position.Term || name.after.Term > position.Term:
			case name.after.Index == position.Index && name.after != position:
			case s.isTooLate(name.unixMs):
				hasLaterChunk = true
			case name.last.Compare(selected.last) > 0:
				selected = name
			}
		}
		if selected.last.Index == 0 {
			break
		}
		chain, position = append(chain, selected), selected.last
	}
	return chain, hasLaterChunk
}

func (s epochStore) decodeChunk(name chunkName, content []byte) (*pb.LogChunk, error) {
	chunk := new(pb.LogChunk)
	if err := proto.Unmarshal(content, chunk); err != nil || chunk.GetAfterIndex() != name.after.Index || name.after.Index+uint64(len(chunk.GetEntries())) != name.last.Index {
		return nil, s.describeDamage(name.getKey(), err)
	}
	return chunk, nil
}

// applyChunk returns the position that follows position.
func (s *Source) applyChunk(machine statemachine.StateMachine, position raftlog.EntryID, name chunkName, content []byte) (raftlog.EntryID, error) {
	chunk, err := s.store.decodeChunk(name, content)
	if err != nil {
		return position, err
	}
	if appliedCount := position.Index - name.after.Index; appliedCount > 0 && chunk.GetEntries()[appliedCount-1].GetTerm() != position.Term {
		return position, fmt.Errorf("log object %v does not continue term %d at commit index %d", name, position.Term, position.Index)
	}
	chunk.Entries = chunk.GetEntries()[:min(name.last.Index, s.getMaxIndex())-name.after.Index]
	if err := core.ApplyChunk(machine, chunk); err != nil {
		return position, err
	}
	return core.IdentifyApplied(machine.GetApplied())
}

// GetPack returns the object of pack, which the caller verifies.
func (s *Source) GetPack(ctx context.Context, pack registry.Pack) ([]byte, error) {
	return getBytes(ctx, s.store.bucket, archive.GetPackKey(pack.Name), packcodec.MaxBytes)
}
