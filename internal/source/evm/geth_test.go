package evm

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
	gethsimulated "github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

// gethEpochLength is the interval at which go-ethereum's simulated beacon finalizes blocks.
const gethEpochLength = 32

var aavePool = common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2")

// assemblePool returns code that emits Aave's LiquidationCall for the borrower in the first call data word.
func assemblePool() []byte {
	const collateralAsset, debtAsset, dataLength = 1, 2, 128
	topic0 := crypto.Keccak256([]byte("LiquidationCall(address,address,address,uint256,uint256,address,bool)"))
	return program.New().Push(0).Op(vm.CALLDATALOAD).Push(debtAsset).Push(collateralAsset).Push(topic0).
		Push(dataLength).Push(0).Op(vm.LOG4).Bytes()
}

// startGeth returns a node that serves JSON-RPC at url, with a pending liquidation of each borrower.
func startGeth(t *testing.T, borrowers ...common.Address) (backend *gethsimulated.Backend, url string) {
	address := netip.MustParseAddrPort(devnettest.FindFreeAddress(t))
	// Each transaction has its own sender: the pool can leave a sender's second one queued forever if it arrives during a reset.
	keys, accounts := make([]*ecdsa.PrivateKey, len(borrowers)), types.GenesisAlloc{aavePool: {Code: assemblePool()}}
	for index := range keys {
		key, err := crypto.GenerateKey()
		require.NoError(t, err)
		keys[index], accounts[crypto.PubkeyToAddress(key.PublicKey)] = key, types.Account{Balance: big.NewInt(params.Ether)}
	}
	backend = gethsimulated.NewBackend(accounts, func(config *node.Config, _ *ethconfig.Config) {
		config.HTTPHost, config.HTTPPort, config.HTTPModules = address.Addr().String(), int(address.Port()), []string{"eth"}
	})
	t.Cleanup(func() { require.NoError(t, backend.Close()) })
	for index, borrower := range borrowers {
		gasPrice := big.NewInt(int64(10+len(borrowers)-index) * params.GWei) // A block has the highest price first.
		call := &types.LegacyTx{To: &aavePool, Gas: 100_000, GasPrice: gasPrice, Data: common.LeftPadBytes(borrower[:], 32)}
		signed := types.MustSignNewTx(keys[index], types.LatestSigner(params.AllDevChainProtocolChanges), call)
		require.NoError(t, backend.Client().SendTransaction(t.Context(), signed))
	}
	return backend, "http://" + address.String()
}

func TestLiquidationOnGethIsProvenOnceFinalized(t *testing.T) {
	borrower := common.Address{0xb0}
	backend, url := startGeth(t, common.Address{0xa0}, borrower)
	backend.Commit()
	directory := t.TempDir()
	// The node dates each block a second after its parent, which is in the future for an attestor. So the source has none.
	endpoint := newTestEndpoint(t, url)
	endpoint.getTime = func() time.Time { return time.Now().Add(time.Hour) }
	_, err := source.Init(directory, source.InitOptions{ExternalKeys: sourcetest.NewChain(0).Attestors.PublicKeys})
	require.NoError(t, err)
	chain, err := OpenChain(t.Context(), directory, 0, endpoint)
	require.NoError(t, err)
	built := sourcetest.Build(t, directory, chain)
	require.EqualValues(t, 1, built.Headers.NextHeight())

	const finalizedHeight = initialConcurrency*blocksPerConcurrentRequest + gethEpochLength
	for range finalizedHeight {
		backend.Commit()
	}
	require.NoError(t, built.Build(t.Context(), sourcetest.IgnoreProgress))
	checkpoint, err := built.Headers.BuildCheckpoint(1, built.Headers.NextHeight()-1)
	require.NoError(t, err)
	require.EqualValues(t, finalizedHeight, checkpoint.Height)
	require.Zero(t, built.Index.NextHeight())
	require.NoError(t, built.Index.SetCheckpoint(checkpoint, built.GetAttestors())) // In place of an attestation.
	require.NoError(t, built.Build(t.Context(), sourcetest.IgnoreProgress))

	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	scope := claim.Scope{SourceID: checkpoint.SourceID, ThroughHeight: finalizedHeight, Subject: &borrower, Filter: builtin.Filter}
	proofs, err := (&prover.Prover{Blocks: chain, Headers: built.Headers, Index: built.Index}).FindOmissions(t.Context(), scope, finalizedHeight, nil)
	require.NoError(t, err)
	require.Len(t, proofs, 1)
	require.Equal(t, ledger.Position{Height: 1, TxIndex: 1, LogIndex: 1}, proofs[0].Event.Position)
	require.NoError(t, scope.VerifyOmission(built.Headers.Source(), checkpoint, nil, &proofs[0]))
}
