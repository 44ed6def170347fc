// Package admission bounds the connections, memory and CPU that clients use, on every daemon.
//
// A principal is a host or an authenticated designated account. Two mechanisms divide everything between principals: a pool
// refuses what does not fit, and a scheduler queues CPU-bound tasks. A Gate applies both to each class of request in
// the table below, and a listener to connections. See journal/one-admission-layer.md.
package admission

import (
	"github.com/wuyan-lending/bcr/internal/base/diag"
	"runtime"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	api "github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	// MaxRequestBytes fits claim.MaxProvenMembersSize in base64, and the other fields of a claim.
	MaxRequestBytes = 16*mib - 1
	// MaxMessageBytes fits a batch of wallets and a filter of claim.MaxTerms clauses, in JSON.
	MaxMessageBytes = mib
	// MetricsPath is the procedure of a scrape.
	MetricsPath = "/metrics"
	// IntrospectionProcedure stands for the methods of gRPC reflection.
	IntrospectionProcedure = "/grpc"
	// HealthProcedure stands for the methods of gRPC health.
	HealthProcedure = "/health"
	// ProbeProcedure stands for the routes that only wait, such as readiness probes and profiles.
	ProbeProcedure = "/probe"
	// ReceiveBufferBytes is how much of a body that no handler reads an HTTP/2 connection buffers.
	ReceiveBufferBytes = 4*mib - 1

	// pageProcedure stands for every route that has no other class.
	pageProcedure = "/page"
	// A message of up to trivialBytes is decoded or encoded without a worker.
	trivialBytes = kib

	// maxConnections counts connections and HTTP/2 streams together. Streams may exceed it: see acquireStream.
	maxConnections = 1 << 14
	// maxCacheEntries bounds the verified credentials, and the buckets of a Quota. An evicted bucket starts full again.
	maxCacheEntries = 1 << 14
	// handshakesPerProcessor each second take about a seventh of it.
	handshakesPerProcessor = 200
	// feedBytesPerProcessor each second, in anonymous feeds, take about as much.
	feedBytesPerProcessor = 128 * mib
	feedBytesPerCPUSecond = 7 * feedBytesPerProcessor
	// A client must send or receive progressBytes within stallTimeout, or within contendedStallTimeout if another request
	// needs its capacity. The latter must outlast TCP retransmissions, or a congested link completes no upload.
	progressBytes, stallTimeout, contendedStallTimeout = 16 * kib, 5 * time.Second, time.Second
	// contendedWriteTimeout replaces contendedStallTimeout for a response. A reader's kernel opens its receive window in steps of
	// 128 KiB by default, so a client that reads at the minimum of 128 KiB/s shows no progress for a second at a time.
	contendedWriteTimeout = 2 * contendedStallTimeout
	// timeSlice is how long a long task keeps its worker from the tasks that wait.
	timeSlice = 2 * time.Millisecond
	// maxConcurrentClaims carries 4,000 claims a second through a commit of 250 ms, and queues about as long on a saturated
	// replica of 8 cores.
	maxConcurrentClaims = 1024
	// busyBulkReadDivisor keeps bulk reads from overloading a replica at 70% of its capacity.
	busyBulkReadDivisor = 4
	// verificationQueueTimeout is below the 3 s after which a client gives up an attempt, and takes a gateway for failed.
	verificationQueueTimeout = 1500 * time.Millisecond
	// queueTimeout is below the 1 s after which common clients send a body without "100 Continue".
	queueTimeout = 750 * time.Millisecond
)

// limits is one class of request. Classes share only workers, so none can starve another.
type limits struct {
	name string
	// A request is charged overheadBytes, its body and any large response, against capacityBytes.
	capacityBytes, overheadBytes, maxRequestBytes int
	// maxHeaderBytes, unless 0, bounds the memory of a request's URL and headers.
	maxHeaderBytes int
	// maxConcurrency, unless 0, is the number of slots for requests between their body and their response.
	maxConcurrency int
	workers        workerGroup
	// hasLargeResponses makes a unary response take a worker for its encoding, and one over largeBytes take memory. With
	// queuesDownloads the latter also waits for its principal's link. Each can be refused, so no write may have them.
	hasLargeResponses, queuesDownloads bool
	// chargesOnArrival charges no memory for the part of a body that its client has only announced.
	chargesOnArrival bool
	// revokesQueued lets a request displace one that waits for a worker, if that one's principal holds more, and over its guaranteed
	// share. A handler must then wait for one worker at a time, and before its first effect.
	revokesQueued bool
	// isBidirectional passes the body of a stream to its handler as it arrives.
	isBidirectional bool
	// ignoresBody discards a body of any size. startsOnWorker runs the handler on a worker until its first output.
	ignoresBody, startsOnWorker bool
	// isMultiplexed marks a stream of the results of calls that StartCall admits. It ends by itself, like a unary request.
	isMultiplexed bool
	procedures    []string
}

// A procedure that no class lists belongs to one of these.
var (
	defaultUnary  = &limits{name: "control", capacityBytes: 32 * mib, overheadBytes: 16 * kib, maxRequestBytes: 64 * kib, workers: controlWorkers}
	defaultStream = &limits{name: "streams", capacityBytes: 256 * mib, overheadBytes: 128 * kib, maxRequestBytes: kib}
)

var gatewayBatches = &limits{name: "gateway_batches", capacityBytes: 512 * mib, overheadBytes: 64 * kib}

var claims = &limits{
	name: "claims", capacityBytes: 256 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxRequestBytes, maxConcurrency: maxConcurrentClaims,
	procedures: []string{api.RegistryServiceSubmitClaimProcedure, api.RegistryServiceSubmitTransferProcedure},
}

var table = []*limits{claims, {
	// One host can have 30 claims refuted from 280 connections at once.
	name: "refutations", capacityBytes: 256 * mib, overheadBytes: 16 * kib, maxRequestBytes: 64 * kib, workers: refutationWorkers, chargesOnArrival: true,
	revokesQueued: true, maxHeaderBytes: maxRefutationHeaderBytes, procedures: []string{api.RegistryServiceRefuteProcedure},
}, {
	name: "reads", capacityBytes: 128 * mib, overheadBytes: 16 * kib, maxRequestBytes: MaxMessageBytes, workers: readWorkers, hasLargeResponses: true,
	procedures: []string{
		api.RegistryServiceGetRegistryProcedure, api.RegistryServiceGetCheckpointProcedure, api.RegistryServiceGetBalanceProcedure,
		api.RegistryServiceGetBlockTimesProcedure, api.RegistryServiceGetSupplyProcedure, api.RegistryServiceGetClaimProcedure, api.RegistryServiceGetVerdictProcedure,
		api.RegistryServiceGetGapsProcedure, api.RegistryServiceListSeriesProcedure, api.CertificateServiceCertifyVerdictProcedure,
		api.RegistryServicePlanClaimsProcedure, api.RegistryServiceListRequiredMembersProcedure,
	},
}, {
	name: "multiplexed", capacityBytes: 128 * mib, overheadBytes: multiplex.MaxRequestBytes, maxRequestBytes: multiplex.MaxRequestBytes, isMultiplexed: true,
	procedures: []string{api.RegistryServiceMultiplexProcedure},
}, {
	name: "bulk_reads", capacityBytes: 256 * mib, overheadBytes: 2 * mib, maxRequestBytes: MaxMessageBytes, hasLargeResponses: true, queuesDownloads: true,
	workers: bulkReadWorkers, procedures: []string{
		api.RegistryServiceListVerdictClaimsProcedure, api.RegistryServiceGetHistoryProcedure,
		api.RegistryServiceGetSummariesProcedure, api.CertificateServiceCertifySummaryProcedure,
		api.RegistryServiceListClaimsProcedure, api.RegistryServiceListMembersProcedure, api.RegistryServiceStreamMembersProcedure,
		api.RegistryServiceGetBodyProcedure,
		api.RegistryServiceGetAbsenceProofProcedure, api.RegistryServiceBatchGetVerdictsProcedure,
		api.CertificateServiceCertifyBookProcedure, api.CertificateServiceMergeBooksProcedure,
	},
}, {
	// A combined call waits for reads of this replica too, so it must not share their class.
	name: "combined_reads", capacityBytes: 256 * mib, overheadBytes: 64 * kib, maxRequestBytes: MaxMessageBytes, workers: readWorkers, hasLargeResponses: true,
	procedures: []string{api.CombinedServiceGetCombinedVerdictProcedure, api.CombinedServiceBatchGetCombinedVerdictsProcedure, api.CombinedServiceGetCombinedSummariesProcedure},
}, {
	name: "combined_monitors", capacityBytes: 768 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes,
	procedures: []string{api.CombinedServiceStreamCombinedVerdictsProcedure},
}, {
	// One host can follow 2M wallets on one replica.
	name: "monitors", capacityBytes: 768 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes,
	procedures: []string{api.RegistryServiceStreamVerdictsProcedure},
}, {
	name: "bulk", capacityBytes: 208 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes, maxConcurrency: 128, hasLargeResponses: true,
	procedures: []string{api.SourceServicePrepareClaimProcedure, api.SourceServiceGetHeadersProcedure, api.SourceServiceGetBlocksProcedure},
}, {
	// Small claims must not wait for the slots of large ones.
	name: "small_claims", capacityBytes: 208 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes, maxConcurrency: 128, hasLargeResponses: true,
	procedures: []string{api.SourceServiceBatchPrepareClaimsProcedure},
}, {
	name: "omission", capacityBytes: 208 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes, workers: refutationWorkers, hasLargeResponses: true,
	procedures: []string{api.SourceServiceProveEventsProcedure, api.SourceServiceBatchProveEventsProcedure, api.SourceServiceFindOmissionsProcedure},
}, {
	// A source passes each confirmation request to every attestor, whose class holds those of many sources.
	name: "confirmations", capacityBytes: 32 * mib, overheadBytes: 128 * kib, maxRequestBytes: kib,
	procedures: []string{api.SourceServiceConfirmHeadProcedure},
}, {
	name: "attestor_confirmations", capacityBytes: 128 * mib, overheadBytes: 16 * kib, maxRequestBytes: kib,
	procedures: []string{api.AttestorServiceConfirmHeadProcedure},
}, {
	// The calls between the shards of a source. Each class waits for no other shard, so a caller may hold a slot of its own.
	name: "shard_bulk", capacityBytes: 512 * mib, overheadBytes: 32 * kib, maxRequestBytes: MaxMessageBytes, hasLargeResponses: true,
	procedures: []string{
		api.ShardServiceProveMembersProcedure, api.ShardServiceBatchProveMembersProcedure, api.ShardServiceBatchListHeightsProcedure,
		api.ShardServiceReadBlocksProcedure,
	},
}, {
	name: "shard_evidence", capacityBytes: 208 * mib, overheadBytes: 32 * kib, maxRequestBytes: kib, workers: refutationWorkers, hasLargeResponses: true,
	procedures: []string{api.ShardServiceReadBlockProcedure, api.ShardServiceReadHeadersProcedure},
}, {
	name: "shard_builds", capacityBytes: 1024 * mib, overheadBytes: 512 * kib, maxRequestBytes: kib, hasLargeResponses: true,
	procedures: []string{api.ShardServiceGetStripeProcedure, api.ShardServiceGetRunsProcedure},
}, {
	name: "counts", capacityBytes: 208 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes, workers: readWorkers,
	procedures: []string{api.IndexServiceCountEventsProcedure},
}, {
	name: "listings", capacityBytes: 208 * mib, overheadBytes: 128 * kib, maxRequestBytes: MaxMessageBytes, maxConcurrency: 64, hasLargeResponses: true,
	procedures: []string{api.IndexServiceListHeightsProcedure},
}, {
	name: "downloads", capacityBytes: 128 * mib, overheadBytes: 4 * mib, maxRequestBytes: kib,
	procedures: []string{api.IndexServiceDownloadSegmentProcedure},
}, {
	name: "scrapes", capacityBytes: 50 * mib, overheadBytes: mib, workers: controlWorkers, // The overhead is mostly a gzip compressor.
	procedures: []string{MetricsPath},
}, {
	name: "introspection", capacityBytes: 128 * mib, overheadBytes: ReceiveBufferBytes, maxRequestBytes: 64 * kib, isBidirectional: true,
	procedures: []string{IntrospectionProcedure},
}, {
	name: "health_checks", capacityBytes: 32 * mib, overheadBytes: 64 * kib, maxRequestBytes: 64 * kib,
	procedures: []string{HealthProcedure},
}, {
	name: "probes", capacityBytes: 32 * mib, overheadBytes: 32 * kib, ignoresBody: true,
	procedures: []string{ProbeProcedure},
}, {
	name: "pages", capacityBytes: 64 * mib, overheadBytes: 128 * kib, workers: controlWorkers, ignoresBody: true, startsOnWorker: true,
	procedures: []string{pageProcedure},
}}

type workerGroup int

const (
	bulkWorkers workerGroup = iota
	// bulkReadWorkers are those of bulkWorkers that bulk reads may use: 1/busyBulkReadDivisor while Config.IsBusy, and otherwise all.
	bulkReadWorkers
	refutationWorkers
	readWorkers
	controlWorkers
	// A large task needs one of largeTaskWorkers besides a worker of its class, so small tasks never wait behind large ones.
	largeTaskWorkers
	// largeVerificationWorkers replace them for claims. Small claims get a bulk worker between two slices. See journal/large-claim-starvation.md.
	largeVerificationWorkers
	// decodeWorkers verify credentials, and decode requests over progressBytes.
	decodeWorkers
	// smallMessageWorkers decode smaller requests, parse scopes, and encode responses of up to largeBytes.
	smallMessageWorkers
	workerGroupCount
)

func newWorkers() [workerGroupCount]*scheduler {
	processorCount := runtime.GOMAXPROCS(0)
	workers := [...]*scheduler{
		bulkReadWorkers:          newScheduler(processorCount - 1),
		bulkWorkers:              newScheduler(processorCount - 1), // One processor stays free for refutations and consensus.
		refutationWorkers:        newScheduler(processorCount / 2),
		readWorkers:              newScheduler(processorCount),
		controlWorkers:           newScheduler(1),
		largeTaskWorkers:         newScheduler(processorCount / 2),
		largeVerificationWorkers: newScheduler(processorCount - 1),
		decodeWorkers:            newScheduler(min(processorCount/2, 2)),
		smallMessageWorkers:      newScheduler(processorCount),
	}
	if diag.Has("R") {
		workers[readWorkers] = newScheduler(16 * processorCount)
	}
	workers[bulkReadWorkers].parent = workers[bulkWorkers]
	workers[bulkWorkers].isBulk, workers[bulkReadWorkers].isBulk = true, true
	return workers
}
