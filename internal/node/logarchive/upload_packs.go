package logarchive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	maxConcurrentPacks, packsPerListing = 32, 1024
	// A fetch waits 10 s for a slow peer, and the log waits for the fetch. So the pending ones are hedged, to a less busy peer, after each
	// hedgeDelay in which the head has gained no pack. If it gains some, this replica's link may be the limit, and hedges would load it.
	hedgeDelay, maxConcurrentHedges = 500 * time.Millisecond, maxConcurrentPacks / 4
)

// uploadPacks starts the steps of the packs through lastNumber. Each advances the head, so that a failure or another writer repeats
// only those in transit. It starts again with the first pack if the table of view differs from that of the head, as after a vouch.
func (u *upload) uploadPacks(ctx context.Context, view *registry.View, lastNumber registry.PackNumber) error {
	if u.sentPack.Number != 0 {
		packs, err := view.ListPacks(u.sentPack.Number-1, 1)
		if err != nil {
			return err
		}
		if len(packs) == 0 || packs[0].Name != u.sentPack.Name {
			u.sentPack = registry.Pack{}
		}
	}
	var reportProgress progress.Func
	if u.sentEnd.Index == 0 {
		reportProgress = progress.NewLoggerTo(u.config.Logger, "filling the archive")
	}
	allowsEviction := view.GetArchive().AllowsEviction
	for after := u.sentPack.Number; after < lastNumber; after += packsPerListing {
		packs, err := view.ListPacks(after, int(min(lastNumber-after, packsPerListing)))
		if err != nil {
			return err
		}
		for _, pack := range packs {
			if err := u.startPackStep(ctx, pack, allowsEviction); err != nil {
				return err
			}
			u.sentPack = pack
			reportProgress.Report("packs", uint64(pack.Number), uint64(lastNumber))
		}
	}
	return nil
}

func (u *upload) startPackStep(ctx context.Context, pack registry.Pack, allowsEviction bool) error {
	if err := u.packWriteSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	return u.startStep(ctx, &u.packSteps, func(waitForEarlier func() error) error {
		err := u.uploadPack(ctx, pack)
		u.packWriteSlots.Release(1)
		// verifyPacks records a loss, after which a restore that keeps the archive does without that pack.
		if err == nil || allowsEviction && errors.Is(err, packcore.ErrLost) {
			err = waitForEarlier()
		}
		if err == nil {
			u.editHead(func(h *head) { h.PackNumber, h.PackName = pack.Number, pack.Name })
		}
		return err
	})
}

func (u *upload) uploadPack(ctx context.Context, pack registry.Pack) error {
	if pack.IsArchived {
		return nil
	}
	content, err := u.getPackWithHedging(ctx, pack)
	if err != nil {
		return fmt.Errorf("pack %d: %w", pack.Number, err)
	}
	return putBytes(ctx, u.store.bucket, archive.GetPackKey(pack.Name), content)
}

// getPackWithHedging returns the result of the first request, unless a later one succeeds before it ends.
func (u *upload) getPackWithHedging(ctx context.Context, pack registry.Pack) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedgedContent atomic.Pointer[[]byte]
	u.tasks.Go(func() error {
		for {
			earlierNumber := u.getHead().PackNumber
			if wait.Sleep(ctx, hedgeDelay) != nil {
				return nil
			}
			if u.getHead().PackNumber != earlierNumber || !u.hedgeSlots.TryAcquire(1) {
				continue
			}
			u.tasks.Go(func() error {
				defer u.hedgeSlots.Release(1)
				if content, err := u.config.GetPack(ctx, pack); err == nil {
					hedgedContent.Store(&content)
					cancel()
				}
				return nil
			})
		}
	})
	content, err := u.config.GetPack(ctx, pack)
	if hedged := hedgedContent.Load(); hedged != nil {
		return *hedged, nil
	}
	return content, err
}
