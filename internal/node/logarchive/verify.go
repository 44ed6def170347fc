package logarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// verificationInterval separates the commands that let the replicas evict packs, and the attempts after a failure.
	verificationInterval = 10 * time.Second
	// The scrub reads one pack in each scrubReadDuration, because requests cost money, and starts a pass in each scrubInterval at most.
	scrubReadDuration, scrubInterval = 100 * time.Millisecond, 24 * time.Hour
)

// errIrreparable means that the archive has answered, and that no reachable replica has an intact copy either.
var errIrreparable = errors.New("it is missing or damaged in the archive, and no replica supplies a copy")

// errUnreadable means that the reads of one object fail while the archive serves its marker.
var errUnreadable = errors.New("the archive answers, but cannot read this object")

// readTwice repeats a read that has failed without an answer about the object. It adds errUnreadable if the marker is readable after both failures.
func readTwice(ctx context.Context, bucket *archive.Bucket, read func() error) (err error) {
	for range 2 {
		if err = read(); err == nil || errors.Is(err, errDamaged) || errors.Is(err, archive.ErrNotFound) {
			return err
		}
		if _, markerErr := getBytes(ctx, bucket, archive.MarkerKey, 1); markerErr != nil || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", errUnreadable, err)
}

// repeatTask runs step until ctx ends. A failure does not end the upload, because a restore does not depend on step.
func (u *upload) repeatTask(ctx context.Context, name string, step func(context.Context) (delay time.Duration, _ error)) error {
	for {
		delay, err := step(ctx)
		if err != nil && ctx.Err() == nil {
			u.config.Logger.Warn("archive maintenance failed", "task", name, "error", err)
			delay = verificationInterval
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// listUploadedPacks returns the registry's archive, and up to maxCount uploaded packs after the one that selectAfter returns.
func (u *upload) listUploadedPacks(selectAfter func(registry.Archive) registry.PackNumber, maxCount int) (registry.Archive, []registry.Pack, error) {
	uploadedNumber := u.getHead().PackNumber
	view, err := u.config.GetView()
	if err != nil {
		return registry.Archive{}, nil, err
	}
	defer view.Release()
	packs, err := view.ListPacks(selectAfter(view.GetArchive()), maxCount)
	return view.GetArchive(), slices.DeleteFunc(packs, func(pack registry.Pack) bool { return pack.Number > uploadedNumber }), err
}

// verifyPacks reads the next packs back, and then commits that the replicas may evict them and what they can derive from them.
func (u *upload) verifyPacks(ctx context.Context) (delay time.Duration, _ error) {
	settings, packs, err := u.listUploadedPacks(func(settings registry.Archive) registry.PackNumber { return settings.VerifiedPackNumber }, packsPerListing)
	if err != nil || len(packs) == 0 || !settings.AllowsEviction {
		return verificationInterval, err
	}
	batch := selectBatch(packs)
	if len(batch) == len(packs) && len(packs) < packsPerListing {
		delay = verificationInterval
	}
	// The command names the archive of settings, which may be newer than that of u.store.
	bucket, err := u.config.Archive.GetBucket(ctx, settings.URL)
	if err != nil {
		return 0, err
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentPacks)
	waitForTurn := u.newBackgroundPacer()
	isLost := make([]bool, len(batch))
	for index, pack := range batch {
		reads.Go(func() error {
			if err := waitForTurn(readCtx, int(pack.Size)); err != nil {
				return err
			}
			err := u.checkPack(readCtx, bucket, pack)
			// The command lets the replicas delete the pack, so it must wait for one that is unreachable and may have the last copy.
			if isLost[index] = errors.Is(err, errIrreparable) && (pack.IsArchived || errors.Is(err, packcore.ErrLost)); isLost[index] {
				u.logLoss(pack, err)
				return readCtx.Err()
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	if _, err := u.config.Archive.GetBucket(ctx, settings.URL); err != nil { // A directory may have been unmounted during a repair.
		return 0, err
	}
	for index, pack := range batch {
		if isLost[index] {
			if err := u.commitCommand(ctx, registry.EncodeLostPack(settings.URLIndex, pack.Number)); err != nil {
				return 0, err
			}
		}
	}
	return delay, u.commitCommand(ctx, registry.EncodeVerifiedPacks(settings.URLIndex, batch[len(batch)-1].Number))
}

func (u *upload) commitCommand(ctx context.Context, command []byte) error {
	result, err := u.config.Replica.Propose(ctx, core.PriorityNormal, command)
	if applied, _ := result.(registry.Result); applied.Err != nil {
		return applied.Err
	}
	return err
}

func (u *upload) logLoss(pack registry.Pack, err error) {
	u.config.Logger.Error("the members of some claims are unavailable", "first_sequence", pack.FirstSequence, "error", err)
}

// selectBatch returns the first of packs, whose reads take about one verificationInterval.
func selectBatch(packs []registry.Pack) []registry.Pack {
	remainingBytes := int64(backgroundBytesPerSecond * verificationInterval / time.Second)
	for index, pack := range packs {
		if remainingBytes -= int64(pack.Size); remainingBytes <= 0 {
			return packs[:index+1]
		}
	}
	return packs
}

// scrubPack checks the next pack. The head has its cursor, so another writer continues the pass.
func (u *upload) scrubPack(ctx context.Context) (delay time.Duration, _ error) {
	current := u.getHead()
	settings, packs, err := u.listUploadedPacks(func(registry.Archive) registry.PackNumber { return current.ScrubbedNumber }, 1)
	if err != nil {
		return 0, err
	}
	if len(packs) == 0 {
		if time.Since(time.UnixMilli(current.ScrubStartMs)) >= scrubInterval {
			u.editHead(func(h *head) { h.ScrubbedNumber, h.ScrubStartMs = 0, time.Now().UnixMilli() })
		}
		return verificationInterval, nil
	}
	bucket, err := u.config.Archive.GetBucket(ctx, settings.URL)
	if err == nil {
		err = u.checkPack(ctx, bucket, packs[0])
	}
	if errors.Is(err, errIrreparable) {
		u.logLoss(packs[0], err)
	} else if err != nil && !errors.Is(err, errUnreadable) {
		return 0, err
	}
	u.editHead(func(h *head) { h.ScrubbedNumber = packs[0].Number })
	return scrubReadDuration, nil
}

// checkPack returns nil once it has read an intact object of pack. It replaces a missing or damaged one, and only reports an unreadable one.
func (u *upload) checkPack(ctx context.Context, bucket *archive.Bucket, pack registry.Pack) error {
	key := archive.GetPackKey(pack.Name)
	readObject := func() (isIntact bool, _ error) {
		var content []byte
		err := readTwice(ctx, bucket, func() (err error) {
			content, err = getBytes(ctx, bucket, key, packcodec.MaxBytes)
			return err
		})
		if errors.Is(err, errUnreadable) {
			u.damagedObjects.Inc()
			u.config.Logger.Error("a pack is unreadable in the archive", "key", key, "number", pack.Number, "error", err)
		}
		if errors.Is(err, archive.ErrNotFound) {
			return false, nil
		}
		return err == nil && packcore.AssemblePack(pack, [][]byte{content}) != nil, err
	}
	if isIntact, err := readObject(); isIntact || err != nil {
		return err
	}
	u.damagedObjects.Inc()
	u.config.Logger.Warn("a pack is missing or damaged in the archive", "key", key, "number", pack.Number)
	content, err := u.config.GetPack(ctx, pack)
	if err != nil {
		return errors.Join(ctx.Err(), fmt.Errorf("pack %d, %s: %w: %w", pack.Number, key, errIrreparable, err))
	}
	if err := putBytes(ctx, bucket, key, content); err != nil {
		return err
	}
	if isIntact, err := readObject(); isIntact || err != nil {
		return err
	}
	return fmt.Errorf("%s differs from what was just written to the archive", key)
}
