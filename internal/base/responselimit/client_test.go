package responselimit

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// fixedServer answers every request with its bytes.
type fixedServer []byte

func (s fixedServer) Do(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(s))}, nil
}

func TestOpenResponsesOfOneServerShareALimit(t *testing.T) {
	const responseBytes = 4 << 20
	client := NewClient(make(fixedServer, responseBytes), map[string]int64{"List": responseBytes})
	readResponse := func() (io.Closer, error) {
		response, err := client.Do(httptest.NewRequest(http.MethodPost, "/Service/List", nil))
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		return response.Body, err
	}
	var accepted io.Closer
	var err error
	for range maxOpenBytes / responseBytes {
		accepted, err = readResponse()
		require.NoError(t, err)
	}
	refused, err := readResponse()
	require.ErrorContains(t, err, "unfinished responses")
	require.NoError(t, refused.Close())
	require.NoError(t, accepted.Close())
	_, err = readResponse()
	require.NoError(t, err)
}
