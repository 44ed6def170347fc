package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

const (
	hostCount         = 5
	liquidationHeight = 12_345
)

var (
	cleanWallet      = common.HexToAddress("0x1111111111111111111111111111111111111111")
	liquidatedWallet = common.HexToAddress("0x2222222222222222222222222222222222222222")
	busyWallet       = common.HexToAddress("0x3333333333333333333333333333333333333333")
	// truncatedWallet has a liquidation at liquidationHeight, and a claim that ends below it.
	truncatedWallet = common.HexToAddress("0x4444444444444444444444444444444444444444")

	aaveV3Pool      = common.HexToAddress("0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2")
	liquidationTerm = newAaveTerm("LiquidationCall(address,address,address,uint256,uint256,address,bool)", claim.Topic3)
	repaymentTerm   = newAaveTerm("Repay(address,address,address,uint256,bool)", claim.Topic2)
)

func newAaveTerm(signature string, slot claim.Slot) claim.Term {
	return claim.Term{Contract: aaveV3Pool, Topic0: crypto.Keccak256Hash([]byte(signature)), Slot: slot}
}

// startCluster starts a cluster over the small simulated chain, to which it adds one liquidation each of
// liquidatedWallet and truncatedWallet, and claim.MaxMembers repayments of busyWallet.
func startCluster(ctx context.Context, binary, directory string) (*devnet.Cluster, error) {
	events := []simulated.ExtraEvent{
		newExtraEvent(liquidationHeight, liquidationTerm, liquidatedWallet),
		newExtraEvent(liquidationHeight, liquidationTerm, truncatedWallet),
	}
	for height := range uint64(claim.MaxMembers) {
		events = append(events, newExtraEvent(height, repaymentTerm, busyWallet))
	}
	var lines bytes.Buffer
	for _, event := range events {
		if err := json.NewEncoder(&lines).Encode(event); err != nil {
			return nil, err
		}
	}
	eventsPath := filepath.Join(directory, "extra-events.jsonl")
	if err := os.WriteFile(eventsPath, lines.Bytes(), 0o600); err != nil {
		return nil, err
	}
	return devnet.Start(ctx, devnet.Config{
		Binary:          binary,
		Directory:       filepath.Join(directory, "cluster"),
		HasHosts:        true,
		ReplicaCount:    hostCount,
		WatcherCount:    hostCount,
		KeeperCount:     hostCount,
		DesignatedCount: hostCount,
		SweepThreshold:  provision.CountMajority(hostCount),
		SourceArgs:      []string{"--extra-events", eventsPath},
	})
}

// newExtraEvent returns a line of --extra-events. The term's slot must be a topic.
func newExtraEvent(height uint64, term claim.Term, wallet common.Address) simulated.ExtraEvent {
	topics := [4]common.Hash{term.Topic0}
	topics[term.Slot] = common.BytesToHash(wallet.Bytes())
	return simulated.ExtraEvent{Height: height, Contract: term.Contract, Topics: topics[:]}
}
