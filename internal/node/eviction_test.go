package node_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// dropEvictedPositions replaces the state of a replica with its own snapshot, because the log is too short to be compacted.
func (c *memoryCluster) dropEvictedPositions(index int) {
	c.stopReplica[index]()
	directory := filepath.Join(provision.GetDataDirectory(c.configs[index].DataDirectory), provision.StateDirectory)
	state, err := registry.Open(registry.Config{FS: c.fileSystems[index], Directory: directory, Genesis: c.Genesis})
	require.NoError(c.t, err)
	var snapshot bytes.Buffer
	require.NoError(c.t, errors.Join(state.WriteSnapshot(&snapshot), state.RestoreSnapshot(&snapshot), state.Close()))
	c.startReplica[index]()
	c.waitUntil(func() bool {
		return getError(c.newDirectClient(index).GetSupply(c.t.Context(), &bcrv1.GetSupplyRequest{})) == nil
	})
}

func TestEvictedPositionsAreReadFromTheArchiveAndItsOutageFailsOnlyThoseReads(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory, movedDirectory, ctx := t.TempDir(), filepath.Join(t.TempDir(), "moved"), t.Context()
		large, incomplete := c.draftClaim(largestHistory), c.draftClaim(inlineHistory, omittedPosition)
		large.WindowMs, incomplete.WindowMs = minWindowMs, minWindowMs
		largeID, incompleteID := c.sealClaim(large).GetClaimId(), c.sealClaim(incomplete).GetClaimId()
		replica := c.newDirectClient(0)
		getClaim := func(claimID string, includesPositions bool) (*bcrv1.GetClaimResponse, error) {
			return replica.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID, IncludePositions: includesPositions})
		}
		expected, err := getClaim(largeID, true)
		require.NoError(t, err)
		c.evictPositions(directory)
		requiredRequest := &bcrv1.ListRequiredMembersRequest{Scope: large.Scope.ToProto()}
		requireLargeClaim := func() {
			evicted, err := getClaim(largeID, true)
			require.NoError(t, err)
			require.Equal(t, expected.GetPositions(), evicted.GetPositions())
			required, err := replica.ListRequiredMembers(ctx, requiredRequest)
			require.NoError(t, err)
			require.EqualValues(t, largestHistory.eventCount, required.GetEventCount())
		}
		submitEvidence := func(position ledger.Position) error {
			return getError(replica.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: incompleteID, Proof: proveEvent(position)}))
		}
		isDisproved := func() bool {
			stored, err := getClaim(incompleteID, false)
			require.NoError(t, err)
			return stored.GetClaim().GetHasLateEvidence()
		}
		members, err := incomplete.proven.ListPositions()
		require.NoError(t, err)
		requireLargeClaim()
		requireReason(t, apierror.EventIsMember, submitEvidence(members[0]))
		lastProof := proveEvent(ledger.Position{Height: largestHistory.eventCount})
		requireReason(t, apierror.EventIsMember, getError(replica.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: largeID, Proof: lastProof})))
		runConcurrently(64, func(int) { assert.NoError(t, getError(getClaim(largeID, true))) })

		require.NoError(t, os.Rename(directory, movedDirectory))
		for _, err := range []error{getError(getClaim(largeID, true)), getError(replica.ListRequiredMembers(ctx, requiredRequest)), submitEvidence(members[0])} {
			requireReason(t, apierror.Unavailable, err)
			require.ErrorContains(t, err, "archive")
		}
		require.ErrorContains(t, submitEvidence(omittedPosition), "the event is recorded")
		require.False(t, isDisproved())
		policy := &bcrv1.Policy{Filter: testFilter.ToProto(), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: incomplete.ThroughHeight}}
		verdict, err := replica.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: inlineHistory.wallet.Hex(), Policy: policy})
		require.NoError(t, err)
		require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, verdict.GetVerdict().GetKind())
		c.requireRefuted(c.sealFalseClaim(longWindowMs))

		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(movedDirectory, directory))
		requireLargeClaim()
		requireReason(t, apierror.EventIsMember, submitEvidence(members[0]))
		require.False(t, isDisproved())
		require.NoError(t, submitEvidence(omittedPosition))
		require.True(t, isDisproved())
		report, err := c.restoreArchive("file://" + directory)
		require.NoError(t, err)
		require.GreaterOrEqual(t, report.GetClaimCount(), uint64(2))
	})
}

// evictPositions returns once only the archive in directory has the bodies and, on the first replica, the positions of the settled claims.
func (c *memoryCluster) evictPositions(directory string) {
	require.NoError(c.t, c.allowEviction(directory))
	time.Sleep(packVerificationTimeout)
	for index := range c.urls {
		c.replaceDisk(index)
	}
	c.dropEvictedPositions(0)
}

func TestHungArchiveDelaysNoRefutationEvidenceOrVerdict(t *testing.T) {
	// Time is injected, so only the product's timers count. Evidence against an evicted claim first waits 250 ms for its body.
	const readerCount, maxDelay, maxEvidenceDelay = 40, 100 * time.Millisecond, 400 * time.Millisecond
	var isHung atomic.Bool
	var hungCount atomic.Int64
	var released chan struct{}
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory := t.TempDir()
		archivetest.InterceptRequests(t, directory, func() {
			if isHung.Load() {
				hungCount.Add(1)
				<-released
			}
		})
		ctx, replica, lastPosition := t.Context(), c.newDirectClient(0), ledger.Position{Height: externalHistory.eventCount}
		large, incomplete := c.draftClaim(largestHistory), c.draftClaim(externalHistory, lastPosition)
		large.WindowMs, incomplete.WindowMs = minWindowMs, minWindowMs
		largeID, evictedID := c.sealClaim(large).GetClaimId(), c.sealClaim(incomplete).GetClaimId()
		c.evictPositions(directory)
		released = make(chan struct{})
		isHung.Store(true)
		endHang := sync.OnceFunc(func() { close(released) })
		defer endHang()

		unverified := c.draftClaim(inlineHistory, omittedPosition)
		unverified.WindowMs = minWindowMs
		unverifiedID := c.sealClaim(unverified).GetClaimId()
		refutation := c.sealFalseClaim(longWindowMs)
		time.Sleep(10 * minWindowMs * time.Millisecond)

		memberProof := proveEvent(ledger.Position{Height: largestHistory.eventCount})
		stopReaders := load.StartTask(ctx, func(ctx context.Context) {
			reads := []func() error{
				func() error {
					return getError(replica.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: largeID, IncludePositions: true}))
				},
				func() error { return getError(replica.GetBody(ctx, &bcrv1.GetBodyRequest{ClaimId: largeID})) },
				func() error { return getError(replica.ListMembers(ctx, &bcrv1.ListMembersRequest{ClaimId: largeID})) },
				func() error {
					return getError(replica.ListRequiredMembers(ctx, &bcrv1.ListRequiredMembersRequest{Scope: large.Scope.ToProto()}))
				},
				func() error {
					return getError(replica.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: largeID, Proof: memberProof}))
				},
			}
			runConcurrently(readerCount*len(reads), func(index int) {
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					assert.Error(t, reads[index%len(reads)]())
				}
			})
		})
		defer stopReaders()
		time.Sleep(2500 * time.Millisecond)
		require.Greater(t, hungCount.Load(), int64(16))

		requirePrompt := func(name string, call func() error) {
			startTime := time.Now()
			require.NoError(t, call(), name)
			require.Less(t, time.Since(startTime), maxDelay, name)
		}
		requireLastEvent := func(expectedHeight uint64) {
			policy := &bcrv1.Policy{Filter: testFilter.ToProto(), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: incomplete.ThroughHeight}}
			requirePrompt("verdict", func() error {
				response, err := replica.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: externalHistory.wallet.Hex(), Policy: policy})
				require.Equal(t, expectedHeight, response.GetVerdict().GetEvent().GetPosition().GetHeight(), err)
				return err
			})
		}
		submitEvidence := func(claimID string, position ledger.Position) error {
			return getError(replica.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: claimID, Proof: proveEvent(position)}))
		}
		requireLastEvent(lastPosition.Height - 1)
		requirePrompt("refutation", func() error { return getError(replica.Refute(ctx, refutation)) })
		requirePrompt("evidence", func() error { return submitEvidence(unverifiedID, omittedPosition) })
		evidenceErr := make(chan error, 1)
		go func() { evidenceErr <- submitEvidence(evictedID, lastPosition) }()
		time.Sleep(maxEvidenceDelay)
		requireLastEvent(lastPosition.Height)
		require.ErrorContains(t, <-evidenceErr, "the event is recorded")

		stopReaders()
		endHang()
		require.NoError(t, submitEvidence(evictedID, lastPosition))
	})
}

func TestPackThatEveryReplicaHasLostStopsNeitherTheUploadNorTheEviction(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		sealSettling := func(subject history) string {
			draft := c.draftClaim(subject)
			draft.WindowMs = minWindowMs
			return c.sealClaim(draft).GetClaimId()
		}
		directory, lostID := t.TempDir(), sealSettling(externalHistory)
		expected, err := c.client.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: lostID, IncludePositions: true})
		require.NoError(t, err)
		for index, config := range c.configs {
			c.stopReplica[index]()
			require.NoError(t, c.fileSystems[index].RemoveAll(filepath.Join(provision.GetDataDirectory(config.DataDirectory), provision.BodiesDirectory)))
		}
		for _, startReplica := range c.startReplica {
			startReplica()
		}
		laterID := sealSettling(largestHistory)
		c.evictPositions(directory)
		require.Less(t, c.getMetric(archiveLagSeries), maxArchiveLag.Seconds())

		replica := c.newDirectClient(0)
		requireReason(t, apierror.Unavailable, getError(replica.GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: lostID})))
		unmountDirectory(t, directory)
		lost, err := replica.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: lostID, IncludePositions: true})
		require.NoError(t, err)
		require.Equal(t, expected.GetPositions(), lost.GetPositions())
		requireReason(t, apierror.Unavailable, getError(replica.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: laterID, IncludePositions: true})))
	})
}
