package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// deadlineOffsetStep is how much later refutations at the deadline are sent after one wins, and how much earlier
// after one loses. They thus converge on the closing tick, and land on both sides of it.
const deadlineOffsetStep = 500 * time.Microsecond

// DerivePayee returns an address, without a key, for the numbered refuter or watcher of a role.
func DerivePayee(role string, number int) common.Address {
	return common.BytesToAddress(crypto.Keccak256(fmt.Appendf(nil, "%s %d", role, number)))
}

// submitClaims sends the claim at index, together with the next one if the two compete for one bond.
func (d *Driver) submitClaims(ctx context.Context, index int, scheduled time.Duration) {
	switch {
	case d.plan.IsSentWithPrevious(index):
	case d.plan.IsSentWithPrevious(index + 1):
		RunConcurrently(2, func(offset int) { d.submitClaim(ctx, index+offset, scheduled) })
	default:
		d.submitClaim(ctx, index, scheduled)
	}
}

func (d *Driver) submitClaim(ctx context.Context, index int, scheduled time.Duration) {
	if interval := d.workload.FalseBurstInterval.Duration; interval > 0 && d.plan.Claims[index].Truth.HasOmission() {
		scheduled = scheduled.Truncate(interval) + interval
		_ = wait.Sleep(ctx, scheduled-d.getElapsed()) // The calls below fail if ctx has ended.
	}
	if d.plan.IsLeftToSource(index) {
		d.claimThroughSource(ctx, index, scheduled)
		return
	}
	request := d.plan.BuildClaimRequest(index)
	if d.workload.ProveAtSource {
		d.prepareAtSource(ctx, index, scheduled, request.GetClaim())
	}
	copyCount := 1
	if d.plan.IsDuplicated(index) {
		copyCount = 2
	}
	RunConcurrently(copyCount, func(copyIndex int) {
		_, result := sendWithRetries(ctx, d, d.routeClaim(index+copyIndex), scheduled, d.client.SubmitClaim, request, func(_ *bcrv1.SubmitClaimResponse, attempt history.Call) {
			d.recordSeal(index, request, attempt)
		})
		if !result.IsSuccess() || copyIndex > 0 {
			return
		}
		d.lastSealedIndex.Store(int64(index))
		if d.workload.RefuterCount > 0 && d.plan.Claims[index].Truth.HasOmission() {
			d.refuteClaim(ctx, index)
		}
	})
}

func (d *Driver) recordSeal(index int, request *bcrv1.SubmitClaimRequest, attempt history.Call) {
	appendRecords(d, &d.history.SealWrites, history.Write{Call: attempt, Target: index, RequestBytes: uint32(proto.Size(request))})
}

func (d *Driver) submitTransfer(ctx context.Context, index int, scheduled time.Duration) {
	request := d.plan.BuildTransferRequest(index)
	sendWithRetries(ctx, d, d.routeRequest(index), scheduled, d.client.SubmitTransfer, request, func(_ *bcrv1.SubmitTransferResponse, attempt history.Call) {
		appendRecords(d, &d.history.TransferWrites, history.Write{Call: attempt, Target: index})
	})
}

// refuteClaim sends the omission of a sealed false claim for every refuter at once, through different replicas.
func (d *Driver) refuteClaim(ctx context.Context, index int) {
	proof, remainingWindow, err := d.proveOmission(ctx, index)
	if err != nil {
		if !apierror.IsRetryable(err) { // During a source outage the claim is left to the watchers.
			d.RecordFailure(fmt.Sprintf("prove the omission of claim %v", d.plan.Claims[index].ID), err)
		}
		return
	}
	if d.workload.RefuteAtDeadline && wait.Sleep(ctx, remainingWindow+time.Duration(d.deadlineOffset.Load())) != nil {
		return
	}
	scheduled := d.getElapsed()
	d.deadlineOffset.Add(-int64(deadlineOffsetStep))
	RunConcurrently(d.workload.RefuterCount, func(refuterNumber int) {
		if result := d.sendRefutation(ctx, refuterNumber, index, proof, scheduled); result.IsSuccess() {
			d.deadlineOffset.Add(2 * int64(deadlineOffsetStep))
		}
	})
}

// proveOmission has the source prove the event that the oracle omitted from the claim at index.
func (d *Driver) proveOmission(ctx context.Context, index int) (proof *bcrv1.EventProof, remainingWindow time.Duration, err error) {
	sealed, err := d.Registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: d.plan.Claims[index].ID.Hex(), IncludePositions: true})
	if err != nil {
		return nil, 0, err
	}
	deadline := time.Now().Add(time.Duration(sealed.GetClaim().GetRemainingWindowMs()) * time.Millisecond)
	proof, err = d.findOmission(ctx, &bcrv1.FindOmissionsRequest{
		Scope:            sealed.GetClaim().GetClaim().GetScope(),
		CheckpointHeight: sealed.GetClaim().GetCheckpoint().GetHeight(),
		Positions:        sealed.GetPositions(),
	})
	return proof, time.Until(deadline), err
}

func (d *Driver) findOmission(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.EventProof, error) {
	omissions, err := d.source.FindOmissions(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(omissions.GetProofs()) == 0 {
		return nil, errors.New("the source finds no omission")
	}
	return omissions.GetProofs()[0], nil
}

// submitInvalidRefutation sends an invented event against the latest claim, once.
func (d *Driver) submitInvalidRefutation(ctx context.Context, sequenceNumber int, scheduled time.Duration) {
	index := int(d.lastSealedIndex.Load())
	planned := &d.plan.Claims[index]
	request := &bcrv1.RefuteRequest{ClaimId: planned.ID.Hex(), Payee: hexfield.FormatAddress(planned.Account), Proof: d.plan.BuildInvalidProof(index)}
	_, attempt := sendOnce(ctx, d.chooseReplica(sequenceNumber), scheduled, d.client.Refute, request)
	appendRecords(d, &d.history.InvalidRefutationWrites, history.Write{Call: attempt, Target: index})
}
