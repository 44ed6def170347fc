package client_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	stubsVariable = "BCR_SERVE_STUBS"
	// These are the medians of a cluster under load.
	stubReadTime, stubProofTime, stubCommitTime = 2 * time.Millisecond, 3 * time.Millisecond, 50 * time.Millisecond
	stubBytesPerMember                          = 240
)

func TestMain(m *testing.M) {
	if os.Getenv(stubsVariable) == "" {
		m.Run()
		return
	}
	mux := http.NewServeMux()
	mux.Handle(bcrv1connect.NewRegistryServiceHandler(stubReplica{}))
	mux.Handle(bcrv1connect.NewSourceServiceHandler(stubSource{}))
	var stubs stubAddresses
	for range 6 {
		server := httptest.NewTLSServer(mux)
		stubs.URLs, stubs.Certificate = append(stubs.URLs, server.URL), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	_ = json.NewEncoder(os.Stdout).Encode(stubs)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// stubAddresses has a source and five replicas, which answer after a fixed time and verify nothing.
type stubAddresses struct {
	URLs        []string
	Certificate string
}

type stubReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
}

func answerStubCall(method string) proto.Message {
	if method == "SubmitClaim" {
		time.Sleep(stubCommitTime)
		return &bcrv1.SubmitClaimResponse{CommitIndex: 1, ClaimId: common.Hash{1}.Hex(), Sequence: 1, BurnIfRefuted: 500}
	}
	switch time.Sleep(stubReadTime); method {
	case "ListRequiredMembers":
		return newRequiredMembers()
	case "GetRegistry":
		return &bcrv1.GetRegistryResponse{RegistryId: common.Hash{1}.Hex(), RegistryEpoch: 1, Checkpoint: &bcrv1.Checkpoint{AttestorEpoch: 1}}
	}
	return &bcrv1.PlanClaimsResponse{Ranges: []*bcrv1.PlannedRange{{ThroughHeight: 9}}, ThroughHeight: 9, WindowMs: 1000, Context: &bcrv1.SigningContext{
		RegistryId: common.Hash{1}.Hex(), RegistryEpoch: 1, SourceId: common.Hash{2}.Hex(), CheckpointEpoch: 1, AttestorEpoch: 1, Limits: claim.DefaultLimits().ToProto(),
	}}
}

func (stubReplica) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return answerStubCall("GetRegistry").(*bcrv1.GetRegistryResponse), nil
}

func (stubReplica) PlanClaims(context.Context, *bcrv1.PlanClaimsRequest) (*bcrv1.PlanClaimsResponse, error) {
	return answerStubCall("PlanClaims").(*bcrv1.PlanClaimsResponse), nil
}

func (stubReplica) ListRequiredMembers(context.Context, *bcrv1.ListRequiredMembersRequest) (*bcrv1.ListRequiredMembersResponse, error) {
	return answerStubCall("ListRequiredMembers").(*bcrv1.ListRequiredMembersResponse), nil
}

func (stubReplica) SubmitClaim(context.Context, *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	return answerStubCall("SubmitClaim").(*bcrv1.SubmitClaimResponse), nil
}

func (stubReplica) Multiplex(_ context.Context, request *bcrv1.MultiplexRequest, stream *connect.ServerStream[bcrv1.MultiplexResponse]) error {
	encoded, err := proto.Marshal(answerStubCall(request.GetMethod()))
	if err != nil {
		return err
	}
	response := new(bcrv1.MultiplexResponse)
	for index := range request.GetRequests() {
		response.Results = append(response.Results, &bcrv1.CallResult{RequestIndex: uint32(index), Response: encoded})
	}
	return stream.Send(response)
}

// stubSource takes the number of a wallet's events from the last two bytes of its address.
type stubSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
}

var stubMembers = binary.BigEndian.AppendUint32(make([]byte, 0, claim.MaxMembers*stubBytesPerMember), bodycodec.CompressedFlag)

func prepareStubClaim(request *bcrv1.PrepareClaimRequest) *bcrv1.PrepareClaimResponse {
	prepared := request.GetClaim()
	prepared.MemberCount = uint32(binary.BigEndian.Uint16(common.HexToAddress(prepared.GetScope().GetSubject()).Bytes()[18:]))
	return &bcrv1.PrepareClaimResponse{Claim: prepared, ProvenMembers: stubMembers[:prepared.GetMemberCount()*stubBytesPerMember]}
}

func (stubSource) PrepareClaim(_ context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	time.Sleep(stubProofTime)
	return prepareStubClaim(request), nil
}

func (stubSource) BatchPrepareClaims(_ context.Context, request *bcrv1.BatchPrepareClaimsRequest) (*bcrv1.BatchPrepareClaimsResponse, error) {
	time.Sleep(stubProofTime)
	response := new(bcrv1.BatchPrepareClaimsResponse)
	for _, next := range request.GetRequests() {
		prepared := prepareStubClaim(next)
		if prepared.GetClaim().GetMemberCount() > 100 {
			prepared = new(bcrv1.PrepareClaimResponse)
		}
		response.Responses = append(response.Responses, prepared)
	}
	return response, nil
}

func startStubs(b *testing.B) (stubs stubAddresses) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), stubsVariable+"=1")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, command.Start()))
	b.Cleanup(func() { assert.NoError(b, errors.Join(input.Close(), command.Wait())) })
	require.NoError(b, json.NewDecoder(bufio.NewReader(output)).Decode(&stubs))
	return stubs
}

func drawStandardMemberCount(random *rand.Rand) float64 {
	switch quantile := random.Float64(); {
	case quantile < 0.7:
		return 0
	case quantile < 0.95:
		return math.Pow(100, random.Float64())
	case quantile < 0.995:
		return math.Pow(100, 1+random.Float64())
	default:
		return claim.MaxMembers
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkClaimHistory reports the client's CPU time for a claim, against servers in another process. 1,024 borrowers send at
// a fixed rate, or as fast as they can.
func BenchmarkClaimHistory(b *testing.B) {
	const borrowerCount, warmupCount = 1024, 4000
	stubs := startStubs(b)
	key, keyErr := crypto.GenerateKey()
	builtin, policyErr := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, errors.Join(keyErr, policyErr))
	for _, test := range []struct {
		name            string
		interval        time.Duration
		drawMemberCount func(*rand.Rand) float64
	}{
		{"empty", 0, func(*rand.Rand) float64 { return 0 }},
		{"mix", 0, drawStandardMemberCount},
		{"mix-2000-a-second", time.Second / 2000, drawStandardMemberCount},
	} {
		registry, registryErr := client.New(client.Config{ReplicaURLs: stubs.URLs[1:], CACertificate: stubs.Certificate})
		sources, sourceErr := client.NewSources(stubs.URLs[:1], stubs.Certificate)
		require.NoError(b, errors.Join(registryErr, sourceErr))
		account, source := client.NewAccount(registry, key), client.NewSourceSet(sources...)
		sendClaims := func(claimCount int) {
			var startedCount atomic.Int64
			var borrowers sync.WaitGroup
			defer borrowers.Wait()
			startTime := time.Now()
			for range borrowerCount {
				borrowers.Go(func() {
					for index := startedCount.Add(1); index <= int64(claimCount); index = startedCount.Add(1) {
						time.Sleep(time.Until(startTime.Add(time.Duration(index) * test.interval)))
						history := client.History{Wallet: common.Address{1}, Filter: builtin.Filter, Bond: 1000}
						binary.BigEndian.PutUint16(history.Wallet[18:], uint16(test.drawMemberCount(rand.New(rand.NewPCG(1, uint64(index))))))
						if seals, err := account.ClaimHistory(context.Background(), source, history); err != nil || len(seals) != 1 {
							b.Errorf("%d seals: %v", len(seals), err)
						}
					}
				})
			}
		}
		b.Run(test.name, func(b *testing.B) {
			sendClaims(warmupCount)
			b.ReportAllocs()
			b.ResetTimer()
			startCPUTime := readCPUTime(b)
			sendClaims(b.N)
			b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/claim")
		})
		registry.Close()
	}
}
