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
	"github.com/wuyan-lending/bcr/internal/registry/statedir"
)

// baseDigestCount is the number of each log's last values that identify a base. A record has its claim's id and seal index, so
// two histories that a vouch has separated do not share that many after their fork.
const baseDigestCount = 1024

// snapshotBase is the prefix of the claim files that a receiver already has, which is most of a state. A snapshot that omits it begins with
// a pair of keyspace.ExtentsTable, whose value is the base. It is encoded with encoding/binary. See journal/rebuild.md.
type snapshotBase struct {
	Extents claimlog.Extents
	Digest  uint64
	// The receiver may lack the positions through EvictedThrough.
	EvictedThrough Sequence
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
	digest, err := view.digestBase(view.extents)
	if err != nil || view.LastSequence() == 0 || view.database.isBaseUnusable.Load() {
		return nil
	}
	return keyspace.EncodeFixed(&snapshotBase{view.extents, digest, view.GetEvictedThrough()})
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
	if digest != base.Digest || base.EvictedThrough > view.GetEvictedThrough() {
		return view.WriteSnapshot(writer)
	}
	return snapshotstream.Write(writer, statedir.FormatVersion, func(visit snapshotstream.Visitor) error {
		if err := visit(keyspace.ExtentsTable.MakeKey(), encodedBase); err != nil {
			return err
		}
		return view.scanState(nil, base.Extents, visit)
	})
}

// adoptBase replaces the empty claim files of b with those of b.previous. After a failure, the next snapshot is a whole one.
func (b *stateBuilder) adoptBase(encodedBase []byte) error {
	var base snapshotBase
	if _, err := binary.Decode(encodedBase, binary.BigEndian, &base); err != nil || b.previous == nil || b.previous.extents != base.Extents ||
		b.previous.GetEvictedThrough() != base.EvictedThrough {
		return errors.New("the snapshot omits claims, and the present state is not its base")
	}
	digest, err := b.previous.digestBase(base.Extents)
	if err == nil && digest != base.Digest {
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
	return nil
}
