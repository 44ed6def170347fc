package prover

import (
	"strconv"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// maxCachedEvents bounds the hashed blocks to about 100 MiB.
const maxCachedEvents = 1 << 18

// hashedBlock is an immutable block with the tree of its events.
type hashedBlock struct {
	ledger.Block
	tree merkle.Tree
}

// blockCache lets the refutations of many claims on one large block read and hash it once. Its zero value is empty.
type blockCache struct {
	creation sync.Once
	blocks   *cache.Cache[uint64, *hashedBlock]
	loads    singleflight.Group
}

func (c *blockCache) loadBlock(reader ledger.BlockReader, headers *headerlog.Log, height uint64) (*hashedBlock, error) {
	c.creation.Do(func() { c.blocks = cache.New[uint64, *hashedBlock](maxCachedEvents) })
	loaded, err, _ := c.loads.Do(strconv.FormatUint(height, 10), func() (any, error) {
		if cached, isCached := c.blocks.Get(height); isCached {
			return cached, nil
		}
		block := new(hashedBlock)
		header, err := headers.ReadHeader(height)
		if err == nil {
			err = reader.ReadBlock(height, &block.Block)
		}
		if err != nil {
			return block, err
		}
		if block.BuildTree(&block.tree); block.tree.Root() != header.EventsRoot {
			return block, apierror.New(apierror.StorageFailure, "block %d differs from its stored header", height)
		}
		c.blocks.Add(height, block, 1+len(block.Events))
		return block, nil
	})
	return loaded.(*hashedBlock), err
}
