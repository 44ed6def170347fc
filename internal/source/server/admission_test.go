package server

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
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
