package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// selfRefutersPerReplica bounds the self-refuted claims in flight.
const selfRefutersPerReplica = 256

// sendEvidenceFlood seals the plan's wide false claims, and then its self-refuted ones. The history has only their failures.
func (d *Driver) sendEvidenceFlood(ctx context.Context) {
	flood, rate := &d.plan.EvidenceFlood, d.workload.Hostile.SelfRefutationRate
	if flood.Account.Key == nil {
		return
	}
	account := client.NewAccount(d.Registry, flood.Account.Key)
	RunConcurrently(len(flood.WideClaims), func(index int) {
		_, err := account.SubmitClaim(client.WithFirstReplica(ctx, index%len(d.replicas)), flood.WideClaims[index], nil)
		d.RecordFailure("seal a wide false claim", err)
	})
	var proofs sync.Map
	replicaCount := len(d.replicas)
	RunConcurrently(replicaCount, func(replicaIndex int) {
		schedule := Schedule{
			Start: d.history.Setup.StartTime, Rate: rate / float64(replicaCount), MaxInFlight: selfRefutersPerReplica,
			RequestCount: (d.workload.CountRequests(rate) + replicaIndex) / replicaCount,
		}
		schedule.Run(ctx, func(int, time.Duration) {
			d.RecordFailure("seal and refute a claim", d.sealAndRefuteClaim(client.WithFirstReplica(ctx, replicaIndex), account, &proofs))
		})
	})
}

// sealAndRefuteClaim caches the *bcrv1.EventProof for each checkpoint height in proofs.
func (d *Driver) sealAndRefuteClaim(ctx context.Context, account *client.Account, proofs *sync.Map) error {
	statement := d.plan.EvidenceFlood.SelfRefutedClaim
	seal, err := account.SubmitClaim(ctx, statement, nil)
	if err != nil {
		return err
	}
	consistency := &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: seal.GetCommitIndex()}}
	sealed, err := d.Registry.GetClaim(ctx, &bcrv1.GetClaimRequest{Consistency: consistency, Sequence: seal.GetSequence()})
	if err != nil {
		return err
	}
	checkpointHeight := sealed.GetClaim().GetCheckpoint().GetHeight()
	proof, isCached := proofs.Load(checkpointHeight)
	if !isCached {
		err := retryUntilSuccess(ctx, func() (err error) {
			proof, err = d.findOmission(ctx, &bcrv1.FindOmissionsRequest{Scope: statement.Scope.ToEncodedProto(), CheckpointHeight: checkpointHeight})
			return err
		})
		if err != nil {
			return err
		}
		proofs.Store(checkpointHeight, proof)
	}
	payee := hexfield.FormatAddress(DerivePayee("claimant", 0))
	_, err = d.Registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: seal.GetClaimId(), Payee: payee, Proof: proof.(*bcrv1.EventProof)})
	if apierror.ReasonOf(err) == apierror.ClaimSettled { // checkEvidenceFlood detects a final claim.
		return nil
	}
	return err
}

// checkEvidenceFlood requires every claim of sendEvidenceFlood to have lost its bond.
func (d *Driver) checkEvidenceFlood(ctx context.Context) error {
	account := d.plan.EvidenceFlood.Account
	if account.Key == nil {
		return nil
	}
	balance, err := d.Registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: hexfield.FormatAddress(account.Address)})
	if balance.GetAvailable()+balance.GetEscrowed() > 0 {
		return fmt.Errorf("its account has %d available and %d escrowed, expected 0", balance.GetAvailable(), balance.GetEscrowed())
	}
	return err
}
