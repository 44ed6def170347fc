// Package simulated is a source chain that computes each block from a seed and its height, so that billions
// of events need no storage. Its traffic imitates Ethereum mainnet: skewed wallets and contracts, empty and
// very large blocks, and the event layouts of real tokens, exchanges and lending protocols.
//
// The generator's output is a stored format. Changing it invalidates every existing data directory.
package simulated

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// contractSkew is the Zipf exponent at which 1% of the contracts emit about 96% of the events.
	contractSkew = 1.35

	meanEventsPerTransaction = 2
	// liquidationsPerWallet is the mean number of liquidations, in the initial blocks, of a wallet that can be
	// liquidated, unless that takes more than maxLiquidationShare of the transactions.
	liquidationsPerWallet = 3
	maxLiquidationShare   = 0.01
)

// Chain is an immutable simulated chain. It is safe for concurrent use.
type Chain struct {
	config    Config
	mixedSeed uint64
	// eventSeed also depends on the chain id, so chains of one seed have the same wallets but different events.
	eventSeed             uint64
	kinds                 kindTables
	wallets, contracts    *zipf
	liquidatedWalletCount int
	// liquidationShare is the fraction of transactions that are liquidations.
	liquidationShare    float64
	extraEventsByHeight map[uint64][]ExtraEvent
}

// New returns the chain that config defines, with extraEvents appended to their blocks in order.
func New(config Config, extraEvents []ExtraEvent) (*Chain, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	chain := &Chain{
		config:                config,
		mixedSeed:             mixBits(config.Seed),
		wallets:               newZipf(config.WalletCount, config.WalletSkew),
		contracts:             newZipf(config.ContractCount/contractClassCount, contractSkew),
		liquidatedWalletCount: int(config.LiquidatedWalletShare * float64(config.WalletCount)),
		extraEventsByHeight:   make(map[uint64][]ExtraEvent),
	}
	chain.eventSeed = chain.mixedSeed + (chain.GetImitatedChainID()-ledger.MainnetChainID)<<32
	if chain.kinds = kindTablesByChain[config.ChainID]; chain.kinds.transactions == nil {
		chain.kinds = kindTablesByChain[ledger.MainnetChainID]
	}
	transactionCount := max(1, float64(config.BlockCount)*config.EventsPerBlock/meanEventsPerTransaction)
	chain.liquidationShare = min(maxLiquidationShare, liquidationsPerWallet*float64(chain.liquidatedWalletCount)/transactionCount)
	extraCount := 0
	for i, event := range extraEvents {
		if err := event.validateFields(); err != nil {
			return nil, fmt.Errorf("extra event %d: %w", i, err)
		}
		block, count := chain.extraEventsByHeight[event.Height], max(1, int(event.Count))
		if extraCount += count; extraCount > maxExtraEvents || len(block)+count > maxBlockExtraEvents {
			return nil, fmt.Errorf("extra event %d: the limit is %d extra events in a block, and %d in the chain", i, maxBlockExtraEvents, maxExtraEvents)
		}
		chain.extraEventsByHeight[event.Height] = event.appendCopies(block)
	}
	return chain, nil
}

// Config returns the chain's configuration.
func (c *Chain) Config() Config { return c.config }

// GetImitatedChainID returns the EIP-155 id that the chain's source reports.
func (c *Chain) GetImitatedChainID() uint64 { return max(c.config.ChainID, ledger.MainnetChainID) }

// Wallet returns the wallet of a rank. Rank 0 is the busiest, and a rank from Config.WalletCount has no events.
func (c *Chain) Wallet(rank int) (address common.Address) {
	c.deriveAddress(&address, walletDomain, rank)
	return address
}

// Token returns the ERC-20 contract of a rank. Rank 0 is the busiest.
func (c *Chain) Token(rank int) (address common.Address) {
	c.deriveAddress(&address, tokenDomain, rank)
	return address
}

// Sync returns the lowest height whose time has not come. The chain is never behind.
func (c *Chain) Sync(context.Context) (nextHeight uint64, isBehind bool, err error) {
	elapsedMs := uint64(max(0, time.Now().UnixMilli()-int64(c.config.GenesisTimeMs)))
	return max(c.config.BlockCount, elapsedMs/c.config.BlockIntervalMs+1), false, nil
}

// IsClockDriven tells a header log that the result of Sync falls when the clock is set back.
func (c *Chain) IsClockDriven() bool { return true }

// ReadBlock computes the block at height, which may lie in the future. It allocates only to grow block. The spare capacity
// of an event's Topics holds its DataPrefix, so clone an event before appending a topic.
func (c *Chain) ReadBlock(height uint64, block *ledger.Block) error {
	block.Height = height
	block.Timestamp = (c.config.GenesisTimeMs + height*c.config.BlockIntervalMs) / 1000
	c.deriveHash(&block.Hash, blockHashDomain, height)
	block.ParentHash = common.Hash{}
	if height > 0 {
		c.deriveHash(&block.ParentHash, blockHashDomain, height-1)
	}

	var generator generator
	generator.startBlock(c, height)
	block.Events = resizeEvents(block.Events, generator.countEvents())
	for i := range block.Events {
		generator.setEvent(&block.Events[i])
	}
	return nil
}

func (c *Chain) deriveAddress(address *common.Address, domain domain, rank int) {
	state := uint64(newRandom(c.mixedSeed, domain, uint64(rank))) + stateIncrement
	binary.LittleEndian.PutUint64(address[0:], mixBits(state))
	binary.LittleEndian.PutUint64(address[8:], mixBits(state+stateIncrement))
	binary.LittleEndian.PutUint32(address[16:], uint32(mixBits(state+stateIncrement+stateIncrement)))
}

func (c *Chain) deriveHash(hash *common.Hash, domain domain, index uint64) {
	random := newRandom(c.mixedSeed, domain, index)
	random.fillHash(hash)
}

// resizeEvents returns count events whose Topics have the capacity maxWordCount, reusing those of events.
func resizeEvents(events []ledger.Event, count int) []ledger.Event {
	events = slices.Grow(events[:cap(events)], max(0, count-cap(events)))[:count]
	var buffers [][maxWordCount]common.Hash
	for i := range events {
		if cap(events[i].Topics) >= maxWordCount {
			continue
		}
		if buffers == nil {
			buffers = make([][maxWordCount]common.Hash, count-i)
		}
		events[i].Topics, buffers = buffers[0][:], buffers[1:]
	}
	return events
}
