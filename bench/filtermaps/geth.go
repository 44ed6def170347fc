package main

import (
	"context"
	"math/big"
	"reflect"
	"runtime/debug"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/filtermaps"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb/pebble"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	databaseCacheMiB    = 2048
	databaseFileHandles = 4096
	// buildGCPercent gives the indexer the large heap of a running node.
	buildGCPercent = 1000
)

// gethIndex is filtermaps with its default parameters on go-ethereum's Pebble database. It is also the blockchain
// that filtermaps reads.
type gethIndex struct {
	chain    *simulated.Chain
	database *pebble.Database
	maps     *filtermaps.FilterMaps
}

// buildIndex opens the database in directory, and returns once the whole chain is indexed.
func (g *gethIndex) buildIndex(_ context.Context, directory string) (err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(buildGCPercent))
	if g.database, err = pebble.New(directory, databaseCacheMiB, databaseFileHandles, "", false); err != nil {
		return err
	}
	head := g.chain.Config().BlockCount - 1
	view := filtermaps.NewChainView(g, head, g.GetCanonicalHash(head))
	if g.maps, err = filtermaps.NewFilterMaps(g.database, view, 0, head, filtermaps.DefaultParams, filtermaps.Config{}); err != nil {
		return err
	}
	disableSnapshots(g.maps)
	g.maps.Start()
	g.maps.WaitIdle()
	return g.database.SyncKeyValue()
}

// disableSnapshots spares filtermaps a 1.5 MB copy for each block. A mainnet node skips that copy because it indexes
// history backwards from a built-in checkpoint. Other chains have no checkpoint, and the switch is not exported.
func disableSnapshots(maps *filtermaps.FilterMaps) {
	field := reflect.ValueOf(maps).Elem().FieldByName("testDisableSnapshots")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetBool(true)
}

// compactDatabase also reopens the database, which deletes its obsolete tables and logs.
func (g *gethIndex) compactDatabase(directory string) error {
	if err := g.database.Compact(nil, nil); err != nil {
		return err
	}
	if err := g.close(); err != nil {
		return err
	}
	return g.buildIndex(context.Background(), directory)
}

func (g *gethIndex) close() error {
	g.maps.Stop()
	return g.database.Close()
}

// fetchEvents takes a scope whose filter has one topic 0 and one topic slot, the most that one query can express.
func (g *gethIndex) fetchEvents(ctx context.Context, scope claim.Scope) (count uint64, err error) {
	terms := scope.Filter.Terms()
	var contracts []common.Address
	for _, term := range terms {
		contracts = append(contracts, term.Contract)
	}
	topics := make([][]common.Hash, terms[0].Slot+1)
	topics[0], topics[terms[0].Slot] = []common.Hash{terms[0].Topic0}, []common.Hash{common.BytesToHash(scope.Subject[:])}
	backend := g.maps.NewMatcherBackend()
	defer backend.Close()
	candidates, err := filtermaps.GetPotentialMatches(ctx, backend, scope.FromHeight, scope.ThroughHeight, contracts, topics)
	for _, candidate := range candidates {
		if scope.Filter.Matches(&ledger.Event{Contract: candidate.Address, Topics: candidate.Topics}, scope.Subject) {
			count++
		}
	}
	return count, err
}

func (g *gethIndex) GetCanonicalHash(height uint64) common.Hash {
	return common.BigToHash(new(big.Int).SetUint64(height + 1))
}

func (g *gethIndex) GetHeader(_ common.Hash, height uint64) *types.Header {
	return &types.Header{Number: new(big.Int).SetUint64(height), ParentHash: g.GetCanonicalHash(height - 1)}
}

func (g *gethIndex) GetReceiptsByHash(hash common.Hash) types.Receipts {
	return g.GetRawReceipts(hash, hash.Big().Uint64()-1)
}

// GetRawReceipts puts a block's logs in one receipt, since filtermaps does not index transactions.
func (g *gethIndex) GetRawReceipts(_ common.Hash, height uint64) types.Receipts {
	var block ledger.Block
	if g.chain.ReadBlock(height, &block) != nil {
		return nil
	}
	logs, receipt := make([]types.Log, len(block.Events)), &types.Receipt{Logs: make([]*types.Log, len(block.Events))}
	for i := range block.Events {
		logs[i] = types.Log{Address: block.Events[i].Contract, Topics: block.Events[i].Topics}
		receipt.Logs[i] = &logs[i]
	}
	return types.Receipts{receipt}
}
