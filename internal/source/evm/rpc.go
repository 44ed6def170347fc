package evm

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const (
	maxResponseBytes = 256 << 20
	maxAttempts      = 6
	// defaultRetryDelay is the mean delay after the first attempt. It doubles after each further one.
	defaultRetryDelay     = 250 * time.Millisecond
	defaultRequestTimeout = 30 * time.Second

	// unavailableCode is "resource unavailable" in EIP-1474, which go-ethereum also sends for a timeout.
	unavailableCode    = -32002
	methodNotFoundCode = -32601
	// prunedHistoryCode is go-ethereum's code for a block that history expiry has removed.
	prunedHistoryCode = 4444
)

// rateLimitCodes holds the JSON-RPC error code of a rate limit in EIP-1474, and those that providers use.
var rateLimitCodes = []int{-32005, -32007, -32016, http.StatusTooManyRequests}

var errMethodNotFound = errors.New("the endpoint does not implement the method")

// callMethod decodes the result of a JSON-RPC method into result, and retries transient failures.
func (e *Endpoint) callMethod(ctx context.Context, result any, method string, arguments ...any) error {
	backoff := wait.Backoff{Min: e.retryDelay, Max: e.retryDelay << maxAttempts}
	for attempt := 1; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, e.requestTimeout)
		err := e.client.CallContext(attemptCtx, result, method, arguments...)
		cancel()
		if err == nil {
			return nil
		}
		if attempt < maxAttempts && isTransient(err) && backoff.Sleep(ctx) == nil {
			continue
		}
		return fmt.Errorf("%s: %w", method, redactError(err))
	}
}

// redactError describes a failed call without any part of the URL and without any text that the endpoint chose. Either
// can hold an API key, and the source logs the error and publishes it as its stall reason.
func redactError(err error) error {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		return fmt.Errorf("HTTP status %d %s", httpError.StatusCode, http.StatusText(httpError.StatusCode))
	}
	if rpcError, ok := errors.AsType[rpc.Error](err); ok {
		switch code := rpcError.ErrorCode(); {
		case code == methodNotFoundCode:
			return errMethodNotFound
		case code == prunedHistoryCode:
			return errors.New("the endpoint has pruned this block: use one with the full history, or create the source with a higher --first-height")
		case slices.Contains(rateLimitCodes, code):
			return fmt.Errorf("JSON-RPC error %d: the endpoint's rate limit is exceeded", code)
		default:
			return fmt.Errorf("JSON-RPC error %d", code)
		}
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, io.EOF, io.ErrUnexpectedEOF, http.ErrSchemeMismatch} {
		if errors.Is(err, cause) {
			return cause
		}
	}
	switch {
	case errors.As(err, new(*net.DNSError)):
		return errors.New("the endpoint's host name does not resolve")
	case errors.As(err, new(*tls.CertificateVerificationError)):
		return errors.New("the endpoint's TLS certificate is not valid")
	case errors.As(err, new(*url.Error)):
		return errors.New("the HTTP exchange failed")
	}
	return err // The result failed to decode or to verify.
}

func isTransient(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		status := httpError.StatusCode
		return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError
	}
	if rpcError, ok := errors.AsType[rpc.Error](err); ok {
		code := rpcError.ErrorCode()
		return code == unavailableCode || slices.Contains(rateLimitCodes, code)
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
