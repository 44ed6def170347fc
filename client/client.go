// Package client calls a bcr registry: it fails over between replicas, retries, signs requests and builds
// claims.
package client

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/credential"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	defaultAttemptTimeout = 3 * time.Second
	defaultRetryTimeout   = 15 * time.Second
	// adminAttemptTimeout allows for AddReplica, which returns after the new replica has copied all data.
	adminAttemptTimeout = 6 * time.Hour
	// placeholderURL is the base URL of the generated clients. replicaSet replaces it in each request.
	placeholderURL = "http://replica.invalid"
)

// Config configures a Client.
type Config struct {
	// ReplicaURLs are tried in order, from a random one. Sequential calls stay with a replica until it fails, or is silent
	// for 500 ms while another answers. Concurrent claims and verdicts go to the replica with the fewest calls in flight,
	// and avoid one that answers much later than the others.
	//
	// Every call fails with WrongRegistry if two of them serve different registries or epochs. Without RegistryID, calls also
	// fail with Unavailable until each URL has answered once, or is the client URL of a member according to one that has.
	ReplicaURLs []string
	// StartsAtFirstReplica starts with ReplicaURLs[0] instead and spreads nothing, for a caller that lists its nearest
	// replica first.
	StartsAtFirstReplica bool
	// GatewayURLs, if any, take the claims and relay the sweep feed, and every other request goes to the replicas. So do these while every gateway
	// fails, and those of a client with a Key.
	GatewayURLs []string
	// CACertificate is the cluster's CA in PEM form, from genesis. It may be empty.
	CACertificate string
	// AttemptTimeout bounds a call's first attempt, once to connect and once to get the answer. It grows by half after
	// each timeout. It restarts with each 16 KiB of the response, and while a replica reports that a large claim is queued.
	// The time to upload an admitted claim is added to it. Default 3 s.
	AttemptTimeout time.Duration
	// RetryTimeout is the time after which a call starts no further attempt. The last attempt of a large claim may
	// wait up to 30 s in a replica's upload queue. Default 15 s.
	RetryTimeout time.Duration
	// MaxConnectionsPerReplica bounds the file descriptors of a process with many clients. Further calls wait for a
	// connection, within AttemptTimeout. Default 2,048.
	MaxConnectionsPerReplica int
	// Key is the account key of a designated watcher, keeper or relay, whose requests then use the capacity that replicas
	// reserve for it. Any other key, or nil, gets ordinary capacity. Key requires RegistryID.
	Key *ecdsa.PrivateKey
	// RegistryID, from genesis, is the only registry that accepts the credential signed with Key. If it is set, a replica of
	// another registry refuses every call with WrongRegistry, except those for its status and those of the operator.
	RegistryID common.Hash
	// DialContext, unless nil, opens the connections, for example from a chosen address or through a tunnel.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Interceptors see every attempt.
	Interceptors []connect.Interceptor
}

// Client is a registry client that is safe for concurrent use.
//
// Its unary methods retry on other replicas and return *apierror.Error. A write that fails with the reason
// OutcomeUnknown may have been applied: resend the same request. With any other reason it was not applied.
// For streams use FollowVerdicts, FollowDecisions and FollowSweep, which resume after a failure.
//
// Concurrent small calls of the methods that Multiplex accepts share HTTP requests, which delays one by at
// most 12 ms. Each keeps its own result, timeout and retries.
type Client struct {
	bcrv1connect.RegistryServiceClient
	config         Config
	gateways       *gatewaySet
	replicas       *replicaSet
	uploads        uploadQueue
	sweepOpenDelay openDelay
	// signing is the latest result of getSigningContext, or nil.
	signing atomic.Pointer[signingContext]
	// claimCount counts the calls of ClaimHistory and ClaimScope in progress.
	claimCount atomic.Int64
	// generatedSource is the batching form of a generated client that those calls have received, or nil. See getClaimSources.
	generatedSource atomic.Pointer[batchingSource]
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) { return newClient(config, false) }

// newClient with areGateways returns the client of a gatewaySet, which checks the URLs itself.
func newClient(config Config, areGateways bool) (*Client, error) {
	if len(config.ReplicaURLs) == 0 {
		return nil, errors.New("no replica URL is configured")
	}
	httpClient, err := newHTTPClient(config.CACertificate, config.DialContext, cmp.Or(config.MaxConnectionsPerReplica, maxConnectionsPerHost))
	if err != nil {
		return nil, err
	}
	probeClient, err := newHTTPClient(config.CACertificate, config.DialContext, maxProbeConnections)
	if err != nil {
		return nil, err
	}
	replicas := &replicaSet{
		silence:    silenceDetector{httpClient: probeClient},
		httpClient: httpClient, load: balancer{replicas: make([]replicaLoad, len(config.ReplicaURLs))}, claims: newClaimWindow(),
	}
	if !config.StartsAtFirstReplica {
		replicas.currentIndex.Store(rand.Int64N(int64(len(config.ReplicaURLs))))
	}
	registryID := ""
	if config.RegistryID != (common.Hash{}) {
		registryID = config.RegistryID.Hex()
	}
	replicas.binder = newRegistryBinder(replicas, registryID, len(config.ReplicaURLs) > 1 && !areGateways)
	if config.Key != nil {
		if config.RegistryID == (common.Hash{}) {
			return nil, errors.New("Config.Key requires Config.RegistryID")
		}
		replicas.credentials = &credential.Issuer{Key: config.Key, Audience: config.RegistryID}
	}
	for _, text := range config.ReplicaURLs {
		parsed, err := genesis.ParseURL(text)
		if err != nil {
			return nil, fmt.Errorf("replica %w", err)
		}
		replicas.urls = append(replicas.urls, parsed)
		replicas.silence.addReplica(parsed, config.DialContext == nil)
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	client := &Client{config: config, replicas: replicas}
	client.RegistryServiceClient = bcrv1connect.NewRegistryServiceClient(replicas, placeholderURL,
		client.withFailover(config.AttemptTimeout), connect.WithInterceptors(newCoalescer(replicas)))
	if client.gateways, err = newGatewaySet(config); err != nil {
		return nil, err
	}
	return client, nil
}

// NewAdmin returns a client of the AdminService that presents the operator's token. A call may take hours, but leaves a replica
// that has been silent for 12 s.
func (c *Client) NewAdmin(token string) bcrv1connect.AdminServiceClient {
	return bcrv1connect.NewAdminServiceClient(bearerClient{livenessClient{c.replicas}, token}, placeholderURL,
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.addCommandID)), c.withFailover(adminAttemptTimeout))
}

// Close closes the idle connections.
func (c *Client) Close() {
	if c.gateways != nil {
		c.gateways.client.Close()
	}
	c.replicas.binder.stopCheck()
	c.replicas.httpClient.CloseIdleConnections()
	c.replicas.silence.httpClient.CloseIdleConnections()
}

// GetAttemptURL returns the URL of the replica that an attempt goes to. ctx must be the context that one of
// Config.Interceptors received for a unary call.
func GetAttemptURL(ctx context.Context) string {
	return ctx.Value(attemptURLKey{}).(*url.URL).String()
}

type firstReplicaKey struct{}

// WithFirstReplica returns a context whose calls send their first attempt to Config.ReplicaURLs[index], even if that
// replica has just failed. An index that is out of range has no effect.
func WithFirstReplica(ctx context.Context, index int) context.Context {
	return context.WithValue(ctx, firstReplicaKey{}, index)
}

func (c *Client) newRetrier(attemptTimeout time.Duration) retrier {
	return retrier{replicas: c.replicas, attemptTimeout: attemptTimeout, retryTimeout: c.config.RetryTimeout, balancesLoad: !c.config.StartsAtFirstReplica}
}

func (c *Client) withFailover(attemptTimeout time.Duration) connect.ClientOption {
	return connect.WithClientOptions(
		withoutCompression(),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.newRetrier(attemptTimeout).wrapUnary), connect.UnaryInterceptorFunc(addResponseCheck)),
		connect.WithInterceptors(c.config.Interceptors...),
	)
}

type bearerClient struct {
	next  connect.HTTPClient
	token string
}

func (b bearerClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.Do(request)
}
