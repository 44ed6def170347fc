package simulated

import (
	"cmp"
	"fmt"
)

const (
	maxBlockCount      = 1 << 30
	maxEventsPerBlock  = 5000
	maxPopulation      = 1 << 30
	maxWalletSkew      = 3
	maxBlockIntervalMs = 3_600_000
)

// Config defines a chain. A block is a function of the Config, the extra events and the height alone, so a
// source that is restored from an old disk computes the blocks that it attested before.
type Config struct {
	Seed uint64 `json:"seed"`
	// ChainID is the EIP-155 id of the imitated chain, and selects its lending markets. 0 means Ethereum mainnet.
	ChainID uint64 `json:"chain_id,omitempty"`
	// BlockCount is the number of blocks that exist when the chain is created.
	BlockCount uint64 `json:"block_count"`
	// EventsPerBlock is the mean number of events in a block.
	EventsPerBlock float64 `json:"events_per_block"`
	WalletCount    int     `json:"wallet_count"`
	// WalletSkew is the Zipf exponent of the wallets' activity.
	WalletSkew    float64 `json:"wallet_skew"`
	ContractCount int     `json:"contract_count"`
	// LiquidatedWalletShare is the fraction of the wallets among which liquidations are drawn.
	LiquidatedWalletShare float64 `json:"liquidated_wallet_share"`
	// The block at a height appears at the Unix time GenesisTimeMs + height*BlockIntervalMs. Events depend on
	// neither field.
	BlockIntervalMs uint64 `json:"block_interval_ms"`
	GenesisTimeMs   uint64 `json:"genesis_time_ms"`
}

// DefaultPreset names the preset of a chain for which none is chosen.
const DefaultPreset = "small"

var presetBlockCounts = map[string]uint64{DefaultPreset: 20_000, "medium": 1_000_000, "full": 40_000_000}

// GetPreset returns the configuration named small, medium or full.
func GetPreset(name string) (Config, error) {
	blockCount, ok := presetBlockCounts[name]
	if !ok {
		return Config{}, fmt.Errorf("unknown preset %q; expected small, medium or full", name)
	}
	return Config{
		Seed:                  1,
		BlockCount:            blockCount,
		EventsPerBlock:        75,
		WalletCount:           2_000_000,
		WalletSkew:            1,
		ContractCount:         800_000,
		LiquidatedWalletShare: 0.03,
		BlockIntervalMs:       1000,
	}, nil
}

// Validate checks that every field is within its limits.
func (c Config) Validate() error {
	return cmp.Or(
		checkRange("block count", c.BlockCount, 1, maxBlockCount),
		checkRange("events per block", c.EventsPerBlock, 0, maxEventsPerBlock),
		checkRange("wallet count", c.WalletCount, exchangeWalletCount, maxPopulation),
		checkRange("wallet skew", c.WalletSkew, 0, maxWalletSkew),
		checkRange("contract count", c.ContractCount, contractClassCount, maxPopulation),
		checkRange("liquidated wallet share", c.LiquidatedWalletShare, 0, 1),
		checkRange("block interval in milliseconds", c.BlockIntervalMs, 1, maxBlockIntervalMs),
	)
}

func checkRange[T cmp.Ordered](name string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v; expected %v to %v", name, value, lowest, highest)
}

// EstimateSize returns the size of the initial blocks.
func (c Config) EstimateSize() (blockCount, eventCount uint64) {
	return c.BlockCount, uint64(float64(c.BlockCount) * c.EventsPerBlock)
}
