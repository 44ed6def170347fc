// Package gethtest runs a real EVM chain, a go-ethereum node, within a test process.
package gethtest

import (
	"crypto/ecdsa"
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// EpochLength is the interval at which go-ethereum's simulated beacon finalizes blocks.
const EpochLength = 32

// Config describes a chain.
type Config struct {
	ChainID uint64
	// Pool is a contract that emits Aave's LiquidationCall for each of Borrowers, in order, in the block of the first Commit.
	Pool      common.Address
	Borrowers []common.Address
	// EmptyBlockCount blocks precede that one. They are dated in the past, because Commit dates a block after its parent and
	// not before the present, and an attestor refuses a block that is dated in the future.
	EmptyBlockCount int
}

// assemblePool returns code that emits Aave's LiquidationCall for the borrower in the first call data word.
func assemblePool() []byte {
	const collateralAsset, debtAsset, dataLength = 1, 2, 128
	topic0 := crypto.Keccak256([]byte("LiquidationCall(address,address,address,uint256,uint256,address,bool)"))
	return program.New().Push(0).Op(vm.CALLDATALOAD).Push(debtAsset).Push(collateralAsset).Push(topic0).
		Push(dataLength).Push(0).Op(vm.LOG4).Bytes()
}

// Start returns a node that serves JSON-RPC at url until the test ends.
func Start(t testing.TB, config Config) (backend *simulated.Backend, url string) {
	address := netip.MustParseAddrPort(devnettest.FindFreeAddress(t))
	// Each transaction has its own sender: the pool can leave a sender's second one queued forever if it arrives during a reset.
	keys, accounts := make([]*ecdsa.PrivateKey, len(config.Borrowers)), types.GenesisAlloc{config.Pool: {Code: assemblePool()}}
	for index := range keys {
		key, err := crypto.GenerateKey()
		require.NoError(t, err)
		keys[index], accounts[crypto.PubkeyToAddress(key.PublicKey)] = key, types.Account{Balance: big.NewInt(params.Ether)}
	}
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(config.ChainID)
	backend = simulated.NewBackend(accounts, func(nodeConfig *node.Config, chainConfig *ethconfig.Config) {
		nodeConfig.HTTPHost, nodeConfig.HTTPPort, nodeConfig.HTTPModules = address.Addr().String(), int(address.Port()), []string{"eth"}
		chainConfig.Genesis.Config, chainConfig.Genesis.Timestamp = &rules, uint64(time.Now().Unix()-int64(config.EmptyBlockCount)-1)
	})
	t.Cleanup(func() { require.NoError(t, backend.Close()) })
	for range config.EmptyBlockCount {
		require.NoError(t, backend.AdjustTime(time.Second))
	}
	for index, borrower := range config.Borrowers {
		gasPrice := big.NewInt(int64(10+len(keys)-index) * params.GWei) // A block has the highest price first.
		call := &types.LegacyTx{To: &config.Pool, Gas: 100_000, GasPrice: gasPrice, Data: common.LeftPadBytes(borrower[:], 32)}
		require.NoError(t, backend.Client().SendTransaction(t.Context(), types.MustSignNewTx(keys[index], types.LatestSigner(&rules), call)))
	}
	return backend, "http://" + address.String()
}
