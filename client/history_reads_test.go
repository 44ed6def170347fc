package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// historyRecorder is a replica that records the first and last height of each ListRequiredMembers.
type historyRecorder struct {
	changingReplica
	// eventHeights has the height of each proven event.
	eventHeights []uint64

	mutex  sync.Mutex
	ranges [][2]uint64
}

func (r *historyRecorder) ListRequiredMembers(_ context.Context, request *bcrv1.ListRequiredMembersRequest) (*bcrv1.ListRequiredMembersResponse, error) {
	fromHeight, throughHeight := request.GetScope().GetFromHeight(), request.GetScope().GetThroughHeight()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ranges = append(r.ranges, [2]uint64{fromHeight, throughHeight})
	isOutside := func(height uint64) bool { return height < fromHeight || height > throughHeight }
	return newRequiredMembers(slices.DeleteFunc(slices.Clone(r.eventHeights), isOutside)...), nil
}

func (r *historyRecorder) listRanges() [][2]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.ranges)
}

// claimWalletScope claims heights 0 to 2 of a wallet, and returns the number of seals.
func (r *historyRecorder) claimWalletScope(t *testing.T, source bcrv1connect.SourceServiceClient) (int, error) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}})
	require.NoError(t, err)
	r.attestorEpoch = 1
	_, handler := bcrv1connect.NewRegistryServiceHandler(r)
	registry := newClient(t, client.Config{ReplicaURLs: []string{startServer(t, handler)}, AttemptTimeout: time.Minute})
	scope := claim.Scope{SourceID: common.Hash{1}, Subject: &common.Address{2}, ThroughHeight: 2, Filter: filter}
	seals, err := client.NewAccount(registry, key).ClaimScope(t.Context(), source, scope, 10, 1000)
	return len(seals), err
}

func TestClaimScopeReadsTheHistoryOfEachHeightOnce(t *testing.T) {
	for name, test := range map[string]struct {
		source   bcrv1connect.SourceServiceClient
		expected [][2]uint64
	}{
		"one claim":   {omittingSource{}, [][2]uint64{{0, 2}}},
		"split range": {splittingSource{memberCount: 5001}, [][2]uint64{{0, 0}, {1, 1}, {2, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			replica := new(historyRecorder)
			sealCount, err := replica.claimWalletScope(t, test.source)
			require.NoError(t, err)
			require.Len(t, test.expected, sealCount)
			require.Equal(t, test.expected, replica.listRanges())
		})
	}
}

// Two claims of 5,000 members are a needless split, but the omission is what makes the client try another source.
func TestOmissionInALaterClaimIsAFailureOfItsSource(t *testing.T) {
	replica := &historyRecorder{eventHeights: []uint64{1}}
	sealCount, err := replica.claimWalletScope(t, splittingSource{memberCount: 5000})
	require.ErrorContains(t, err, "which the registry already holds")
	require.Equal(t, 1, sealCount)
}
