package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/upload"
)

type attemptURLKey struct{}

// replicaSet is the HTTP client of the generated clients. It sends a request to the replica in the request's
// context, or else to the current one.
//
// It selects nothing itself: each call's failover does, from what load and silence have recorded about all calls. urls never
// changes, so an index names the same replica in each of them.
type replicaSet struct {
	httpClient *http.Client
	urls       []*url.URL
	binder     *registryBinder
	// credentials is nil without Config.Key.
	credentials  *credential.Issuer
	currentIndex atomic.Int64
	load         balancer
	silence      silenceDetector
	claims       *claimWindow
	// multiplexers has an element for each URL, by procedure.
	multiplexers map[string][]*multiplexer
	// serverErrorTimes maps the index of a URL to the time.Time of its latest HTTP 5xx.
	serverErrorTimes sync.Map
}

func (s *replicaSet) getTarget(ctx context.Context) *url.URL {
	if target, ok := ctx.Value(attemptURLKey{}).(*url.URL); ok {
		return target
	}
	return s.urls[s.currentIndex.Load()]
}

func (s *replicaSet) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	bound, err := s.binder.getBinding(ctx)
	if err != nil {
		return nil, convertCheckError(ctx, err, slices.Index(s.urls, s.getTarget(ctx)))
	}
	return s.sendRequest(request, bound)
}

func (s *replicaSet) sendRequest(request *http.Request, bound *binding) (*http.Response, error) {
	target := s.getTarget(request.Context())
	// Attempts share one header map, which the transport may still be reading for a canceled attempt.
	request = request.Clone(request.Context())
	request.URL.Scheme, request.URL.Host, request.Host = target.Scheme, target.Host, target.Host
	request.URL.Path = strings.TrimSuffix(target.Path, "/") + request.URL.Path
	bound.setHeaders(request.Header)
	upload.SetAge(request)
	if err := s.credentials.SetHeader(request.Header); err != nil {
		return nil, err
	}
	if request.ContentLength > upload.LargeBytes {
		request = upload.AwaitAdmission(request)
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if isProxyRefusal(response) {
		response.Body.Close()
		return nil, proxyRefusal(response.StatusCode)
	}
	index := int64(slices.Index(s.urls, target))
	s.silence.recordData(index)
	if response.StatusCode >= http.StatusInternalServerError {
		s.serverErrorTimes.Store(index, time.Now())
	}
	response.Body = upload.WatchResponse(response.Body, func() {
		s.silence.recordData(index)
		upload.ExtendTimeout(request.Context(), 0)
	})
	return response, nil
}

// isRouteWithdrawn reports whether err is an HTTP 404 from a URL that has had a route since startTime. A proxy may withdraw one
// while its replica restarts.
func (s *replicaSet) isRouteWithdrawn(index int64, err error, startTime time.Time) bool {
	errorTime, hasFailed := s.serverErrorTimes.Load(index)
	return errors.Is(err, proxyRefusal(http.StatusNotFound)) && hasFailed && !errorTime.(time.Time).Before(startTime)
}

// proxyRefusal is the HTTP status with which something other than a replica's API refused a request.
type proxyRefusal int

func (r proxyRefusal) Error() string {
	return fmt.Sprintf("HTTP %d %s", int(r), http.StatusText(int(r)))
}

// isProxyRefusal lists only statuses that precede forwarding. A replica's own errors are JSON, and never have the status 413.
func isProxyRefusal(response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusRequestEntityTooLarge:
		return true
	case http.StatusRequestTimeout:
		return false
	default:
		return response.StatusCode >= http.StatusBadRequest && response.StatusCode <= http.StatusRequestHeaderFieldsTooLarge &&
			!strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	}
}
