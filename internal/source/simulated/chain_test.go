package simulated

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

func newPresetChain(t testing.TB, name string, extraEvents ...ExtraEvent) *Chain {
	config, err := GetPreset(name)
	require.NoError(t, err)
	chain, err := New(config, extraEvents)
	require.NoError(t, err)
	return chain
}

func readBlock(t *testing.T, chain *Chain, height uint64) *ledger.Block {
	var block ledger.Block
	require.NoError(t, chain.ReadBlock(height, &block))
	return &block
}

// A test scans the whole small chain only if a sample is too small for it.
const smallBlockCount, sampleBlockCount = 20_000, 2000

func scanSmallChain(t *testing.T, blockCount uint64, visit func(*ledger.Block)) {
	chain := newPresetChain(t, "small")
	var block ledger.Block
	for height := range blockCount {
		require.NoError(t, chain.ReadBlock(height, &block))
		visit(&block)
	}
}

func TestOutputIsFrozen(t *testing.T) {
	digest := sha256.New()
	var packed []byte
	scanSmallChain(t, smallBlockCount, func(block *ledger.Block) {
		packed = block.AppendPacked(packed[:0])
		digest.Write(packed)
	})
	require.Equal(t, "17f91b2834e2963cdcea4e0ea38c93bcac4a9d27835464a9588217e3c15943b1", hex.EncodeToString(digest.Sum(nil)))
}

func TestBlocksAreValidAndLinked(t *testing.T) {
	var parentHash common.Hash
	scanSmallChain(t, sampleBlockCount, func(block *ledger.Block) {
		require.NoError(t, block.Validate())
		require.Equal(t, parentHash, block.ParentHash)
		parentHash = block.Hash
	})
}

func TestBlockDoesNotDependOnReusedBuffers(t *testing.T) {
	chain := newPresetChain(t, "small")
	var reused ledger.Block
	require.NoError(t, reused.Decode(readBlock(t, chain, 1000).AppendPacked(nil)))
	for height := range uint64(200) {
		require.NoError(t, chain.ReadBlock(height, &reused))
		require.Equal(t, readBlock(t, chain, height).AppendPacked(nil), reused.AppendPacked(nil))
	}
}

func TestReadBlockDoesNotAllocate(t *testing.T) {
	chain := newPresetChain(t, "small")
	block := readBlock(t, chain, 7)
	require.Zero(t, testing.AllocsPerRun(10, func() { _ = chain.ReadBlock(7, block) }))
}

func TestBlockSizesRangeFromEmptyToVeryLarge(t *testing.T) {
	var sizes []int
	var eventCount, longDataCount int
	scanSmallChain(t, smallBlockCount, func(block *ledger.Block) {
		sizes = append(sizes, len(block.Events))
		for i := range block.Events {
			eventCount++
			if block.Events[i].DataLength > ledger.DataPrefixSize {
				longDataCount++
			}
		}
	})
	t.Logf("%d events, %d with long data, at most %d in a block", eventCount, longDataCount, slices.Max(sizes))
	require.InDelta(t, 75, float64(eventCount)/float64(len(sizes)), 2.5)
	require.Zero(t, slices.Min(sizes))
	require.Greater(t, slices.Max(sizes), 5000)
	require.Greater(t, longDataCount, eventCount/100)
}

func TestFewContractsEmitMostEvents(t *testing.T) {
	countByContract := make(map[common.Address]int)
	eventCount := 0
	scanSmallChain(t, smallBlockCount, func(block *ledger.Block) {
		for i := range block.Events {
			countByContract[block.Events[i].Contract]++
			eventCount++
		}
	})
	counts, busiestCount := slices.Sorted(maps.Values(countByContract)), 0
	for _, count := range counts[len(counts)-newPresetChain(t, "small").Config().ContractCount/100:] {
		busiestCount += count
	}
	t.Logf("1%% of the contracts emit %d of %d events", busiestCount, eventCount)
	require.InDelta(t, 0.96, float64(busiestCount)/float64(eventCount), 0.02)
}

func TestBusiestWalletsHaveLongSparseHistories(t *testing.T) {
	chain := newPresetChain(t, "small")
	busiestToken, countBySender := chain.Token(0), make(map[common.Address]int)
	scanSmallChain(t, sampleBlockCount, func(block *ledger.Block) {
		for i := range block.Events {
			if event := &block.Events[i]; event.Contract == busiestToken && event.Topics[0] == TransferTopic {
				countBySender[common.BytesToAddress(event.Topics[1][:])]++
			}
		}
	})
	for rank := range exchangeWalletCount {
		require.InDelta(t, 1.25, float64(countBySender[chain.Wallet(rank)])/sampleBlockCount, 0.5, "rank %d", rank)
	}
}

func TestEveryBuiltinPolicyFindsLiquidations(t *testing.T) {
	var marketEvents []ledger.Event
	isMarket := make(map[common.Address]bool)
	for _, lender := range lendingMarkets[ledger.MainnetChainID] {
		isMarket[lender.address] = true
	}
	scanSmallChain(t, sampleBlockCount, func(block *ledger.Block) {
		for i := range block.Events {
			if isMarket[block.Events[i].Contract] {
				marketEvents = append(marketEvents, block.Events[i].Clone())
			}
		}
	})
	for _, name := range []string{"aave-v2", "aave-v3", "aave-v4", "spark", "compound-v2", "compound-v3", "morpho-blue", policy.NeverLiquidated} {
		builtin, err := policy.GetBuiltin(name)
		require.NoError(t, err)
		liquidated := make(map[common.Address]bool)
		for i := range marketEvents {
			for _, match := range claim.AppendMatches(nil, &marketEvents[i]) {
				if builtin.Filter.Matches(&marketEvents[i], &match.Subject) {
					liquidated[match.Subject] = true
				}
			}
		}
		t.Logf("%s: %d wallets", builtin.Name, len(liquidated))
		require.Greater(t, len(liquidated), 30, builtin.Name)
	}
}

func TestZipfStaysInRangeAndFollowsExponent(t *testing.T) {
	const population, drawCount = 100, 100_000
	for exponent, expectedTopShare := range map[float64]float64{0: 0.01, 1: 0.207, 2: 0.67} {
		distribution, random := newZipf(population, exponent), newRandom(1, eventsDomain, 0)
		var counts [population]int
		for range drawCount {
			counts[distribution.getRank(random.drawBits())]++
		}
		require.InEpsilon(t, expectedTopShare, float64(counts[0])/drawCount, 0.1, "exponent %v", exponent)
	}
}

func TestNewRejectsInvalidShape(t *testing.T) {
	for expectedError, edit := range map[string]func(*Config){
		"block count is 0":         func(config *Config) { config.BlockCount = 0 },
		"events per block is -1":   func(config *Config) { config.EventsPerBlock = -1 },
		"wallet count is 0":        func(config *Config) { config.WalletCount = 0 },
		"contract count is 1":      func(config *Config) { config.ContractCount = 1 },
		"interval in milliseconds": func(config *Config) { config.BlockIntervalMs = 0 },
	} {
		config := newPresetChain(t, "small").Config()
		edit(&config)
		_, err := New(config, nil)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestImitatedRollupHasLiquidationsOfItsOwnPolicy(t *testing.T) {
	for _, rollup := range []policy.Chain{policy.OPMainnet, policy.Base, policy.Arbitrum} {
		config, err := GetPreset(DefaultPreset)
		require.NoError(t, err)
		config.ChainID = uint64(rollup)
		chain, err := New(config, nil)
		require.NoError(t, err)
		builtin, err := rollup.GetBuiltin(policy.NeverLiquidated)
		require.NoError(t, err)
		emitters := map[common.Address]bool{}
		for height := range uint64(500) {
			for _, event := range readBlock(t, chain, height).Events {
				for _, match := range claim.AppendMatches(nil, &event) {
					if builtin.Filter.Matches(&event, &match.Subject) {
						emitters[event.Contract] = true
					}
				}
			}
		}
		require.Len(t, emitters, len(lendingMarkets[config.ChainID]), "chain %d", rollup)
	}
}
