package combined_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/node/combined"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// cleanRegistry calls every wallet clean on its chain.
type cleanRegistry struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	chainID uint64
}

func (r cleanRegistry) GetVerdict(_ context.Context, request *bcrv1.GetVerdictRequest) (*bcrv1.GetVerdictResponse, error) {
	return &bcrv1.GetVerdictResponse{Verdict: &bcrv1.Verdict{Wallet: request.GetWallet(), Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, ChainId: r.chainID}}, nil
}

func (r cleanRegistry) StreamVerdicts(ctx context.Context, request *bcrv1.StreamVerdictsRequest, output *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	change := &bcrv1.VerdictChange{Wallets: request.GetWallets(), Cursor: 1, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN}
	err := output.Send(&bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{change}, CleanVerdictsCurrent: true})
	<-ctx.Done()
	return err
}

// startChains returns the chains ethereum and base, and a request that requires both.
func startChains(t *testing.T) (chains []genesis.Chain, request *bcrv1.GetCombinedVerdictRequest) {
	request = &bcrv1.GetCombinedVerdictRequest{Wallet: common.Address{1}.Hex()}
	for index, name := range []string{"ethereum", "base"} {
		source, id := ledgertest.NewChain(0), common.Hash{byte(index + 1)}
		source.Source.ID, source.Source.ChainID = id, genesis.FindChainID(name)
		_, handler := bcrv1connect.NewRegistryServiceHandler(cleanRegistry{chainID: source.Source.ChainID})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		chains = append(chains, genesis.Chain{Name: name, Genesis: &genesis.Genesis{
			RegistryID: id, Source: source.Source, Attestors: source.Attestors, Limits: claim.DefaultLimits(),
			Replicas: []genesis.Replica{{ID: 1, PeerAddress: "peer.invalid:1", ClientURL: server.URL}},
		}})
		request.Requirements = append(request.Requirements, &bcrv1.ChainRequirement{Chain: name, RegistryId: id.Hex(), Policy: new(bcrv1.Policy)})
	}
	return chains, request
}

func writeChains(t *testing.T, path string, chains []genesis.Chain) {
	content, err := genesis.EncodeChains(chains)
	require.NoError(t, err)
	require.NoError(t, filesystem.ReplaceFile(path, content, 0o600))
}

func TestChainCountsOnceTheFileHasIt(t *testing.T) {
	chains, request := startChains(t)
	path := filepath.Join(t.TempDir(), "chains.json")
	service := combined.New(path, nil)
	defer service.Close()
	_, err := service.GetCombinedVerdict(t.Context(), request)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))

	for chainCount, expectedChain := range []string{"base", ""} {
		writeChains(t, path, chains[:chainCount+1])
		var calls sync.WaitGroup
		for range 2 {
			calls.Go(func() {
				response, err := service.GetCombinedVerdict(t.Context(), request)
				assert.NoError(t, err)
				assert.Equal(t, expectedChain, response.GetVerdict().GetChain())
				assert.Len(t, response.GetVerdict().GetParts(), 2)
			})
		}
		calls.Wait()
	}
}

func TestInvalidRequirementsAreRefused(t *testing.T) {
	chains, valid := startChains(t)
	path := filepath.Join(t.TempDir(), "chains.json")
	writeChains(t, path, chains)
	service, first := combined.New(path, nil), valid.GetRequirements()[0]
	defer service.Close()
	for name, requirements := range map[string][]*bcrv1.ChainRequirement{
		"none":           nil,
		"repeated":       {first, first},
		"no registry":    {{Chain: "base", Policy: first.GetPolicy()}},
		"no policy":      {{Chain: "base", RegistryId: first.GetRegistryId()}},
		"markup as name": {{Chain: "<b>base</b>", RegistryId: first.GetRegistryId(), Policy: first.GetPolicy()}},
	} {
		_, err := service.GetCombinedVerdict(t.Context(), &bcrv1.GetCombinedVerdictRequest{Wallet: valid.GetWallet(), Requirements: requirements})
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err), name)
	}
}

func TestOnlyAValidChainsFileIsServed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "chains.json")
	require.NoError(t, os.WriteFile(path, []byte("another file"), 0o600))
	for chainsPath, expectedStatus := range map[string]int{"": http.StatusNotFound, path: http.StatusServiceUnavailable} {
		mux, response := http.NewServeMux(), httptest.NewRecorder()
		combined.New(chainsPath, nil).Register(mux)
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/chains.json", nil))
		require.Equal(t, expectedStatus, response.Code)
		require.NotContains(t, response.Body.String(), "another file")
	}
}

func TestCombinedStreamEndsWhenTheReplicaShutsDown(t *testing.T) {
	chains, request := startChains(t)
	path, mux, draining := filepath.Join(t.TempDir(), "chains.json"), http.NewServeMux(), make(chan struct{})
	writeChains(t, path, chains)
	service := combined.New(path, draining)
	defer service.Close()
	service.Register(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	stream, err := bcrv1connect.NewCombinedServiceClient(server.Client(), server.URL).StreamCombinedVerdicts(t.Context(),
		&bcrv1.StreamCombinedVerdictsRequest{Wallets: []string{request.GetWallet()}, Requirements: request.GetRequirements()})
	require.NoError(t, err)
	defer stream.Close()
	for stream.Receive() && len(stream.Msg().GetChanges()) == 0 {
		require.False(t, stream.Msg().GetCleanVerdictsCurrent())
	}
	require.NoError(t, stream.Err())
	require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, stream.Msg().GetChanges()[0].GetKind())
	require.Len(t, stream.Msg().GetChanges()[0].GetParts(), 2)
	close(draining)
	for stream.Receive() {
		require.Empty(t, stream.Msg().GetChanges())
	}
	require.ErrorContains(t, stream.Err(), "shutting down")
}
