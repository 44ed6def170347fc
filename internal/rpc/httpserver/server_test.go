package httpserver_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
)

func TestListenRefusesPlaintextOffLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := httpserver.Listen(httpserver.Config{Address: address})
		require.ErrorContains(t, err, "needs TLS", address)
	}
}

func TestListenRefusesAKeyOrCertificateWithoutTheOther(t *testing.T) {
	for _, config := range []httpserver.Config{{KeyFile: "api.key"}, {CertificateFile: "api.crt"}} {
		config.Address = "127.0.0.1:0"
		_, err := httpserver.Listen(config)
		require.ErrorContains(t, err, "must be set together")
	}
}

func TestServeSpeaksUnencryptedHTTP2AndAllowsOtherOrigins(t *testing.T) {
	listener, err := httpserver.Listen(httpserver.Config{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	mux := httpserver.NewMux(httpserver.NewMetrics(), func() error { return errors.New("recovering") })
	served := make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), listener, mux) }()
	t.Cleanup(func() { require.NoError(t, <-served) })

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for path, expected := range map[string]int{"/livez": 200, "/metrics": 200, "/readyz": 503, "/debug/pprof/": 403} {
		request, err := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		require.NoError(t, err)
		request.Header.Set("Origin", "http://localhost:1234")
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
		require.Equal(t, 2, response.ProtoMajor)
		require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
	}
}

func TestServeResetsAnHTTP2StreamWhoseBufferedResponseIsNotRead(t *testing.T) {
	t.Parallel()
	listener, err := httpserver.Listen(httpserver.Config{Address: "127.0.0.1:0"})
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- httpserver.Serve(t.Context(), listener, http.NotFoundHandler()) }()
	t.Cleanup(func() { require.NoError(t, <-served) })

	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	defer response.Body.Close()
	time.Sleep(stallTimeout + 2*time.Second)
	_, err = io.ReadAll(response.Body)
	require.ErrorContains(t, err, "stream error")
}

func TestProfilesAreServedOnlyToLoopback(t *testing.T) {
	mux := httpserver.NewMux(httpserver.NewMetrics(), nil)
	for caller, expected := range map[string]int{"127.0.0.1:1": 200, "192.0.2.1:1": 403} {
		request := httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil)
		request.RemoteAddr = caller
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, request)
		require.Equal(t, expected, recorder.Code, caller)
	}
}
