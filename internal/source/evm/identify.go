package evm

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/wuyan-lending/bcr/ledger"
)

// PrivateChainID is go-ethereum's id for a private chain. A source takes it if nothing gives its chain's id and its
// blocks are not those of Ethereum mainnet. No built-in policy applies to it.
const PrivateChainID = 1337

// CheckChainID returns the endpoint's chain id, or 0 if it does not implement eth_chainId and none is expected.
// It fails if the id is not the expected one.
func (e *Endpoint) CheckChainID(ctx context.Context) (uint64, error) {
	served := hexutil.Uint64(e.chainID)
	if err := e.callMethod(ctx, &served, "eth_chainId"); err != nil && !errors.Is(err, errMethodNotFound) {
		return 0, err
	}
	if e.chainID != 0 && uint64(served) != e.chainID {
		return 0, fmt.Errorf("the endpoint serves chain %d, but the source's chain is %d", served, e.chainID)
	}
	e.chainID, e.isChainChecked = uint64(served), true
	return e.chainID, nil
}

// IdentifyChain returns the chain id that the endpoint has reported, or else the one that the last block implies.
// It returns 0 until the endpoint has answered, or a block is stored.
func (c *Chain) IdentifyChain() (uint64, error) {
	if c.endpoint != nil && (c.endpoint.chainID != 0 || !c.endpoint.isChainChecked) {
		return c.endpoint.chainID, nil
	}
	if c.records.NextHeight() == c.firstHeight {
		return 0, nil
	}
	block, err := c.readWithoutEvents(c.records.NextHeight() - 1)
	if err != nil {
		return 0, err
	}
	if block.Hash == params.MainnetGenesisHash || matchesMainnetSchedule(block.Height, block.Timestamp) {
		return ledger.MainnetChainID, nil
	}
	return PrivateChainID, nil
}

// mainnetAnchors are the heights and timestamps of blocks of Ethereum mainnet, from its launch to the Merge.
var mainnetAnchors = []struct{ height, timestamp uint64 }{
	{1000, 1438272138}, {483_920, 1446561880}, {4_000_000, 1499633567}, {11_098_450, 1603269185},
	{13_004_256, 1628689537}, {14_736_713, 1652021466}, {15_537_394, 1663224179},
}

// matchesMainnetSchedule reports whether Ethereum mainnet can have had height at timestamp. A block does not hold its
// chain's id, but the heights of other chains are months or years away from mainnet's.
func matchesMainnetSchedule(height, timestamp uint64) bool {
	const (
		slotSeconds = 12
		// maxDeviation is the tolerance as a share of the time between anchors, and the largest share of missed slots.
		maxDeviation = 0.05
	)
	for i, upper := range mainnetAnchors[1:] {
		if lower := mainnetAnchors[i]; height < upper.height {
			progress := (float64(height) - float64(lower.height)) / float64(upper.height-lower.height)
			elapsed := (float64(timestamp) - float64(lower.timestamp)) / float64(upper.timestamp-lower.timestamp)
			return math.Abs(elapsed-progress) < maxDeviation
		}
	}
	merge := mainnetAnchors[len(mainnetAnchors)-1]
	blockCount, slotCount := float64(height-merge.height), (float64(timestamp)-float64(merge.timestamp))/slotSeconds
	return slotCount == math.Trunc(slotCount) && slotCount >= blockCount && slotCount <= (blockCount+100)*(1+maxDeviation)
}
