// Package indextest has the random chain on which the tests of the index run.
package indextest

import (
	"context"
	"math/big"
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// Source is that of every Chain.
var Source = ledger.Source{ID: common.Hash{0x50}, FirstHeight: 1000}

// Shape sets the size and the cardinalities of a Chain.
type Shape struct {
	BlockCount, MaxBlockEvents, AddressCount, TopicCount int
}

// DefaultShape gives a segment of a few pages.
var DefaultShape = Shape{BlockCount: 200, MaxBlockEvents: 30, AddressCount: 40, TopicCount: 5}

// Chain is a skewed chain in which contracts are also subjects, with a naive scan as the oracle.
type Chain struct {
	Shape
	Random *rand.Rand
	Blocks []ledger.Block
}

// NewChain returns the chain of seed.
func NewChain(seed uint64, shape Shape) *Chain {
	chain := &Chain{Shape: shape, Random: rand.New(rand.NewPCG(seed, 0))}
	for offset := range uint64(shape.BlockCount) {
		block := ledger.Block{Height: Source.FirstHeight + offset}
		for logIndex := range uint32(chain.DrawSkewed(shape.MaxBlockEvents + 1)) {
			block.Events = append(block.Events, chain.drawEvent(ledger.Position{Height: block.Height, LogIndex: logIndex}))
		}
		chain.Blocks = append(chain.Blocks, block)
	}
	return chain
}

// GetHead returns the height of the last block.
func (c *Chain) GetHead() uint64 { return c.Blocks[len(c.Blocks)-1].Height }

// DrawSkewed returns a number below limit, usually a low one.
func (c *Chain) DrawSkewed(limit int) int {
	return c.Random.IntN(c.Random.IntN(c.Random.IntN(limit)+1) + 1)
}

func (c *Chain) drawAddress() common.Address {
	address := common.BigToAddress(big.NewInt(int64(c.DrawSkewed(c.AddressCount))))
	address[0] = 0xa0
	return address
}

func (c *Chain) drawTopic() common.Hash {
	return common.Hash{byte(c.DrawSkewed(c.TopicCount)), 1}
}

func (c *Chain) drawEvent(position ledger.Position) ledger.Event {
	event := ledger.Event{Position: position, Contract: c.drawAddress(), Topics: []common.Hash{c.drawTopic()}}
	for range ledger.MaxTopics - 1 {
		event.Topics = append(event.Topics, common.BytesToHash(c.drawAddress().Bytes()))
	}
	event.Topics = event.Topics[:c.Random.IntN(ledger.MaxTopics+1)]
	var data []byte
	for range c.Random.IntN(3) {
		data = append(data, common.BytesToHash(c.drawAddress().Bytes()).Bytes()...)
	}
	event.SetData(data)
	return event
}

// DrawScope returns a scope within the chain's heights.
func (c *Chain) DrawScope(t require.TestingT) claim.Scope {
	scope := claim.Scope{SourceID: Source.ID, FromHeight: Source.FirstHeight, ThroughHeight: c.GetHead()}
	if c.Random.IntN(3) > 0 {
		scope.FromHeight += c.Random.Uint64N(uint64(len(c.Blocks)))
		scope.ThroughHeight -= c.Random.Uint64N(scope.ThroughHeight - scope.FromHeight + 1)
	}
	if c.Random.IntN(4) > 0 {
		scope.Subject = new(c.drawAddress())
	}
	terms := make([]claim.Term, 1+c.DrawSkewed(200))
	for i := range terms {
		terms[i] = claim.Term{Contract: c.drawAddress(), Topic0: c.drawTopic()}
		if scope.Subject != nil {
			terms[i].Slot = claim.Topic1 + claim.Slot(c.Random.IntN(5))
		}
	}
	var err error
	scope.Filter, err = claim.NewFilter(terms)
	require.NoError(t, err)
	return scope
}

// ScanBlocks is an index.ScanFunc.
func (c *Chain) ScanBlocks(_ context.Context, from, through uint64, visit func(*ledger.Block) error) error {
	for height := from; height <= through; height++ {
		if err := visit(&c.Blocks[height-Source.FirstHeight]); err != nil {
			return err
		}
	}
	return nil
}

// DrawNonEmptyScope returns a scope over the given heights that has events.
func (c *Chain) DrawNonEmptyScope(t require.TestingT, fromHeight, throughHeight uint64) claim.Scope {
	for {
		scope := c.DrawScope(t)
		if scope.FromHeight, scope.ThroughHeight = fromHeight, throughHeight; c.ScanCount(scope) > 0 {
			return scope
		}
	}
}

// ScanCount is the oracle of a count.
func (c *Chain) ScanCount(scope claim.Scope) (count uint64) {
	for _, block := range c.Blocks {
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				count++
			}
		}
	}
	return count
}

// DrawChain returns a chain of any shape.
func DrawChain(t *rapid.T) *Chain {
	return NewChain(rapid.Uint64().Draw(t, "seed"), Shape{
		BlockCount:     rapid.IntRange(1, 400).Draw(t, "blockCount"),
		MaxBlockEvents: rapid.IntRange(0, 60).Draw(t, "maxBlockEvents"),
		AddressCount:   rapid.IntRange(1, 500).Draw(t, "addressCount"),
		TopicCount:     rapid.IntRange(1, 200).Draw(t, "topicCount"),
	})
}
