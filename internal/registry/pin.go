package registry

import (
	"context"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// pinLifetimeMs is the time on the challenge clock within which HashPinnedState must be called after the pin.
const pinLifetimeMs = 60_000

// pinView takes over the reference to view, which may be nil, and releases the previous pin.
func (s *Store) pinView(view *View) {
	if previous := s.pinned.Swap(view); previous != nil {
		previous.Release()
	}
}

func (s *Store) expirePin(clockMs ClockReading) {
	if pinned := s.pinned.Load(); pinned != nil && clockMs > pinned.ClockMs()+pinLifetimeMs {
		s.pinView(nil)
	}
}

// HashPinnedState returns the hash of the state at commitIndex, which must be that of the latest PinState command.
func (s *Store) HashPinnedState(ctx context.Context, commitIndex CommitIndex) (common.Hash, error) {
	view := s.pinned.Load()
	if view == nil || view.CommitIndex() != commitIndex || !view.tryAcquire() {
		return common.Hash{}, apierror.New(apierror.FailedPrecondition, "no state is pinned at commit index %d", commitIndex)
	}
	defer view.Release()
	return view.HashState(ctx)
}

// HashState returns the SHA-256 of all keys and values, which is equal on all replicas at one commit index. It
// reads the whole state, and so verifies the checksums of the files too.
func (v *View) HashState(ctx context.Context) (common.Hash, error) {
	digest := sha256.New()
	var pair []byte
	reportProgress := progress.GetListener(ctx)
	// keyspace.AppliedTable is left out: at a pin, it depends on how the entries were batched.
	err := v.scanState(keyspace.AppliedTable.MakeUpperBound(), claimlog.Extents{}, func(key, value []byte) error {
		pair = protowire.AppendBytes(protowire.AppendBytes(pair[:0], key), value)
		digest.Write(pair)
		reportProgress()
		return ctx.Err()
	})
	if err == nil {
		if err = v.database.claims.Index.VerifyFiles(ctx); ctx.Err() == nil {
			err = v.database.RecordFailure(err)
		}
	}
	return common.Hash(digest.Sum(nil)), err
}
