package keyspace

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// IteratorPool keeps a few idle iterators of one Source, because opening one costs more than a seek that Bloom filters answer. They do not
// see later writes. It is safe for concurrent use. Its owner calls Close after the last read.
type IteratorPool [8]atomic.Pointer[pebble.Iterator]

// Close closes the idle iterators.
func (p *IteratorPool) Close() {
	for i := range p {
		if idle := p[i].Swap(nil); idle != nil {
			_ = idle.Close() // It had no error when it became idle.
		}
	}
}

// FindValue is GetBytes for a key that is often absent, and that SplitKey does not shorten. Pebble's Get ignores the Bloom filters
// of the lowest level.
func (r *Reader) FindValue(key []byte) ([]byte, error) {
	iterator, err := r.acquirePrefixIterator(Table(key[0]))
	if err != nil {
		return nil, err
	}
	defer r.releasePrefixIterator(iterator)
	if !iterator.SeekPrefixGE(key) {
		return nil, r.RecordFailure(iterator.Error())
	}
	value, err := iterator.ValueAndErr()
	return append([]byte{}, value...), r.RecordFailure(err)
}

// acquirePrefixIterator returns an iterator for SeekPrefixGE in table. The caller must pass it to releasePrefixIterator.
func (r *Reader) acquirePrefixIterator(table Table) (*pebble.Iterator, error) {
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

// releasePrefixIterator ends the caller's use of iterator. The caller has recorded its error, if any.
func (r *Reader) releasePrefixIterator(iterator *pebble.Iterator) {
	if r.Iterators != nil && iterator.Error() == nil {
		for i := range r.Iterators {
			if r.Iterators[i].CompareAndSwap(nil, iterator) {
				return
			}
		}
	}
	_ = iterator.Close()
}
