package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// revocationRegistry lists unfreezes, and answers Unfreeze and CertifyBook with the given errors.
type revocationRegistry struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	bcrv1connect.UnimplementedAdminServiceHandler
	bcrv1connect.UnimplementedCertificateServiceHandler
	unfreezes                   []*bcrv1.UnfreezeRecord
	unfreezeErr, certificateErr error
}

func (revocationRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return new(bcrv1.GetRegistryResponse), nil
}

func (r revocationRegistry) ListSeries(context.Context, *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	return &bcrv1.ListSeriesResponse{Unfreezes: r.unfreezes}, nil
}

func (r revocationRegistry) Unfreeze(context.Context, *bcrv1.UnfreezeRequest) (*bcrv1.UnfreezeResponse, error) {
	if r.unfreezeErr != nil {
		return nil, connecterror.Encode(r.unfreezeErr)
	}
	return new(bcrv1.UnfreezeResponse), nil
}

func (r revocationRegistry) CertifyBook(context.Context, *bcrv1.CertifyBookRequest) (*bcrv1.CertifyBookResponse, error) {
	return nil, connecterror.Encode(r.certificateErr)
}

func (r revocationRegistry) startServer(t *testing.T) (url string) {
	mux := http.NewServeMux()
	mux.Handle(bcrv1connect.NewRegistryServiceHandler(r))
	mux.Handle(bcrv1connect.NewAdminServiceHandler(r))
	mux.Handle(bcrv1connect.NewCertificateServiceHandler(r))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func loadLayoutGenesis(t *testing.T, layout provision.Layout) *genesis.Genesis {
	document, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	return document
}

// runUnfreeze runs bcr cluster unfreeze with last good height 10.
func runUnfreeze(t *testing.T, layout provision.Layout, registryURL string, attestors ledger.AttestorSet) error {
	return executeInProcess(t.Context(), append([]string{
		"cluster", "unfreeze", "--genesis", layout.GenesisPath(), "--token-file", layout.OperatorTokenPath(), "--registry", registryURL,
		"--last-good-height", "10", "--epoch", fmt.Sprint(attestors.Epoch), "--threshold", fmt.Sprint(attestors.Threshold),
	}, attestors.ToProto().GetPublicKeys()...)...)
}

func TestUnverifiableUnfreezeDoesNotOverwriteItsRecord(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	allKeys := loadLayoutGenesis(t, layout).Attestors.PublicKeys
	installed := ledger.AttestorSet{Epoch: 2, Threshold: 2, PublicKeys: allKeys[:2]}
	url := revocationRegistry{
		unfreezes: []*bcrv1.UnfreezeRecord{{AttestorEpoch: 2, LastGoodHeight: 10}}, certificateErr: apierror.New(apierror.FailedPrecondition, "no signers"),
	}.startServer(t)
	require.NoError(t, runUnfreeze(t, layout, url, installed))
	for _, incorrect := range []ledger.AttestorSet{{Epoch: 2, Threshold: 1, PublicKeys: allKeys[:2]}, {Epoch: 2, Threshold: 2, PublicKeys: allKeys}} {
		require.ErrorContains(t, runUnfreeze(t, layout, url, incorrect), "another threshold or key list")
		require.Equal(t, []genesis.Unfreeze{{LastGoodHeight: 10, Attestors: installed}}, loadLayoutGenesis(t, layout).Unfreezes)
	}
	require.NoError(t, runUnfreeze(t, layout, url, installed))
}

func TestUnfreezeRepeatedDuringALaterFreezeRecordsTheRegistrysValues(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	installed := loadLayoutGenesis(t, layout).Attestors
	installed.Epoch = 2
	url := revocationRegistry{
		unfreezes:   []*bcrv1.UnfreezeRecord{{AttestorEpoch: 2, LastGoodHeight: 10, Attestors: installed.ToProto()}},
		unfreezeErr: apierror.New(apierror.InvalidArgument, "attestor epoch 2 is not above the frozen epoch 2"),
	}.startServer(t)
	requested := installed
	requested.Threshold = 1
	require.ErrorContains(t, runUnfreeze(t, layout, url, requested), "not above the frozen epoch")
	require.Equal(t, []genesis.Unfreeze{{LastGoodHeight: 10, Attestors: installed}}, loadLayoutGenesis(t, layout).Unfreezes)
}
