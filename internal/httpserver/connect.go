package httpserver

import (
	"context"
	"math"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
)

// WithDefaults returns the options of every Connect handler: errors in the form of apierror.ToConnect,
// requests of at most maxRequestBytes, and uncompressed responses, which consist mostly of hashes.
func WithDefaults(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithInterceptors(errorInterceptor{}),
		connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCompressMinBytes(math.MaxInt),
	)
}

type errorInterceptor struct{}

func (errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, apierror.ToConnect(err)
	}
}

func (errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return apierror.ToConnect(next(ctx, connection))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
