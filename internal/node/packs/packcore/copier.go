package packcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// roundInterval is also how long a missing pack is expected to be in transit, or queued for a busy disk, which a second copy
	// would load further.
	roundInterval = 500 * time.Millisecond
	// fileCheckInterval is the time within which a deleted or truncated segment is found.
	fileCheckInterval = 10 * time.Second
	// lostRetryDelay is the time between the requests for a pack that no replica had.
	lostRetryDelay = 10 * time.Second
	packsPerScan   = 1024
	// maxMissingCount bounds the memory of a replica that lacks most packs.
	maxMissingCount = 1 << 18
	// legacyPackBytes stands for the size of a legacy pack, which the table lacks.
	legacyPackBytes = 32 << 10
)

type missingPack struct {
	registry.Pack
	// isLost means that every replica was found to lack the pack. isStored means that it is no longer missing.
	isLost, isStored bool
	// retryTime is when a round without a completion may fetch it.
	retryTime time.Duration
}

func (p *missingPack) getSize() uint64 { return uint64(cmp.Or(p.Size, legacyPackBytes)) }

// copier follows the registry's table in rounds, one at a time. In generation of the store, every pack through scannedNumber is
// marked as sealed, and is held, archived, in missing or in the store's ListDamaged.
type copier struct {
	core          *Core
	generation    packstore.Generation
	logID         uint64
	scannedNumber registry.PackNumber
	// markedIndex is a commit index through which every sealed pack is marked.
	markedIndex statemachine.CommitIndex
	// missing is ordered by number.
	missing   []*missingPack
	lostCount int

	round *round
	// completions wait for the next round, because the current one may have passed damage that preceded them.
	completions              []*pendingCompletion
	roundTime, fileCheckTime time.Duration
}

func (p *copier) addCompletion(pending *pendingCompletion) {
	p.completions = append(p.completions, pending)
	p.startRound()
}

func (p *copier) failCompletions(err error) {
	failed := p.completions
	if p.completions = nil; p.round != nil {
		failed = append(failed, p.round.completions...)
	}
	finishCompletions(failed, err)
}

// startRound serves the first completion, and those that differ from it only in their indexes.
func (p *copier) startRound() {
	now := p.core.environment.Now()
	if p.round != nil || len(p.completions) == 0 && now < p.roundTime {
		return
	}
	started := &round{copier: p}
	if len(p.completions) > 0 {
		started.roundKind = p.completions[0].getRoundKind()
		p.completions = slices.DeleteFunc(p.completions, func(pending *pendingCompletion) bool {
			isServed := pending.getRoundKind() == started.roundKind
			if isServed {
				started.completions = append(started.completions, pending)
			}
			return isServed
		})
	}
	checksFiles := len(started.completions) > 0 || now >= p.fileCheckTime
	if p.round, p.roundTime = started, now+roundInterval; checksFiles {
		p.fileCheckTime = now + fileCheckInterval
	}
	started.indexSegments(func(store *packstore.Store) bool { return checksFiles || store.CheckIndex() != nil })
}

// scan is the result of comparing a part of the table with the store.
type scan struct {
	generation    packstore.Generation
	scannedNumber registry.PackNumber
	// resumedCursor is set if the scan has started again from the store's cursor.
	resumedCursor *packstore.Cursor
	missing       []*missingPack
}

// scanTable extends scannedNumber towards target by one job.
func (p *copier) scanTable(target Progress, done func(error)) {
	c := p.core
	result, isSameLog := scan{generation: p.generation, scannedNumber: p.scannedNumber}, p.logID == target.LogID
	c.jobs.startJob(func() error {
		cursor, generation, err := c.config.Store.GetCursor()
		if err != nil {
			return err
		}
		if cursor.LogID != target.LogID {
			cursor = packstore.Cursor{}
		}
		if generation != result.generation || !isSameLog {
			result = scan{generation: generation, scannedNumber: registry.PackNumber(cursor.HeldNumber), resumedCursor: &cursor}
		}
		if result.scannedNumber >= target.PackCount {
			return nil
		}
		return c.markPacks(&result, int(min(packsPerScan, target.PackCount-result.scannedNumber)))
	}, func(err error) {
		if err == nil {
			p.adoptScan(target, result)
		}
		done(err)
	})
}

// markPacks advances result by count packs. It runs in a job.
func (c *Core) markPacks(result *scan, count int) error {
	packs, err := c.listPacks(result.scannedNumber, count)
	if err != nil {
		return err
	}
	names := make([]common.Hash, len(packs))
	for i, pack := range packs {
		names[i] = pack.Name
	}
	statuses, err := c.config.Store.MarkSealed(result.generation, uint64(packs[0].Number), names)
	for i, status := range statuses {
		if !status.IsHeld && !packs[i].IsArchived {
			result.missing = append(result.missing, &missingPack{Pack: packs[i], isLost: status.IsLost})
		}
	}
	result.scannedNumber = packs[len(packs)-1].Number
	return err
}

// errStateReverted means that the state lacks packs that it had earlier, because it was reopened or is being replaced.
var errStateReverted = errors.New("the state has reverted")

// listPacks returns at least one pack. It runs in a job.
func (c *Core) listPacks(after registry.PackNumber, maxCount int) ([]registry.Pack, error) {
	packs, err := c.config.State.ListPacks(after, maxCount)
	if err != nil || len(packs) == 0 {
		return nil, errors.Join(fmt.Errorf("%w: it lists no pack %d", errStateReverted, after+1), err)
	}
	return packs, nil
}

func (p *copier) adoptScan(target Progress, result scan) {
	if cursor := result.resumedCursor; cursor != nil {
		if p.generation == 0 {
			p.core.upkeep.scrubbedNumber = registry.PackNumber(cursor.ScrubbedNumber)
		}
		p.missing, p.markedIndex = nil, 0
		p.removeStored()
	}
	p.generation, p.logID, p.scannedNumber = result.generation, target.LogID, result.scannedNumber
	for _, added := range result.missing {
		added.retryTime = p.core.environment.Now() + roundInterval
		p.addMissing(added)
	}
	if p.scannedNumber >= target.PackCount {
		p.markedIndex = max(p.markedIndex, target.AppliedIndex)
	}
}

func (p *copier) findMissing(number registry.PackNumber) (index int, isMissing bool) {
	return slices.BinarySearchFunc(p.missing, number, func(pack *missingPack, number registry.PackNumber) int { return cmp.Compare(pack.Number, number) })
}

func (p *copier) addMissing(added *missingPack) {
	if i, isMissing := p.findMissing(added.Number); !isMissing {
		p.missing = slices.Insert(p.missing, i, added)
		p.countMissing(added, 1)
	}
}

// countMissing adds sign, which is 1 or -1, times pack to the figures.
func (p *copier) countMissing(pack *missingPack, sign int) {
	if p.core.status.MissingCount += uint64(sign); pack.isLost {
		p.lostCount += sign
	} else {
		p.core.status.BacklogBytes += uint64(sign) * pack.getSize()
	}
}

func (p *copier) removeStored() {
	p.missing = slices.DeleteFunc(p.missing, func(pack *missingPack) bool { return pack.isStored })
	p.lostCount, p.core.status.MissingCount, p.core.status.BacklogBytes = 0, 0, 0
	for _, pack := range p.missing {
		p.countMissing(pack, 1)
	}
}

// findOldestMissing returns 0 if only lost packs are missing.
func (p *copier) findOldestMissing() registry.PackNumber {
	if i := slices.IndexFunc(p.missing, func(pack *missingPack) bool { return !pack.isLost && !pack.isStored }); i >= 0 {
		return p.missing[i].Number
	}
	return 0
}

// addDamaged adds the packs whose copy has failed a read since it was scanned.
func (p *copier) addDamaged(done func()) {
	c := p.core
	var damaged []registry.Pack
	c.jobs.startJob(func() error {
		for _, number := range c.config.Store.ListDamaged() {
			packs, err := c.listPacks(registry.PackNumber(number-1), 1)
			if err == nil && !packs[0].IsArchived { // A state that is being rebuilt has yet to reach the others.
				damaged = append(damaged, packs[0])
			}
		}
		return nil
	}, func(error) {
		previousCount := len(p.missing)
		for _, pack := range damaged {
			if pack.Number <= p.scannedNumber {
				p.addMissing(&missingPack{Pack: pack})
			}
		}
		c.status.DamagedCount += uint64(len(p.missing) - previousCount)
		done()
	})
}

// saveCursor fails if the store has lost copies since the scan.
func (p *copier) saveCursor(done func(error)) {
	store, generation := p.core.config.Store, p.generation
	cursor := packstore.Cursor{LogID: p.logID, HeldNumber: uint64(p.scannedNumber), ScrubbedNumber: uint64(p.core.upkeep.scrubbedNumber)}
	if len(p.missing) > 0 {
		cursor.HeldNumber = uint64(p.missing[0].Number - 1)
	}
	p.core.jobs.startJob(func() error { return store.SetCursor(generation, cursor) }, done)
}
