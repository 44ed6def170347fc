package node_test

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	testBond     = 3001
	minWindowMs  = 100
	longWindowMs = 3_600_000
	pollInterval = 25 * time.Millisecond
	waitTimeout  = time.Minute
)

var testPayee = hexfield.FormatAddress(common.Address{0xaa})

// testCluster is five replicas over getChain, with sweep threshold 0.
type testCluster struct {
	*devnet.Cluster
	t testing.TB
	// client fails over and retries.
	client *client.Client
	admin  bcrv1connect.AdminServiceClient
	// key is the account that genesis funds.
	key *ecdsa.PrivateKey
}

func startCluster(t testing.TB, nodeArgs ...string) *testCluster {
	_, sourceHandler := bcrv1connect.NewSourceServiceHandler(headerSource{})
	sourceServer := httptest.NewServer(sourceHandler)
	t.Cleanup(sourceServer.Close)
	directory := t.TempDir()
	descriptor := protojson.Format(getChain().Source.ToProto(getChain().Attestors))
	require.NoError(t, os.WriteFile(filepath.Join(directory, source.DescriptorFile), []byte(descriptor), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	go relayCheckpoint(ctx, provision.Layout(directory))
	processes, err := devnet.Start(ctx, devnet.Config{
		Binary: os.Args[0], Directory: directory, SourceDirectory: directory, SourceURL: sourceServer.URL, NodeArgs: nodeArgs,
		Limits: &claim.Limits{MinBond: 2, MinWindowMs: minWindowMs, MaxWindowMs: longWindowMs},
	})
	require.NoError(t, err)
	cluster := &testCluster{Cluster: processes, t: t}
	t.Cleanup(cluster.stopCluster)

	cluster.client, err = client.New(client.Config{ReplicaURLs: processes.ListClientURLs(), RegistryID: processes.Genesis.RegistryID, RetryTimeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(cluster.client.Close)
	cluster.key = devnettest.LoadFundedKey(t, processes)
	token, err := provision.ReadOperatorToken(processes.Layout.OperatorTokenPath())
	require.NoError(t, err)
	cluster.admin = cluster.client.NewAdmin(token)
	return cluster
}

// relayCheckpoint commits the chain's head once the cluster in layout exists.
func relayCheckpoint(ctx context.Context, layout provision.Layout) {
	request := &bcrv1.SubmitCheckpointRequest{Checkpoint: getChain().SignCheckpoint(getChain().Head()).ToProto()}
	for wait.Sleep(ctx, pollInterval) == nil {
		if document, err := genesis.Load(layout.GenesisPath()); err == nil {
			replica := bcrv1connect.NewRegistryServiceClient(http.DefaultClient, document.Replicas[0].ClientURL)
			if _, err := replica.SubmitCheckpoint(ctx, request); err == nil {
				return
			}
		}
	}
}

func (c *testCluster) stopCluster() {
	assert.NoError(c.t, c.Close())
	for _, replica := range c.ListReplicas() {
		output, err := os.ReadFile(replica.LogPath)
		assert.NoError(c.t, err)
		assert.NotRegexp(c.t, "DATA RACE|panic", string(output))
		if c.t.Failed() {
			c.t.Logf("output of %s:\n%s", replica.Name, replica.ReadLogTail())
		}
	}
}

// newHTTP2Client returns a client that sends each request once to url, over one HTTP/2 connection of transport.
func newHTTP2Client(t testing.TB, url string, transport *http.Transport, options ...connect.ClientOption) bcrv1connect.RegistryServiceClient {
	transport.Protocols, transport.MaxConnsPerHost = &http.Protocols{}, 1
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return bcrv1connect.NewRegistryServiceClient(&http.Client{Transport: transport}, url, append(options, client.WithDefaults())...)
}

func (c *testCluster) newClient(config client.Config) *client.Client {
	config.RegistryID = cmp.Or(config.RegistryID, c.Genesis.RegistryID)
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

// splitRoles returns the leader and the other replicas.
func (c *testCluster) splitRoles() (leader *devnet.Replica, followers []*devnet.Replica) {
	leader, err := c.FindLeader(c.t.Context())
	require.NoError(c.t, err)
	for _, replica := range c.ListReplicas() {
		if replica != leader {
			followers = append(followers, replica)
		}
	}
	return leader, followers
}

// newClientFrom returns a retrying client that starts with the replica at index, modulo the replica count.
func (c *testCluster) newClientFrom(index int) *client.Client {
	urls := c.ListClientURLs()
	index %= len(urls)
	reordered, err := client.New(client.Config{ReplicaURLs: append(urls[index:], urls[:index]...), StartsAtFirstReplica: true, RetryTimeout: waitTimeout})
	assert.NoError(c.t, err)
	c.t.Cleanup(reordered.Close)
	return reordered
}

func (c *testCluster) newAuthorization(key *ecdsa.PrivateKey) claim.Authorization {
	return claim.Authorization{
		Account: crypto.PubkeyToAddress(key.PublicKey), RegistryID: c.Genesis.RegistryID, RegistryEpoch: 1,
		Salt: common.BytesToHash([]byte(rand.Text())), ExpiryClockMs: math.MaxUint32,
	}
}

// claimDraft is a claim that a test can change before it is signed.
type claimDraft struct {
	claim.Claim
	proven claim.ProvenMembers
	key    *ecdsa.PrivateKey
}

func (c *testCluster) draftClaim(subject history, omitted ...ledger.Position) *claimDraft {
	draft := &claimDraft{key: c.key, Claim: claim.Claim{
		Authorization: c.newAuthorization(c.key), Bond: testBond, WindowMs: longWindowMs,
		Scope: claim.Scope{SourceID: getChain().Source.ID, ThroughHeight: subject.eventCount, Subject: &subject.wallet, Filter: testFilter},
	}}
	draft.proven = getChain().ProveMembers(&draft.Claim, omitted...)
	return draft
}

// signRequest returns a request with a new salt, and its claim id.
func (d *claimDraft) signRequest() (*bcrv1.SubmitClaimRequest, string) {
	statement := d.Claim
	statement.Salt = common.BytesToHash([]byte(rand.Text()))
	signature, _ := statement.Sign(d.key)
	return &bcrv1.SubmitClaimRequest{Claim: statement.ToProto(), Signature: signature.Hex(), ProvenMembers: d.proven}, statement.ID().Hex()
}

func (c *testCluster) sealClaim(draft *claimDraft) *bcrv1.SubmitClaimResponse {
	request, _ := draft.signRequest()
	response, err := c.client.SubmitClaim(c.t.Context(), request)
	require.NoError(c.t, err)
	return response
}

// sealFalseClaim seals a claim that omits omittedPosition, and returns its refutation.
func (c *testCluster) sealFalseClaim(windowMs uint64) *bcrv1.RefuteRequest {
	draft := c.draftClaim(inlineHistory, omittedPosition)
	draft.WindowMs = windowMs
	return &bcrv1.RefuteRequest{ClaimId: c.sealClaim(draft).GetClaimId(), Payee: testPayee, Proof: proveEvent(omittedPosition)}
}

func (c *testCluster) requireRefuted(refutation *bcrv1.RefuteRequest) {
	response, err := c.client.Refute(c.t.Context(), refutation)
	require.NoError(c.t, err)
	require.Equal(c.t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, response.GetSettlement().GetStatus())
}

// fundAccount returns the key of a new account that holds amount.
func (c *testCluster) fundAccount(amount uint64) *ecdsa.PrivateKey {
	key, err := crypto.GenerateKey()
	require.NoError(c.t, err)
	_, err = client.NewAccount(c.client, c.key).Transfer(c.t.Context(), crypto.PubkeyToAddress(key.PublicKey), amount)
	require.NoError(c.t, err)
	return key
}

func (c *testCluster) getRegistry() *bcrv1.GetRegistryResponse {
	response, err := c.client.GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(c.t, err)
	return response
}

// getSupply also checks that the total is that of genesis.
func (c *testCluster) getSupply() *bcrv1.GetSupplyResponse {
	response, err := c.client.GetSupply(c.t.Context(), &bcrv1.GetSupplyRequest{})
	require.NoError(c.t, err)
	require.EqualValues(c.t, provision.DefaultFundedBalance, response.GetAvailable()+response.GetEscrowed()+response.GetBurned())
	return response
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(c.t, time.Now().Before(deadline), "the condition did not hold within %v", waitTimeout)
	}
}

func (c *testCluster) waitForClock(advanceMs uint64) {
	c.t.Helper()
	target := c.getRegistry().GetClockMs() + advanceMs
	c.waitUntil(func() bool { return c.getRegistry().GetClockMs() >= target })
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(c.t, c.WaitUntilReady(ctx))
}

func requireReason(t testing.TB, expected apierror.Reason, err error) {
	t.Helper()
	require.Equal(t, expected.String(), apierror.ReasonOf(err).String(), "error: %v", err)
}

// runConcurrently calls task with each index below count, at once, and waits for all of them.
func runConcurrently(count int, task func(index int)) {
	var group sync.WaitGroup
	for i := range count {
		group.Go(func() { task(i) })
	}
	group.Wait()
}

// repeatInBackground calls task in a loop on workerCount goroutines, until stop is called or the test ends.
func repeatInBackground(t testing.TB, workerCount int, task func(worker int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for ctx.Err() == nil {
				task(worker)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}
