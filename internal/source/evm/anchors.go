package evm

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

// A request by height can reach a node that has not finalized that height, and return an orphaned block. Only parent
// hashes that lead from a finalized header show that a block is final. So every range ends at an anchor, and a backlog
// of several ranges is first traversed backward, by its headers, to find their anchors.

// errUnlinked marks blocks that do not lead to their anchor.
var errUnlinked = errors.New("the blocks do not lead to the finalized header")

// anchor identifies a finalized header or one of its ancestors.
type anchor struct {
	height uint64
	hash   common.Hash
}

func (e *Endpoint) getRangeSize() uint64 {
	return uint64(e.limiter.getLimit() * blocksPerConcurrentRequest)
}

// selectAnchor returns the lowest anchor at or above fromHeight, or head if one range reaches it. Unless endsRange,
// the anchor is too far from fromHeight, and addAnchor must find a lower one.
func (e *Endpoint) selectAnchor(fromHeight uint64, head anchor) (_ anchor, endsRange bool) {
	if head.height < fromHeight+e.getRangeSize() {
		return head, true
	}
	for _, candidate := range slices.Backward(e.anchors) {
		if candidate.height >= fromHeight && (candidate.height < head.height || candidate == head) {
			return candidate, candidate.height < fromHeight+maxRangeSize
		}
	}
	return head, false
}

// addAnchor adds the anchor that is one range below upper, and not below fromHeight. upper is above fromHeight.
func (e *Endpoint) addAnchor(ctx context.Context, fromHeight uint64, upper anchor) error {
	e.traversalLogs.Do(func() {
		e.logger.Info("linking headers to the finalized block", "height", upper.height, "remaining", upper.height-fromHeight)
	})
	lower, err := e.fetchAncestor(ctx, upper, upper.height-min(e.getRangeSize(), upper.height-fromHeight))
	if err != nil {
		return err
	}
	if len(e.anchors) == 0 || e.anchors[len(e.anchors)-1] != upper {
		e.anchors = append(e.anchors, upper)
	}
	e.anchors = append(e.anchors, lower)
	return nil
}

func (e *Endpoint) discardAnchorsBelow(height uint64) {
	for len(e.anchors) > 0 && e.anchors[len(e.anchors)-1].height < height {
		e.anchors = e.anchors[:len(e.anchors)-1]
	}
}

// fetchAncestor returns the ancestor of upper at a lower height, from the headers between the two.
func (e *Endpoint) fetchAncestor(ctx context.Context, upper anchor, height uint64) (anchor, error) {
	blocks, err := e.fetchRange(ctx, height+1, int(upper.height-height), e.fetchWithoutEvents)
	if err == nil {
		err = checkFinalChain(blocks, upper)
	}
	if err != nil {
		return anchor{}, err
	}
	return anchor{height, blocks[0].ParentHash}, nil
}

// fetchWithoutEvents is a batchFetchFunc whose blocks have only their heights and hashes.
func (e *Endpoint) fetchWithoutEvents(ctx context.Context, fromHeight uint64, count int) (blocks []ledger.Block, _ error) {
	headers, err := e.fetchHeaders(ctx, fromHeight, count)
	for _, header := range headers {
		blocks = append(blocks, ledger.Block{Height: header.height, Hash: header.hash, ParentHash: header.parentHash})
	}
	return blocks, err
}

// checkFinalChain returns an error unless each of blocks is the parent of the next, and the last one is end.
func checkFinalChain(blocks []ledger.Block, end anchor) error {
	for i := 1; i < len(blocks); i++ {
		if err := checkLink(&blocks[i-1], &blocks[i]); err != nil {
			return fmt.Errorf("%w: %w", errUnlinked, err)
		}
	}
	if last := len(blocks) - 1; last >= 0 && blocks[last].Hash != end.hash {
		return fmt.Errorf("%w: block %d has the hash %s; expected the finalized hash %s: use an endpoint whose nodes agree on the final chain",
			errUnlinked, end.height, blocks[last].Hash, end.hash)
	}
	return nil
}
