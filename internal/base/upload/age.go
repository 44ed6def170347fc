package upload

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

const (
	// AgeHeader has the milliseconds since the first attempt of a request. An overloaded server starts the oldest of a host first.
	AgeHeader = "Bcr-Age-Ms"
	// MaxAge bounds the age that a server accepts.
	MaxAge = 30 * time.Second
	// A request that is younger than minAge has no AgeHeader.
	minAge = 50 * time.Millisecond
)

type startTimeKey struct{}

// WithStartTime returns the context of a call that started at startTime.
func WithStartTime(ctx context.Context, startTime time.Time) context.Context {
	return context.WithValue(ctx, startTimeKey{}, startTime)
}

// WithOldestStartTime returns the context of a request that carries calls, each of which may have a start time.
func WithOldestStartTime(ctx context.Context, calls []context.Context) context.Context {
	oldest := time.Now()
	for _, call := range calls {
		if startTime, isSet := call.Value(startTimeKey{}).(time.Time); isSet && startTime.Before(oldest) {
			oldest = startTime
		}
	}
	return WithStartTime(ctx, oldest)
}

// SetAge sets the AgeHeader of request from the start time of its context, if that has one.
func SetAge(request *http.Request) {
	if startTime, isSet := request.Context().Value(startTimeKey{}).(time.Time); isSet && time.Since(startTime) >= minAge {
		request.Header.Set(AgeHeader, strconv.FormatInt(time.Since(startTime).Milliseconds(), 10))
	}
}

// ParseAge returns the age in header, at most MaxAge, or 0 if it has no valid one.
func ParseAge(header http.Header) time.Duration {
	text := header.Get(AgeHeader)
	if text == "" {
		return 0
	}
	milliseconds, _ := strconv.ParseUint(text, 10, 32) // It returns 0 for a malformed number, and the maximum for a large one.
	return min(time.Duration(milliseconds)*time.Millisecond, MaxAge)
}
