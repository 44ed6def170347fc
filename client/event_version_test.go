package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// versionedRegistry answers every attempt of a client, and records those about the claim.
type versionedRegistry struct {
	eventVersion uint32
	eventHeights []uint64
	calls        []string
	signatures   map[string]bool
}

func (r *versionedRegistry) listRequiredMembers() *bcrv1.ListRequiredMembersResponse {
	response := newRequiredMembers(r.eventHeights...)
	response.EventVersion = r.eventVersion
	return response
}

func (r *versionedRegistry) answerAttempt(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
	switch message := request.Any().(type) {
	case *bcrv1.PlanClaimsRequest:
		r.calls = append(r.calls, "plan")
		plan := answerStubCall("PlanClaims").(*bcrv1.PlanClaimsResponse)
		plan.Ranges[0].RequiredMembers = r.listRequiredMembers()
		return connect.NewResponse(plan), nil
	case *bcrv1.ListRequiredMembersRequest:
		r.calls = append(r.calls, "list")
		return connect.NewResponse(r.listRequiredMembers()), nil
	case *bcrv1.SubmitClaimRequest:
		r.calls, r.signatures[message.GetSignature()] = append(r.calls, fmt.Sprint("submit at ", message.GetEventVersion())), true
		if version := message.GetEventVersion(); version != 0 && version != r.eventVersion {
			return nil, connecterror.Encode(newError(apierror.EventsChanged))
		}
		return connect.NewResponse(&bcrv1.SubmitClaimResponse{}), nil
	default:
		state, err := new(changingReplica).GetRegistry(ctx, nil)
		return connect.NewResponse(state), err
	}
}

func TestClaimReadsTheRequiredMembersAgainOnlyIfThoseOfItsPlanMayBeOutdated(t *testing.T) {
	proveEvent := func(r *versionedRegistry) { r.eventVersion, r.eventHeights = 2, []uint64{1} }
	for name, test := range map[string]struct {
		initial        versionedRegistry
		duringSource   func(*versionedRegistry)
		expectedCalls  []string
		expectsRefusal bool
	}{
		"no change":            {versionedRegistry{eventVersion: 1}, func(*versionedRegistry) {}, []string{"plan", "submit at 1"}, false},
		"no version":           {versionedRegistry{}, func(*versionedRegistry) {}, []string{"plan", "list", "submit at 0"}, false},
		"slow source":          {versionedRegistry{eventVersion: 1}, func(*versionedRegistry) { time.Sleep(time.Second) }, []string{"plan", "list", "submit at 0"}, false},
		"event outside scope":  {versionedRegistry{eventVersion: 1}, func(r *versionedRegistry) { r.eventVersion++ }, []string{"plan", "submit at 1", "list", "submit at 0"}, false},
		"omitted before plan":  {versionedRegistry{eventVersion: 2, eventHeights: []uint64{1}}, func(*versionedRegistry) {}, []string{"plan", "list"}, true},
		"omitted during proof": {versionedRegistry{eventVersion: 1}, proveEvent, []string{"plan", "submit at 1", "list", "list"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				key, err := crypto.GenerateKey()
				require.NoError(t, err)
				filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}})
				require.NoError(t, err)
				fake := &test.initial
				fake.signatures = map[string]bool{}
				registry := newClient(t, client.Config{ReplicaURLs: []string{"http://replica.invalid"}, Interceptors: []connect.Interceptor{
					connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc { return fake.answerAttempt }),
				}})
				source := delayedSource{beforeResponse: func() { test.duringSource(fake) }}
				seals, err := client.NewAccount(registry, key).ClaimHistory(t.Context(), source, client.History{Wallet: common.Address{2}, Filter: filter})
				require.Equal(t, test.expectedCalls, fake.calls)
				require.LessOrEqual(t, len(fake.signatures), 1)
				if test.expectsRefusal {
					require.ErrorContains(t, err, "which the registry already holds")
					require.Empty(t, seals)
				} else {
					require.NoError(t, err)
					require.Len(t, seals, 1)
				}
			})
		})
	}
}
