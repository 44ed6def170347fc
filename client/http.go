package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/internal/base/responselimit"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// Calls past maxConnectionsPerHost wait, so that a backlog cannot exhaust the file descriptors of the process.
	maxConnectionsPerHost = 2048
	// idleConnectionTimeout is below the servers' idle timeout, so a request does not race their close.
	idleConnectionTimeout = time.Minute
	// maxResponseBytes bounds the wire size of any response.
	maxResponseBytes       = 128 << 20
	maxResponseHeaderBytes = 32 << 10
	dialTimeout            = 3 * time.Second
	// maxConcurrentHandshakes with one server keeps a slow one from receiving a handshake for each waiting call.
	maxConcurrentHandshakes = 32
	// expectContinueTimeout applies behind a proxy that does not relay "100 Continue".
	expectContinueTimeout = 2 * time.Second
)

// NewHTTPClient returns an HTTP client for any bcr service. It trusts the system's certificate authorities
// and caCertificate, a PEM certificate that may be empty. It speaks HTTP/1.1, so concurrent requests have
// separate connections and a refutation never waits behind an upload. It follows no redirect, with which a source could
// direct its caller to any address.
func NewHTTPClient(caCertificate string) (*http.Client, error) {
	httpClient, err := newHTTPClient(caCertificate, nil, maxConnectionsPerHost)
	if err == nil {
		httpClient.CheckRedirect = responselimit.RefuseRedirect
	}
	return httpClient, err
}

// maxSourceResponseBytes has the methods of a source whose responses can be large.
var maxSourceResponseBytes = map[string]int64{
	"GetBlocks": maxResponseBytes, "GetHeaders": 16 << 20, "PrepareClaim": 16 << 20, "ProveEvents": 16 << 20, "FindOmissions": 16 << 20,
	"BatchPrepareClaims": 16 << 20, "BatchProveEvents": 16 << 20, "ProveMembers": 16 << 20, "BatchProveMembers": 16 << 20,
}

// newSourceClient returns a client that bounds the memory of each response, before and after its decoding.
func newSourceClient(httpClient connect.HTTPClient, url string) *batchingSource {
	limited, options := responselimit.NewClient(progressClient{httpClient}, maxSourceResponseBytes), connect.WithClientOptions(WithDefaults(), connect.WithCodec(protosize.Responses))
	source := newBatchingSource(bcrv1connect.NewSourceServiceClient(limited, url, options))
	source.parts = newPartProver(bcrv1connect.NewShardServiceClient(limited, url, options))
	return source
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func newHTTPClient(caCertificate string, dial dialFunc, maxConnections int) (*http.Client, error) {
	if caCertificate != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(caCertificate)) {
		return nil, errors.New("the CA certificate is not a PEM certificate")
	}
	// Reading the system's pool takes milliseconds, which a plaintext client does not need to spend.
	loadRoots := sync.OnceValues(func() (*x509.CertPool, error) {
		roots, err := x509.SystemCertPool()
		if err != nil {
			return nil, fmt.Errorf("load system certificates: %w", err)
		}
		roots.AppendCertsFromPEM([]byte(caCertificate))
		return roots, nil
	})
	if dial == nil {
		dial = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	secure := &tlsDialer{dialSocket: dial, loadRoots: loadRoots, sessions: tls.NewLRUClientSessionCache(0)}
	return &http.Client{Transport: joiningTransport{&http.Transport{
		DialContext:            closeIfUnused(dial),
		DialTLSContext:         joinPackets(closeIfUnused(secure.dialConnection)),
		MaxConnsPerHost:        maxConnections,
		MaxIdleConnsPerHost:    maxConnections,
		IdleConnTimeout:        idleConnectionTimeout,
		ExpectContinueTimeout:  expectContinueTimeout,
		MaxResponseHeaderBytes: maxResponseHeaderBytes,
		DisableCompression:     true,
		WriteBufferSize:        writeBufferBytes,
	}}}, nil
}

// tlsDialer resumes sessions, and bounds the concurrent handshakes with each address.
type tlsDialer struct {
	dialSocket dialFunc
	loadRoots  func() (*x509.CertPool, error)
	sessions   tls.ClientSessionCache
	// slots maps each address to a *semaphore.Weighted.
	slots sync.Map
}

func (d *tlsDialer) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	roots, err := d.loadRoots()
	if err != nil {
		return nil, err
	}
	queueCtx, cancelQueue := context.WithTimeout(ctx, dialTimeout)
	defer cancelQueue()
	slots, _ := d.slots.LoadOrStore(address, semaphore.NewWeighted(maxConcurrentHandshakes))
	if err := slots.(*semaphore.Weighted).Acquire(queueCtx, 1); err != nil {
		return nil, err
	}
	defer slots.(*semaphore.Weighted).Release(1)
	// dialTimeout restarts here. Otherwise each dial of a backlog would expire during its handshake, which still counts against
	// the server's rate limit, and the backlog would last as long as the load.
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := d.dialSocket(ctx, network, address)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address) // The dial has validated it.
	connection := tls.Client(socket, &tls.Config{ServerName: host, RootCAs: roots, ClientSessionCache: d.sessions, DynamicRecordSizingDisabled: true})
	if err := connection.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return connection, nil
}

// WithDefaults returns the options of a generated client that calls one server, without retries. Its unary
// errors are *apierror.Error, with the reason Unavailable if the server did not answer. Send registry writes
// through a Client, which tells a refusal from an unknown outcome.
func WithDefaults() connect.ClientOption {
	interceptCall := func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if err := credential.GetSourceIssuer(ctx).SetHeader(request.Header()); err != nil {
				return nil, apierror.From(err)
			}
			response, err := next(ctx, request)
			if err != nil {
				return nil, convertError(err, request.Peer().Addr)
			}
			return response, nil
		}
	}
	return connect.WithClientOptions(
		withoutCompression(),
		connect.WithReadMaxBytes(maxResponseBytes),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(interceptCall)),
	)
}

func withoutCompression() connect.ClientOption {
	return connect.WithAcceptCompression("gzip", nil, nil)
}

func convertError(err error, host string) *apierror.Error {
	if answer := connecterror.Decode(err); answer != nil {
		return answer
	}
	switch refusal, _ := errors.AsType[proxyRefusal](err); refusal {
	case 0, http.StatusNotFound: // A proxy may lack a route only while its replica restarts.
		return apierror.New(apierror.Unavailable, "no answer from %s: %v", host, err)
	case http.StatusTooManyRequests:
		return apierror.New(apierror.Overloaded, "a proxy at %s refused the request with %v", host, refusal)
	default: // Unlike LimitExceeded, this reason says nothing about an earlier attempt through another URL.
		return apierror.New(apierror.FailedPrecondition, "a proxy at %s refused the request with %v", host, refusal)
	}
}
