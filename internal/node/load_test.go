package node_test

import (
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// claimLoad submits empty, inline and external claims through retrying clients. Each must succeed.
type claimLoad struct {
	cluster *testCluster
	stop    func()

	mutex        sync.Mutex
	memberCounts map[string]uint32 // By acknowledged claim id.
}

func (c *testCluster) startLoad() *claimLoad {
	drafts := []*claimDraft{c.draftClaim(emptyHistory), c.draftClaim(inlineHistory), c.draftClaim(externalHistory)}
	var clients []*client.Client
	for i := range 2 * len(drafts) {
		clients = append(clients, c.newClientFrom(i))
	}
	load := &claimLoad{cluster: c, memberCounts: map[string]uint32{}}
	load.stop = repeatInBackground(c.t, len(clients), func(worker int) {
		time.Sleep(4 * pollInterval)
		request, claimID := drafts[worker%len(drafts)].signRequest()
		if _, err := clients[worker].SubmitClaim(c.t.Context(), request); assert.NoError(c.t, err) {
			load.mutex.Lock()
			defer load.mutex.Unlock()
			load.memberCounts[claimID] = request.GetClaim().GetMemberCount()
		}
	})
	return load
}

func (l *claimLoad) countSealed() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.memberCounts)
}

func (l *claimLoad) waitForProgress() {
	target := l.countSealed() + 12
	l.cluster.waitUntil(func() bool { return l.countSealed() >= target })
}

// stopAndVerify checks that each acknowledged claim locked one bond, and that every replica serves its members.
func (l *claimLoad) stopAndVerify() {
	l.stop()
	t := l.cluster.t
	require.EqualValues(t, len(l.memberCounts), l.cluster.getRegistry().GetClaimCount())
	require.EqualValues(t, len(l.memberCounts)*testBond, l.cluster.getSupply().GetEscrowed())
	runConcurrently(len(l.cluster.ListReplicas()), func(i int) {
		replica := l.cluster.newClientFrom(i)
		for claimID, memberCount := range l.memberCounts {
			page, err := replica.ListMembers(t.Context(), &bcrv1.ListMembersRequest{ClaimId: claimID, Limit: 1})
			assert.NoError(t, err)
			assert.Len(t, page.GetMembers(), int(min(1, memberCount)))
		}
	})
}
