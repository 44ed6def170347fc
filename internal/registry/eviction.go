package registry

import (
	"sync"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
)

// GetEvictedThrough returns the last claim whose positions are evicted. It never decreases within a log.
//
// Positions are nearly all of a large claim's state, and follow from its body. So once a claim has settled and its pack has been read
// back from the archive, they leave the replicated state: apply does not read them, and neither snapshots nor the state hash have them.
// What a replica's files still hold of them is a cache, which differs between replicas. See journal/state-eviction.md.
func (s *state) GetEvictedThrough() Sequence {
	return min(s.settings.EvictableThrough, s.counters.SettledThrough)
}

// allowEviction makes the claims evictable whose bodies are in no later pack than that with number.
func (t *transaction) allowEviction(number PackNumber) error {
	through := t.counters.LastSequence
	next, err := t.ListPacks(number, 1)
	if len(next) > 0 {
		through = next[0].FirstSequence - 1
	}
	if err == nil && through > t.settings.EvictableThrough {
		t.editSettings().EvictableThrough = through
	}
	return err
}

// keepPositions exempts the claims of the pack with number from the eviction, because no body can supply their positions.
func (t *transaction) keepPositions(number PackNumber) error {
	packs, err := t.ListPacks(number-1, 1)
	if err != nil {
		return err
	}
	t.putBytes(keyspace.KeptPositionsTable.MakeKey(0, uint64(number)), nil)
	first, err := t.getRecord(packs[0].FirstSequence)
	if err != nil {
		return err
	}
	for sequence := max(packs[0].FirstSequence, t.GetEvictedThrough()+1); sequence <= t.counters.LastSequence; sequence++ {
		record, err := t.getRecord(sequence)
		if err != nil || record.GetSealIndex() != first.GetSealIndex() { // One entry seals all claims of a pack.
			return err
		}
		positions, err := t.getClaimValue(claimlog.Positions, sequence)
		if err != nil {
			return err
		}
		if positions != nil {
			t.putBytes(keyspace.KeptPositionsTable.MakeKey(uint64(sequence)), positions)
		}
	}
	return nil
}

// ListLostPacks returns the packs that had no intact copy at their read-back. A copy that returns to a replica may be the only one.
func (v *View) ListLostPacks() (numbers []PackNumber, _ error) {
	err := v.tables.ScanRange(keyspace.KeptPositionsTable.MakeKey(0), keyspace.KeptPositionsTable.MakeKey(1), func(key, _ []byte) (bool, error) {
		numbers = append(numbers, PackNumber(keyspace.ReadNumber(key[1:], 1)))
		return true, nil
	})
	return numbers, err
}

// stopEviction keeps the positions of the claims that have yet to settle.
func (t *transaction) stopEviction() {
	through := t.GetEvictedThrough()
	t.editSettings().EvictableThrough = through
}

// FindPositions returns the member positions of the claim with sequence. It returns nil if the claim has no members, and also if this
// replica has deleted them. claim.Members.ListPositions then gives them.
func (v *View) FindPositions(sequence Sequence) (sealcodec.Positions, error) {
	if sequence == 0 || sequence > v.GetEvictedThrough() {
		return v.getClaimValue(claimlog.Positions, sequence)
	}
	if err := v.waitForClaims(sequence); err != nil {
		return nil, err
	}
	positions, err := v.database.claims.ReadEvictedPositions(&v.extents, sequence)
	if len(positions) == 0 && err == nil {
		return v.tables.GetBytes(keyspace.KeptPositionsTable.MakeKey(uint64(sequence)))
	}
	return positions, v.database.RecordFailure(err)
}

// evictionGuard counts the views of a database by their GetEvictedThrough, because each may still scan the later positions.
type evictionGuard struct {
	mutex      sync.Mutex
	viewCounts map[Sequence]int
}

func (g *evictionGuard) addViews(evictedThrough Sequence, count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.viewCounts[evictedThrough] += count; g.viewCounts[evictedThrough] == 0 {
		delete(g.viewCounts, evictedThrough)
	}
}

// deleteEvictedPositions deletes the positions that neither durable nor any view needs, and that exceed the cache.
func (d *database) deleteEvictedPositions(durable *state) error {
	if !durable.settings.Archive.GetAllowsEviction() { // The operator may have withdrawn it because the archive is lost.
		return nil
	}
	through := durable.GetEvictedThrough()
	d.evictionGuard.mutex.Lock()
	for evictedThrough := range d.evictionGuard.viewCounts {
		through = min(through, evictedThrough)
	}
	d.evictionGuard.mutex.Unlock()
	cacheBytes := d.config.PositionCacheBytes
	if d.config.IsDiskLow != nil && d.config.IsDiskLow() {
		cacheBytes = 0
	}
	return d.RecordFailure(d.claims.EvictPositions(&durable.extents, through, cacheBytes))
}

func (d *database) measureEvictedPositions(current *state) error {
	byteCount, err := d.claims.GetEvictedBytes(&current.extents, current.GetEvictedThrough())
	d.evictedBytes.Store(byteCount)
	return err
}
