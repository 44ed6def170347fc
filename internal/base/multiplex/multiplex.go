// Package multiplex holds the limits of RegistryService.Multiplex and the batches of SourceService, on which clients and servers
// must agree.
package multiplex

const (
	// MaxRequestBytes bounds the body of a MultiplexRequest.
	MaxRequestBytes = 64 << 10
	// MaxCallCount bounds the number of its calls.
	MaxCallCount = 256
	// MaxCallBytes bounds the request of one call, which is decoded without a worker.
	MaxCallBytes = 16 << 10
	// MaxPreparedClaims bounds the requests of BatchPrepareClaims.
	MaxPreparedClaims = 32
	// MaxProvedEvents bounds the requests of BatchProveEvents.
	MaxProvedEvents = 64
)
