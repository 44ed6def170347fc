package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recoveryTimeout is how long after a failed read the chain's other reads wait for a probe, so that one slow request fails no other.
const recoveryTimeout = time.Second

// chainConnection is the client of one chain, with a circuit breaker. Without it, each batch of a book would wait the whole
// retry timeout for a silent chain.
type chainConnection struct {
	genesis.Chain
	client *Client
	// outage is set from a failed read until a probe is answered, or no read has arrived during a whole probe.
	outage atomic.Pointer[chainOutage]
	// probeCtx ends with close.
	probeCtx   context.Context
	stopProbes context.CancelFunc
}

type chainOutage struct {
	failure   error
	startTime time.Time
	ended     chan struct{}
	// hasReader reports that a read has arrived during the current probe.
	hasReader atomic.Bool
}

func newChainConnection(chain genesis.Chain, config Config) (_ *chainConnection, err error) {
	config.ReplicaURLs, config.GatewayURLs = chain.ListClientURLs(), nil
	config.CACertificate, config.RegistryID = chain.Genesis.CACertificate, chain.Genesis.RegistryID
	connection := &chainConnection{Chain: chain}
	if connection.client, err = New(config); err != nil {
		return nil, err
	}
	connection.probeCtx, connection.stopProbes = context.WithCancel(context.Background())
	return connection, nil
}

func (c *chainConnection) close() {
	c.stopProbes()
	c.client.Close()
}

// checkOutage returns the failure that began the current outage, or nil if a read should be sent.
func (c *chainConnection) checkOutage(ctx context.Context) error {
	outage := c.outage.Load()
	if outage == nil {
		return nil
	}
	outage.hasReader.Store(true)
	select {
	case <-outage.ended:
		return nil
	case <-time.After(recoveryTimeout - time.Since(outage.startTime)):
	case <-ctx.Done():
	}
	return outage.failure
}

// recordFailure starts an outage if failure is not about its request alone.
func (c *chainConnection) recordFailure(failure error) {
	outage := &chainOutage{failure: failure, startTime: time.Now(), ended: make(chan struct{})}
	if apierror.IsRetryable(failure) && c.outage.CompareAndSwap(nil, outage) {
		go c.probeRegistry(outage)
	}
}

func (c *chainConnection) probeRegistry(outage *chainOutage) {
	defer close(outage.ended)
	defer c.outage.Store(nil)
	for {
		_, err := c.client.GetRegistry(c.probeCtx, &bcrv1.GetRegistryRequest{})
		if !apierror.IsRetryable(err) || !outage.hasReader.Swap(false) || wait.Sleep(c.probeCtx, maxBackoff) != nil {
			return
		}
	}
}
