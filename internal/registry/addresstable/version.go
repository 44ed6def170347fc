package addresstable

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
)

// Base is the part of pebble.Reader through which a Version scans the base rows.
type Base interface {
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

// ValueFinder looks up single base rows.
type ValueFinder interface {
	// FindValue returns nil if key does not exist.
	FindValue(key []byte) ([]byte, error)
}

// Version is the table after one commit. It is safe for concurrent use, takes no lock, and stays valid for as long as its base.
// It retains only its own deltas and cache, however many commits follow.
//
// Its base has every delta before the first of deltas, and nothing from after the version.
type Version struct {
	// deltas ascends and is not empty. Of the last, only the first changeCount changes belong to the version.
	deltas      []*delta
	changeCount int
	cache       *cache
}

func (v *Version) getNewestDelta() *delta { return v.deltas[len(v.deltas)-1] }

// findRow is GetRow without the base. Without isKnown, only that can tell.
func (v *Version) findRow(address common.Address) (_ Row, isKnown bool) {
	hash, changeCount := hashAddress(address), v.changeCount
	for _, next := range slices.Backward(v.deltas) {
		if found := next.findChange(hash, address, changeCount); found != nil {
			return found.row, true
		}
		changeCount = maxDeltaCapacity
	}
	return v.cache.findRow(hash, address, v.deltas[0].ordinal)
}

// HasOutgrownCache reports whether a noticeable share of the lookups needs the base.
func (v *Version) HasOutgrownCache() bool { return v.cache.isCrowded.Load() }

// GetRow returns the row of address, which is zero if there is none.
func (v *Version) GetRow(base ValueFinder, address common.Address) (Row, error) {
	if row, isKnown := v.findRow(address); isKnown {
		return row, nil
	}
	value, err := base.FindValue(makeBaseKey(nil, address))
	if err != nil {
		return Row{}, err
	}
	return decodeRow(value)
}

// PrefetchRows loads what GetRow and Table.PutRow will read for addresses, together with the words that are already in queue.
func (v *Version) PrefetchRows(queue *prefetch.Queue, addresses []common.Address) {
	hashes := make([]uint64, 0, 64)
	for _, address := range addresses {
		hash := hashAddress(address)
		hashes = append(hashes, hash)
		for _, next := range v.deltas {
			queue.AddUint32(next.getSlot(hash))
		}
		v.cache.prefetchSlots(queue, hash)
	}
	queue.LoadWords()
	for _, next := range v.deltas {
		for _, hash := range hashes {
			if content := next.getSlot(hash).Load(); content != 0 && content&^linkMask == getTag(hash) {
				queue.AddByte(&next.changes[content&linkMask-1].address[0])
			}
		}
	}
	queue.LoadWords()
}

// ScanRows calls visit with the base key and value of each row, in key order. They are valid only during the call.
func (v *Version) ScanRows(base Base, visit func(key, value []byte) error) error {
	changes := listLatestChanges(v.deltas, v.changeCount)
	var changedKey, changedValue []byte
	// visitChangesThrough visits the changes whose keys do not follow lastKey, and reports whether one has that key.
	visitChangesThrough := func(lastKey []byte) (isReplaced bool, err error) {
		for ; len(changes) > 0 && err == nil; changes = changes[1:] {
			changedKey = makeBaseKey(changedKey[:0], changes[0].address)
			order := bytes.Compare(changedKey, lastKey)
			if order > 0 {
				break
			}
			changedValue = changes[0].row.appendEncoded(changedValue[:0])
			isReplaced, err = order == 0, visit(changedKey, changedValue)
		}
		return isReplaced, err
	}
	err := scanPrefix(base, BasePrefix, func(key, value []byte) (bool, error) {
		isReplaced, err := visitChangesThrough(key)
		if isReplaced || err != nil {
			return true, err
		}
		return true, visit(key, value)
	})
	if err == nil {
		_, err = visitChangesThrough([]byte{BasePrefix + 1})
	}
	return err
}

// scanPrefix calls visit for each key that begins with prefix, until it returns false or an error.
func scanPrefix(base Base, prefix byte, visit func(key, value []byte) (bool, error)) error {
	return scanRange(base, []byte{prefix}, []byte{prefix + 1}, visit)
}

func scanRange(base Base, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := base.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for proceed := iterator.First(); proceed; proceed = proceed && err == nil && iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			proceed, err = visit(iterator.Key(), value)
		}
	}
	return cmp.Or(err, iterator.Close())
}
