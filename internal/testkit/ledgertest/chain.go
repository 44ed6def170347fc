// Package ledgertest provides an in-memory attested chain for tests. Its methods panic on heights and
// positions that the chain does not have, unless they return an error.
package ledgertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	attestorCount     = 7
	attestorThreshold = 5
	genesisTimestamp  = 1_700_000_000
	secondsPerBlock   = 12
)

// Chain is a deterministic source ledger. It is a ledger.BlockReader and the tlog.HashReader of its header
// log, and is safe for concurrent use.
type Chain struct {
	Source    ledger.Source
	Attestors ledger.AttestorSet
	// Keys are the private keys of Attestors.
	Keys []ed25519.PrivateKey

	mutex   sync.RWMutex
	blocks  []*ledger.Block
	headers []ledger.Header
	hashes  []tlog.Hash
}

// NewChain returns a chain without blocks, attested by 5 of 7 attestors in epoch 1.
func NewChain(firstHeight uint64) *Chain {
	chain := &Chain{
		Source:    ledger.Source{ID: deriveHash("source", 0), FirstHeight: firstHeight, ChainID: ledger.MainnetChainID},
		Attestors: ledger.AttestorSet{Epoch: 1, Threshold: attestorThreshold},
	}
	for i := range uint64(attestorCount) {
		key := ed25519.NewKeyFromSeed(deriveHash("attestor", i).Bytes())
		chain.Keys = append(chain.Keys, key)
		chain.Attestors.PublicKeys = append(chain.Attestors.PublicKeys, key.Public().(ed25519.PublicKey))
	}
	return chain
}

// NewEvent returns the smallest event that matches term for subject.
func NewEvent(term claim.Term, subject common.Address) ledger.Event {
	words := slices.Repeat([]common.Hash{common.MaxHash}, int(term.Slot)+1)
	words[term.Slot] = common.BytesToHash(subject[:])
	words[0] = term.Topic0
	if term.Slot < claim.Data0 {
		return ledger.Event{Contract: term.Contract, Topics: words}
	}
	var data []byte
	for _, word := range words[claim.Data0:] {
		data = append(data, word[:]...)
	}
	event := ledger.Event{Contract: term.Contract, Topics: words[:1]}
	event.SetData(data)
	return event
}

// AddBlock appends a block with the given events, and assigns their heights and log indexes.
func (c *Chain) AddBlock(events ...ledger.Event) *ledger.Block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	height := c.Source.FirstHeight + uint64(len(c.blocks))
	block := &ledger.Block{
		Height:     height,
		Hash:       deriveHash("block", height),
		ParentHash: deriveHash("block", height-1),
		Timestamp:  genesisTimestamp + height*secondsPerBlock,
		Events:     slices.Clone(events),
	}
	for i := range block.Events {
		block.Events[i].Height, block.Events[i].LogIndex = height, uint32(i)
	}
	header := block.Header(c.Source.ID)
	hashes := mustSucceed(tlog.StoredHashesForRecordHash(int64(len(c.blocks)), tlog.Hash(header.Hash()), tlog.HashReaderFunc(c.readHashesLocked)))
	c.blocks, c.headers, c.hashes = append(c.blocks, block), append(c.headers, header), append(c.hashes, hashes...)
	return block
}

// Head returns the height of the last block.
func (c *Chain) Head() uint64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.blocks[len(c.blocks)-1].Height
}

func (c *Chain) findBlock(height uint64) (*ledger.Block, *ledger.Header, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	index := height - c.Source.FirstHeight
	if index >= uint64(len(c.blocks)) {
		return nil, nil, apierror.New(apierror.RangeNotCovered, "the chain has no block at height %d", height)
	}
	return c.blocks[index], &c.headers[index], nil
}

func (c *Chain) getBlock(height uint64) *ledger.Block {
	block, _, err := c.findBlock(height)
	return mustSucceed(block, err)
}

// Header returns the header at height.
func (c *Chain) Header(height uint64) ledger.Header {
	_, header, err := c.findBlock(height)
	return *mustSucceed(header, err)
}

// LookupRoot is a claim.RootLookup.
func (c *Chain) LookupRoot(height uint64) (common.Hash, error) {
	_, header, err := c.findBlock(height)
	if err != nil {
		return common.Hash{}, err
	}
	return header.EventsRoot, nil
}

// ReadBlock implements ledger.BlockReader.
func (c *Chain) ReadBlock(height uint64, block *ledger.Block) error {
	stored, _, err := c.findBlock(height)
	if err != nil {
		return err
	}
	return block.Decode(stored.AppendPacked(nil))
}

// ReadHashes implements tlog.HashReader.
func (c *Chain) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.readHashesLocked(indexes)
}

func (c *Chain) readHashesLocked(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if index >= int64(len(c.hashes)) {
			return nil, apierror.New(apierror.RangeNotCovered, "the header log has no stored hash %d", index)
		}
		hashes[i] = c.hashes[index]
	}
	return hashes, nil
}

// SignCheckpoint returns the checkpoint at height, signed by exactly the threshold of attestors.
func (c *Chain) SignCheckpoint(height uint64) ledger.SignedCheckpoint {
	signed := ledger.SignedCheckpoint{Checkpoint: mustSucceed(c.Source.BuildCheckpoint(c, c.Attestors.Epoch, height))}
	for _, key := range c.Keys[:c.Attestors.Threshold] {
		signed.Attestations = append(signed.Attestations, signed.Sign(key))
	}
	return signed
}

// ConfirmHead returns each attestor's confirmation that its finalized head is at height.
func (c *Chain) ConfirmHead(challenge ledger.HeadChallenge, height uint64) (confirmations []ledger.HeadConfirmation) {
	for _, key := range c.Keys {
		confirmations = append(confirmations, challenge.Sign(key, height, c.Header(height).Hash()))
	}
	return confirmations
}

// ProveEvent proves the event at position under the checkpoint at checkpointHeight.
func (c *Chain) ProveEvent(position ledger.Position, checkpointHeight uint64) *ledger.EventProof {
	return &mustSucceed(c.Source.ProveEvents(c, c.getBlock(position.Height), []uint32{position.LogIndex}, checkpointHeight))[0]
}

// ProveMembers proves the events of the statement's scope, except those at omitted, and sets the statement's
// MemberCount and MembersRoot.
func (c *Chain) ProveMembers(statement *claim.Claim, omitted ...ledger.Position) claim.ProvenMembers {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	var builder memberproof.Builder
	for _, block := range c.blocks {
		var logIndexes []uint32
		for i := range block.Events {
			if event := &block.Events[i]; statement.Contains(event) && !slices.Contains(omitted, event.Position) {
				logIndexes = append(logIndexes, event.LogIndex)
			}
		}
		builder.AddBlock(block, logIndexes)
	}
	statement.MemberCount, statement.MembersRoot = uint32(builder.MemberCount()), builder.MembersRoot()
	return builder.ProvenMembers()
}

func deriveHash(label string, number uint64) common.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "ledgertest %s %d", label, number))
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
