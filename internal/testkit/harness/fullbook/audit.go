package fullbook

import (
	"bytes"
	"context"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// auditReplicas reads the supply, and the record, balance and body of evenly spaced claims, from each of replicas.
func (r *run) auditReplicas(ctx context.Context, replicas []*client.Client) checker.Result {
	sampleCount := min(r.workload.AuditClaimCount, len(r.book.Claims))
	result := checkTasks(ctx, "audit", readersPerReplica*len(replicas), sampleCount, func(sampleIndex int, result *checker.Result) error {
		return r.auditClaim(ctx, replicas, sampleIndex*len(r.book.Claims)/sampleCount, result)
	})
	burnedAmount := r.sumBurnedAmounts()
	for _, replica := range replicas {
		supply, err := replica.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
		isConserved := err == nil && supply.GetAvailable()+supply.GetEscrowed()+supply.GetBurned() == supply.GetTotal()
		result.CheckCondition(isConserved && supply.GetBurned() == burnedAmount, "the supply is {%v}, expected %d burned: %v", supply, burnedAmount, err)
	}
	return result
}

func (r *run) sumBurnedAmounts() (sum uint64) {
	for index := range r.book.Claims {
		if r.book.Claims[index].IsFalse {
			sum += getBond(index) - getBond(index)/2
		}
	}
	return sum
}

func (r *run) auditClaim(ctx context.Context, replicas []*client.Client, index int, result *checker.Result) error {
	planned, sequence, expectedBalance := &r.book.Claims[index], r.getRecord(index).Sequence, uint64(accountBalance)
	if sequence == 0 {
		return nil // checkCalls reports it.
	}
	if planned.IsFalse {
		expectedBalance -= getBond(index)
	}
	var block ledger.Block
	var bodies [][]byte
	for _, replica := range replicas {
		response, err := replica.GetClaim(ctx, &bcrv1.GetClaimRequest{Sequence: sequence})
		if err != nil {
			return err
		}
		r.checkSeal(result, index, response.GetClaim())
		r.checkSettlement(result, index, response.GetClaim().GetSettlement(), &block)
		balance, err := replica.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: hexfield.FormatAddress(r.book.Accounts[index])})
		if err != nil {
			return err
		}
		result.CheckCondition(balance.GetAvailable() == expectedBalance && balance.GetEscrowed() == 0, "the account of claim %d has {%v}, expected %d", index, balance, expectedBalance)
		body, err := replica.GetBody(ctx, &bcrv1.GetBodyRequest{ClaimId: response.GetClaim().GetClaimId()})
		if err != nil {
			return err
		}
		bodies = append(bodies, body.GetBody())
	}
	isRight := len(slices.CompactFunc(bodies, bytes.Equal)) == 1 && r.isRightBody(planned, bodies[0], &block)
	result.CheckCondition(isRight, "the members of claim %d, %+v, differ between replicas or from the chain's events", index, planned)
	return nil
}

// isRightBody reports whether body has as many distinct events of the claim's scope as the plan has members.
func (r *run) isRightBody(planned *Claim, body []byte, block *ledger.Block) bool {
	if len(body) == 0 {
		return planned.CountMembers() == 0
	}
	packed, err := bodycodec.DecompressBody(body)
	if err != nil {
		return false
	}
	members, err := claim.Members(packed).Decode()
	var logIndexes []uint32
	for i, member := range members {
		if member.Height < uint64(planned.FromHeight) || member.Height > uint64(planned.ThroughHeight) || i > 0 && member.Compare(members[i-1].Position) <= 0 {
			return false
		}
		if i == 0 || member.Height != members[i-1].Height {
			logIndexes = r.truth.listMatches(planned, member.Height, block)
		}
		if !slices.Contains(logIndexes, member.LogIndex) || !bytes.Equal(member.AppendPacked(nil), block.Events[member.LogIndex].AppendPacked(nil)) {
			return false
		}
	}
	return err == nil && len(members) == int(planned.CountMembers())
}
