package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wuyan-lending/bcr/client"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// compareStateHashes pins the state of every replica at one commit index, and compares their hashes of it.
func (a *auditor) compareStateHashes(ctx context.Context) error {
	pin, err := a.registry.NewAdmin(a.config.OperatorToken).PinState(ctx, &bcrv1.PinStateRequest{})
	if err != nil {
		return fmt.Errorf("pin state: %w", err)
	}
	a.report.CommitIndex = pin.GetCommitIndex()
	status, err := a.registry.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	if err != nil {
		return fmt.Errorf("list replicas: %w", err)
	}
	replicas := slices.Concat(status.GetVoters(), status.GetLearners())
	a.config.ReportProgress.Report("state_hashes", 0, uint64(len(replicas)))
	var requests sync.WaitGroup
	for _, replica := range replicas {
		result := &cliv1.ReplicaStateHash{ReplicaId: replica.GetId()}
		a.report.StateHashes = append(a.report.StateHashes, result)
		requests.Go(func() {
			var err error
			if result.StateHash, err = a.fetchStateHash(ctx, replica, pin.GetCommitIndex()); err != nil {
				a.addViolation(pin.GetCommitIndex(), fmt.Errorf("replica %d gave no state hash: %w", replica.GetId(), err))
			}
		})
	}
	requests.Wait()
	var reference *cliv1.ReplicaStateHash
	for _, result := range a.report.GetStateHashes() {
		if result.GetStateHash() == "" {
			continue
		}
		if reference = cmp.Or(reference, result); result.GetStateHash() != reference.GetStateHash() {
			a.addViolation(pin.GetCommitIndex(), fmt.Errorf("replicas %d and %d have different states", reference.GetReplicaId(), result.GetReplicaId()))
		}
	}
	return nil
}

func (a *auditor) fetchStateHash(ctx context.Context, member *bcrv1.Replica, commitIndex uint64) (string, error) {
	config := a.config.Client
	config.ReplicaURLs = []string{member.GetClientUrl()}
	replica, err := client.New(config)
	if err != nil {
		return "", err
	}
	defer replica.Close()
	status, err := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{})
	if err != nil {
		return "", err
	}
	if status.GetReplicaId() != member.GetId() {
		return "", fmt.Errorf("replica %d answers at its client URL %s", status.GetReplicaId(), member.GetClientUrl())
	}
	response, err := replica.NewAdmin(a.config.OperatorToken).GetStateHash(ctx, &bcrv1.GetStateHashRequest{CommitIndex: commitIndex})
	return response.GetStateHash(), err
}
