package client

import (
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/internal/base/upload"
)

// progressKey is the context key of a progressFunc.
type progressKey struct{}

// progressFunc takes the size of each read from a successful response.
type progressFunc = func(byteCount int)

// progressClient sends the age of a call, and reports downloads to the progressFunc of a request's context, if that has one.
type progressClient struct{ next connect.HTTPClient }

func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	upload.SetAge(request)
	response, err := c.next.Do(request)
	if reportProgress, isSet := request.Context().Value(progressKey{}).(progressFunc); isSet && err == nil && response.StatusCode == http.StatusOK {
		response.Body = upload.ReportReads(response.Body, reportProgress)
	}
	return response, err
}

// downloadTimer expires after sourceCallTimeout. Received bytes postpone that, to at most sourceCallTimeout after the last one.
type downloadTimer struct {
	*time.Timer
	mutex    sync.Mutex
	deadline time.Time
}

func startDownloadTimer(onExpiry func()) *downloadTimer {
	return &downloadTimer{Timer: time.AfterFunc(sourceCallTimeout, onExpiry), deadline: time.Now().Add(sourceCallTimeout)}
}

func (t *downloadTimer) extendDeadline(byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := min(time.Until(t.deadline)+time.Duration(byteCount)*time.Second/minSourceBytesPerSecond, sourceCallTimeout)
	t.deadline = time.Now().Add(remaining)
	t.Reset(remaining)
}
