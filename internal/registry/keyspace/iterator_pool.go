package keyspace

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// IteratorPool keeps a few idle iterators of one immutable Source, because opening one costs more than a seek that Bloom filters answer.
// It is safe for concurrent use. Its owner calls Close after the last read.
type IteratorPool [4]atomic.Pointer[pebble.Iterator]

// Close closes the idle iterators.
func (p *IteratorPool) Close() {
	for i := range p {
		if idle := p[i].Swap(nil); idle != nil {
			_ = idle.Close() // It had no error when it became idle.
		}
	}
}

// AcquirePrefixIterator returns an iterator for SeekPrefixGE in table. The caller must pass it to ReleasePrefixIterator.
func (r *Reader) AcquirePrefixIterator(table Table) (*pebble.Iterator, error) {
	options := &pebble.IterOptions{UseL6Filters: true}
	if r.Iterators == nil {
		options.LowerBound = table.MakeKey()
	} else {
		for i := range r.Iterators {
			if idle := r.Iterators[i].Swap(nil); idle != nil {
				return idle, nil
			}
		}
	}
	iterator, err := r.Source.NewIter(options)
	return iterator, r.RecordFailure(err)
}

// ReleasePrefixIterator ends the caller's use of iterator. The caller has recorded its error, if any.
func (r *Reader) ReleasePrefixIterator(iterator *pebble.Iterator) {
	if r.Iterators != nil && iterator.Error() == nil {
		for i := range r.Iterators {
			if r.Iterators[i].CompareAndSwap(nil, iterator) {
				return
			}
		}
	}
	_ = iterator.Close()
}
