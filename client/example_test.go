package client_test

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// liquidatedWallet is liquidated on the simulated chain.
var liquidatedWallet = common.HexToAddress("0x5eeb8dcdb81d6e40fce82bceb8b16ab6f44075ec")

// connectClients uses the variables that `bcr dev` prints.
func connectClients() (*client.Client, *client.Account, bcrv1connect.SourceServiceClient) {
	document := must(genesis.Load(os.Getenv("BCR_GENESIS")))
	registry := must(client.New(client.Config{ReplicaURLs: document.ListClientURLs(), CACertificate: document.CACertificate}))
	sources := must(client.NewSources([]string{os.Getenv("BCR_SOURCE")}, document.CACertificate))
	return registry, client.NewAccount(registry, must(client.LoadKey(os.Getenv("BCR_KEY")))), sources[0]
}

// A borrower bonds a wallet's history, and gets the bond back once the claim is final.
func Example_borrower() {
	defer startDevCluster()()
	ctx := context.Background()
	registry, account, source := connectClients()

	filter := must(registry.LoadPolicy(ctx, policy.NeverLiquidated)).Filter
	for _, seal := range must(account.ClaimHistory(ctx, source, client.History{Wallet: account.Address(), Filter: filter, Bond: 1000})) {
		settled := must(registry.WaitForSettlement(ctx, seal.GetClaimId()))
		fmt.Println(settled.GetStatus(), settled.GetSettlement().GetReturnedAmount())
	}
	// Output: CLAIM_STATUS_FINAL 1000
}

// A lender reads a verdict under its own requirements, and lends only on CLEAN.
func Example_lender() {
	defer startDevCluster()()
	registry, _, _ := connectClients()

	required := must(registry.LoadPolicy(context.Background(), policy.NeverLiquidated))
	required.MinBond = 1000
	request := &bcrv1.GetVerdictRequest{Wallet: liquidatedWallet.Hex(), Policy: required.ToProtoAtTime(time.Now())}
	verdict := must(registry.GetVerdict(context.Background(), request)).GetVerdict()
	fmt.Println(verdict.GetKind(), verdict.GetReason())
	// Output: VERDICT_KIND_UNKNOWN VERDICT_REASON_HISTORY_UNCLAIMED
}

// A refuter has the source prove an omitted event, and takes half of the bond.
func Example_refuter() {
	defer startDevCluster()()
	ctx := context.Background()
	registry, account, source := connectClients()
	head := must(registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})).GetCheckpoint()
	falseClaim := claim.Claim{Bond: 1000, WindowMs: 3_600_000, MembersRoot: claim.EmptyMembersRoot, Scope: claim.Scope{
		SourceID: common.HexToHash(head.GetSourceId()), ThroughHeight: head.GetHeight(),
		Subject: &liquidatedWallet, Filter: must(policy.GetBuiltin(policy.NeverLiquidated)).Filter,
	}}
	claimID := must(account.SubmitClaim(ctx, falseClaim, nil)).GetClaimId()

	stored := must(registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID, IncludePositions: true}))
	omissions := must(source.FindOmissions(ctx, &bcrv1.FindOmissionsRequest{
		Scope: stored.GetClaim().GetClaim().GetScope(), CheckpointHeight: stored.GetClaim().GetCheckpoint().GetHeight(), Positions: stored.GetPositions(),
	}))
	refuted := must(registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: claimID, Payee: account.Address().Hex(), Proof: omissions.GetProofs()[0]}))
	fmt.Println(refuted.GetSettlement().GetStatus(), refuted.GetSettlement().GetPaidAmount())
	// Output: CLAIM_STATUS_REFUTED 500
}

// startDevCluster starts a replica and a source without watchers, and sets the variables that `bcr dev` prints.
func startDevCluster() (stop func()) {
	ctx, directory := context.Background(), must(os.MkdirTemp("", "bcr-example"))
	cluster := must(devnet.Start(ctx, devnet.Config{Binary: must(devnet.BuildBinary(ctx, "bcr", directory)), Directory: directory, ReplicaCount: 1}))
	os.Setenv("BCR_GENESIS", cluster.Layout.GenesisPath())
	os.Setenv("BCR_SOURCE", cluster.SourceURL)
	os.Setenv("BCR_KEY", cluster.Layout.FundedKeyPath())
	waitForConfirmedHead(ctx, cluster)
	return func() {
		cluster.Close()
		os.RemoveAll(directory)
	}
}

// waitForConfirmedHead outlasts the 2 s for which a new replica delays its verdicts, which a busy machine can exceed.
func waitForConfirmedHead(ctx context.Context, cluster *devnet.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for must(cluster.ListReplicas()[0].Client.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})).GetSourceUnconfirmed() {
		time.Sleep(10 * time.Millisecond)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
