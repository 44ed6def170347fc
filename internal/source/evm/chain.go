package evm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/migration"
	"github.com/wuyan-lending/bcr/internal/source/recordlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// recordsDirectory is within blocksDirectory.
const blocksDirectory, recordsDirectory = "blocks", "format-2"

// Chain is the verified blocks in a source data directory, consecutive from the first height. One goroutine
// adds blocks while any number read.
type Chain struct {
	endpoint *Endpoint
	// records has the result of encodeRecord at each height.
	records     *recordlog.Log
	firstHeight uint64
	origin      blockOrigin
	originPath  string
}

// HasChain reports whether OpenChain has been used on dataDirectory.
func HasChain(dataDirectory string) bool {
	return filesystem.MayExist(filepath.Join(dataDirectory, blocksDirectory)) || filesystem.MayExist(filepath.Join(dataDirectory, originFile))
}

// OpenChain opens, creates or migrates the chain of a source data directory. With a nil endpoint, the chain grows only
// by AppendBlocks.
func OpenChain(ctx context.Context, dataDirectory string, firstHeight uint64, endpoint *Endpoint) (*Chain, error) {
	directory := filepath.Join(dataDirectory, blocksDirectory)
	records, err := recordlog.Open(filepath.Join(directory, recordsDirectory), firstHeight)
	if err != nil {
		return nil, err
	}
	chain := &Chain{endpoint: endpoint, records: records, firstHeight: firstHeight, originPath: filepath.Join(dataDirectory, originFile)}
	if err := chain.resolveOrigin(); err != nil {
		return nil, errors.Join(err, records.Close())
	}
	store := migration.BlockStore{FirstHeight: firstHeight, NextHeight: records.NextHeight(), AppendBlocks: chain.appendRecords}
	if err := migration.MoveBlocks(ctx, directory, store); err != nil {
		return nil, errors.Join(fmt.Errorf("migrate %s: %w", directory, err), records.Close())
	}
	return chain, nil
}

// Close closes the store and the endpoint.
func (c *Chain) Close() error {
	if c.endpoint != nil {
		c.endpoint.Close()
	}
	return c.records.Close()
}

// Sync stores the endpoint's next batch of finalized blocks, and returns the lowest height that is not stored.
func (c *Chain) Sync(ctx context.Context) (nextHeight uint64, isBehind bool, err error) {
	if c.endpoint == nil {
		return c.records.NextHeight(), false, nil
	}
	blocks, isBehind, fetchErr := c.endpoint.followChain(ctx, storedChain{FirstHeight: c.firstHeight, NextHeight: c.records.NextHeight(), GetBlockHash: c.getBlockHash})
	if err = cmp.Or(c.AppendBlocks(blocks), fetchErr); err == nil && !isBehind {
		c.endBacklog()
	}
	return c.records.NextHeight(), isBehind, err
}

// FetchBlock returns the endpoint's block at height, which need not be of the stored chain. Calls may overlap.
func (c *Chain) FetchBlock(ctx context.Context, height uint64) (ledger.Block, error) {
	if c.endpoint == nil {
		return ledger.Block{}, errors.New("the source has no endpoint")
	}
	blocks, err := c.endpoint.fetchBatch(ctx, height, 1, c.endpoint.fetchInAnyForm)
	if err != nil {
		return ledger.Block{}, err
	}
	return blocks[0], nil
}

func (c *Chain) getBlockHash(height uint64) (common.Hash, error) {
	block, err := c.readWithoutEvents(height)
	return block.Hash, err
}

// AppendBlocks durably stores linked blocks: all or none, unless some are skipped. Those that are stored already must be identical.
func (c *Chain) AppendBlocks(blocks []ledger.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	if err := c.checkContinuation(blocks); err != nil {
		return err
	}
	return c.storeBlocks(blocks[min(c.records.NextHeight()-blocks[0].Height, uint64(len(blocks))):])
}

// appendRecords stores blockCount blocks from fromHeight, which it gets and encodes on all cores.
func (c *Chain) appendRecords(ctx context.Context, fromHeight uint64, blockCount int, getBlock func(index int) (*ledger.Block, error)) error {
	records := make([][]byte, blockCount)
	err := parallel.ForEach(ctx, blockCount, func(index int) error {
		block, err := getBlock(index)
		if err == nil {
			records[index] = encodeRecord(block)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.records.AppendAt(fromHeight, records)
}

// checkContinuation compares linked blocks with the stored chain at the highest height where they meet.
func (c *Chain) checkContinuation(blocks []ledger.Block) error {
	fromHeight, throughHeight := blocks[0].Height, blocks[len(blocks)-1].Height
	switch {
	case fromHeight < c.firstHeight:
		return fmt.Errorf("block %d is below the source's first height %d", fromHeight, c.firstHeight)
	case fromHeight > c.records.NextHeight():
		return fmt.Errorf("block %d is missing: the lowest new block is %d", c.records.NextHeight(), fromHeight)
	case c.records.NextHeight() == c.firstHeight:
		return nil
	}
	stored, err := c.readWithoutEvents(min(throughHeight, c.records.NextHeight()-1))
	if err != nil {
		return err
	}
	if stored.Height < fromHeight {
		return checkLink(&stored, &blocks[0])
	}
	if hash := blocks[stored.Height-fromHeight].Hash; hash != stored.Hash {
		return fmt.Errorf("block %d has the hash %s; expected the stored hash %s", stored.Height, hash, stored.Hash)
	}
	return nil
}
