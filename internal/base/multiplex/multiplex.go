// Package multiplex holds the limits of RegistryService.Multiplex and of the batches of a source, on which clients and servers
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
	// MaxShardQueries bounds the requests in a batch of ShardService.
	MaxShardQueries = 64
	// MaxPartMembers bounds the members of one request of BatchProveMembers.
	MaxPartMembers = 1 << 10
	// MaxBatchMembers bounds those of all its requests.
	MaxBatchMembers = 1 << 13
)
