package httpserver

import (
	"context"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// WithDefaults returns the options of every Connect handler, which must be served behind an admission.Gate: errors in the
// form of connecterror.Encode, and no compression. Responses consist mostly of hashes, and a request must not expand after
// it is charged.
func WithDefaults(interceptors ...connect.UnaryInterceptorFunc) connect.HandlerOption {
	chain := []connect.Interceptor{errorInterceptor{}}
	for _, interceptor := range append(interceptors, admission.InterceptUnary) {
		chain = append(chain, interceptor)
	}
	return connect.WithHandlerOptions(
		connect.WithInterceptors(chain...),
		connect.WithReadMaxBytes(admission.MaxRequestBytes),
		connect.WithCompression("gzip", nil, nil),
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(protosize.Requests),
		connect.WithCodec(strictJSONCodec("json")),
		connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
	)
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
	if err := protosize.Requests.CheckJSON(content); err != nil {
		return err
	}
	return truncateError(protojson.Unmarshal(content, message.(proto.Message)))
}

// maxErrorBytes bounds the message of an error, which may quote the request. gRPC sends it in a trailer, after the request
// has left the gate.
const maxErrorBytes = 4 << 10

func truncateError(err error) error {
	if err == nil || len(err.Error()) <= maxErrorBytes {
		return err
	}
	truncated := apierror.From(err)
	truncated.Message = strings.ToValidUTF8(truncated.Message[:maxErrorBytes], "") + "..."
	return truncated
}

// admittedStream charges the request of a stream once it is decoded.
type admittedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s admittedStream) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return admission.FinishDecoding(s.ctx, request.(proto.Message))
}

type errorInterceptor struct{}

func (errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, connecterror.Encode(truncateError(err))
	}
}

func (errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return connecterror.Encode(truncateError(next(ctx, admittedStream{connection, ctx})))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
