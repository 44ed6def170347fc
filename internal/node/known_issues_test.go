package node_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (c *testCluster) getAvailableBalance(account string) uint64 {
	balance, err := c.client.GetBalance(c.t.Context(), &bcrv1.GetBalanceRequest{Account: account})
	require.NoError(c.t, err)
	return balance.GetAvailable()
}

// runBinary returns the standard output of a bcr command that must exit with code 0.
func runBinary(t *testing.T, arguments ...string) []byte {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "bcr %v: %s", arguments, &diagnostics)
	return output
}

// Expected to fail: the watcher that found an omission gets the reward, even if its source submits the proof first.
func TestKnownIssueCopiedProofTakesRefutationReward(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		original := cluster.sealFalseClaim(longWindowMs)
		copied := proto.CloneOf(original)
		copied.Payee = common.Address{0xbb}.Hex()
		cluster.requireRefuted(copied)
		requireReason(t, apierror.ClaimSettled, getError(cluster.client.Refute(t.Context(), original)))
		require.EqualValues(t, testBond/2, cluster.getAvailableBalance(copied.GetPayee()))
		require.Zero(t, cluster.getAvailableBalance(original.GetPayee()))
	})
}

// Expected to fail: a false claim does not become FINAL while its refuter is overloaded, even with sweep threshold 0.
func TestKnownIssueFalseClaimBecomesFinalBeforeDelayedRefutation(t *testing.T) {
	const windowMs = 5000
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.requireRefuted(cluster.sealFalseClaim(windowMs))
		delayed := cluster.sealFalseClaim(windowMs)
		cluster.waitForClock(windowMs + 2000)
		require.Error(t, getError(cluster.client.Refute(t.Context(), delayed)))
		settled, err := cluster.client.WaitForSettlement(t.Context(), delayed.GetClaimId())
		require.NoError(t, err)
		require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, settled.GetStatus())
	})
}

// Expected to fail: a replica whose disk is below its reserve stores no further transfer.
func TestKnownIssueLogUsesDiskReserveOfMinority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	nearlyFull := cluster.GetReplica(5)
	require.NoError(t, os.WriteFile(filepath.Join(nearlyFull.Directory, nearlyFullMarker), nil, 0o600))
	cluster.waitUntil(func() bool {
		_, err := nearlyFull.Client.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.key, 1))
		return apierror.ReasonOf(err) == apierror.StorageFailure
	})

	require.NoError(t, getError(cluster.client.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.key, 1))))
	expected := cluster.getAvailableBalance(testPayee)
	cluster.waitUntil(func() bool {
		balance, err := nearlyFull.Client.GetBalance(t.Context(), &bcrv1.GetBalanceRequest{Account: testPayee})
		return err == nil && balance.GetAvailable() >= expected
	})
}

// Expected to fail: the record of a transfer, which locks no funds, is pruned after its expiry.
func TestKnownIssueExpiredTransferIsNotPruned(t *testing.T) {
	const lifetimeMs = 1000
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		transfer := claim.Transfer{Authorization: cluster.newAuthorization(cluster.key), Recipient: common.HexToAddress(testPayee), Amount: 1}
		transfer.ExpiryClockMs = cluster.getRegistry().GetClockMs() + lifetimeMs
		signature, err := transfer.Sign(cluster.key)
		require.NoError(t, err)
		request := &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()}
		applied, err := cluster.client.SubmitTransfer(t.Context(), request)
		require.NoError(t, err)

		cluster.waitForClock(10 * lifetimeMs)
		stored, err := cluster.client.SubmitTransfer(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, applied.GetCommitIndex(), stored.GetCommitIndex())
	})
}

// Expected to fail: bcr claim sign refuses a claim that omits an event which the registry holds, and sets attestor_epoch.
func TestKnownIssueOfflineSigningChecksNoOmissionAndSetsNoEpoch(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.sealClaim(cluster.draftClaim(inlineHistory))
	draft, preparedPath := cluster.draftClaim(inlineHistory, omittedPosition), filepath.Join(t.TempDir(), "prepared.json")
	prepared := protojson.Format(&bcrv1.PrepareClaimResponse{Claim: draft.ToProto(), ProvenMembers: draft.proven})
	require.NoError(t, os.WriteFile(preparedPath, []byte(prepared), 0o600))

	signed := new(bcrv1.SubmitClaimRequest)
	require.NoError(t, protojson.Unmarshal(runBinary(t, "claim", "sign", preparedPath, "--key", cluster.Layout.FundedKeyPath()), signed))
	require.Zero(t, signed.GetAttestorEpoch())
	sealed, err := cluster.client.SubmitClaim(t.Context(), signed)
	require.NoError(t, err)
	cluster.requireRefuted(&bcrv1.RefuteRequest{ClaimId: sealed.GetClaimId(), Payee: testPayee, Proof: proveEvent(omittedPosition)})
}

// Expected to fail: a replica refuses an operator token that was rotated before it had markers.
func TestKnownIssueTokenRetiredByEarlierReleaseIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(5)
	retiredToken, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
	require.NoError(t, err)
	replica.Stop()
	_, err = provision.RotateOperatorToken(cluster.Layout, "")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(replica.Directory, "markers")))
	require.NoError(t, cluster.Genesis.Save(filepath.Join(replica.Directory, "genesis.json")))
	require.NoError(t, replica.Start())
	cluster.waitUntilReady()
	admin := cluster.newClient(client.Config{ReplicaURLs: []string{replica.ClientURL}, RetryTimeout: waitTimeout}).NewAdmin(retiredToken)
	require.NoError(t, getError(admin.PinState(t.Context(), &bcrv1.PinStateRequest{})))
}

// Expected to fail: a replica that loses its quorum during an upload answers within about 750 ms.
func TestKnownIssueAdmittedUploadDelaysNoQuorum(t *testing.T) {
	const uploadSeconds = 10
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		request, _ := cluster.draftClaim(largestHistory).signRequest()
		sender, link := cluster.newClientOnSlowLink(rate.Limit(proto.Size(request)/uploadSeconds), time.Nanosecond)
		result := make(chan error, 1)
		go func() { result <- getError(sender.SubmitClaim(t.Context(), request)) }()
		cluster.waitUntil(func() bool { return link.sentBytes.Load() > upload.LargeBytes })
		runConcurrently(3, func(i int) { cluster.stopReplica[2+i]() })
		time.Sleep(time.Second)
		requireReason(t, apierror.NoQuorum, getError(cluster.newDirectClient(0).GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})))

		refusalTime := time.Now()
		requireReason(t, apierror.NoQuorum, <-result)
		require.Greater(t, time.Since(refusalTime), uploadSeconds*time.Second/2)
	})
}

// Expected to fail: a large claim whose last attempt is queued moves to an idle replica.
func TestKnownIssueQueuedLastAttemptDoesNotFailOver(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.fillUploadQueue(func() net.Conn { return cluster.dialReplica(cluster.urls[0]) })
		sender := cluster.newClient(client.Config{
			ReplicaURLs: cluster.urls[:2], DialContext: cluster.network.DialContext, StartsAtFirstReplica: true, RetryTimeout: 2 * time.Second,
		})
		request, _ := cluster.draftClaim(largestHistory).signRequest()
		startTime := time.Now()
		requireReason(t, apierror.Overloaded, getError(sender.SubmitClaim(t.Context(), request)))
		require.GreaterOrEqual(t, time.Since(startTime), upload.MaxQueueTime)
		require.NoError(t, getError(cluster.newDirectClient(1).SubmitClaim(t.Context(), request)))
	})
}

// Expected to fail: no replica accepts a replica certificate of a retired authority, even before it has reached a current member.
func TestKnownIssueIsolatedOldDiskImageTrustsRetiredReplica(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		outdated := cluster.addAuthority()
		retired := cluster.dialAsReplica(5, 0)
		cluster.retireAuthority()
		cluster.stopAllReplicas()
		cluster.startWithGenesis(outdated, 0)
		require.True(t, retired.IsConnected(1, lanes.Raft))
	})
}
