package evm

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// storedChain describes the blocks that the caller of followChain has accepted as final.
type storedChain struct {
	FirstHeight, NextHeight uint64
	GetBlockHash            func(height uint64) (common.Hash, error)
}

// followChain is FetchBlocks for the blocks that continue stored. If it returns neither an error nor isBehind, stored
// and blocks together end at the finalized head that the endpoint has just named.
//
// It withholds a block that is dated in the future. Once the endpoint has finalized a chain that conflicts with stored,
// every call fails, because an endpoint that returns to the stored chain has still finalized two.
func (e *Endpoint) followChain(ctx context.Context, stored storedChain) (blocks []ledger.Block, isBehind bool, err error) {
	if e.fork != nil {
		return nil, false, e.fork
	}
	e.finalized = nil
	blocks, isBehind, err = e.FetchBlocks(ctx, stored.NextHeight)
	var mismatch error
	if e.finalized != nil && e.finalized.height < stored.NextHeight {
		mismatch = e.checkFinalHash(stored, e.finalized.height, e.finalized.hash)
	} else if len(blocks) > 0 && stored.NextHeight > stored.FirstHeight {
		mismatch = e.checkFinalHash(stored, stored.NextHeight-1, blocks[0].ParentHash)
	}
	if mismatch != nil {
		return nil, false, mismatch
	}
	for i := range blocks {
		if err := ledger.CheckNotInFuture(blocks[i].Height, blocks[i].Timestamp, e.getTime()); err != nil {
			return blocks[:i], false, err
		}
	}
	return blocks, isBehind, err
}

// ExtendLog appends the headers of the next finalized blocks to log. It is a source.ExtendFunc.
func (e *Endpoint) ExtendLog(ctx context.Context, log *headerlog.Log) (isBehind bool, err error) {
	getBlockHash := func(height uint64) (common.Hash, error) {
		header, err := log.ReadHeader(height)
		return header.BlockHash, err
	}
	blocks, isBehind, fetchErr := e.followChain(ctx, storedChain{FirstHeight: log.Source().FirstHeight, NextHeight: log.NextHeight(), GetBlockHash: getBlockHash})
	headers := make([]ledger.Header, len(blocks))
	for i := range blocks {
		headers[i] = blocks[i].Header(log.Source().ID)
	}
	return isBehind, cmp.Or(log.Append(headers), fetchErr)
}

// checkFinalHash compares the stored block at height with finalHash, to which the endpoint's finalized head commits.
func (e *Endpoint) checkFinalHash(stored storedChain, height uint64, finalHash common.Hash) error {
	if height < stored.FirstHeight {
		return nil
	}
	storedHash, err := stored.GetBlockHash(height)
	if err != nil || storedHash == finalHash {
		return err
	}
	e.fork = fmt.Errorf("fork: the endpoint has finalized the hash %s at height %d; expected the stored hash %s. "+
		"This process follows and confirms nothing until it is restarted with an endpoint that agrees with its data", finalHash, height, storedHash)
	return e.fork
}
