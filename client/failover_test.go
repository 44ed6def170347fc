package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// fakeReplica answers transfers with the errors of its script in turn, and then repeats the last one.
type fakeReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	mutex      sync.Mutex
	script     []error
	signatures []string
}

func (r *fakeReplica) SubmitTransfer(_ context.Context, request *bcrv1.SubmitTransferRequest) (*bcrv1.SubmitTransferResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.signatures = append(r.signatures, request.GetSignature())
	return &bcrv1.SubmitTransferResponse{CommitIndex: 9}, r.script[min(len(r.signatures), len(r.script))-1]
}

func (*fakeReplica) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{RegistryId: common.Hash{1}.Hex(), RegistryEpoch: 1}, nil
}

func (*fakeReplica) GetVerdict(_ context.Context, request *bcrv1.GetVerdictRequest) (*bcrv1.GetVerdictResponse, error) {
	if request.GetWallet() == "" {
		return nil, newError(apierror.InvalidArgument)
	}
	return &bcrv1.GetVerdictResponse{Verdict: &bcrv1.Verdict{Wallet: request.GetWallet()}}, nil
}

// StreamDecisions sends one of the three decisions of commit index 5, and fails.
func (*fakeReplica) StreamDecisions(_ context.Context, request *bcrv1.StreamDecisionsRequest, stream *connect.ServerStream[bcrv1.StreamDecisionsResponse]) error {
	cursor := &bcrv1.Cursor{CommitIndex: 5, Ordinal: request.GetFrom().GetOrdinal()}
	response := &bcrv1.StreamDecisionsResponse{CommitIndex: 4 + uint64(cursor.GetOrdinal()/2), Decisions: []*bcrv1.Decision{{Cursor: cursor}}}
	if err := stream.Send(response); err != nil {
		return err
	}
	return newError(apierror.NoQuorum)
}

func newError(reason apierror.Reason) *apierror.Error { return apierror.New(reason, "%s", reason) }

func startServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func newReplicaHandler(replica *fakeReplica) http.Handler {
	_, handler := admission.NewGate(admission.Config{}).WrapService(bcrv1connect.NewRegistryServiceHandler(replica, httpserver.WithDefaults()))
	return handler
}

func startReplica(t *testing.T, replica *fakeReplica) string {
	return startServer(t, newReplicaHandler(replica))
}

func newClient(t *testing.T, config client.Config) *client.Client {
	config.StartsAtFirstReplica = true
	created, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	created.SkipURLCheck()
	return created
}

func TestNewClientsStartAtDifferentReplicas(t *testing.T) {
	first, second := &fakeReplica{script: []error{nil}}, &fakeReplica{script: []error{nil}}
	config := client.Config{ReplicaURLs: []string{startReplica(t, first), startReplica(t, second)}}
	for range 64 {
		registry, err := client.New(config)
		require.NoError(t, err)
		_, err = registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
		require.NoError(t, err)
		registry.Close()
	}
	require.NotEmpty(t, first.signatures)
	require.NotEmpty(t, second.signatures)
}

func TestWriteOutcome(t *testing.T) {
	unknown, noQuorum := newError(apierror.OutcomeUnknown), newError(apierror.NoQuorum)
	storedRefusal := &apierror.Error{Reason: apierror.InsufficientFunds, Stored: true}
	for name, test := range map[string]struct {
		script   []error
		expected apierror.Reason
	}{
		"applied after a refusal and an unknown outcome": {[]error{noQuorum, unknown, nil}, 0},
		"always refused":                        {[]error{noQuorum}, apierror.NoQuorum},
		"refusal does not resolve unknown":      {[]error{unknown, noQuorum}, apierror.OutcomeUnknown},
		"lagging view does not resolve unknown": {[]error{unknown, newError(apierror.RangeNotAttested)}, apierror.OutcomeUnknown},
		"stored refusal resolves unknown":       {[]error{unknown, storedRefusal}, apierror.InsufficientFunds},
		"expiry resolves unknown":               {[]error{unknown, newError(apierror.Expired)}, apierror.Expired},
		"internal error is unknown":             {[]error{newError(apierror.Internal)}, apierror.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
				url := network.startReplica(t, &fakeReplica{script: test.script})
				registry := network.newClient(t, client.Config{ReplicaURLs: []string{url}, RetryTimeout: 3 * time.Second})
				_, err := registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
				require.Equal(t, test.expected, apierror.ReasonOf(err))
				require.Equal(t, test.expected == 0, err == nil)
			})
		})
	}
}

func TestLostResponseIsUnknownOnlyForAWrite(t *testing.T) {
	url := startServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	registry := newClient(t, client.Config{ReplicaURLs: []string{url}, RetryTimeout: time.Nanosecond})
	_, err := registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
	require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
	_, err = registry.GetSupply(t.Context(), &bcrv1.GetSupplyRequest{})
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

func TestWriteThatNeverConnectedIsRefused(t *testing.T) {
	server := httptest.NewServer(nil)
	server.Close()
	registry := newClient(t, client.Config{ReplicaURLs: []string{server.URL}, RetryTimeout: time.Nanosecond})
	_, err := registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

func TestCallEndsAfterOneRoundOnlyIfEveryURLIsMisconfigured(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		untrusted := network.newUnstartedServer(t, nil)
		untrusted.StartTLS()
		notFoundURL := network.startServer(t, http.NotFoundHandler())
		urls := []string{untrusted.URL, strings.Replace(notFoundURL, "http:", "https:", 1), notFoundURL}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		config := client.Config{ReplicaURLs: urls, RetryTimeout: time.Hour}
		_, err := network.newClient(t, config).GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		require.ErrorContains(t, err, "404")
		_, err = network.newClient(t, config).GetVerdict(ctx, &bcrv1.GetVerdictRequest{})
		require.ErrorContains(t, err, "404")
		require.NoError(t, ctx.Err())

		recoveringURL := network.startReplica(t, &fakeReplica{script: []error{newError(apierror.NoQuorum), nil}})
		registry := network.newClient(t, client.Config{ReplicaURLs: append([]string{recoveringURL}, urls...)})
		_, err = registry.SubmitTransfer(ctx, &bcrv1.SubmitTransferRequest{})
		require.NoError(t, err)
	})
}

func TestCallEndsOnceEveryURLIsMisconfiguredAfterATransientFailure(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		var requestCount atomic.Int32
		url := network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
			http.NotFound(writer, request)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		config := client.Config{ReplicaURLs: []string{url, network.startServer(t, http.NotFoundHandler())}, RetryTimeout: time.Hour}
		_, err := network.newClient(t, config).GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		require.ErrorContains(t, err, "404")
		require.NoError(t, ctx.Err())
	})
}

func TestClientLeavesASilentReplica(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		silentURL := network.startServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
		healthyURL := network.startReplica(t, &fakeReplica{script: []error{nil}})
		var attemptURLs []string
		recordAttempt := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				attemptURLs = append(attemptURLs, client.GetAttemptURL(ctx))
				return next(ctx, request)
			}
		})
		registry := network.newClient(t, client.Config{ReplicaURLs: []string{silentURL, healthyURL}, Interceptors: []connect.Interceptor{recordAttempt}})
		for range 2 {
			_, err := registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
			require.NoError(t, err)
		}
		require.Equal(t, []string{silentURL, healthyURL, healthyURL}, attemptURLs)
	})
}

func TestVerdictReadLeavesASilentReplica(t *testing.T) {
	silentURL := startServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	registry := newClient(t, client.Config{ReplicaURLs: []string{silentURL, startReplica(t, &fakeReplica{})}, AttemptTimeout: 100 * time.Millisecond})
	response, err := registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: "0x01"})
	require.NoError(t, err)
	require.Equal(t, "0x01", response.GetVerdict().GetWallet())
}

func TestVerdictReadReturnsTheReasonOfARefusal(t *testing.T) {
	registry := newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, &fakeReplica{})}})
	_, err := registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{})
	require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
}

func TestAccountResendsOneRequestPastTheRetryTimeout(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		replica := &fakeReplica{script: []error{newError(apierror.OutcomeUnknown), newError(apierror.NoQuorum), nil}}
		registry := network.newClient(t, client.Config{ReplicaURLs: []string{network.startReplica(t, replica)}, RetryTimeout: time.Nanosecond})
		key, err := crypto.GenerateKey()
		require.NoError(t, err)

		response, err := client.NewAccount(registry, key).Transfer(t.Context(), common.Address{1}, 5)

		require.NoError(t, err)
		require.EqualValues(t, 9, response.GetCommitIndex())
		first := replica.signatures[0]
		require.Equal(t, []string{first, first, first}, replica.signatures)
	})
}

func TestFollowDecisionsResumesWithoutGapOrRepeat(t *testing.T) {
	registry := newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, &fakeReplica{}), startReplica(t, &fakeReplica{})}})
	var ordinals []uint32
	err := registry.FollowDecisions(t.Context(), &bcrv1.StreamDecisionsRequest{ThroughCommitIndex: 5}, func(response *bcrv1.StreamDecisionsResponse) error {
		ordinals = append(ordinals, response.GetDecisions()[0].GetCursor().GetOrdinal())
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []uint32{0, 1, 2}, ordinals)
}

func TestOverloadedClaimBacksOffAfterEachAttempt(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		var attemptCount atomic.Int64
		url := network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			attemptCount.Add(1)
			_ = connect.NewErrorWriter().Write(writer, request, connecterror.Encode(newError(apierror.Overloaded)))
		}))
		registry := network.newClient(t, client.Config{ReplicaURLs: slices.Repeat([]string{url}, 7), RetryTimeout: 200 * time.Millisecond})
		_, err := registry.SubmitClaim(t.Context(), &bcrv1.SubmitClaimRequest{})
		require.Equal(t, apierror.Overloaded, apierror.ReasonOf(err))
		require.LessOrEqual(t, attemptCount.Load(), int64(4)) // The shortest backoffs are 0, 40, 80 and 160 ms.
	})
}

func TestDownloadTimesOutOnlyWithoutProgress(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		const timeout, partBytes, partCount = 2 * time.Second, 16 << 10, 25
		// GetVerdict takes the member for its verdict. Both responses take the padding for an unknown field.
		body, err := proto.Marshal(&bcrv1.ListMembersResponse{Members: []*bcrv1.Event{{}}, MemberCount: 1})
		require.NoError(t, err)
		body = protowire.AppendBytes(protowire.AppendTag(body, 1000, protowire.BytesType), make([]byte, 3<<20))
		for _, isStalled := range []bool{false, true} {
			url := network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				socket, _, _ := http.NewResponseController(writer).Hijack()
				defer socket.Close()
				// One HTTP chunk, whose end arrives slowly into a buffer that has already grown.
				slowOffset := len(body) - partCount*partBytes
				fmt.Fprintf(socket, "HTTP/1.1 200 OK\r\nContent-Type: application/proto\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", len(body), body[:slowOffset])
				if !isStalled {
					for part := range slices.Chunk(body[slowOffset:], partBytes) {
						time.Sleep(timeout * 5 / 4 / partCount)
						_, _ = socket.Write(part)
					}
					fmt.Fprint(socket, "\r\n0\r\n\r\n")
				}
				<-t.Context().Done()
			}))
			reader := network.newClient(t, client.Config{ReplicaURLs: []string{url}, AttemptTimeout: timeout, RetryTimeout: time.Nanosecond})
			var errs [2]error
			var calls sync.WaitGroup
			calls.Go(func() { _, errs[0] = reader.ListMembers(t.Context(), &bcrv1.ListMembersRequest{}) })
			calls.Go(func() { _, errs[1] = reader.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{}) })
			calls.Wait()
			for _, err := range errs {
				require.Equal(t, isStalled, err != nil, "error: %v", err)
			}
		}
	})
}

func TestClientsStartAtDifferentReplicas(t *testing.T) {
	replicas := []*fakeReplica{{script: []error{nil}}, {script: []error{nil}}}
	config := client.Config{ReplicaURLs: []string{startReplica(t, replicas[0]), startReplica(t, replicas[1])}}
	for range 64 {
		registry, err := client.New(config)
		require.NoError(t, err)
		_, err = registry.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
		require.NoError(t, err)
		registry.Close()
	}
	require.NotEmpty(t, replicas[0].signatures)
	require.NotEmpty(t, replicas[1].signatures)
}

func TestOutcomeOfAProxyStatus(t *testing.T) {
	for name, test := range map[string]struct {
		statuses []int
		expected apierror.Reason
	}{
		"too large":                        {[]int{413, 413}, apierror.FailedPrecondition},
		"forbidden":                        {[]int{403}, apierror.FailedPrecondition},
		"no route":                         {[]int{404}, apierror.Unavailable},
		"rate limit":                       {[]int{429}, apierror.Overloaded},
		"bad gateway":                      {[]int{502}, apierror.OutcomeUnknown},
		"refusal does not resolve unknown": {[]int{504, 413}, apierror.OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
				config := client.Config{RetryTimeout: 100 * time.Millisecond}
				for _, status := range test.statuses {
					refuse := func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "refused", status) }
					config.ReplicaURLs = append(config.ReplicaURLs, network.startServer(t, http.HandlerFunc(refuse)))
				}
				_, err := network.newClient(t, config).SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
				require.Equal(t, test.expected, apierror.ReasonOf(err))
			})
		})
	}
}

// startScriptedProxy answers the first requests with statuses, and passes the others to next.
func startScriptedProxy(t *testing.T, network *simulatedNetwork, next http.HandlerFunc, statuses ...int) string {
	var requestCount atomic.Int32
	return network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost { // The client's probes do not advance the script.
			return
		}
		if index := int(requestCount.Add(1)) - 1; index < len(statuses) {
			http.Error(writer, "refused", statuses[index])
		} else {
			next(writer, request)
		}
	}))
}

func TestCallOutlastsAMissingRouteThatFollowsABadGateway(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		sendSuccess := func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/proto")
		}
		url := startScriptedProxy(t, network, sendSuccess, http.StatusBadGateway, http.StatusNotFound, http.StatusNotFound)
		config := client.Config{ReplicaURLs: []string{url}, AttemptTimeout: time.Minute, RetryTimeout: time.Hour}
		_, err := network.newClient(t, config).SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
		require.NoError(t, err)
	})
}

func TestRefusalOfASoleProxyAfterABadGatewayLeavesTheOutcomeUnknown(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		for _, status := range []int{http.StatusNotFound, http.StatusForbidden, http.StatusRequestEntityTooLarge} {
			refuse := func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "refused", status) }
			config := client.Config{ReplicaURLs: []string{startScriptedProxy(t, network, refuse, http.StatusBadGateway)}, RetryTimeout: 200 * time.Millisecond}
			_, err := network.newClient(t, config).SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{})
			require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err), "HTTP %d", status)
		}
	})
}
