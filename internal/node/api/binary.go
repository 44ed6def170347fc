package api

import (
	"context"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const binaryContentType = "application/proto"

// isPlainBinaryRequest reports whether request is a Connect call with a small binary body, no compression and no
// timeout. The whole protocol is then one message in each direction.
func isPlainBinaryRequest(request *http.Request, body []byte) bool {
	return request.Method == http.MethodPost && len(body) <= maxUnscheduledDecodeBytes &&
		request.Header.Get("Content-Type") == binaryContentType &&
		request.Header["Content-Encoding"] == nil && request.Header["Connect-Timeout-Ms"] == nil
}

// serveBinaryVerdict answers a plain binary GetVerdict without Connect's handler, which would add a fifth to its
// cost: see journal/verdict-reads.md. After an error it has written nothing.
func (s *Server) serveBinaryVerdict(ctx context.Context, exchange *admission.Exchange) error {
	const procedure = bcrv1connect.RegistryServiceGetVerdictProcedure
	request := new(bcrv1.GetVerdictRequest)
	if err := proto.Unmarshal(exchange.Body, request); err != nil {
		return apierror.New(apierror.InvalidArgument, "the request body is not a GetVerdictRequest: %v", err)
	}
	start := time.Now()
	response, err := s.GetVerdict(ctx, request)
	s.metrics.observeDuration(procedure, start)
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	s.metrics.countRequest(procedure, nil)
	exchange.Header().Set("Content-Type", binaryContentType)
	_, _ = exchange.Write(encoded) // It fails if the client has gone.
	return nil
}
