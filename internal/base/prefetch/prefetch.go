// Package prefetch overlaps the cache misses of lookups in large tables.
package prefetch

import "sync/atomic"

// Queue collects words that will be read soon. A miss takes as long as hundreds of instructions, and only loads that are a few
// instructions apart wait for memory together. One goroutine owns a Queue.
type Queue struct {
	narrow []*atomic.Uint32
	wide   []*atomic.Uint64
	bytes  []*byte
	// sum keeps the compiler from removing the loads of bytes.
	sum byte
}

// AddUint32 queues word.
func (q *Queue) AddUint32(word *atomic.Uint32) { q.narrow = append(q.narrow, word) }

// AddUint64 queues word.
func (q *Queue) AddUint64(word *atomic.Uint64) { q.wide = append(q.wide, word) }

// AddByte queues a byte that no other goroutine writes.
func (q *Queue) AddByte(target *byte) { q.bytes = append(q.bytes, target) }

// LoadBytes reads each cache line of content, which no other goroutine writes.
func (q *Queue) LoadBytes(content []byte) {
	const cacheLineBytes = 64
	sum := q.sum
	for i := 0; i < len(content); i += cacheLineBytes {
		sum += content[i]
	}
	q.sum = sum
}

// LoadWords reads the queued words, and empties q.
func (q *Queue) LoadWords() {
	for _, word := range q.narrow {
		word.Load()
	}
	for _, word := range q.wide {
		word.Load()
	}
	for _, target := range q.bytes {
		q.sum += *target
	}
	clear(q.bytes)
	clear(q.narrow) // A pointer would keep its table from being collected.
	clear(q.wide)
	q.narrow, q.wide, q.bytes = q.narrow[:0], q.wide[:0], q.bytes[:0]
}
