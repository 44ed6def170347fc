package packcore

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

func startDelivery(deferrals Deferrals, now time.Duration, priority packstore.Priority, unresponsiveIDs ...uint64) *Delivery {
	isResponsive := func(id uint64) bool { return !slices.Contains(unresponsiveIDs, id) }
	return deferrals.StartDelivery(now, NewReplication(fiveVoters, nil).ListPuts(priority, isResponsive), isResponsive)
}

// newDeferrals returns those of a writer to which copyingIDs have answered at time 0.
func newDeferrals(copyingIDs ...uint64) Deferrals {
	deferrals := Deferrals{}
	first := startDelivery(deferrals, 0, packstore.PriorityClaim)
	for _, put := range first.TakeDuePuts(0) {
		first.RecordResponse(0, put.ReplicaID, slices.Contains(copyingIDs, put.ReplicaID), nil)
	}
	return deferrals
}

func takeDueIDs(delivery *Delivery, now time.Duration) (ids []uint64) {
	for _, put := range delivery.TakeDuePuts(now) {
		ids = append(ids, put.ReplicaID)
	}
	slices.Sort(ids)
	return ids
}

func TestVoterThatCopiesTheLogIsOmittedOnlyWhileTheOthersAreAMajority(t *testing.T) {
	for name, scenario := range map[string]struct {
		now                                      time.Duration
		priority                                 packstore.Priority
		copyingIDs, unresponsiveIDs, expectedIDs []uint64
	}{
		"one":                     {0, packstore.PriorityClaim, []uint64{5}, nil, []uint64{1, 2, 3, 4}},
		"two":                     {0, packstore.PriorityClaim, []uint64{4, 5}, nil, []uint64{1, 2, 3}},
		"three":                   {0, packstore.PriorityClaim, []uint64{3, 4, 5}, nil, fiveVoters.VoterIDs},
		"one beside two silent":   {0, packstore.PriorityClaim, []uint64{5}, []uint64{1, 3}, fiveVoters.VoterIDs},
		"with a probe":            {deferralPeriod, packstore.PriorityClaim, []uint64{5}, nil, fiveVoters.VoterIDs},
		"with the pack of series": {0, packstore.PrioritySeries, []uint64{5}, nil, fiveVoters.VoterIDs},
	} {
		delivery := startDelivery(newDeferrals(scenario.copyingIDs...), scenario.now, scenario.priority, scenario.unresponsiveIDs...)
		require.Equal(t, scenario.expectedIDs, takeDueIDs(delivery, scenario.now), name)
		require.Empty(t, takeDueIDs(delivery, scenario.now), name)
	}
}

func TestLeadersCopyIsNotSpareWhileAFollowerIsOmitted(t *testing.T) {
	for _, put := range startDelivery(newDeferrals(5), 0, packstore.PriorityClaim).TakeDuePuts(0) {
		require.Equal(t, packstore.PriorityClaim, put.Priority)
	}
}

func TestOmittedVoterGetsThePackOnceTheOthersCannotStoreIt(t *testing.T) {
	delivery := startDelivery(newDeferrals(5), 0, packstore.PriorityClaim)
	delivery.TakeDuePuts(0)
	delivery.RecordResponse(1, 1, false, io.EOF)
	require.Empty(t, takeDueIDs(delivery, 1))
	delivery.RecordResponse(2, 2, false, io.EOF)
	require.Equal(t, []uint64{5}, takeDueIDs(delivery, 2))
	require.Empty(t, takeDueIDs(delivery, hedgeDelay))
}

func TestStalledVoterDelaysOnlyThePacksOfOneHedgeDelay(t *testing.T) {
	deferrals := newDeferrals(4, 5)
	delivery := startDelivery(deferrals, 0, packstore.PriorityClaim)
	delivery.TakeDuePuts(0)
	delivery.RecordResponse(1, 1, false, nil)
	delivery.RecordResponse(1, 2, false, nil)
	require.Empty(t, takeDueIDs(delivery, hedgeDelay))
	require.Equal(t, []uint64{4, 5}, takeDueIDs(delivery, 1+hedgeDelay))
	for range 2 { // The first is a probe.
		require.Equal(t, fiveVoters.VoterIDs, takeDueIDs(startDelivery(deferrals, 1+hedgeDelay, packstore.PriorityClaim), 1+hedgeDelay))
	}
}

func TestSlowMajorityIsNoReasonToSendToAnOmittedVoter(t *testing.T) {
	delivery := startDelivery(newDeferrals(5), 0, packstore.PriorityClaim)
	delivery.TakeDuePuts(0)
	require.Empty(t, takeDueIDs(delivery, time.Minute))
}

func TestVoterStaysOmittedUntilItAnswersAProbeAsCaughtUp(t *testing.T) {
	deferrals := newDeferrals(5)
	for i, probeErr := range []error{io.EOF, nil} {
		now := time.Duration(i+1) * time.Second
		probe := startDelivery(deferrals, now, packstore.PriorityClaim)
		require.Contains(t, takeDueIDs(probe, now), uint64(5))
		probe.RecordResponse(now, 5, false, probeErr)
		require.Equal(t, probeErr == nil, slices.Contains(takeDueIDs(startDelivery(deferrals, now, packstore.PriorityClaim), now), 5))
	}
}

// countFetches returns how many of 40 missing packs a replica fetches in 3 s, while it gets putBytes of new packs in each TimerInterval.
func countFetches(t *testing.T, putBytes int, prepare func(*testReplica)) uint64 {
	c := newCluster(t)
	fetcher := c.replicas[1]
	c.replicas[2].responseDelay, c.replicas[3].responseDelay = 400*time.Millisecond, 400*time.Millisecond
	for i := range 40 {
		replication := NewReplication(Placement{}, []Entry{{Body: bytes.Repeat([]byte{byte(i)}, 400<<10)}})
		require.NoError(t, errors.Join(c.replicas[2].putPack(replication.GetRequest()), c.replicas[3].putPack(replication.GetRequest())))
		reference := replication.GetReference()
		c.packs = append(c.packs, registry.Pack{Number: registry.PackNumber(i + 1), Name: reference.Name, Size: reference.Size})
	}
	fetcher.recentPutBytes = uint64(putBytes) * uint64(roundInterval/TimerInterval)
	prepare(fetcher)
	for range 3 * time.Second / TimerInterval {
		fetcher.recentPutBytes += uint64(putBytes)
		c.runFor(TimerInterval)
	}
	return fetcher.GetStatus().FetchedCount
}

func TestOnlyAwaitedFetchesCompeteWithNewPacks(t *testing.T) {
	const peakBytes = 20 << 20
	requestCompletion := func(r *testReplica) func() { return r.RequestCompletion(0, Completion{}, func(error) {}) }
	require.EqualValues(t, 40, countFetches(t, 0, func(*testReplica) {}))
	require.EqualValues(t, 40, countFetches(t, peakBytes, func(r *testReplica) { requestCompletion(r) }))
	require.InDelta(t, 5, countFetches(t, peakBytes, func(*testReplica) {}), 3)
	require.InDelta(t, 5, countFetches(t, peakBytes, func(r *testReplica) { requestCompletion(r)() }), 3)
}
