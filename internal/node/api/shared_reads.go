package api

import (
	"context"
	"github.com/wuyan-lending/bcr/internal/base/xp"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// preparedRead answers a request that has passed the checks which need no state. A lag is measured back from now.
type preparedRead func(ctx context.Context, view *registry.View, now time.Time) (proto.Message, error)

// viewReader is readVerdicts or readWithoutHead.
type viewReader func(context.Context, *readService, *bcrv1.Consistency, func(*registry.View, func() time.Time) (proto.Message, error)) (proto.Message, error)

type readRequest[Request any] interface {
	*Request
	proto.Message
	GetConsistency() *bcrv1.Consistency
}

// readWithoutHead is readVerdicts for a read that needs no confirmed head.
func readWithoutHead(
	ctx context.Context, s *readService, consistency *bcrv1.Consistency, read func(*registry.View, func() time.Time) (proto.Message, error),
) (proto.Message, error) {
	return readConsistent(ctx, s.backend, consistency, func(view *registry.View) (proto.Message, error) { return read(view, time.Now) })
}

// serveRead answers one request by itself.
func serveRead[Response proto.Message, Request interface{ GetConsistency() *bcrv1.Consistency }](
	ctx context.Context, s *readService, request Request, prepare func(Request) (preparedRead, error), readView viewReader,
) (response Response, _ error) {
	read, err := prepare(request)
	if err != nil {
		return response, err
	}
	message, err := readView(ctx, s, request.GetConsistency(), func(view *registry.View, getTime func() time.Time) (proto.Message, error) {
		return read(ctx, view, getTime())
	})
	response, _ = message.(Response) // It is nil after an error.
	return response, err
}

type sharedCall struct {
	multiplexedCall
	read preparedRead
}

// newSharedReadHandler returns a batchHandler whose linearizable calls share one read barrier and one view.
func newSharedReadHandler[Message any, Request readRequest[Message]](s *readService, prepare func(Request) (preparedRead, error), readView viewReader) batchHandler {
	serveAlone := newUnaryHandler(func(ctx context.Context, request *Message) (proto.Message, error) {
		return serveRead[proto.Message](ctx, s, Request(request), prepare, readView)
	})
	return func(ctx context.Context, calls []multiplexedCall) {
		var others []multiplexedCall
		shared := make([]sharedCall, 0, len(calls))
		for _, call := range calls {
			request, read := Request(new(Message)), preparedRead(nil)
			err := httpserver.RecoverPanic(func() (err error) {
				if err = call.decodeRequest(request); err == nil && isLinearizable(request.GetConsistency()) {
					read, err = prepare(request)
				}
				return err
			})
			switch {
			case err != nil:
				call.respond(nil, err)
			case read != nil:
				shared = append(shared, sharedCall{call, read})
			default:
				others = append(others, call)
			}
		}
		if len(others) > 0 {
			var tasks sync.WaitGroup
			defer tasks.Wait()
			tasks.Go(func() { serveAlone(ctx, others) })
		}
		if len(shared) > 0 {
			s.serveSharedCalls(ctx, shared, readView)
		}
	}
}

func (s *readService) serveSharedCalls(ctx context.Context, calls []sharedCall, readView viewReader) {
	refusal := httpserver.RecoverPanic(func() error {
		_, err := readView(ctx, s, nil, func(view *registry.View, getTime func() time.Time) (unused proto.Message, _ error) {
			evaluateCalls(calls, view, getTime())
			calls = nil
			return unused, nil
		})
		return err
	})
	for _, unanswered := range calls {
		unanswered.respond(nil, refusal)
	}
}

// evaluateCalls responds to calls on one goroutine. So that slow calls do not delay the others, the goroutines double after each
// maxResultDelay. One for each call would double the work of a replica that is late only because its processors are busy. As for
// a unary call, the wait for other evaluations does not count against max_lag.
func evaluateCalls(calls []sharedCall, view *registry.View, now time.Time) {
	defer xp.Since("r.eval", len(calls), time.Now())
	evaluateCall := func(call sharedCall) {
		var response proto.Message
		err := httpserver.RecoverPanic(func() (err error) {
			response, err = call.read(call.ctx, view, now)
			return err
		})
		call.respond(response, err)
	}
	var startedCount atomic.Int64
	evaluateRemaining := func() {
		for index := startedCount.Add(1) - 1; index < int64(len(calls)); index = startedCount.Add(1) - 1 {
			evaluateCall(calls[index])
		}
	}
	allStarted, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(maxResultDelay, func() {
		defer close(finished)
		var helpers sync.WaitGroup
		defer helpers.Wait()
		for addedCount := 1; startedCount.Load() < int64(len(calls)); addedCount *= 2 {
			for range min(addedCount, len(calls)) {
				helpers.Go(evaluateRemaining)
			}
			select {
			case <-allStarted:
			case <-time.After(maxResultDelay):
			}
		}
	})
	evaluateRemaining()
	if close(allStarted); !timer.Stop() {
		<-finished
	}
}
