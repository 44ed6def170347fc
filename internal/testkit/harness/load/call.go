package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/upload"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/unary"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	attemptTimeout = 3 * time.Second
	// recoveryTimeout is how long the harness retries a request whose answer it needs: a write with an unknown
	// outcome, or a read after the last fault.
	recoveryTimeout        = 2 * time.Minute
	minBackoff, maxBackoff = 5 * time.Millisecond, 320 * time.Millisecond
	// avoidanceTime is how long new requests avoid a replica that was unavailable. It is short, so that a
	// partitioned replica keeps getting requests that it could answer wrongly.
	avoidanceTime = 100 * time.Millisecond
)

// replica sends each request once, to one replica.
type replica struct {
	calls   *unary.Client
	streams bcrv1connect.RegistryServiceClient
	index   int
	url     string
	// avoidedUntil is a time.Duration since the start of the run.
	avoidedUntil atomic.Int64
}

// sendRequest calls the method that request is named after.
func (r *replica) sendRequest(ctx context.Context, request, answer proto.Message) error {
	method := strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
	return r.calls.Call(ctx, "/"+bcrv1connect.RegistryServiceName+"/"+method, attemptTimeout, request, answer)
}

// response is a pointer to any response of the registry.
type response[Message any] interface {
	*Message
	proto.Message
	GetCommitIndex() uint64
}

// attemptFunc makes and records one attempt.
type attemptFunc func(*replica) history.Call

// call sends request to target, and describes the attempt. The response is nil after an error.
func call[Message any, Response response[Message]](
	ctx context.Context, driver *Driver, target *replica, scheduled time.Duration, request proto.Message,
) (Response, history.Call) {
	answer := Response(new(Message))
	attempt := history.Call{Scheduled: scheduled, ReplicaIndex: uint8(target.index)}
	attempt.Start = driver.getElapsed()
	err := target.sendRequest(upload.WithRetryTime(ctx, scheduled+driver.workload.RetryTimeout.Duration-attempt.Start), request, answer)
	attempt.End = driver.getElapsed()
	if err == nil {
		attempt.CommitIndex = answer.GetCommitIndex()
		return answer, attempt
	}
	attempt.Reason, attempt.CommitIndex = classifyError(err)
	if attempt.IsRetryable() && attempt.Reason != apierror.Overloaded {
		target.avoidedUntil.Store(int64(attempt.End + avoidanceTime))
	}
	if _, isLogged := driver.loggedReasons.LoadOrStore(attempt.Reason, true); !isLogged && !errors.Is(err, context.Canceled) {
		driver.logger.Info("first error with this reason", "reason", attempt.Reason, "elapsed", attempt.End, "replica", target.url, "error", err)
	}
	return nil, attempt
}

func classifyError(err error) (reason apierror.Reason, commitIndex uint64) {
	if answer := connecterror.Decode(err); answer != nil {
		return answer.Reason, answer.CommitIndex
	}
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "dial" {
		return apierror.Unavailable, 0
	}
	return apierror.OutcomeUnknown, 0
}

// chooseReplica returns the replica at preferredIndex, modulo their count, or a random one if that one is avoided.
func (d *Driver) chooseReplica(preferredIndex int) *replica {
	target, now := d.replicas[preferredIndex%len(d.replicas)], d.getElapsed()
	for range d.replicas {
		if time.Duration(target.avoidedUntil.Load()) <= now {
			break
		}
		target = d.replicas[rand.IntN(len(d.replicas))]
	}
	return target
}

// sendWithRetries repeats attempt on successive replicas until the request is evaluated. It stops at the workload's
// retry timeout, or later if an attempt left the outcome unknown.
func (d *Driver) sendWithRetries(ctx context.Context, replicaIndex int, scheduled time.Duration, attempt attemptFunc) history.Call {
	deadline := scheduled + d.workload.RetryTimeout.Duration
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		result := attempt(d.chooseReplica(replicaIndex))
		if result.IsUnknown() {
			deadline = max(deadline, scheduled+recoveryTimeout)
		}
		if !result.IsRetryable() || result.End >= deadline || wait.SleepWithJitter(ctx, backoff) != nil {
			return result
		}
		replicaIndex++
	}
}
