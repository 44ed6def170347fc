package evm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	blocksDirectory = "blocks"
	// formatVersion is the first byte of a stored block.
	formatVersion = 1
)

// Chain is the verified blocks in a source data directory, consecutive from the first height. One goroutine
// adds blocks while any number read.
type Chain struct {
	endpoint *Endpoint
	// database maps a big-endian height to formatVersion and the packed block.
	database                *pebble.DB
	firstHeight, nextHeight uint64
}

// HasChain reports whether OpenChain has been used on dataDirectory.
func HasChain(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, blocksDirectory))
	return err == nil
}

// errorOnlyLogger drops Pebble's informational messages.
type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

// OpenChain opens or creates the chain of a source data directory. With a nil endpoint, the chain grows only
// by AppendBlocks.
func OpenChain(dataDirectory string, firstHeight uint64, endpoint *Endpoint) (*Chain, error) {
	database, err := pebble.Open(filepath.Join(dataDirectory, blocksDirectory), &pebble.Options{Logger: errorOnlyLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	chain := &Chain{endpoint: endpoint, database: database, firstHeight: firstHeight, nextHeight: firstHeight}
	iterator, err := database.NewIter(nil)
	if err == nil {
		if iterator.Last() {
			chain.nextHeight = binary.BigEndian.Uint64(iterator.Key()) + 1
		}
		err = iterator.Close()
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return chain, nil
}

// Close closes the store and the endpoint.
func (c *Chain) Close() error {
	if c.endpoint != nil {
		c.endpoint.Close()
	}
	return c.database.Close()
}

func encodeKey(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

// ReadBlock implements ledger.BlockReader.
func (c *Chain) ReadBlock(height uint64, block *ledger.Block) error {
	value, closer, err := c.database.Get(encodeKey(height))
	if err != nil {
		return apierror.New(apierror.StorageFailure, "read stored block %d: %v", height, err)
	}
	defer closer.Close()
	packed, ok := bytes.CutPrefix(value, []byte{formatVersion})
	if !ok {
		return apierror.New(apierror.StorageFailure, "stored block %d does not have format version %d", height, formatVersion)
	}
	return block.Decode(bytes.Clone(packed))
}

// Sync stores the endpoint's next batch of finalized blocks, and returns the lowest height that is not stored.
func (c *Chain) Sync(ctx context.Context) (nextHeight uint64, isBehind bool, err error) {
	if c.endpoint == nil {
		return c.nextHeight, false, nil
	}
	blocks, isBehind, fetchErr := c.endpoint.FetchBlocks(ctx, c.nextHeight)
	err = cmp.Or(c.AppendBlocks(blocks), fetchErr)
	return c.nextHeight, isBehind, err
}

// AppendBlocks durably stores linked blocks, all or none. Those that are stored already must be identical.
func (c *Chain) AppendBlocks(blocks []ledger.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	if err := c.checkContinuation(blocks); err != nil {
		return err
	}
	batch := c.database.NewBatch()
	defer batch.Close()
	for i := c.nextHeight - blocks[0].Height; i < uint64(len(blocks)); i++ {
		if err := batch.Set(encodeKey(blocks[i].Height), blocks[i].AppendPacked([]byte{formatVersion}), nil); err != nil {
			return err
		}
	}
	addedCount := batch.Count()
	if err := batch.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("store block %d: %w", c.nextHeight, err)
	}
	c.nextHeight += uint64(addedCount)
	return nil
}

// checkContinuation compares linked blocks with the stored chain at the highest height where they meet.
func (c *Chain) checkContinuation(blocks []ledger.Block) error {
	fromHeight, throughHeight := blocks[0].Height, blocks[len(blocks)-1].Height
	switch {
	case fromHeight < c.firstHeight:
		return fmt.Errorf("block %d is below the source's first height %d", fromHeight, c.firstHeight)
	case fromHeight > c.nextHeight:
		return fmt.Errorf("block %d is missing: the lowest new block is %d", c.nextHeight, fromHeight)
	case c.nextHeight == c.firstHeight:
		return nil
	}
	var stored ledger.Block
	if err := c.ReadBlock(min(throughHeight, c.nextHeight-1), &stored); err != nil {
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
