package index

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// Monitor is an Index that remembers the queries for which another one, local or remote, reported corruption.
type Monitor struct {
	Index
	// failedQuery repeats the latest such query.
	failedQuery atomic.Pointer[func(context.Context) error]
}

// CountEvents implements Index.
func (m *Monitor) CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult) {
	m.Index.CountEvents(ctx, scopes, results)
	for i := range scopes {
		if isCorruption(results[i].Err) {
			scope := cloneScope(scopes[i])
			m.failedQuery.Store(new(func(ctx context.Context) error {
				_, err := CountScope(ctx, m.Index, scope)
				return err
			}))
			return
		}
	}
}

// ListHeights implements Index.
func (m *Monitor) ListHeights(ctx context.Context, scope claim.Scope, limit Limit) ([]HeightCount, error) {
	blocks, err := m.Index.ListHeights(ctx, scope, limit)
	if isCorruption(err) {
		scope := cloneScope(scope)
		m.failedQuery.Store(new(func(ctx context.Context) error {
			_, err := m.Index.ListHeights(ctx, scope, limit)
			return err
		}))
	}
	return blocks, err
}

// RecordFailure remembers a query that met corruption outside the index. repeatQuery runs it again.
func (m *Monitor) RecordFailure(repeatQuery func(context.Context) error) {
	m.failedQuery.Store(&repeatQuery)
}

// CheckIntact returns an error from the time that a query meets a corrupt page until that query succeeds.
func (m *Monitor) CheckIntact(ctx context.Context) error {
	query := m.failedQuery.Load()
	if query == nil {
		return nil
	}
	err := (*query)(ctx)
	if err == nil {
		m.failedQuery.CompareAndSwap(query, nil)
	}
	return err
}

func isCorruption(err error) bool {
	return err != nil && apierror.ReasonOf(err) == apierror.StorageFailure
}

// cloneScope returns a scope whose subject does not point into the caller's buffer.
func cloneScope(scope claim.Scope) claim.Scope {
	if scope.Subject != nil {
		scope.Subject = new(*scope.Subject)
	}
	return scope
}
