package admission

import (
	"context"

	"github.com/wuyan-lending/bcr/apierror"
)

type exchangeKey struct{}

// NewContext returns the context of the exchange's handler, whose tasks run on workers.
func (e *Exchange) NewContext(ctx context.Context, workers *Scheduler) context.Context {
	e.workers = workers
	return context.WithValue(ctx, exchangeKey{}, e)
}

// GetExchange returns the exchange of a handler's context.
func GetExchange(ctx context.Context) *Exchange { return ctx.Value(exchangeKey{}).(*Exchange) }

// RunOnWorker calls a CPU-bound task on a worker of the request's class, unless the client has gone by then.
func RunOnWorker[T any](ctx context.Context, task func() (T, error)) (result T, err error) {
	exchange := GetExchange(ctx)
	err = exchange.workers.Run(exchange.GetAddress(), func() (err error) {
		if err := ctx.Err(); err != nil {
			return apierror.New(apierror.Overloaded, "the request ended while it was queued: %v", err)
		}
		result, err = task()
		return err
	})
	return result, err
}

// ReserveResponse charges the request for responseBytes of its response, which exists both as Go values and encoded.
func ReserveResponse(ctx context.Context, responseBytes int) error {
	return GetExchange(ctx).Reserve(2 * responseBytes)
}
