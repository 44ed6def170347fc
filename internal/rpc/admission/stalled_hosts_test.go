package admission

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
)

// stalledBody is a request body that blocks until the read deadline of its ResponseWriter expires.
type stalledBody struct {
	discardedResponse
	ctx    context.Context
	cancel context.CancelFunc
}

func (b stalledBody) Read([]byte) (int, error) {
	<-b.ctx.Done()
	return 0, os.ErrDeadlineExceeded
}

func (b stalledBody) WriteHeader(int) {}

func (b stalledBody) SetReadDeadline(time.Time) error {
	b.cancel()
	return nil
}

// stallRefutations makes each of hostCount hosts send the headers of one refutation of contentLength bytes.
func stallRefutations(t *testing.T, handler http.Handler, hostCount int, contentLength int64) {
	for index := range hostCount {
		ctx, cancel := context.WithCancel(t.Context())
		body, request := stalledBody{ctx: ctx, cancel: cancel}, newRequest(t.Context(), newHost(index).name+":1")
		request.Body, request.ContentLength = io.NopCloser(body), contentLength
		go handler.ServeHTTP(body, request)
	}
	synctest.Wait()
}

func TestAnnouncedBodiesOfManyHostsTakeNoRefutationCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		handler := gate.WrapProcedure(refuteProcedure, false, waitForCancellation)
		stallRefutations(t, handler, 2000, 64*kib)
		require.Positive(t, countAdmitted(handler, newRequest(t.Context(), "refuter:1")))
		require.False(t, gate.IsShedding(refuteProcedure))
	})
}

func TestRefuterRevokesStalledRequestsOfHostsWithinTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(Config{})
		handler := gate.WrapProcedure(refuteProcedure, false, waitForCancellation)
		gate.classes[findLimits(refuteProcedure, false)].memory = newResource(16 * mib)
		stallRefutations(t, handler, 1000, kib)
		require.Zero(t, countAdmitted(handler, newRequest(t.Context(), "refuter:1")), "the bodies may still be in transit")
		require.True(t, gate.IsShedding(refuteProcedure))

		time.Sleep(contendedStallTimeout)
		require.Positive(t, countAdmitted(handler, newRequest(t.Context(), "refuter:1")))
		require.False(t, gate.IsShedding(refuteProcedure))
	})
}

func TestRefusalOfAnArrivingBodyWithinTheGuaranteedShareIsShed(t *testing.T) {
	shared := newResource(testCapacity)
	arriving := shared.openLease(newHost(-1))
	require.True(t, arriving.acquireAmount(1))
	shared.openLease(newHost(1)).chargeAmount(testCapacity)
	require.False(t, arriving.extendAmount(1))
	require.NotZero(t, shared.public.lastShedTime)
}

// distinctHostListener gives each connection a host of its own.
type distinctHostListener struct {
	net.Listener
	acceptedCount int
}

type distinctHostConnection struct {
	net.Conn
	address net.Addr
}

func (c distinctHostConnection) RemoteAddr() net.Addr { return c.address }

func (c distinctHostConnection) CloseWrite() error { return nil }

func (l *distinctHostListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	l.acceptedCount++
	return distinctHostConnection{socket, &net.TCPAddr{IP: net.IPv4(127, 0, byte(l.acceptedCount>>8), byte(l.acceptedCount))}}, err
}

func TestNewHostRevokesOnlyConnectionsThatWaitForTheirClient(t *testing.T) {
	// A connection with one stream is within its host's share. On injected time, a request has arrived after transitTime.
	const capacity, transitTime = 2 * shareCount, 20 * time.Millisecond
	for name, test := range map[string]struct {
		path                            string
		isHTTP2, hasStalledBody, isBusy bool
	}{
		"idle HTTP/1.1":     {path: "/"},
		"idle HTTP/2":       {path: "/", isHTTP2: true},
		"stalled HTTP/1.1":  {path: "/", hasStalledBody: true},
		"stalled HTTP/2":    {path: "/", isHTTP2: true, hasStalledBody: true},
		"handling HTTP/1.1": {path: "/wait", isBusy: true},
		"handling HTTP/2":   {path: "/wait", isHTTP2: true, isBusy: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var network memnet.Network
				socket, err := network.Listen("127.0.0.1:1")
				require.NoError(t, err)
				server := &http.Server{Protocols: new(http.Protocols), Handler: NewGate(Config{}).WrapProcedure(refuteProcedure, false,
					http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if request.URL.Path == "/wait" {
							waitForCancellation(writer, request)
						}
					}))}
				server.Protocols.SetHTTP1(true)
				server.Protocols.SetUnencryptedHTTP2(true)
				bounded := &listener{Listener: &distinctHostListener{Listener: socket}, connections: newResource(capacity)}
				go func() { _ = server.Serve(ConfigureServer(server, bounded)) }()
				t.Cleanup(func() {
					_ = server.Close()
					time.Sleep(time.Minute) // The goroutines of the connections must end within the bubble.
				})

				postFromNewHost := func(path string, isHTTP2 bool, body io.Reader) error {
					transport := &http.Transport{DialContext: network.DialContext, Protocols: new(http.Protocols)}
					transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
					transport.Protocols.SetHTTP1(!isHTTP2)
					response, err := (&http.Client{Transport: transport}).Post("http://127.0.0.1:1"+path, "text/plain", body)
					if err != nil {
						return err
					}
					return response.Body.Close()
				}
				for usedCount := 0; usedCount < capacity; usedCount, _ = bounded.connections.public.getUsage() {
					var body io.Reader
					if test.hasStalledBody {
						body = stalledBody{ctx: t.Context()}
					}
					for range (capacity - usedCount + 1) / 2 {
						go func() { _ = postFromNewHost(test.path, test.isHTTP2, body) }()
					}
					time.Sleep(transitTime)
				}
				require.Error(t, postFromNewHost("/", false, nil))
				time.Sleep(contendedStallTimeout)
				require.Equal(t, test.isBusy, postFromNewHost("/", false, nil) != nil)
			})
		})
	}
}
