package httpserver

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// WithDefaults returns the options of every Connect handler: errors in the form of connecterror.Encode,
// requests of at most maxRequestBytes, and uncompressed responses, which consist mostly of hashes.
func WithDefaults(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithInterceptors(errorInterceptor{}),
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(strictJSONCodec("json")),
		connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
	)
}

var errorWriter = connect.NewErrorWriter()

// WriteRefusal answers a request that has not reached its Connect handler, in the request's protocol.
func WriteRefusal(writer http.ResponseWriter, request *http.Request, refusal error) {
	// On HTTP/1.1, net/http reads a small unread body before it responds, without a timeout.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(admission.StallTimeout))
	_ = errorWriter.Write(writer, request, connecterror.Encode(refusal)) // It fails if the client has gone.
}

// strictJSONCodec refuses unknown fields. Connect's own codec discards them, so a misspelled min_bond would
// silently weaken a lender's policy. The value is the codec's name.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (c strictJSONCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect supply a pooled buffer. Growing a buffer of megabytes step by step would take a third
// of the time, and the JSON of hex strings is about 1.4 times their binary size.
func (strictJSONCodec) MarshalAppend(dst []byte, message any) ([]byte, error) {
	dst = slices.Grow(dst, proto.Size(message.(proto.Message))*3/2)
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(dst, message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(content []byte, message any) error {
	return protojson.Unmarshal(content, message.(proto.Message))
}

type errorInterceptor struct{}

func (errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, connecterror.Encode(err)
	}
}

func (errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return connecterror.Encode(next(ctx, connection))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
