package index

import (
	"context"
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	goleak.VerifyTestMain(m)
}

var (
	testSource = ledger.Source{ID: common.Hash{0x50}, FirstHeight: 1000}
	// smallTuning gives a chain of a few hundred blocks many runs, batches, tails and merges.
	smallTuning = tuning{tailPostings: 300, tailHeights: 16, scanHeights: 8, runPostings: 100, batchBytes: 1}
)

// chainShape sets the size and the cardinalities of a randomChain.
type chainShape struct {
	blockCount, maxBlockEvents, addressCount, topicCount int
}

var defaultShape = chainShape{blockCount: 200, maxBlockEvents: 30, addressCount: 40, topicCount: 5}

// randomChain is a skewed chain in which contracts are also subjects, with a naive scan as the oracle.
type randomChain struct {
	chainShape
	random *rand.Rand
	blocks []ledger.Block
}

func newRandomChain(seed uint64, shape chainShape) *randomChain {
	chain := &randomChain{chainShape: shape, random: rand.New(rand.NewPCG(seed, 0))}
	for offset := range uint64(shape.blockCount) {
		block := ledger.Block{Height: testSource.FirstHeight + offset}
		for logIndex := range uint32(chain.drawSkewed(shape.maxBlockEvents + 1)) {
			block.Events = append(block.Events, chain.drawEvent(ledger.Position{Height: block.Height, LogIndex: logIndex}))
		}
		chain.blocks = append(chain.blocks, block)
	}
	return chain
}

func (c *randomChain) getHead() uint64 { return c.blocks[len(c.blocks)-1].Height }

func (c *randomChain) drawSkewed(limit int) int {
	return c.random.IntN(c.random.IntN(c.random.IntN(limit)+1) + 1)
}

func (c *randomChain) drawAddress() common.Address {
	address := common.BigToAddress(big.NewInt(int64(c.drawSkewed(c.addressCount))))
	address[0] = 0xa0
	return address
}

func (c *randomChain) drawTopic() common.Hash {
	return common.Hash{byte(c.drawSkewed(c.topicCount)), 1}
}

func (c *randomChain) drawEvent(position ledger.Position) ledger.Event {
	event := ledger.Event{Position: position, Contract: c.drawAddress(), Topics: []common.Hash{c.drawTopic()}}
	for range ledger.MaxTopics - 1 {
		event.Topics = append(event.Topics, common.BytesToHash(c.drawAddress().Bytes()))
	}
	event.Topics = event.Topics[:c.random.IntN(ledger.MaxTopics+1)]
	var data []byte
	for range c.random.IntN(3) {
		data = append(data, common.BytesToHash(c.drawAddress().Bytes()).Bytes()...)
	}
	event.SetData(data)
	return event
}

func (c *randomChain) drawScope(t require.TestingT) claim.Scope {
	scope := claim.Scope{SourceID: testSource.ID, FromHeight: testSource.FirstHeight, ThroughHeight: c.getHead()}
	if c.random.IntN(3) > 0 {
		scope.FromHeight += c.random.Uint64N(uint64(len(c.blocks)))
		scope.ThroughHeight -= c.random.Uint64N(scope.ThroughHeight - scope.FromHeight + 1)
	}
	if c.random.IntN(4) > 0 {
		scope.Subject = new(c.drawAddress())
	}
	terms := make([]claim.Term, 1+c.drawSkewed(200))
	for i := range terms {
		terms[i] = claim.Term{Contract: c.drawAddress(), Topic0: c.drawTopic()}
		if scope.Subject != nil {
			terms[i].Slot = claim.Topic1 + claim.Slot(c.random.IntN(5))
		}
	}
	var err error
	scope.Filter, err = claim.NewFilter(terms)
	require.NoError(t, err)
	return scope
}

func (c *randomChain) scanBlocks(_ context.Context, from, through uint64, visit func(*ledger.Block) error) error {
	for height := from; height <= through; height++ {
		if err := visit(&c.blocks[height-testSource.FirstHeight]); err != nil {
			return err
		}
	}
	return nil
}

// scanHeights is the oracle of ListHeights. It also returns the number of listed events.
func (c *randomChain) scanHeights(scope claim.Scope, limit Limit) (heights []HeightCount, total uint64) {
	blocks := slices.All(c.blocks)
	if limit.Latest {
		blocks = slices.Backward(c.blocks)
	}
	for _, block := range blocks {
		var count uint32
		for i := range block.Events {
			if scope.Contains(&block.Events[i]) {
				count++
			}
		}
		if count > 0 && total < uint64(limit.EventCount) {
			heights, total = append(heights, HeightCount{block.Height, count}), total+uint64(count)
		}
	}
	if limit.Latest {
		slices.Reverse(heights)
	}
	return heights, total
}

func (c *randomChain) scanCount(scope claim.Scope) uint64 {
	_, count := c.scanHeights(scope, Limit{EventCount: MaxListedEvents})
	return count
}

func (c *randomChain) requireAnswers(t require.TestingT, index Index) {
	scopes := make([]claim.Scope, 30)
	for i := range scopes {
		scopes[i] = c.drawScope(t)
	}
	results := make([]CountResult, len(scopes))
	index.CountEvents(context.Background(), scopes, results)
	for i, scope := range scopes {
		require.Equal(t, CountResult{Count: c.scanCount(scope)}, results[i])
		limit := Limit{EventCount: uint32(1 + c.drawSkewed(300)), Latest: i%2 == 0}
		expected, _ := c.scanHeights(scope, limit)
		actual, err := index.ListHeights(context.Background(), scope, limit)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

// cleanupT is the part of testing.T that rapid.T also has.
type cleanupT interface {
	require.TestingT
	Cleanup(func())
}

func openTestWriter(t cleanupT, directory string, shard Shard) *Writer {
	writer, err := OpenWriter(context.Background(), WriterConfig{Directory: directory, Source: testSource, Shard: shard})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	return writer
}

func openTestReader(t cleanupT, directory string) *Reader {
	reader, err := OpenReader(context.Background(), directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func (c *randomChain) buildIndex(t cleanupT, directory string, shard Shard) *Writer {
	writer := openTestWriter(t, directory, shard)
	require.NoError(t, writer.Build(context.Background(), c.getHead(), c.scanBlocks, nil))
	return writer
}

// buildRun encodes the given heights without any merge.
func (c *randomChain) buildRun(t require.TestingT, heights HeightRange) *segment {
	var builder runBuilder
	builder.begin(testSource.ID, Shard{Count: 1}, heights.From)
	require.NoError(t, c.scanBlocks(context.Background(), heights.From, heights.Through, builder.addBlock))
	run, err := builder.finish()
	require.NoError(t, err)
	return run
}
