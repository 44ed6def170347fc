package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// changingReplica is in attestor epoch 1 and holds no event until the first claim arrives. Its fields are its state from then on.
type changingReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	attestorEpoch, unfreezeEpoch      uint64
	losesFirstResponse                bool
	holdsEvent, hasSealedFirstAttempt bool
	attemptCount                      atomic.Int64
}

func (*changingReplica) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{
		RegistryId: common.Hash{1}.Hex(), RegistryEpoch: 1, Checkpoint: &bcrv1.Checkpoint{AttestorEpoch: 1},
		Source: &bcrv1.SourceDescriptor{Attestors: &bcrv1.AttestorSet{Epoch: 1}},
	}, nil
}

func (r *changingReplica) ListSeries(context.Context, *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	return &bcrv1.ListSeriesResponse{Checkpoint: &bcrv1.Checkpoint{AttestorEpoch: r.attestorEpoch}, UnfreezeEpoch: r.unfreezeEpoch}, nil
}

func newRequiredMembers(heights ...uint64) *bcrv1.ListRequiredMembersResponse {
	return &bcrv1.ListRequiredMembersResponse{Heights: heights, LogIndexes: make([]uint32, len(heights)), EventCount: new(uint32(len(heights)))}
}

func (r *changingReplica) ListRequiredMembers(context.Context, *bcrv1.ListRequiredMembersRequest) (*bcrv1.ListRequiredMembersResponse, error) {
	if !r.holdsEvent || r.attemptCount.Load() == 0 {
		return newRequiredMembers(), nil
	}
	return newRequiredMembers(1), nil
}

func (r *changingReplica) GetClaim(context.Context, *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	if !r.hasSealedFirstAttempt {
		return nil, connecterror.Encode(newError(apierror.NotFound))
	}
	return &bcrv1.GetClaimResponse{Claim: &bcrv1.SealedClaim{}}, nil
}

func (r *changingReplica) SubmitClaim(_ context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	if r.attemptCount.Add(1) == 1 && r.losesFirstResponse {
		return nil, connecterror.Encode(newError(apierror.OutcomeUnknown))
	}
	if required := request.GetAttestorEpoch(); required != 0 && required != r.attestorEpoch {
		return nil, connecterror.Encode(newError(apierror.FailedPrecondition))
	}
	return &bcrv1.SubmitClaimResponse{}, nil
}

func TestSignedClaimIsNotSealedOnceItMayBeFalse(t *testing.T) {
	for name, test := range map[string]struct {
		replica  *changingReplica
		expected apierror.Reason
	}{
		"rotation":                     {&changingReplica{attestorEpoch: 2}, 0},
		"rotation before a resend":     {&changingReplica{attestorEpoch: 2, losesFirstResponse: true}, 0},
		"unfreeze":                     {&changingReplica{attestorEpoch: 2, unfreezeEpoch: 2}, apierror.FailedPrecondition},
		"unfreeze and rotation":        {&changingReplica{attestorEpoch: 3, unfreezeEpoch: 2}, apierror.FailedPrecondition},
		"event proven before a resend": {&changingReplica{attestorEpoch: 1, losesFirstResponse: true, holdsEvent: true}, apierror.OutcomeUnknown},
		"event proven after the seal":  {&changingReplica{attestorEpoch: 1, losesFirstResponse: true, holdsEvent: true, hasSealedFirstAttempt: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key, err := crypto.GenerateKey()
			require.NoError(t, err)
			filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: 1}})
			require.NoError(t, err)
			_, handler := bcrv1connect.NewRegistryServiceHandler(test.replica)
			registry := newClient(t, client.Config{ReplicaURLs: []string{startServer(t, handler)}, AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond})
			scope := claim.Scope{SourceID: common.Hash{1}, Subject: &common.Address{2}, ThroughHeight: 2, Filter: filter}
			seals, err := client.NewAccount(registry, key).ClaimScope(t.Context(), omittingSource{}, scope, 10, 1000)
			require.Equal(t, test.expected, apierror.ReasonOf(err), err)
			require.Equal(t, test.expected == 0, len(seals) == 1, err)
		})
	}
}

// restoredReplica is a changingReplica whose registry epoch can rise.
type restoredReplica struct {
	changingReplica
	restoreCount atomic.Uint64
}

func (r *restoredReplica) GetRegistry(ctx context.Context, request *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	response, err := r.changingReplica.GetRegistry(ctx, request)
	response.RegistryEpoch += r.restoreCount.Load()
	response.Checkpoint = nil // An Account does not cache such a response.
	return response, err
}

func TestClaimPreparedBeforeARestoreIsNotSigned(t *testing.T) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: 1}})
	require.NoError(t, err)
	replica := &restoredReplica{changingReplica: changingReplica{attestorEpoch: 1}}
	_, handler := bcrv1connect.NewRegistryServiceHandler(replica)
	registry := newClient(t, client.Config{ReplicaURLs: []string{startServer(t, handler)}, AttemptTimeout: time.Minute})
	source := delayedSource{beforeResponse: func() { replica.restoreCount.Add(1) }}
	_, err = client.NewAccount(registry, key).ClaimScope(t.Context(), source, claim.Scope{SourceID: common.Hash{1}, ThroughHeight: 2, Filter: filter}, 10, 1000)
	require.Equal(t, apierror.WrongEpoch, apierror.ReasonOf(err), err)
	require.Zero(t, replica.attemptCount.Load())
}
