package evm

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

// nullOnceTransport answers the first of equal requests by height with one null result, which also fails a batch.
type nullOnceTransport struct {
	*http.Transport
	requestBodies sync.Map
}

func (n *nullOnceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if _, isRepeated := n.requestBodies.LoadOrStore(string(body), true); !isRepeated && bytes.Contains(body, []byte(`["0x`)) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"id":1,"result":null}`))}, nil
	}
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	return n.Transport.RoundTrip(request)
}

func TestBackfillAsksAgainForHeadersAndReceiptsThatOneNodeLacks(t *testing.T) {
	follower := newLogFollower(t, sourcetest.GenerateBlocks(t, 40))
	follower.endpoint.client.Transport = &nullOnceTransport{Transport: follower.endpoint.client.Transport.(*http.Transport)}
	require.NoError(t, follower.reachHead())
	require.EqualValues(t, 40, follower.log.NextHeight())
}
