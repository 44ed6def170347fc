package registry

import (
	"context"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
)

// claimsPerLoad is the number of the consecutive claims that one goroutine of loadRecentClaims reads.
const claimsPerLoad = 1 << 14

// loadRecentClaims returns a cache with the newest claims of stored that may be open. All cores read them, because a replica that has just
// started has a backlog, and its ticks would read each claim twice on one thread. Only the writer may call it, before its first transaction.
func (d *database) loadRecentClaims(stored *state) (recentclaims.Cache, error) {
	cache, last := recentclaims.New(d.scaleToCache(recentclaims.DefaultClaimCount)), stored.counters.LastSequence
	first := cache.ReserveClaims(stored.counters.SettledThrough+1, last)
	err := parallel.ForEach(context.Background(), int(last+claimsPerLoad-first)/claimsPerLoad, func(index int) (err error) {
		loader := (&reader{state: *stored, database: d, tables: d.newReader(d.pebble)}).newClaimLoader()
		defer loader.closeCursors()
		start := first + Sequence(index)*claimsPerLoad
		for sequence := start; sequence < start+claimsPerLoad && sequence <= last && err == nil; sequence++ {
			terms := cache.FindTerms(sequence)
			if *terms, err = loader.loadTerms(sequence); err == nil && !terms.IsSettled && sequence <= stored.counters.StartedThrough {
				terms.WindowStartMs, err = loader.loadWindowStart(&loader.windowStarts, sequence)
			}
		}
		return err
	})
	return cache, err
}
