package load

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The refuters divide at least refuterConnectionCount connections to each replica. Without a bound, a backlog would exhaust
// the file descriptors.
const refuterConnectionCount = 2048

// refuter is a payee with a client of its own. On a shared one, a burst would wait for the locks of its http.Transport.
type refuter struct {
	payee  common.Address
	client *client.Client
	// connectionSlots has a semaphore for each replica.
	connectionSlots []chan struct{}
}

func (d *Driver) createRefuters(config client.Config) (err error) {
	d.refuters = make([]refuter, d.workload.RefuterCount)
	for number := range d.refuters {
		created := &d.refuters[number]
		// A call keeps its slot when it fails over, so the slots alone do not bound the connections to another replica.
		config.MaxConnectionsPerReplica = 1 + refuterConnectionCount/len(d.refuters)
		created.payee = DerivePayee("refuter", number)
		for range d.replicas {
			created.connectionSlots = append(created.connectionSlots, make(chan struct{}, config.MaxConnectionsPerReplica))
		}
		if created.client, err = client.New(config); err != nil {
			return err
		}
	}
	return nil
}

// sendRefutation has one refuter refute the claim at index, and returns its last attempt.
func (d *Driver) sendRefutation(ctx context.Context, refuterNumber, index int, proof *bcrv1.EventProof, scheduled time.Duration) history.Call {
	sender, replicaIndex := &d.refuters[refuterNumber], (index+refuterNumber)%len(d.replicas)
	sender.connectionSlots[replicaIndex] <- struct{}{}
	defer func() { <-sender.connectionSlots[replicaIndex] }()
	request := &bcrv1.RefuteRequest{ClaimId: d.plan.Claims[index].ID.Hex(), Payee: hexfield.FormatAddress(sender.payee), Proof: proof}
	_, result := sendWithRetries(ctx, d, replicaIndex, scheduled, sender.client.Refute, request, func(_ *bcrv1.RefuteResponse, attempt history.Call) {
		appendRecords(d, &d.history.RefutationWrites, history.Write{Call: attempt, Target: index, Payee: sender.payee})
	})
	return result
}
