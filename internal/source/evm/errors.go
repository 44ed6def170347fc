package evm

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"syscall"

	"github.com/ethereum/go-ethereum/rpc"
)

const (
	methodNotFoundCode = -32601
	// prunedHistoryCode is go-ethereum's code for a block that history expiry has removed.
	prunedHistoryCode = 4444
)

// unavailableCodes holds "resource unavailable" of EIP-1474, which go-ethereum also sends for a timeout, and the codes
// that providers use for a timeout or a failed upstream node.
var unavailableCodes = []int{-32002, -32020, 30}

// rateLimitCodes holds the JSON-RPC error code of a rate limit in EIP-1474, and those that providers use.
var rateLimitCodes = []int{-32005, -32007, -32016, http.StatusTooManyRequests}

var (
	errMethodNotFound   = errors.New("the endpoint does not implement the method")
	errRetriesExhausted = errors.New("after every retry")
	errPruned           = errors.New("missing from the endpoint, as after pruning: use one with the full history, or create the source with a higher --first-height")
)

// callError is a JSON-RPC error without its message, which the endpoint chooses.
type callError struct {
	Code int `json:"code"`
}

func (e *callError) Error() string { return fmt.Sprintf("JSON-RPC error %d", e.Code) }

// redactError describes a failed call without any part of the URL and without any text that the endpoint chose. Either
// can hold an API key, and the source logs the error and publishes it as its stall reason.
func redactError(err error) error {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		return fmt.Errorf("HTTP status %d %s", httpError.StatusCode, http.StatusText(httpError.StatusCode))
	}
	if rpcError, ok := errors.AsType[*callError](err); ok {
		switch code := rpcError.Code; {
		case code == methodNotFoundCode:
			return errMethodNotFound
		case code == prunedHistoryCode:
			return errPruned
		case slices.Contains(rateLimitCodes, code):
			return fmt.Errorf("JSON-RPC error %d: the endpoint's rate limit is exceeded", code)
		default:
			return rpcError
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
	case errors.As(err, new(*json.UnmarshalTypeError)), errors.As(err, new(*json.SyntaxError)):
		return errors.New("the response is not JSON of the expected form")
	}
	return err // The result failed to decode or to verify.
}

func isRateLimit(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		return httpError.StatusCode == http.StatusTooManyRequests
	}
	rpcError, ok := errors.AsType[*callError](err)
	return ok && slices.Contains(rateLimitCodes, rpcError.Code)
}

func isTransient(err error) bool {
	if httpError, ok := errors.AsType[rpc.HTTPError](err); ok {
		status := httpError.StatusCode
		return status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError
	}
	if rpcError, ok := errors.AsType[*callError](err); ok {
		code := rpcError.Code
		return slices.Contains(unavailableCodes, code) || slices.Contains(rateLimitCodes, code)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.ErrUnexpectedEOF)
}
