package claimlog

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// claimsPerBatch makes the wake-up of a thread a small part of a batch's work.
const claimsPerBatch = 512

// Appender adds claims to the logs and the index on other goroutines, because their checksums, copies and hashes would be a third
// of apply's serial work. Claims are written in order, in batches, and at most one batch runs at a time.
//
// One goroutine, the writer, calls its methods. It must finish the last batch before the files are closed.
type Appender struct {
	files *Files
	// open takes the next claim, or is nil. last is the latest batch that was taken or started.
	open, last *Batch
	// writtenSequence is the last claim of the finished batches.
	writtenSequence atomic.Uint64
}

// Batch is consecutive claims of an Appender.
type Batch struct {
	appender *Appender
	// These are nil once the batch has run. extents precedes its claims.
	previous *Batch
	*batchBuffers
	extents Extents

	// err is set when done is closed, and includes the errors of all earlier batches.
	done chan struct{}
	err  error
}

type batchBuffers struct {
	claims  []pendingClaim
	records []byte
	keys    []claimKeys
	queue   prefetch.Queue
}

// pendingClaim has its record in batchBuffers.records, after that of the previous claim.
type pendingClaim struct {
	recordEnd             int
	positions, inlineBody []byte
}

var bufferPool = sync.Pool{New: func() any { return new(batchBuffers) }}

// NewAppender returns an appender to f, which has the claims through lastSequence.
func NewAppender(f *Files, lastSequence Sequence) *Appender {
	a := &Appender{files: f, last: &Batch{done: make(chan struct{})}}
	a.last.appender = a
	close(a.last.done)
	a.writtenSequence.Store(uint64(lastSequence))
	return a
}

// needsValue reports whether a log takes value. Once it has begun, it takes empty values too, so that a later claim need not fill a long gap.
func (e Extent) needsValue(value []byte) bool { return len(value) > 0 || e.Last != 0 }

// AddClaim queues the claim that follows extents, and advances them. It retains positions and inlineBody.
func (a *Appender) AddClaim(extents *Extents, record *registrypb.Claim, positions, inlineBody []byte) {
	if a.open != nil && len(a.open.claims) == claimsPerBatch {
		go a.TakeBatch()()
	}
	if a.open == nil {
		a.open = &Batch{appender: a, previous: a.last, batchBuffers: bufferPool.Get().(*batchBuffers), extents: *extents, done: make(chan struct{})}
	}
	a.open.records = registrypb.AppendEncoded(a.open.records, record)
	a.open.claims = append(a.open.claims, pendingClaim{len(a.open.records), positions, inlineBody})
	sequence := extents[Records].Last + 1
	if extents[Records].Include(sequence); extents[Positions].needsValue(positions) {
		extents[Positions].Include(sequence)
	}
	if extents[InlineBodies].needsValue(inlineBody) {
		extents[InlineBodies].Include(sequence)
	}
}

// TakeBatch returns a function that returns once every queued claim is written. The caller must run it once, on any goroutine.
func (a *Appender) TakeBatch() (finish func()) {
	if a.open == nil {
		last := a.last
		return func() { <-last.done }
	}
	a.last, a.open = a.open, nil
	return a.last.runBatch
}

// GetLastBatch returns the batch that ends with the last claim before the latest TakeBatch.
func (a *Appender) GetLastBatch() *Batch { return a.last }

// GetWrittenSequence returns the last claim that the logs and the index are known to have.
func (a *Appender) GetWrittenSequence() Sequence { return Sequence(a.writtenSequence.Load()) }

// WaitForClaims returns once the claims through sequence, which AddClaim has had, are written.
func (a *Appender) WaitForClaims(sequence Sequence) error {
	if a.open != nil && uint64(sequence) > a.open.extents[Records].Last {
		a.TakeBatch()()
	}
	return a.last.WaitForClaims(sequence)
}

// WaitForClaims returns once the claims through sequence, which are in b or precede it, are written. It is safe for concurrent use.
func (b *Batch) WaitForClaims(sequence Sequence) error {
	if uint64(sequence) <= b.appender.writtenSequence.Load() {
		return nil
	}
	<-b.done
	return b.err
}

func (b *Batch) runBatch() {
	defer close(b.done)
	if <-b.previous.done; b.previous.err == nil {
		b.err = b.writeClaims(b.appender.files)
	}
	if b.err = cmp.Or(b.previous.err, b.err); b.err == nil {
		b.appender.writtenSequence.Store(b.extents[Records].Last)
	}
	clear(b.claims)
	b.claims, b.records = b.claims[:0], b.records[:0]
	bufferPool.Put(b.batchBuffers)
	b.previous, b.batchBuffers = nil, nil
}

// writeClaims indexes a claim only once its values can be read.
func (b *Batch) writeClaims(f *Files) (err error) {
	const prefetchedClaimCount = 32
	var record registrypb.Claim
	recordStart := 0
	for claims := range slices.Chunk(b.claims, prefetchedClaimCount) {
		first := b.extents[Records].Last + 1
		b.keys = b.keys[:0]
		for i, next := range claims {
			encoded := b.records[recordStart:next.recordEnd]
			record, recordStart = registrypb.Claim{}, next.recordEnd
			err = cmp.Or(err, record.UnmarshalVTUnsafe(encoded))
			b.keys = append(b.keys, listKeys(&record))
			for kind, value := range [...][]byte{Records: encoded, Positions: next.positions, InlineBodies: next.inlineBody} {
				if Kind(kind) != Packs && b.extents[kind].needsValue(value) && err == nil {
					err = f.AppendValue(&b.extents, Kind(kind), first+uint64(i), value)
				}
			}
		}
		for i := range b.keys {
			f.Index.PrefetchKeys(&b.queue, b.keys[i].getKeys()...)
		}
		b.queue.LoadWords()
		for i := 0; i < len(b.keys) && err == nil; i++ {
			err = f.Index.Add(first+uint64(i), b.keys[i].getKeys()...)
		}
	}
	return err
}
