package server

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestEveryMethodRefusesAnOversizedBodyWithoutReadingIt(t *testing.T) {
	handler := NewHandler(newFixture(t, nil).source, prometheus.NewRegistry())
	for _, file := range []protoreflect.FileDescriptor{bcrv1.File_bcr_v1_source_proto, bcrv1.File_bcr_v1_index_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			procedure := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(i).Name())
			body, response := bytes.NewReader(make([]byte, admission.MaxMessageBytes+1)), httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodPost, procedure, body)
			request.Header.Set("Content-Type", "application/proto")
			handler.ServeHTTP(response, request)
			require.Equal(t, admission.MaxMessageBytes+1, body.Len(), procedure)
			require.Contains(t, response.Body.String(), "REASON_LIMIT_EXCEEDED", procedure)
		}
	}
}

func TestKeeperIsServedWhileBorrowersSaturateTheSource(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch})
	key := crypto.ToECDSAUnsafe([]byte{1})
	fixture.source.SetDesignated([]common.Address{crypto.PubkeyToAddress(key.PublicKey)})
	synctest.Test(t, func(t *testing.T) {
		service := newService(fixture.source)
		service.prover.Workers = semaphore.NewWeighted(0)
		caller := bcrv1connect.NewSourceServiceClient(handlerClient{service.newHandler(prometheus.NewRegistry())}, "http://source.invalid", client.WithDefaults())
		prepareClaim := func(ctx context.Context) error {
			_, err := caller.PrepareClaim(ctx, fixture.newPrepareRequest(0))
			return err
		}
		for range 200 {
			go func() { _ = prepareClaim(t.Context()) }()
		}
		synctest.Wait()
		undesignatedContext := credential.WithSourceKey(t.Context(), crypto.ToECDSAUnsafe([]byte{2}), fixture.scope.SourceID)
		require.Equal(t, apierror.Overloaded, apierror.ReasonOf(prepareClaim(undesignatedContext)))
		keeper := credential.WithSourceKey(t.Context(), key, fixture.scope.SourceID)
		require.NoError(t, prepareClaim(keeper))
		_, err := caller.GetBlocks(keeper, &bcrv1.GetBlocksRequest{})
		require.NoError(t, err)
	})
}
