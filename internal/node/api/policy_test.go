package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// newAdmittedCall returns a function that runs handle as a read behind gate.
func newAdmittedCall(gate *admission.Gate, handle func(context.Context)) func() {
	handler := gate.WrapProcedure(bcrv1connect.RegistryServiceGetVerdictProcedure, false,
		http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { handle(request.Context()) }))
	return func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)) }
}

func TestFilterOfAPolicyIsExpandedOnlyOnAWorker(t *testing.T) {
	view := registrytest.New(t).View()
	synctest.Test(t, func(t *testing.T) {
		gate, startTime := admission.NewGate(admission.Config{}), time.Now()
		occupyWorker := newAdmittedCall(gate, func(ctx context.Context) {
			assert.NoError(t, admission.RunTask(ctx, func() error { time.Sleep(time.Second); return nil }))
		})
		for range runtime.GOMAXPROCS(0) {
			go occupyWorker()
		}
		synctest.Wait()
		newAdmittedCall(gate, func(ctx context.Context) {
			request := &bcrv1.GetVerdictRequest{Policy: &bcrv1.Policy{Filter: &bcrv1.Filter{Clauses: []*bcrv1.Clause{{}}}}}
			_, err := new(readService).evaluateRequest(ctx, view, startTime, common.Address{}, request)
			assert.Equal(t, apierror.InvalidScope, apierror.ReasonOf(err))
		})()
		assert.Equal(t, time.Second, time.Since(startTime))
		time.Sleep(time.Second)
	})
}

func TestPanicInABatchFailsOnlyThatCall(t *testing.T) {
	var err error
	newAdmittedCall(admission.NewGate(admission.Config{}), func(ctx context.Context) {
		_, err = evaluateBatch(ctx, make([]common.Address, 1), walletsPerTask, func(context.Context, []common.Address) ([]*bcrv1.Verdict, error) { panic("injected") })
	})()
	assert.Equal(t, apierror.Internal, apierror.ReasonOf(err))
}
