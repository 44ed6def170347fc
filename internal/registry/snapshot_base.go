package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
	"github.com/wuyan-lending/bcr/internal/registry/statedelta"
	"github.com/wuyan-lending/bcr/internal/registry/statedir"
)

// baseDigestCount is the number of each log's last values that identify a base. A record has its claim's id and seal index, so
// two histories that a vouch has separated do not share that many after their fork.
const baseDigestCount = 1024

// progressBytes is the size of the omitted pairs after which the source sends one all the same. The receiver thus merges its own pairs while
// the source scans, and the entries that share the stream keep flowing.
const progressBytes = 4 << 20

// snapshotBase describes the state that a receiver already has. A snapshot that omits it begins with a pair of keyspace.ExtentsTable, whose
// value is the base, and ends with one whose value is a statedelta.Digest. It is encoded with encoding/binary. See journal/rebuild.md.
type snapshotBase struct {
	Extents claimlog.Extents
	Digest  uint64
	// The receiver may lack the positions through EvictedThrough.
	EvictedThrough Sequence
	Position       statedelta.Position
}

func (b *snapshotBase) getLastSequence() Sequence { return Sequence(b.Extents[claimlog.Records].Last) }

func (v *View) describeBase() (snapshotBase, error) {
	digest, err := v.digestBase(v.extents)
	return snapshotBase{v.extents, digest, v.GetEvictedThrough(), v.getDeltaPosition()}, err
}

// digestBase returns the snapshotBase.Digest of v's values at the end of extents.
func (v *View) digestBase(extents claimlog.Extents) (uint64, error) {
	<-v.commit.done
	digest, available := xxhash.New(), v.extents
	for kind, extent := range extents {
		if claimlog.Kind(kind) == claimlog.Positions { // Either side may have deleted them, and each record has their members root.
			continue
		}
		available[kind].Last = min(available[kind].Last, extent.Last)
		err := v.database.claims.ScanValues(&available, claimlog.Kind(kind), max(extent.Last, baseDigestCount)-baseDigestCount+1, func(number uint64, value []byte) error {
			_, err := digest.Write(append(keyspace.AppendNumbers(nil, uint64(kind), number, uint64(len(value))), value...))
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return digest.Sum64(), v.commit.err
}

// DescribeBase implements statemachine.StateMachine.
func (s *Store) DescribeBase() []byte {
	view, err := s.acquireLatest()
	if err != nil {
		return nil
	}
	defer view.Release()
	base, err := view.describeBase()
	if err != nil || view.LastSequence() == 0 || view.database.isBaseUnusable.Load() {
		return nil
	}
	return keyspace.EncodeFixed(&base)
}

// WriteSnapshotFrom implements statemachine.StateMachine.
func (s *Store) WriteSnapshotFrom(writer io.Writer, encodedBase []byte) error {
	view, err := s.acquireLatest()
	if err != nil {
		return err
	}
	defer view.Release()
	var base snapshotBase
	if _, err := binary.Decode(encodedBase, binary.BigEndian, &base); err != nil {
		return view.WriteSnapshot(writer)
	}
	digest, err := view.digestBase(base.Extents)
	if err != nil {
		return view.database.RecordFailure(err)
	}
	if digest != base.Digest || base.EvictedThrough > view.GetEvictedThrough() || base.Position.Epoch != view.Epoch() || base.Position.CommitIndex > view.CommitIndex() {
		return view.WriteSnapshot(writer)
	}
	return snapshotstream.Write(writer, statedir.FormatVersion, func(send snapshotstream.Visitor) error {
		if err := send(keyspace.ExtentsTable.MakeKey(), encodedBase); err != nil {
			return err
		}
		return view.sendChanges(&base, send)
	})
}

// sendChanges sends the pairs that base may lack, and their digest.
func (v *View) sendChanges(base *snapshotBase, send snapshotstream.Visitor) error {
	unreportedBytes := 0
	reportBytes := func(byteCount int) error {
		if unreportedBytes += byteCount; unreportedBytes < progressBytes {
			return nil
		}
		unreportedBytes = 0
		return snapshotstream.Flush(send)
	}
	changes, err := v.findChanges(base, reportBytes)
	if err != nil {
		return err
	}
	var digest statedelta.Digest
	err = v.scanState(nil, base.Extents, func(key, value []byte) error {
		digest.AddPair(key, value)
		if changes.Includes(key, value) {
			return send(key, value)
		}
		size := len(key) + len(value)
		if unreportedBytes+size >= progressBytes {
			if err := send(key, value); err != nil {
				return err
			}
		}
		return reportBytes(size)
	})
	if err != nil {
		return err
	}
	return send(keyspace.ExtentsTable.MakeKey(), digest.Encode())
}

// adoptBase replaces the empty claim files of b with those of b.previous, and starts to merge its tables.
func (b *stateBuilder) adoptBase(encodedBase []byte) error {
	var base snapshotBase
	if _, err := binary.Decode(encodedBase, binary.BigEndian, &base); err != nil || b.previous == nil || b.previous.extents != base.Extents ||
		b.previous.getDeltaPosition() != base.Position {
		return errors.New("the snapshot omits claims, and the present state is not its base")
	}
	actual, err := b.previous.describeBase()
	if err == nil && actual != base {
		err = errors.New("they are not those that the snapshot omits")
	}
	if err == nil {
		err = b.previous.database.claims.LinkFiles(b.database.directory)
	}
	if err == nil {
		emptyFiles := b.database.claims
		b.database.claims, b.extents = nil, base.Extents
		err = errors.Join(emptyFiles.Close(), b.database.openClaimFiles(base.Extents, base.EvictedThrough))
	}
	if err != nil {
		b.previous.database.isBaseUnusable.Store(true)
		return fmt.Errorf("reuse the claim files: %w", err)
	}
	b.merger = statedelta.NewMerger(func(visit snapshotstream.Visitor) error { return b.previous.scanState(nil, base.Extents, visit) }, b.addTablePair)
	return nil
}

// mergePair adds a pair that is in no log to a state with a base. After a failure of the base, the next snapshot is a whole one.
func (b *stateBuilder) mergePair(key, value []byte) (err error) {
	if keyspace.Table(key[0]) != keyspace.ExtentsTable {
		err = b.merger.AddPair(key, value)
	} else {
		err, b.isMerged = b.merger.Finish(value), true
	}
	if errors.Is(err, statedelta.ErrOwnPairs) {
		b.previous.database.isBaseUnusable.Store(true)
	}
	return err
}
