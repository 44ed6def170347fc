package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/registryid"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/urllist"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// identifiedReplica refuses the requests for another registry or epoch, as a replica does. GetSupply returns its epoch as the commit index.
type identifiedReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	url          string
	registryID   common.Hash
	memberURLs   []string
	delay        time.Duration
	epoch        atomic.Uint64
	isDown       atomic.Bool
	requestCount atomic.Int64
}

func (n *simulatedNetwork) startIdentifiedReplica(t *testing.T, registryID byte) *identifiedReplica {
	replica := &identifiedReplica{registryID: common.Hash{registryID}}
	replica.epoch.Store(1)
	_, handler := bcrv1connect.NewRegistryServiceHandler(replica)
	replica.url = n.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		replica.requestCount.Add(1)
		body, _ := io.ReadAll(request.Body) // The server notices a closed connection only after this.
		request.Body = io.NopCloser(bytes.NewReader(body))
		if replica.isDown.Load() || wait.Sleep(request.Context(), replica.delay) != nil {
			panic(http.ErrAbortHandler)
		}
		id, epoch := request.Header.Get(registryid.Header), request.Header.Get(registryid.EpochHeader)
		if id != "" && id != replica.registryID.Hex() || epoch != "" && epoch != strconv.FormatUint(replica.epoch.Load(), 10) {
			_ = connect.NewErrorWriter().Write(writer, request, connecterror.Encode(newError(apierror.WrongRegistry)))
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	return replica
}

func (r *identifiedReplica) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{RegistryId: r.registryID.Hex(), RegistryEpoch: r.epoch.Load()}, nil
}

func (r *identifiedReplica) GetReplicaStatus(context.Context, *bcrv1.GetReplicaStatusRequest) (*bcrv1.GetReplicaStatusResponse, error) {
	status := new(bcrv1.GetReplicaStatusResponse)
	for _, url := range r.memberURLs {
		status.Voters = append(status.Voters, &bcrv1.Replica{ClientUrl: url})
	}
	return status, nil
}

func (r *identifiedReplica) GetSupply(context.Context, *bcrv1.GetSupplyRequest) (*bcrv1.GetSupplyResponse, error) {
	return &bcrv1.GetSupplyResponse{CommitIndex: r.epoch.Load()}, nil
}

func (r *identifiedReplica) StreamDecisions(_ context.Context, _ *bcrv1.StreamDecisionsRequest, stream *connect.ServerStream[bcrv1.StreamDecisionsResponse]) error {
	return stream.Send(&bcrv1.StreamDecisionsResponse{CommitIndex: r.epoch.Load()})
}

func (n *simulatedNetwork) newCheckingClient(t *testing.T, config client.Config) *client.Client {
	config.DialContext, config.StartsAtFirstReplica = n.DialContext, true
	created, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// epochReaders return the epoch of the replica that answers a unary call or a stream.
var epochReaders = map[string]func(context.Context, *client.Client) (uint64, error){
	"unary": func(ctx context.Context, registry *client.Client) (uint64, error) {
		response, err := registry.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
		return response.GetCommitIndex(), err
	},
	"stream": func(ctx context.Context, registry *client.Client) (epoch uint64, err error) {
		err = registry.FollowDecisions(ctx, &bcrv1.StreamDecisionsRequest{ThroughCommitIndex: 1}, func(response *bcrv1.StreamDecisionsResponse) error {
			epoch = response.GetCommitIndex()
			return nil
		})
		return epoch, err
	},
}

func TestFirstCallChecksTheReplicaURLs(t *testing.T) {
	type replica = identifiedReplica
	for name, test := range map[string]struct {
		secondID   byte
		prepare    func(first, second *replica)
		registryID common.Hash
		reason     apierror.Reason
	}{
		"one registry":             {1, func(_, _ *replica) {}, common.Hash{}, 0},
		"two registries":           {2, func(_, _ *replica) {}, common.Hash{}, apierror.WrongRegistry},
		"two registries and an id": {2, func(_, _ *replica) {}, common.Hash{1}, apierror.WrongRegistry},
		"two epochs and an id":     {1, func(_, second *replica) { second.epoch.Store(2) }, common.Hash{1}, apierror.WrongRegistry},
		"slow other registry":      {2, func(_, second *replica) { second.delay = 4 * time.Second }, common.Hash{}, apierror.WrongRegistry},
		"silent other registry":    {2, func(_, second *replica) { second.delay = 40 * time.Second }, common.Hash{}, apierror.Unavailable},
		"dead other registry":      {2, func(_, second *replica) { second.isDown.Store(true) }, common.Hash{}, apierror.Unavailable},
		"other registry starts later": {2, func(_, second *replica) {
			second.isDown.Store(true)
			time.AfterFunc(5*time.Second, func() { second.isDown.Store(false) })
		}, common.Hash{}, apierror.WrongRegistry},
		"dead URL and an id":   {1, func(_, second *replica) { second.isDown.Store(true) }, common.Hash{1}, 0},
		"silent URL and an id": {1, func(_, second *replica) { second.delay = 40 * time.Second }, common.Hash{1}, 0},
		"dead member": {1, func(first, second *replica) {
			first.memberURLs = []string{first.url, second.url + "/"}
			second.isDown.Store(true)
		}, common.Hash{}, 0},
	} {
		for readerName, readEpoch := range epochReaders {
			for _, isReversed := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", readerName, "/", isReversed), func(t *testing.T) {
					runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
						first, second := network.startIdentifiedReplica(t, 1), network.startIdentifiedReplica(t, test.secondID)
						test.prepare(first, second)
						urls, startTime := []string{first.url, second.url}, time.Now()
						if isReversed {
							slices.Reverse(urls)
						}
						_, err := readEpoch(t.Context(), network.newCheckingClient(t, client.Config{ReplicaURLs: urls, RegistryID: test.registryID}))
						require.Equal(t, test.reason, apierror.ReasonOf(err), err)
						if test.reason == 0 {
							require.NoError(t, err)
							require.Less(t, time.Since(startTime), 2*time.Second)
						} else if readerName == "unary" {
							require.ErrorContains(t, err, second.url)
						}
					})
				})
			}
		}
	}
}

func TestCheckedClientSendsOneRequestForEachCallAndFailsOver(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		first, second := network.startIdentifiedReplica(t, 1), network.startIdentifiedReplica(t, 1)
		registry := network.newCheckingClient(t, client.Config{ReplicaURLs: []string{first.url, second.url}})
		_, err := epochReaders["unary"](t.Context(), registry)
		require.NoError(t, err)
		initialCount := first.requestCount.Load() + second.requestCount.Load()
		for range 10 {
			time.Sleep(2 * time.Second)
			_, err := epochReaders["unary"](t.Context(), registry)
			require.NoError(t, err)
		}
		require.Equal(t, initialCount+10, first.requestCount.Load()+second.requestCount.Load())
		first.isDown.Store(true)
		_, err = epochReaders["unary"](t.Context(), registry)
		require.NoError(t, err)
	})
}

func TestClientFollowsARestoreButNeverReturnsToTheOldEpoch(t *testing.T) {
	for name, readEpoch := range epochReaders {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
				first, second := network.startIdentifiedReplica(t, 1), network.startIdentifiedReplica(t, 1)
				registry := network.newCheckingClient(t, client.Config{ReplicaURLs: []string{first.url, second.url}})
				requireEpoch := func(expected uint64, reason apierror.Reason) {
					t.Helper()
					epoch, err := readEpoch(t.Context(), registry)
					require.Equal(t, reason, apierror.ReasonOf(err), err)
					require.Equal(t, expected, epoch)
				}
				requireEpoch(1, 0)
				first.epoch.Store(2)
				second.epoch.Store(2)
				requireEpoch(2, 0)

				first.epoch.Store(3) // The cluster of second was left running.
				second.isDown.Store(true)
				requireEpoch(3, 0)
				second.isDown.Store(false)
				first.isDown.Store(true)
				requireEpoch(0, apierror.WrongRegistry)
				first.isDown.Store(false)
				requireEpoch(0, apierror.WrongRegistry)
				second.isDown.Store(true)
				requireEpoch(3, 0)
			})
		})
	}
}

func TestMemberURLThatStartsAsAnotherRegistryGivesNoAnswer(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		first, other := network.startIdentifiedReplica(t, 1), network.startIdentifiedReplica(t, 2)
		first.memberURLs = []string{other.url}
		other.isDown.Store(true)
		registry := network.newCheckingClient(t, client.Config{ReplicaURLs: []string{first.url, other.url}})
		_, err := epochReaders["unary"](t.Context(), registry)
		require.NoError(t, err)
		first.isDown.Store(true)
		other.isDown.Store(false)
		for range 3 {
			_, err := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
			require.Equal(t, apierror.WrongRegistry, apierror.ReasonOf(err), err)
		}
	})
}

func TestGatewayURLsMustBeOfOneRegistry(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		config := client.Config{ReplicaURLs: []string{network.startIdentifiedReplica(t, 1).url}}
		for registryID := range byte(2) {
			mux := http.NewServeMux()
			urllist.RegisterID(mux, common.Hash{registryID + 1})
			config.GatewayURLs = append(config.GatewayURLs, network.startServer(t, mux))
		}
		_, err := network.newCheckingClient(t, config).SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
		require.ErrorContains(t, err, "the URLs are not of one registry")
	})
}

func TestAttemptTimeoutGrowsUntilASlowCallSucceeds(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		replica := network.startIdentifiedReplica(t, 1)
		replica.delay = 4 * time.Second
		_, err := epochReaders["unary"](t.Context(), network.newCheckingClient(t, client.Config{ReplicaURLs: []string{replica.url}}))
		require.NoError(t, err)
		require.EqualValues(t, 2, replica.requestCount.Load())
	})
}
