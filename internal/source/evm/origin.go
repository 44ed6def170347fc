package evm

import (
	"errors"
	"io/fs"

	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/ledger"
)

// originFile is the entry of a source data directory that holds its blockOrigin. It is outside blocksDirectory, which
// operators delete to recover from a fork.
const originFile = "evm.json"

// blockOrigin says where the blocks of a chain come from. It is empty for a directory without an originFile.
type blockOrigin string

const (
	// endpointOrigin is permanent: the chain continues beyond the stored blocks.
	endpointOrigin blockOrigin = "endpoint"
	// filesOrigin means that every block was imported, so the last one is the head.
	filesOrigin blockOrigin = "files"
)

// resolveOrigin loads the chain's origin, and records an endpoint before it supplies any block.
func (c *Chain) resolveOrigin() error {
	if err := statefile.Load(c.originPath, &c.origin); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.endpoint == nil || c.origin == endpointOrigin {
		return nil
	}
	return c.saveOrigin(endpointOrigin)
}

func (c *Chain) saveOrigin(origin blockOrigin) error {
	c.origin = origin
	return statefile.Save(c.originPath, origin)
}

// ImportBlocks is AppendBlocks for the result of ReadFiles. If blocks is the whole of a chain of unknown origin, it
// records that the chain is imported.
func (c *Chain) ImportBlocks(blocks []ledger.Block) error {
	if err := c.AppendBlocks(blocks); err != nil || c.origin != "" || uint64(len(blocks)) != c.records.NextHeight()-c.firstHeight {
		return err
	}
	return c.saveOrigin(filesOrigin)
}

// CheckHeadReadable returns an error if Sync cannot know the chain's finalized head.
func (c *Chain) CheckHeadReadable() error {
	const remedy = "so it confirms no head: set --rpc-url, --rpc-url-file or BCR_RPC_URL"
	switch {
	case c.endpoint != nil || c.origin == filesOrigin:
		return nil
	case c.origin == endpointOrigin:
		return errors.New("the source follows an endpoint and has no URL, " + remedy)
	}
	return errors.New("the source has no endpoint and no record of an import, " + remedy + ", or run bcr source import with all of its blocks")
}
