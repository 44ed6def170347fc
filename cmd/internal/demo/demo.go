// Package demo runs the main job on a temporary cluster, and checks each result that it prints.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	bond         = 1000
	windowMs     = 2000
	timeout      = 3 * time.Minute
	pollInterval = 10 * time.Millisecond
)

type demo struct {
	output    io.Writer
	startTime time.Time
	cluster   *devnet.Cluster
	registry  *client.Client
	source    bcrv1connect.SourceServiceClient
	account   *client.Account
	policy    policy.Policy

	initialSupply uint64
	claimIDs      map[common.Address]string
}

// Run runs the demo with the bcr executable at binary, and removes the cluster afterwards.
func Run(ctx context.Context, binary string, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "bcr-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	d := &demo{output: output, startTime: time.Now(), claimIDs: map[common.Address]string{}}
	d.printf("Starting %d hosts, each with an attestor, a source, a replica, an index, a keeper and a watcher.", hostCount)
	if d.cluster, err = startCluster(ctx, binary, directory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	for _, step := range []func(context.Context) error{
		d.connectClients, d.sealClaims, d.killLeaderHost, d.checkFalseClaim, d.checkTruncatedClaim, d.checkCompleteClaim,
		d.checkLaterLiquidation, d.checkLargeClaim, d.checkSupply,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) printf(format string, args ...any) {
	fmt.Fprintf(d.output, "[%5.2f s] %s\n", time.Since(d.startTime).Seconds(), fmt.Sprintf(format, args...))
}

func (d *demo) connectClients(ctx context.Context) (err error) {
	if d.policy, err = policy.GetBuiltin(policy.NeverLiquidated); err != nil {
		return err
	}
	if d.registry, err = client.New(client.Config{ReplicaURLs: d.cluster.ListClientURLs()}); err != nil {
		return err
	}
	d.source = bcrv1connect.NewSourceServiceClient(http.DefaultClient, d.cluster.SourceURL, client.WithDefaults())
	key, err := client.LoadKey(d.cluster.Layout.FundedKeyPath())
	if err != nil {
		return err
	}
	d.account = client.NewAccount(d.registry, key)
	supply, err := d.registry.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
	if err != nil {
		return err
	}
	d.initialSupply = supply.GetTotal()
	d.printf("The cluster is ready. Total supply: %d. Each claim bonds %d for a window of %d ms.", d.initialSupply, bond, windowMs)
	return nil
}

func (d *demo) sealClaims(ctx context.Context) error {
	repayments, err := claim.NewFilter([]claim.Term{repaymentTerm})
	if err != nil {
		return err
	}
	for _, borrower := range []struct {
		wallet      common.Address
		filter      *claim.Filter
		description string
	}{
		{cleanWallet, d.policy.Filter, `An honest borrower claims "never liquidated"`},
		{busyWallet, repayments, "A borrower claims a history of 10,000 repayments"},
		{liquidatedWallet, d.policy.Filter, `A borrower hides a liquidation and claims "never liquidated"`},
		{truncatedWallet, d.policy.Filter, "A borrower ends a claim one block before a liquidation"},
	} {
		seal, err := d.sealClaim(ctx, borrower.wallet, borrower.filter)
		if err != nil {
			return err
		}
		d.claimIDs[borrower.wallet] = seal.GetClaimId()
		d.printf("%s for %s: sealed at commit index %d.", borrower.description, borrower.wallet, seal.GetCommitIndex())
	}
	return nil
}

// sealClaim claims the wallet's whole history. For liquidatedWallet it omits the members, and for truncatedWallet
// the heights from liquidationHeight.
func (d *demo) sealClaim(ctx context.Context, wallet common.Address, filter *claim.Filter) (*bcrv1.SubmitClaimResponse, error) {
	registry, err := d.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, err
	}
	scope := claim.Scope{SourceID: d.cluster.Genesis.Source.ID, ThroughHeight: registry.GetCheckpoint().GetHeight(), Subject: &wallet, Filter: filter}
	if wallet == truncatedWallet {
		scope.ThroughHeight = liquidationHeight - 1
	}
	if wallet == liquidatedWallet {
		return d.account.SubmitClaim(ctx, claim.Claim{Scope: scope, Bond: bond, WindowMs: windowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	}
	seals, err := d.account.ClaimScope(ctx, d.source, scope, bond, windowMs)
	if err != nil {
		return nil, err
	}
	return seals[0], nil
}

func (d *demo) killLeaderHost(ctx context.Context) error {
	leader, err := d.cluster.FindLeader(ctx)
	if err != nil {
		return err
	}
	host := d.cluster.Hosts[leader.ID-1]
	host.Kill()
	d.printf("Killed all %d processes of host %d, whose replica was the leader. It stays down.", len(host.ListProcesses()), host.ID)
	if leader, err = d.cluster.FindLeader(ctx); err != nil {
		return err
	}
	d.printf("Replica %d is the new leader.", leader.ID)
	return nil
}

func (d *demo) checkFalseClaim(ctx context.Context) error {
	settlement, err := d.waitForStatus(ctx, liquidatedWallet, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
	if err != nil {
		return err
	}
	d.printf("The false claim is REFUTED. Its bond is split: %d to watcher %s, %d burned.", settlement.GetPaidAmount(), settlement.GetPayee(), settlement.GetBurnedAmount())
	verdict, err := d.readVerdict(ctx, liquidatedWallet, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
	if err != nil {
		return err
	}
	d.printf("Verdict for %s: EVENTS_FOUND, a liquidation at %s.", liquidatedWallet, ledger.PositionFromProto(verdict.GetEvent().GetPosition()))
	return nil
}

func (d *demo) checkTruncatedClaim(ctx context.Context) error {
	if _, err := d.waitForStatus(ctx, truncatedWallet, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL); err != nil {
		return err
	}
	verdict, err := d.readVerdict(ctx, truncatedWallet, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN)
	for _, gap := range verdict.GetGaps() {
		d.printf("The short claim is true and FINAL, but the verdict for %s is UNKNOWN: heights %d to %d are unclaimed.",
			truncatedWallet, gap.GetRanges()[0].GetFromHeight(), gap.GetRanges()[0].GetThroughHeight())
	}
	return err
}

func (d *demo) checkCompleteClaim(ctx context.Context) error {
	settlement, err := d.waitForStatus(ctx, cleanWallet, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	if err != nil {
		return err
	}
	d.printf("The honest claim is FINAL. Its bond of %d is returned.", settlement.GetReturnedAmount())
	verdict, err := d.waitForVerdict(ctx, cleanWallet, bcrv1.VerdictKind_VERDICT_KIND_CLEAN)
	if err != nil {
		return err
	}
	d.printf("Verdict for %s: CLEAN from height %d through %d. Keepers extend that after each checkpoint.",
		cleanWallet, verdict.GetCoverage().GetFromHeight(), verdict.GetSweptHeight())
	return nil
}

func (d *demo) checkLaterLiquidation(ctx context.Context) error {
	height, err := d.cluster.AddEvents(ctx, newExtraEvent(0, liquidationTerm, cleanWallet))
	if err != nil {
		return err
	}
	d.printf("That wallet is liquidated in the next block, at height %d. Its borrower does nothing.", height)
	verdict, err := d.waitForVerdict(ctx, cleanWallet, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
	if err != nil {
		return err
	}
	d.printf("Verdict for %s: now EVENTS_FOUND. A keeper proved the liquidation at %s.", cleanWallet, ledger.PositionFromProto(verdict.GetEvent().GetPosition()))
	return nil
}

func (d *demo) checkLargeClaim(ctx context.Context) error {
	settlement, err := d.waitForStatus(ctx, busyWallet, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	if err != nil {
		return err
	}
	response, err := d.registry.ListMembers(ctx, &bcrv1.ListMembersRequest{ClaimId: settlement.GetClaimId()})
	if err != nil {
		return err
	}
	memberCount := len(response.GetMembers())
	if memberCount != claim.MaxMembers {
		return fmt.Errorf("claim %s has %d members, expected %d", settlement.GetClaimId(), memberCount, claim.MaxMembers)
	}
	d.printf("The large claim is FINAL, and its %d members are readable.", memberCount)
	return nil
}

func (d *demo) checkSupply(ctx context.Context) error {
	supply, err := d.registry.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
	if err != nil {
		return err
	}
	if supply.GetTotal() != d.initialSupply {
		return fmt.Errorf("the total supply is %d, expected %d", supply.GetTotal(), d.initialSupply)
	}
	d.printf("Total supply is unchanged: %d = %d available + %d escrowed + %d burned.", supply.GetTotal(), supply.GetAvailable(), supply.GetEscrowed(), supply.GetBurned())
	return nil
}

func (d *demo) waitForStatus(ctx context.Context, wallet common.Address, expected bcrv1.ClaimStatus) (*bcrv1.Settlement, error) {
	settled, err := d.registry.WaitForSettlement(ctx, d.claimIDs[wallet])
	if err == nil && settled.GetStatus() != expected {
		err = fmt.Errorf("the claim about %s is %s, expected %s", wallet, settled.GetStatus(), expected)
	}
	return settled.GetSettlement(), err
}

func (d *demo) waitForVerdict(ctx context.Context, wallet common.Address, expected bcrv1.VerdictKind) (*bcrv1.Verdict, error) {
	for {
		if verdict, err := d.readVerdict(ctx, wallet, expected); err == nil || wait.Sleep(ctx, pollInterval) != nil {
			return verdict, err
		}
	}
}

func (d *demo) readVerdict(ctx context.Context, wallet common.Address, expected bcrv1.VerdictKind) (*bcrv1.Verdict, error) {
	response, err := d.registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: wallet.Hex(), Policy: d.policy.ToProtoAtTime(time.Now())})
	if err == nil && response.GetVerdict().GetKind() != expected {
		err = fmt.Errorf("the verdict for %s is %s, expected %s", wallet, response.GetVerdict().GetKind(), expected)
	}
	return response.GetVerdict(), err
}
