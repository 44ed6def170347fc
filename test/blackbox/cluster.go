package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// requestTimeout is twice the time after which a replica must answer OUTCOME_UNKNOWN.
	requestTimeout = 10 * time.Second
	probeTimeout   = 500 * time.Millisecond
	retryInterval  = 100 * time.Millisecond
)

// fastVerdictProtocol sends single verdicts through fastVerdictClient.
const fastVerdictProtocol = 4

var protocolNames = [...]string{
	"protobuf over HTTP/2", "gRPC", "JSON over HTTP/2", "JSON over HTTP/1.1", fastVerdictProtocol: "protobuf over HTTP/1.1",
}

type registry struct {
	bcrv1connect.RegistryServiceClient
	bcrv1connect.CertificateServiceClient
}

func newRegistry(client connect.HTTPClient, url string, options ...connect.ClientOption) registry {
	return registry{bcrv1connect.NewRegistryServiceClient(client, url, options...), bcrv1connect.NewCertificateServiceClient(client, url, options...)}
}

// method is a method expression of registry, such as registry.GetClaim.
type method[Request, Response proto.Message] func(registry, context.Context, Request) (Response, error)

// cluster holds the clients, and records their operations. It is safe for concurrent use.
type cluster struct {
	replicas [][len(protocolNames)]registry
	gateways [][len(protocolNames)]registry
	// gatewayURLs and httpClient serve the readiness probes of the gateways.
	gatewayURLs        []string
	httpClient         *http.Client
	sources            []bcrv1connect.SourceServiceClient
	sourceRequestCount atomic.Uint64
	startTime          time.Time
	// recentIndex is the commit index of the latest successful response, other than of StreamSweep.
	recentIndex  atomic.Uint64
	lastStreamID atomic.Uint64

	mutex sync.Mutex
	// operations is in ascending order of End.
	operations []*operation
}

func connectCluster(cfg config) (*cluster, error) {
	genesisPath := cfg.genesisPath
	content, err := os.ReadFile(genesisPath)
	if err != nil {
		return nil, fmt.Errorf("read -genesis: %w", err)
	}
	var genesis struct {
		CACertificate string `json:"ca_certificate"`
		Signers       map[string]string
		Replicas      []struct {
			ClientURL string `json:"client_url"`
		}
	}
	if err := json.Unmarshal(content, &genesis); err != nil {
		return nil, fmt.Errorf("parse %s: %w", genesisPath, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(genesis.CACertificate)) || len(genesis.Replicas) == 0 {
		return nil, fmt.Errorf("%s lacks ca_certificate or replicas", genesisPath)
	}
	http1, http2 := newHTTP1Client(roots), newHTTP2Client(roots)
	fastClient := fastVerdictClient{verdicts: newHTTP1Client(roots), others: http1}
	connectProtocols := func(url string) [len(protocolNames)]registry {
		return [...]registry{
			newRegistry(http2, url),
			newRegistry(http2, url, connect.WithGRPC()),
			newRegistry(http2, url, connect.WithProtoJSON()),
			newRegistry(http1, url, connect.WithProtoJSON()),
			newRegistry(fastClient, url),
		}
	}
	c := &cluster{gatewayURLs: splitURLs(cfg.gatewayURLs), httpClient: http2, startTime: time.Now()}
	for _, replica := range genesis.Replicas {
		c.replicas = append(c.replicas, connectProtocols(replica.ClientURL))
	}
	for _, url := range c.gatewayURLs {
		c.gateways = append(c.gateways, connectProtocols(url))
	}
	for _, url := range splitURLs(cfg.sourceURLs) {
		c.sources = append(c.sources, bcrv1connect.NewSourceServiceClient(http2, url))
	}
	if len(c.sources) == 0 {
		return nil, errors.New("-source has no URL")
	}
	signers := &bcrv1.SignerSet{Signers: slices.Sorted(maps.Values(genesis.Signers))}
	c.endOperation(endpoint{cluster: c, replica: sourceIndex}.beginOperation(signers), signers, nil)
	return c, nil
}

func splitURLs(list string) []string {
	return strings.FieldsFunc(list, func(character rune) bool { return character == ',' })
}

func newHTTP1Client(roots *x509.CertPool) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		MaxIdleConnsPerHost: 2 * burstSize,
		// The timeout drops the connections that a power loss leaves open.
		IdleConnTimeout: probeTimeout / 2,
	}}
}

func newHTTP2Client(roots *x509.CertPool) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols:       &protocols,
		TLSClientConfig: &tls.Config{RootCAs: roots},
		// Pings detect the connections that a power loss leaves open.
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 4 * time.Second},
	}}
}

// fastVerdictClient sends GetVerdict on its own connections, in one write and without Connect-Timeout-Ms.
type fastVerdictClient struct{ verdicts, others *http.Client }

func (c fastVerdictClient) Do(request *http.Request) (*http.Response, error) {
	if request.URL.Path != bcrv1connect.RegistryServiceGetVerdictProcedure {
		return c.others.Do(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	request.Header.Del("Connect-Timeout-Ms")
	// net/http flushes the header separately unless the body is an in-memory reader.
	request.Body = io.NopCloser(bytes.NewReader(body))
	return c.verdicts.Do(request)
}

func (c *cluster) endOperation(op *operation, response proto.Message, err error) {
	if err == nil {
		op.Response.Message = response
		if op.StreamID == 0 && op.getCommitIndex() != 0 {
			c.recentIndex.Store(op.getCommitIndex())
		}
	} else {
		// A server may echo the expiry of the client's own deadline, which is not its error.
		isDeadline := connect.CodeOf(err) == connect.CodeDeadlineExceeded
		op.Error, op.IsServerError = err.Error(), connect.IsWireError(err) && !isDeadline
		if connectError, ok := errors.AsType[*connect.Error](err); ok && len(connectError.Details()) > 0 {
			// A detail that does not decode counts as absent, which ruleErrorDetail reports.
			op.Response.Message, _ = connectError.Details()[0].Value()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	op.End = time.Since(c.startTime)
	c.operations = append(c.operations, op)
}

// endpoint addresses requests to one replica over one protocol. Its forgery is copied to their operations.
type endpoint struct {
	cluster  *cluster
	replica  int
	protocol int
	forgery  string
}

func (e endpoint) getClient() registry {
	if e.replica <= firstGatewayIndex {
		return e.cluster.gateways[firstGatewayIndex-e.replica][e.protocol]
	}
	return e.cluster.replicas[e.replica][e.protocol]
}

func (e endpoint) beginOperation(request proto.Message) *operation {
	return &operation{
		Replica: e.replica, Protocol: e.protocol, Forgery: e.forgery,
		Start: time.Since(e.cluster.startTime), Request: message{request},
	}
}

func (e endpoint) withForgery(forgery string) endpoint {
	e.forgery = forgery
	return e
}

// sendOnce makes and records one attempt. The response is nil unless it succeeds.
func sendOnce[Request, Response proto.Message](
	ctx context.Context, to endpoint, call method[Request, Response], request Request,
) (Response, *operation) {
	op := to.beginOperation(request)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := call(to.getClient(), ctx, request)
	to.cluster.endOperation(op, response, err)
	return response, op
}

// sendWithRetry sends request to an endpoint, and then to each replica in turn until the answer is definitive or ctx ends.
func sendWithRetry[Request, Response proto.Message](
	ctx context.Context, to endpoint, call method[Request, Response], request Request,
) Response {
	for delay := retryInterval; ; delay = min(2*delay, time.Second) {
		response, op := sendOnce(ctx, to, call, request)
		if op.isDefinitive() || !sleepFor(ctx, delay) {
			return response
		}
		to.replica = max(to.replica+1, 0) % len(to.cluster.replicas)
	}
}

// sendUntilDefinitive resends request to one replica until the answer is definitive or ctx ends.
func sendUntilDefinitive[Request, Response proto.Message](
	ctx context.Context, to endpoint, call method[Request, Response], request Request,
) {
	retryUntil(ctx, func() bool {
		_, op := sendOnce(ctx, to, call, request)
		return op.isDefinitive()
	})
}

// probeReplica records the replica's applied index until ctx ends. findOutages needs these operations.
func (c *cluster) probeReplica(ctx context.Context, replica int) {
	for sleepFor(ctx, retryInterval/2) {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		to := endpoint{cluster: c, replica: replica}
		sendOnce(probeContext, to, registry.GetReplicaStatus, &bcrv1.GetReplicaStatusRequest{})
		cancel()
	}
}

// probeGateway records the gateway's /readyz in the form of a replica's status, until ctx ends.
func (c *cluster) probeGateway(ctx context.Context, gateway int) {
	for sleepFor(ctx, retryInterval/2) {
		op := endpoint{cluster: c, replica: firstGatewayIndex - gateway}.beginOperation(&bcrv1.GetReplicaStatusRequest{})
		isReady, err := c.getReadiness(ctx, c.gatewayURLs[gateway])
		c.endOperation(op, &bcrv1.GetReplicaStatusResponse{Ready: isReady}, err)
	}
}

func (c *cluster) getReadiness(ctx context.Context, url string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return false, err
	}
	return response.StatusCode == http.StatusOK, response.Body.Close()
}

// sleepFor returns false if ctx ends before duration elapses.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// retryUntil calls attempt until it returns true, and returns false if ctx ends first.
func retryUntil(ctx context.Context, attempt func() bool) bool {
	for !attempt() {
		if !sleepFor(ctx, retryInterval) {
			return false
		}
	}
	return true
}
