package api

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	// maxClaimRequestBytes fits claim.MaxProvenMembersSize in base64, and the other fields.
	maxClaimRequestBytes = 16*mebibyte - 1
	// maxMessageBytes fits maxBatchWallets addresses and a filter of claim.MaxTerms clauses, in JSON.
	maxMessageBytes = mebibyte
	// maxProofRequestBytes fits an event proof, or two checkpoints of ledger.MaxAttestors, in JSON.
	maxProofRequestBytes = 64 * kibibyte
	// maxUnscheduledDecodeBytes is the size above which decoding a message is bulk work. The request of a
	// stream must not exceed it, because only a unary interceptor releases the worker.
	maxUnscheduledDecodeBytes = 16 * kibibyte
	// largeClaimBytes of proven members take about a millisecond to verify and compress.
	largeClaimBytes = 128 * kibibyte
	// maxResponseBytes bounds a page of claims and a batch of verdicts, whose elements vary widely in size.
	maxResponseBytes = 16 * mebibyte

	// impairmentDuration is how long a shed or late refutation keeps the replica from accepting refutations.
	// It exceeds the backoff after which a client retries.
	impairmentDuration = 500 * time.Millisecond
)

// class is a kind of request with its own memory budget and workers, so that it cannot starve another kind.
type class struct {
	name    string
	gate    *admission.Gate
	workers *admission.Scheduler
}

// run calls task on a worker, unless the client has gone by then.
func (c *class) run(ctx context.Context, task func() error) error {
	return c.workers.Run(admission.GetExchange(ctx).GetAddress(), func() error {
		if err := ctx.Err(); err != nil {
			return apierror.New(apierror.Overloaded, "the request ended while it was queued: %v", err)
		}
		return task()
	})
}

// Classes holds the admission state of a replica. It exists before the Server, because the replica reads
// IsAcceptingRefutations.
type Classes struct {
	claims, refutations, control, reads, bulkReads, streams *class
	// largeClaims has only workers. A claim of largeClaimBytes or more needs one in addition to a worker of
	// claims, so that small claims never wait behind large ones.
	largeClaims *class

	all       []*class
	isServing atomic.Bool
}

// NewClasses returns the request classes. Claims and transfers in progress use at most uploadMemoryBytes.
func NewClasses(uploadMemoryBytes int) *Classes {
	// Bulk work shares one scheduler that leaves a processor free for refutations and consensus.
	processorCount := runtime.GOMAXPROCS(0)
	bulkWorkers := admission.NewScheduler(max(1, processorCount-1))
	c := &Classes{largeClaims: &class{workers: admission.NewScheduler(max(1, processorCount/2))}}
	c.claims = c.addClass("claims", bulkWorkers,
		admission.Limits{CapacityBytes: uploadMemoryBytes, OverheadBytes: 128 * kibibyte, MaxRequestBytes: maxClaimRequestBytes})
	c.refutations = c.addClass("refutations", admission.NewScheduler(max(1, processorCount/2)),
		admission.Limits{CapacityBytes: 128 * mebibyte, OverheadBytes: 16 * kibibyte, MaxRequestBytes: maxProofRequestBytes})
	c.control = c.addClass("control", admission.NewScheduler(1),
		admission.Limits{CapacityBytes: 32 * mebibyte, OverheadBytes: 16 * kibibyte, MaxRequestBytes: maxProofRequestBytes})
	c.reads = c.addClass("reads", admission.NewScheduler(processorCount),
		admission.Limits{CapacityBytes: 128 * mebibyte, OverheadBytes: 16 * kibibyte, MaxRequestBytes: maxMessageBytes})
	c.bulkReads = c.addClass("bulk_reads", bulkWorkers,
		admission.Limits{CapacityBytes: 256 * mebibyte, OverheadBytes: 2 * mebibyte, MaxRequestBytes: maxMessageBytes})
	c.streams = c.addClass("streams", bulkWorkers,
		admission.Limits{CapacityBytes: 256 * mebibyte, OverheadBytes: 128 * kibibyte, MaxRequestBytes: kibibyte})
	return c
}

func (c *Classes) addClass(name string, workers *admission.Scheduler, limits admission.Limits) *class {
	added := &class{name: name, gate: admission.NewGate(limits), workers: workers}
	c.all = append(c.all, added)
	return added
}

// runVerification runs a task that processes byteCount bytes of a claim.
func (c *Classes) runVerification(ctx context.Context, byteCount int, task func() error) error {
	if byteCount < largeClaimBytes {
		return c.claims.run(ctx, task)
	}
	return c.largeClaims.run(ctx, func() error { return c.claims.run(ctx, task) })
}

func (c *Classes) getClass(procedure string) *class {
	switch procedure {
	case bcrv1connect.RegistryServiceSubmitClaimProcedure,
		bcrv1connect.RegistryServiceSubmitTransferProcedure:
		return c.claims
	case bcrv1connect.RegistryServiceRefuteProcedure:
		return c.refutations
	case bcrv1connect.RegistryServiceGetRegistryProcedure,
		bcrv1connect.RegistryServiceGetCheckpointProcedure,
		bcrv1connect.RegistryServiceGetBalanceProcedure,
		bcrv1connect.RegistryServiceGetSupplyProcedure,
		bcrv1connect.RegistryServiceGetClaimProcedure,
		bcrv1connect.RegistryServiceListSeriesProcedure,
		bcrv1connect.RegistryServiceGetVerdictProcedure,
		bcrv1connect.RegistryServiceGetGapsProcedure:
		return c.reads
	case bcrv1connect.RegistryServiceListClaimsProcedure,
		bcrv1connect.RegistryServiceListMembersProcedure,
		bcrv1connect.RegistryServiceGetBodyProcedure,
		bcrv1connect.RegistryServiceGetAbsenceProofProcedure,
		bcrv1connect.RegistryServiceBatchGetVerdictsProcedure:
		return c.bulkReads
	case bcrv1connect.RegistryServiceStreamDecisionsProcedure,
		bcrv1connect.RegistryServiceStreamSweepProcedure,
		bcrv1connect.AdminServiceStreamBackupProcedure:
		return c.streams
	default:
		return c.control
	}
}

// IsAcceptingRefutations is this replica's input to the challenge clock: the listener is serving, and no
// refutation from a connection within its fair share was recently shed or late. A connection that floods the
// replica delays only itself, so it does not stop the clock.
func (c *Classes) IsAcceptingRefutations() bool {
	return c.isServing.Load() &&
		time.Since(c.refutations.gate.GetLastShedTime()) > impairmentDuration &&
		time.Since(c.refutations.workers.GetLastLateTime()) > impairmentDuration
}
