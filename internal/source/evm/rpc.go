package evm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	maxResponseBytes = 256 << 20
	maxAttempts      = 6
	// defaultRetryDelay is the delay after the first attempt. It doubles after each further one.
	defaultRetryDelay     = 250 * time.Millisecond
	defaultRequestTimeout = 30 * time.Second

	// limitExceededCode is the JSON-RPC error code of a rate limit in EIP-1474.
	limitExceededCode = -32005
	// unavailableCode is "resource unavailable" in EIP-1474, which go-ethereum also sends for a timeout.
	unavailableCode = -32002
)

// callMethod decodes the result of a JSON-RPC method into result, and retries transient failures.
func (e *Endpoint) callMethod(ctx context.Context, result any, method string, arguments ...any) error {
	for attempt := 1; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, e.requestTimeout)
		err := e.client.CallContext(attemptCtx, result, method, arguments...)
		cancel()
		if err == nil {
			return nil
		}
		if attempt < maxAttempts && isTransient(err) && wait.Sleep(ctx, e.retryDelay<<(attempt-1)) == nil {
			continue
		}
		// The URL often holds an API key, and the source publishes this error as its stall reason.
		if urlError, ok := errors.AsType[*url.Error](err); ok {
			err = urlError.Err
		}
		return fmt.Errorf("%s: %w", method, err)
	}
}

func isTransient(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		status := httpError.StatusCode
		return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError
	}
	if rpcError, ok := errors.AsType[rpc.Error](err); ok {
		code := rpcError.ErrorCode()
		return code == limitExceededCode || code == unavailableCode || code == http.StatusTooManyRequests
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.ErrUnexpectedEOF)
}

// limitedTransport bounds each response body, after decompression, to maxResponseBytes.
type limitedTransport struct{ *http.Transport }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}
