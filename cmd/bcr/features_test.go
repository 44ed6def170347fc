package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// featureBench times the features of one cluster through one interface: "grpc", "json" or "cli".
type featureBench struct {
	*testing.B
	via      string
	cluster  *devnet.Cluster
	chain    *simulated.Chain
	registry *client.Client
	account  *client.Account
	source   bcrv1connect.SourceServiceClient
}

// operation is one use of a feature, as a command line and as API calls.
type operation struct {
	commandLine string
	callAPI     func(context.Context) (any, error)
}

// BenchmarkFeatures reports the median latency of each user-facing feature on an idle cluster of five replicas.
func BenchmarkFeatures(b *testing.B) {
	for _, via := range []string{"grpc", "json", "cli"} {
		b.Run(via, func(b *testing.B) {
			bench := newFeatureBench(b, via)
			emptyWallet, busyWallet := bench.chain.Config().WalletCount, 1
			bench.measureClaims("empty", emptyWallet, policy.NeverLiquidated)
			bench.measureClaims("1024_terms", emptyWallet, bench.writeTransferPolicy(claim.MaxTerms))
			bench.measureClaims("10000_members", busyWallet, bench.writeTransferPolicy(1))
			bench.measureBulkReads()
			bench.measureAccounts()
		})
	}
}

func newFeatureBench(b *testing.B, via string) *featureBench {
	config := devnet.Config{SourceDirectory: b.TempDir(), SourceArgs: []string{"--seed=77"}}
	bench := &featureBench{B: b, via: via, cluster: devnettest.Start(b, config)}
	protocol := connect.WithGRPC()
	if via == "json" {
		protocol = connect.WithProtoJSON()
	}
	httpClient, err := client.NewHTTPClient("")
	require.NoError(b, err)
	bench.chain, err = simulated.Load(config.SourceDirectory)
	require.NoError(b, err)
	bench.registry = &client.Client{RegistryServiceClient: bcrv1connect.NewRegistryServiceClient(httpClient, bench.cluster.ListClientURLs()[0], protocol)}
	bench.source = bcrv1connect.NewSourceServiceClient(httpClient, bench.cluster.SourceURL, protocol)
	bench.account = client.NewAccount(bench.registry, devnettest.LoadFundedKey(b, bench.cluster))
	return bench
}

// measureFeature times the operations that prepare returns, without the time in prepare.
func (f *featureBench) measureFeature(name string, prepare func() operation) {
	f.Run(name, func(b *testing.B) {
		var latencies []time.Duration
		for b.Loop() {
			next := prepare()
			startTime := time.Now()
			require.NoError(b, f.runOperation(next))
			latencies = append(latencies, time.Since(startTime))
		}
		slices.Sort(latencies)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
	})
}

func (f *featureBench) measureOperation(name, commandLine string, callAPI func(context.Context) (any, error)) {
	f.measureFeature(name, func() operation { return operation{commandLine, callAPI} })
}

func (f *featureBench) runOperation(next operation) error {
	if f.via != "cli" {
		_, err := next.callAPI(f.Context())
		return err
	}
	command := exec.Command(devnettest.BuildBinary(f), strings.Fields(next.commandLine)...)
	command.Env = devnettest.ListClientVariables(f.cluster)
	// An exit code above 1 is a verdict.
	if output, err := command.CombinedOutput(); err != nil && command.ProcessState.ExitCode() <= 1 {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (f *featureBench) writeFile(content string) string {
	path := filepath.Join(f.TempDir(), "input")
	require.NoError(f, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (f *featureBench) writeTransferPolicy(tokenCount int) string {
	tokens := make([]string, tokenCount)
	for rank := range tokens {
		tokens[rank] = f.chain.Token(rank).Hex()
	}
	return f.writeFile(fmt.Sprintf("clauses: [{contracts: [%s], events: %s, slots: topic1}]", strings.Join(tokens, ","), simulated.TransferTopic))
}

// sealClaim seals the longest claim from height 0 about the wallet of the given rank.
func (f *featureBench) sealClaim(walletRank int, policyName string) (statement claim.Claim, claimID string) {
	loaded, err := policy.Load(policyName)
	require.NoError(f, err)
	statement = claim.Claim{Bond: 3000, WindowMs: uint64(time.Hour.Milliseconds()), Scope: claim.Scope{
		SourceID: f.cluster.Genesis.Source.ID, ThroughHeight: f.chain.Config().BlockCount - 1, Subject: new(f.chain.Wallet(walletRank)), Filter: loaded.Filter,
	}}
	prepared, err := f.source.PrepareClaim(f.Context(), &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto()})
	require.NoError(f, err)
	statement, err = claim.FromProto(prepared.GetClaim())
	require.NoError(f, err)
	seal, err := f.account.SubmitClaim(f.Context(), statement, prepared.GetProvenMembers())
	require.NoError(f, err)
	return statement, seal.GetClaimId()
}

func (f *featureBench) measureClaims(size string, walletRank int, policyName string) {
	statement, claimID := f.sealClaim(walletRank, policyName)
	scopeFlags := fmt.Sprintf("--wallet %s --policy %s --through-height %d", statement.Subject, policyName, statement.ThroughHeight)
	f.measureFeature("submit/"+size, func() operation {
		statement.Bond++ // Earlier claims then do not cover the range.
		return operation{fmt.Sprintf("claim submit %s --window 1h --bond %d", scopeFlags, statement.Bond), func(ctx context.Context) (any, error) {
			return f.account.ClaimScope(ctx, f.source, statement.Scope, statement.Bond, statement.WindowMs)
		}}
	})
	f.measureOperation("verdict/"+size, "verdict "+scopeFlags, func(ctx context.Context) (any, error) {
		requirement := policy.Policy{Filter: statement.Filter}.ToProtoAtHeight(statement.ThroughHeight)
		return f.registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: statement.Subject.Hex(), Policy: requirement})
	})
	f.measureOperation("show/"+size, "claim show "+claimID, func(ctx context.Context) (any, error) {
		return f.registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID})
	})
	if statement.MemberCount > 0 {
		f.measureOperation("members/"+size, "claim members "+claimID, func(ctx context.Context) (any, error) {
			return f.registry.ListMembers(ctx, &bcrv1.ListMembersRequest{ClaimId: claimID})
		})
		f.measureRefutations("empty", emptySource{}, statement)
		f.measureRefutations(size, f.source, statement)
	}
}

// measureRefutations makes the claim that source prepares for statement false, by extending its range.
func (f *featureBench) measureRefutations(size string, source bcrv1connect.SourceServiceClient, statement claim.Claim) {
	prepared, err := source.PrepareClaim(f.Context(), &bcrv1.PrepareClaimRequest{Claim: statement.ToEncodedProto()})
	require.NoError(f, err)
	statement, err = claim.FromProto(prepared.GetClaim())
	require.NoError(f, err)
	statement.ThroughHeight += 100
	var claimID string
	f.measureFeature("refute/"+size, func() operation {
		seal, err := f.account.SubmitClaim(f.Context(), statement, prepared.GetProvenMembers())
		require.NoError(f, err)
		claimID = seal.GetClaimId()
		return operation{"refute " + claimID, func(ctx context.Context) (any, error) {
			return evidence.Refute(ctx, f.registry, f.source, claimID, f.account.Address())
		}}
	})
	f.measureOperation("evidence_export/"+size, "evidence export "+claimID, func(ctx context.Context) (any, error) {
		return evidence.ExportBundle(ctx, f.registry, claimID)
	})
}

func (f *featureBench) measureBulkReads() {
	wallets := make([]string, 10_000)
	for i := range wallets {
		if wallets[i] = hexfield.FormatAddress(f.chain.Wallet(i)); i%10 == 0 {
			f.sealClaim(i, policy.NeverLiquidated)
		}
	}
	commandLine := "verdict --through-height 100 --wallets " + f.writeFile(strings.Join(wallets, "\n"))
	f.measureOperation("verdicts/10000_wallets", commandLine, func(ctx context.Context) (any, error) {
		requirement := &bcrv1.Policy{Builtin: policy.NeverLiquidated, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: 100}}
		return f.registry.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: requirement})
	})
	f.measureOperation("list/1000_claims", "claim list --limit 1000", func(ctx context.Context) (any, error) {
		return f.registry.ListClaims(ctx, &bcrv1.ListClaimsRequest{PageSize: 1000})
	})
}

func (f *featureBench) measureAccounts() {
	recipient := f.chain.Wallet(0)
	f.measureOperation("transfer", "account transfer --amount 1 --to "+recipient.Hex(), func(ctx context.Context) (any, error) {
		return f.account.Transfer(ctx, recipient, 1)
	})
	f.measureOperation("balance", "account balance "+recipient.Hex(), func(ctx context.Context) (any, error) {
		return f.registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: recipient.Hex()})
	})
}
