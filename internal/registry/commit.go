package registry

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/internal/registry/walletrecord"
)

// maxInlineWriteCount is the size of a commit above which waking another thread costs less than the commit.
const maxInlineWriteCount = 40

// pendingNode is the input of the wallet node of a new claim. head is the wallet's before it. Without a subject, only
// span.LastSequence is set.
type pendingNode struct {
	span Span
	head walletrecord.Head
	// inlineEvents shares the memory of the entry.
	inlineEvents sealcodec.Events
}

// pendingWrites is the input of a commit.
type pendingWrites struct {
	keyspace.WriteBuffer
	nodes []pendingNode
	// writeRows is the result of addresstable.Table.TakeChanges.
	writeRows func(put func(key, value []byte))
}

// releaseEntries drops the references to the memory of the log entries and the deltas.
func (w *pendingWrites) releaseEntries() {
	clear(w.nodes)
	w.nodes, w.writeRows = w.nodes[:0], nil
}

// commit is the part of a transaction's writes that no decision of the next transaction usually depends on: the wallet nodes, the last
// batch of its claims, and the pairs for Pebble. It runs beside that transaction, and at most one is unfinished at any time.
//
// The transaction's View is published at once. Its reads of these writes wait until done is closed, so it sees exactly its commit
// position, and a verdict rarely waits. The next transaction reads the pairs from their buffer instead.
//
// A commit is also the keyspace.Source of its View.
type commit struct {
	done chan struct{}
	// previousSequence is the last claim whose wallet node an earlier commit has written.
	previousSequence Sequence
	// claims is the last batch of claims through this commit, or nil if the files had all of them.
	claims claimWaiter

	// These are set when done is closed. snapshot is never nil then, but lacks writes after an error.
	snapshot *pebble.Snapshot
	err      error
}

// newFinishedCommit returns the commit of a state that db has already stored.
func newFinishedCommit(db *database) *commit {
	finished := &commit{done: make(chan struct{}), snapshot: db.pebble.NewSnapshot()}
	close(finished.done)
	return finished
}

// startCommit takes over writes, which belong to a transaction that began with previous and ends with lastSequence. The caller must close the result.
func (d *database) startCommit(writes *pendingWrites, previous *state, lastSequence Sequence) *commit {
	d.waitForCommit()
	started, extents := &commit{done: make(chan struct{}), previousSequence: previous.counters.LastSequence}, previous.extents
	writeCount := len(writes.nodes) + writes.CountWrites()
	finishClaims := d.writerCache.appender.TakeBatch()
	started.claims = d.writerCache.appender.GetLastBatch()
	run := func() {
		defer close(started.done)
		// The files come first, because Pebble may flush the extents at any time.
		finishClaims()
		err := cmp.Or(started.claims.WaitForClaims(lastSequence), d.appendNodes(writes.nodes, &extents))
		if err == nil {
			err = writes.CommitWrites(writes.writeRows)
		}
		writes.releaseEntries()
		started.snapshot, started.err = d.pebble.NewSnapshot(), d.RecordFailure(err)
	}
	if d.lastCommit = started; writeCount > maxInlineWriteCount {
		go run()
	} else {
		run()
	}
	return started
}

// waitForCommit returns once every transaction is in Pebble, or has failed d. Only the writer may call it.
func (d *database) waitForCommit() { d.lastCommit.waitUntilDone() }

// waitUntilDone returns at once if c is nil.
func (c *commit) waitUntilDone() {
	if c != nil {
		<-c.done
	}
}

// appendNodes reads the record of each wallet whose claim completes a group. That is the only read that new claims need.
func (d *database) appendNodes(nodes []pendingNode, extents *claimlog.Extents) (err error) {
	var record []Span
	var encoded, stored []byte
	readNode := func(sequence Sequence) (_ []byte, err error) {
		stored, err = d.claims.ReadValue(stored, extents, claimlog.WalletNodes, uint64(sequence))
		return stored, err
	}
	for i := 0; i < len(nodes) && err == nil; i++ {
		next := &nodes[i]
		if next.head.NeedsRecord() {
			if record, err = walletrecord.AppendRecord(record[:0], readNode, next.head); err != nil {
				return err
			}
		}
		if encoded = encoded[:0]; next.span.ClaimCount > 0 {
			encoded = append(next.head.AppendNode(encoded, &next.span, record), next.inlineEvents...)
		}
		err = d.claims.AppendValue(extents, claimlog.WalletNodes, uint64(next.span.LastSequence), encoded)
	}
	return err
}

// waitForNode returns once the wallet node of the claim with sequence can be read.
func (c *commit) waitForNode(sequence Sequence) error {
	if sequence <= c.previousSequence {
		return nil
	}
	<-c.done
	return c.err
}

// Get implements keyspace.Source.
func (c *commit) Get(key []byte) ([]byte, io.Closer, error) {
	if <-c.done; c.err != nil {
		return nil, nil, c.err
	}
	return c.snapshot.Get(key)
}

// NewIter implements keyspace.Source.
func (c *commit) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if <-c.done; c.err != nil {
		return nil, c.err
	}
	return c.snapshot.NewIter(options)
}

// Close releases the snapshot.
func (c *commit) Close() error {
	<-c.done
	return cmp.Or(c.snapshot.Close(), c.err)
}
