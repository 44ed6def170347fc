package keyspace

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
)

// maxStepsBeforeSeek is the number of keys that a WalletCursor steps over before it seeks. A seek searches every
// level again, and costs about as much as this many steps.
const maxStepsBeforeSeek = 12

// WalletCursor moves forward through the keys of one wallet. One goroutine owns it, and must close it.
type WalletCursor struct {
	Reader *Reader
	// Target is the key to which the cursor moves next. After ResetTarget, it may only increase within that wallet.
	Target []byte

	// iterator is nil until a read needs it.
	iterator *pebble.Iterator
	// isPositioned reports whether the iterator is in the wallet, and no key lies between Target and the iterator.
	isPositioned bool
}

// ResetTarget sets the target to the key of wallet's section that continues with numbers.
func (w *WalletCursor) ResetTarget(section WalletSection, wallet common.Address, numbers ...uint64) {
	w.Target, w.isPositioned = section.AppendKey(w.Target[:0], wallet, numbers...), false
}

// Close releases the iterator. Errors have been returned by the reads.
func (w *WalletCursor) Close() {
	if w.iterator != nil {
		w.Reader.releasePrefixIterator(w.iterator)
		w.iterator = nil
	}
}

// AdvanceToTarget moves forward to the first key at or after w.Target. It returns that key without its header,
// and the value, or nil if the key is not in section. The expected sizes guard the callers' fixed offsets.
func (w *WalletCursor) AdvanceToTarget(section WalletSection, keySize, minValueSize int) (key, value []byte, err error) {
	if w.iterator == nil {
		if w.iterator, err = w.Reader.acquirePrefixIterator(WalletTable); err != nil {
			return nil, nil, err
		}
	}
	if !w.isPositioned {
		w.isPositioned = true
		w.iterator.SeekPrefixGE(w.Target)
	}
	for stepCount := 0; w.iterator.Valid() && bytes.Compare(w.iterator.Key(), w.Target) < 0; stepCount++ {
		if stepCount < maxStepsBeforeSeek {
			w.iterator.Next()
		} else {
			w.iterator.SeekPrefixGE(w.Target)
		}
	}
	if !w.iterator.Valid() {
		return nil, nil, w.Reader.RecordFailure(w.iterator.Error())
	}
	if key = w.iterator.Key(); WalletSection(key[walletPrefixSize]) != section {
		return nil, nil, nil
	}
	if value, err = w.iterator.ValueAndErr(); err != nil {
		return nil, nil, w.Reader.RecordFailure(err)
	}
	if len(key) != keySize || len(value) < minValueSize {
		return nil, nil, w.Reader.RecordCorruption("wallet key %x with a value of %d bytes is malformed", key, len(value))
	}
	return key[WalletHeaderSize:], value, nil
}

// SkipPrefix sets the target past every key that equals the current one in its header and the next size bytes.
func (w *WalletCursor) SkipPrefix(size int) {
	w.Target = append(w.Target[:0], w.iterator.Key()[:WalletHeaderSize+size]...)
	// The section byte is below 0xff, so the carry stops there at the latest.
	for w.Target[len(w.Target)-1] == 0xff {
		w.Target = w.Target[:len(w.Target)-1]
	}
	w.Target[len(w.Target)-1]++
}
