package faults

import (
	"context"
	"fmt"
	"os"

	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const addedReplicaCount = 2

// changeMembership adds two replicas, makes one of them the leader, and removes both after the step's duration.
// The original replicas remain, because the source and the watchers know only their URLs.
func (f *fault) changeMembership(ctx context.Context) error {
	token, err := provision.ReadOperatorToken(f.cluster.Layout.OperatorTokenPath())
	if err != nil {
		return err
	}
	registry, err := f.createClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	admin := registry.NewAdmin(token)

	var addedIDs []uint64
	for range addedReplicaCount {
		added, err := f.cluster.AddReplica()
		if err != nil {
			return err
		}
		if _, err := admin.AddReplica(ctx, &bcrv1.AddReplicaRequest{Replica: added.ToProto()}); err != nil {
			return fmt.Errorf("add replica %d: %w", added.ID, err)
		}
		addedIDs = append(addedIDs, added.ID)
	}
	if _, err := admin.TransferLeader(ctx, &bcrv1.TransferLeaderRequest{ReplicaId: addedIDs[0]}); err != nil {
		return fmt.Errorf("hand over leadership to replica %d: %w", addedIDs[0], err)
	}
	f.record.ReplicaIDs = addedIDs
	f.holdFault(ctx)
	for _, id := range addedIDs {
		if _, err := admin.RemoveReplica(ctx, &bcrv1.RemoveReplicaRequest{ReplicaId: id}); err != nil {
			return fmt.Errorf("remove replica %d: %w", id, err)
		}
		dataDirectory := provision.GetDataDirectory(f.cluster.Layout.ReplicaDirectory(id))
		f.cluster.RemoveReplica(id)
		if err := os.RemoveAll(dataDirectory); err != nil {
			return err
		}
	}
	return nil
}
