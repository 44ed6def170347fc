package evm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/segmentio/encoding/json"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// go-ethereum's JSON-RPC client scans each response several times with encoding/json, which costs more than verifying
// it: see journal/evm-backfill.md.

const (
	maxResponseBytes = 256 << 20
	maxAttempts      = 6
	// maxBatchAttempts is lower than maxAttempts, because a batch is retried in parts afterwards.
	maxBatchAttempts = 3
	// defaultRetryDelay is the mean delay after the first attempt. It doubles after each further one.
	defaultRetryDelay     = 250 * time.Millisecond
	defaultRequestTimeout = 30 * time.Second
)

var responseBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// call is a JSON-RPC request and the destination of its result.
type call struct {
	Version string `json:"jsonrpc"`
	ID      int    `json:"id"`
	Method  string `json:"method"`
	Params  []any  `json:"params,omitempty"`
	result  any
}

// answer is a JSON-RPC response.
type answer struct {
	ID     int             `json:"id"`
	Result json.RawMessage `json:"result"`
	Error  *callError      `json:"error"`
}

// callMethod decodes the result of a JSON-RPC method into result, and retries transient failures.
func (e *Endpoint) callMethod(ctx context.Context, result any, method string, arguments ...any) error {
	return e.sendWithRetries(ctx, []call{{Method: method, Params: arguments, result: result}})
}

// sendWithRetries is sendCalls with retries of transient failures. Its error is safe to publish.
func (e *Endpoint) sendWithRetries(ctx context.Context, calls []call) error {
	backoff := wait.Backoff{Min: e.retryDelay, Max: e.retryDelay << maxAttempts}
	for attempt := 1; ; attempt++ {
		err := e.sendCalls(ctx, calls)
		if err == nil {
			return nil
		}
		if !isTransient(err) {
			return fmt.Errorf("%s: %w", calls[0].Method, redactError(err))
		}
		isLastForBatch := len(calls) > 1 && (attempt == maxBatchAttempts || !e.sizer.isAccepted(len(calls)))
		if attempt == maxAttempts || isLastForBatch || backoff.Sleep(ctx) != nil {
			return fmt.Errorf("%s: %w (%w)", calls[0].Method, redactError(err), errRetriesExhausted)
		}
	}
}

// sendCalls makes one HTTP request, which is a batch if there are several calls. It fails if any call does.
func (e *Endpoint) sendCalls(ctx context.Context, calls []call) (err error) {
	if len(calls) == 0 {
		return nil
	}
	release := e.limiter.acquireSlot()
	if err := e.pacer.waitForTurn(ctx, len(calls)); err != nil {
		release(false)
		return err
	}
	defer func(startTime time.Time) {
		isOverloaded := err != nil && ctx.Err() == nil && isTransient(err) && e.sizer.isAccepted(len(calls))
		if release(isOverloaded); err == nil {
			e.pacer.recordSuccess(startTime, len(calls))
		} else if isOverloaded && isRateLimit(err) {
			e.pacer.recordRateLimit()
		}
	}(time.Now())
	for i := range calls {
		calls[i].Version, calls[i].ID = "2.0", i+1
	}
	var payload any = calls
	if len(calls) == 1 {
		payload = calls[0]
	}
	response := responseBuffers.Get().(*bytes.Buffer)
	defer responseBuffers.Put(response)
	if err := e.postJSON(ctx, payload, response); err != nil {
		return err
	}
	return decodeAnswers(bytes.TrimSpace(response.Bytes()), calls)
}

func (e *Endpoint) postJSON(ctx context.Context, payload any, responseBody *bytes.Buffer) error {
	ctx, cancel := context.WithTimeout(ctx, e.requestTimeout)
	defer cancel()
	body, encodeErr := json.Marshal(payload)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(body))
	if err := cmp.Or(encodeErr, err); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := e.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return rpc.HTTPError{StatusCode: response.StatusCode}
	}
	responseBody.Reset()
	_, err = responseBody.ReadFrom(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	return err
}

// decodeAnswers fills in the result of each of calls. No result aliases text.
func decodeAnswers(text []byte, calls []call) error {
	answers := make([]answer, 1)
	var destination any = &answers[0]
	if bytes.HasPrefix(text, []byte("[")) {
		destination = &answers
	}
	if _, err := json.Parse(text, destination, json.DontCopyRawMessage); err != nil {
		return err
	}
	results := make(map[int]json.RawMessage, len(answers))
	for _, next := range answers {
		if next.Error != nil {
			return next.Error
		}
		results[next.ID] = next.Result
	}
	for _, next := range calls {
		if results[next.ID] == nil {
			return errors.New("the response lacks a result")
		}
		if err := json.Unmarshal(results[next.ID], next.result); err != nil {
			return err
		}
	}
	return nil
}
