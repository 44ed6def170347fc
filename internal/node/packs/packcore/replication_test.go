package packcore

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

var fiveVoters = Placement{VoterIDs: []uint64{1, 2, 3, 4, 5}, LeaderID: 2}

func TestReplicationEndsOnceWithTheResultOfTheMajority(t *testing.T) {
	for voterCount := 1; voterCount <= 5; voterCount++ {
		for failureBits := range 1 << voterCount {
			replication := NewReplication(Placement{VoterIDs: fiveVoters.VoterIDs[:voterCount]}, []Entry{{Body: []byte{1}}})
			var outcomes []error
			successCount := 0
			for i := range voterCount {
				result := io.EOF
				if failureBits>>i&1 == 0 {
					result, successCount = nil, successCount+1
				}
				if isDone, refusal := replication.RecordResult(result); isDone {
					outcomes = append(outcomes, refusal)
					require.Equal(t, refusal == nil, 2*successCount > voterCount)
				}
			}
			require.Len(t, outcomes, 1)
			require.Equal(t, 2*successCount <= voterCount, apierror.ReasonOf(outcomes[0]) == apierror.NoQuorum)
		}
	}
}

func TestOnlyTheLeadersCopyIsSpareAndOnlyWhileTheFollowersHaveSlack(t *testing.T) {
	listSpareIDs := func(placement Placement, priority packstore.Priority, unresponsiveIDs ...uint64) (ids []uint64) {
		puts := NewReplication(placement, nil).ListPuts(priority, func(id uint64) bool { return !slices.Contains(unresponsiveIDs, id) })
		require.Len(t, puts, len(placement.VoterIDs))
		for _, put := range puts {
			if put.Priority != priority {
				ids = append(ids, put.ReplicaID)
			}
		}
		return ids
	}
	require.Equal(t, []uint64{2}, listSpareIDs(fiveVoters, packstore.PriorityClaim))
	require.Empty(t, listSpareIDs(fiveVoters, packstore.PriorityClaim, 5))
	require.Empty(t, listSpareIDs(fiveVoters, packstore.PrioritySeries))
	require.Empty(t, listSpareIDs(Placement{VoterIDs: allIDs, LeaderID: 2}, packstore.PriorityClaim))
}

func TestOnlySustainedLoadGoesToTheArchive(t *testing.T) {
	var router Router
	evicting := Placement{ArchiveURL: "s3://bucket"}
	require.Equal(t, RouteReplicas, router.SelectRoute(0, evicting, 4*minWindowBytes), "a lone pack")
	require.Equal(t, RouteArchive, router.SelectRoute(rateWindow, evicting, minWindowBytes))
	require.Equal(t, RouteReplicas, router.SelectRoute(2*rateWindow, Placement{}, minWindowBytes), "the operator has ended the eviction")
	require.Equal(t, RouteArchive, router.SelectRoute(3*rateWindow, evicting, minWindowBytes/4))
	require.Equal(t, RouteArchive, router.SelectRoute(4*rateWindow, evicting, minWindowBytes/4-1))
	require.Equal(t, RouteReplicas, router.SelectRoute(5*rateWindow, evicting, minWindowBytes-1))
	require.Equal(t, RouteReplicas, router.SelectRoute(6*rateWindow, evicting, minWindowBytes))
	require.Equal(t, RouteReplicas, router.SelectRoute(8*rateWindow, evicting, 1), "after an idle window")
}

func TestArchiveWithoutEvictionIsKnownButGetsNoPack(t *testing.T) {
	var router Router
	for _, archive := range []registry.Archive{{URL: "s3://bucket", URLIndex: 7}, {}} {
		for window := range time.Duration(3) {
			require.Equal(t, RouteReplicas, router.SelectRoute(window*rateWindow, NewPlacement(core.Status{}, archive), minWindowBytes))
		}
		require.Equal(t, archive.URL != "", router.HasArchive())
	}
}

func TestRepeatedFailuresBypassTheArchiveUntilAProbeSucceeds(t *testing.T) {
	var router Router
	now := time.Duration(0)
	selectRoute := func(delay time.Duration) Route {
		now += delay
		return router.SelectRoute(now, Placement{ArchiveURL: "s3://bucket"}, minWindowBytes)
	}
	selectRoute(rateWindow)
	for _, result := range []error{io.EOF, io.EOF, nil, io.EOF, io.EOF} {
		require.Equal(t, RouteArchive, selectRoute(rateWindow))
		require.False(t, router.RecordResult(result))
	}
	require.True(t, router.RecordResult(io.EOF))
	for range 3 {
		require.Equal(t, RouteProbe, selectRoute(probeInterval/2))
		require.Equal(t, RouteReplicas, selectRoute(probeInterval/2))
		require.False(t, router.RecordResult(io.EOF))
	}
	require.False(t, router.RecordResult(nil))
	require.Equal(t, RouteArchive, selectRoute(0))
}
