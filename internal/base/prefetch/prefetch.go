// Package prefetch overlaps the cache misses of lookups in large tables.
package prefetch

import "sync/atomic"

// Queue collects words that will be read soon. A miss takes as long as hundreds of instructions, and only loads that are a few
// instructions apart wait for memory together. One goroutine owns a Queue.
type Queue struct {
	narrow []*atomic.Uint32
	wide   []*atomic.Uint64
}

// AddUint32 queues word.
func (q *Queue) AddUint32(word *atomic.Uint32) { q.narrow = append(q.narrow, word) }

// AddUint64 queues word.
func (q *Queue) AddUint64(word *atomic.Uint64) { q.wide = append(q.wide, word) }

// LoadWords reads the queued words, and empties q.
func (q *Queue) LoadWords() {
	for _, word := range q.narrow {
		word.Load()
	}
	for _, word := range q.wide {
		word.Load()
	}
	clear(q.narrow) // A pointer would keep its table from being collected.
	clear(q.wide)
	q.narrow, q.wide = q.narrow[:0], q.wide[:0]
}
