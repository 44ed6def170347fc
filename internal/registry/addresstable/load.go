package addresstable

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

// loadRangeCount divides the base by the first byte of an address, so that all cores load it. A replica cannot serve before that ends.
const loadRangeCount = 32

// loadCache reads about as many rows as the cache can have slots, so its time does not grow with the table. It first counts as many
// as decide the size of the cache, because its growth took a third of the time.
func loadCache(config Config) (*cache, error) {
	rowCount, err := scanBaseInParallel(config.Database, config.MaxCacheSlotCount/growthFactor, func(_, _ []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	loaded := newCache(rowCount, config.MaxCacheSlotCount)
	loaded.touchSlots()
	var uncachedCount atomic.Int64
	rowCount, err = scanBaseInParallel(config.Database, config.MaxCacheSlotCount, func(key, value []byte) error {
		address, row, err := decodeBasePair(key, value)
		if hash := hashAddress(address); err == nil && !loaded.addLoadedRow(hash, makeSlotKey(address), row) {
			loaded.markUncached(hash)
			uncachedCount.Add(1)
		}
		return err
	})
	if loaded.rowCount = rowCount - int(uncachedCount.Load()); rowCount > config.MaxCacheSlotCount {
		for i := range loaded.uncached {
			loaded.uncached[i].Store(math.MaxUint32)
		}
	}
	loaded.checkCrowding()
	return loaded, err
}

// touchSlots makes each core take the page faults of its own part of the empty c. Random writes would make several cores clear the same huge page.
func (c *cache) touchSlots() {
	const slotsPerPart, slotsPerPage = 1 << 17, 64
	_ = parallel.ForEach(context.Background(), (len(c.slots)+slotsPerPart-1)/slotsPerPart, func(part int) error { // Neither can fail.
		for i := part * slotsPerPart; i < min((part+1)*slotsPerPart, len(c.slots)); i += slotsPerPage {
			c.slots[i].header.Store(0)
		}
		return nil
	})
}

// scanBaseInParallel returns the number of rows that it has visited. Those are all rows unless it exceeds maxCount.
func scanBaseInParallel(database Base, maxCount int, visit func(key, value []byte) error) (rowCount int, _ error) {
	const rowsPerCheck = 256
	var totalCount atomic.Int64
	addRows := func(count int) (isWithinLimit bool) {
		return totalCount.Add(int64(count)) <= int64(maxCount)
	}
	err := parallel.ForEach(context.Background(), loadRangeCount, func(index int) error {
		if !addRows(0) {
			return nil
		}
		uncountedCount := 0
		defer func() { addRows(uncountedCount) }()
		return scanRange(database, makeRangeBound(index), makeRangeBound(index+1), func(key, value []byte) (bool, error) {
			if uncountedCount++; uncountedCount < rowsPerCheck {
				return true, visit(key, value)
			}
			uncountedCount = 0
			return addRows(rowsPerCheck), visit(key, value)
		})
	})
	return int(totalCount.Load()), err
}

func makeRangeBound(index int) []byte {
	switch index {
	case 0:
		return []byte{BasePrefix}
	case loadRangeCount:
		return []byte{BasePrefix + 1}
	default:
		return []byte{BasePrefix, byte(index * 256 / loadRangeCount)}
	}
}

// addLoadedRow reports whether it has found a free slot. Calls with different keys may be concurrent, but must precede every reader.
func (c *cache) addLoadedRow(hash uint64, key slotKey, row Row) bool {
	for probe := range uint64(probeCount) {
		if slot := c.getSlot(hash + probe); slot.header.CompareAndSwap(0, busyOrdinal<<32) {
			slot.storeRow(key, row, loadedOrdinal)
			return true
		}
	}
	return false
}
