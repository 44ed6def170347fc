package fullbook

import (
	"context"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const rangesPerReader = 8

// feedCheck compares the decision feed with the book. Its readers take disjoint ranges of commit indexes.
type feedCheck struct {
	*run
	indexesByIDPrefix map[uint64]int
	decided           []decidedClaim
}

// decidedClaim is what the feed says about one claim. Different readers can see its seal and its settlement.
type decidedClaim struct {
	sealCount, settlementCount                      atomic.Uint32
	sealClockMs, settlementClockMs, settlementIndex atomic.Uint64
}

// checkFeed reads every decision from the start of the load through the commit index of state, from all replicas in turn. Each claim of the book must have one seal
// and one settlement, and every other claim must be a true one of a series.
func (r *run) checkFeed(ctx context.Context, registry *client.Client, replicaCount int, state *bcrv1.GetRegistryResponse) checker.Result {
	check := feedCheck{run: r, indexesByIDPrefix: make(map[uint64]int, len(r.book.Claims)), decided: make([]decidedClaim, len(r.book.Claims))}
	for index := range r.book.Claims {
		check.indexesByIDPrefix[r.getRecord(index).IDPrefix] = index
	}
	readerCount, startIndex := readersPerReplica*replicaCount, state.GetCommitIndex()
	for _, generated := range r.results {
		startIndex = min(startIndex, generated.RegistrySamples[0].CommitIndex)
	}
	getRangeEnd := func(rangeCount int) uint64 {
		return startIndex + (state.GetCommitIndex()-startIndex)*uint64(rangeCount)/uint64(readerCount*rangesPerReader)
	}
	result := checkTasks(ctx, "claims", readerCount, readerCount*rangesPerReader, func(rangeIndex int, result *checker.Result) error {
		from, through := getRangeEnd(rangeIndex)+1, getRangeEnd(rangeIndex+1)
		if from > through {
			return nil
		}
		var block ledger.Block
		request := &bcrv1.StreamDecisionsRequest{From: &bcrv1.Cursor{RegistryEpoch: state.GetRegistryEpoch(), CommitIndex: from}, ThroughCommitIndex: through}
		return registry.FollowDecisions(client.WithFirstReplica(ctx, rangeIndex%replicaCount), request, func(response *bcrv1.StreamDecisionsResponse) error {
			for _, decision := range response.GetDecisions() {
				check.checkDecision(result, decision, &block)
			}
			return nil
		})
	})
	for index := range check.decided {
		decided := &check.decided[index]
		sealCount, settlementCount := decided.sealCount.Load(), decided.settlementCount.Load()
		if result.CheckCondition(sealCount == 1 && settlementCount == 1, "claim %d has %d seals and %d settlements", index, sealCount, settlementCount) {
			openMs := int64(decided.settlementClockMs.Load() - decided.sealClockMs.Load())
			result.CheckCondition(r.book.Claims[index].IsFalse || openMs >= r.workload.Window.Milliseconds(), "claim %d was open for only %d ms", index, openMs)
		}
		r.settlementIndexes[index] = decided.settlementIndex.Load()
	}
	return result
}

func (c *feedCheck) checkDecision(result *checker.Result, decision *bcrv1.Decision, block *ledger.Block) {
	switch kind := decision.GetKind().(type) {
	case *bcrv1.Decision_Seal:
		index, isPlanned := c.indexesByIDPrefix[getIDPrefix(kind.Seal.GetClaimId())]
		if !isPlanned {
			result.CheckCondition(kind.Seal.GetSeriesId() != 0, "claim %s belongs neither to the book nor to a series", kind.Seal.GetClaimId())
			return
		}
		c.checkSeal(result, index, kind.Seal)
		c.decided[index].sealCount.Add(1)
		c.decided[index].sealClockMs.Store(decision.GetClockMs())
	case *bcrv1.Decision_Settlement:
		index, isPlanned := c.indexesByIDPrefix[getIDPrefix(kind.Settlement.GetClaimId())]
		if !isPlanned {
			result.CheckCondition(kind.Settlement.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, "a keeper's claim has the settlement {%v}", kind.Settlement)
			return
		}
		c.checkSettlement(result, index, kind.Settlement, block)
		c.decided[index].settlementCount.Add(1)
		c.decided[index].settlementClockMs.Store(decision.GetClockMs())
		c.decided[index].settlementIndex.Store(decision.GetCursor().GetCommitIndex())
	case *bcrv1.Decision_Evidence:
		index, isPlanned := c.indexesByIDPrefix[getIDPrefix(kind.Evidence.GetClaimId())]
		result.CheckCondition(isPlanned && c.book.Claims[index].IsFalse, "a complete claim has the evidence {%v}", kind.Evidence)
	}
}

// checkSeal compares the registry's record of the claim at index with the plan, and with the response to its seal.
func (r *run) checkSeal(result *checker.Result, index int, sealed *bcrv1.SealedClaim) {
	planned, record := &r.book.Claims[index], r.getRecord(index)
	statement, err := claim.FromProto(sealed.GetClaim())
	isPlanned := err == nil && statement.Account == r.book.Accounts[index] && statement.Subject != nil && *statement.Subject == r.truth.getWallet(planned) &&
		statement.Filter.Hash() == r.truth.filters[planned.FilterIndex].Hash() && statement.MemberCount == planned.CountMembers() &&
		statement.FromHeight == uint64(planned.FromHeight) && statement.ThroughHeight == uint64(planned.ThroughHeight) &&
		statement.Bond == getBond(index) && statement.WindowMs == uint64(r.workload.Window.Milliseconds())
	result.CheckCondition(isPlanned, "claim %d, %+v, was sealed as %s with other contents", index, planned, sealed.GetClaimId())
	isAcknowledged := err == nil && statement.ID().Hex() == sealed.GetClaimId() && getIDPrefix(sealed.GetClaimId()) == record.IDPrefix &&
		sealed.GetSequence() == record.Sequence && sealed.GetSealIndex() == record.SealIndex
	result.CheckCondition(isAcknowledged, "claim %s differs from the response to claim %d: %+v", sealed.GetClaimId(), index, record)
}

// checkSettlement requires that the claim at index is final with its bond returned, or if it is false, refuted with the event that it omits.
func (r *run) checkSettlement(result *checker.Result, index int, settlement *bcrv1.Settlement, block *ledger.Block) {
	planned, bond := &r.book.Claims[index], getBond(index)
	amounts := [...]uint64{settlement.GetReturnedAmount(), settlement.GetPaidAmount(), settlement.GetBurnedAmount()}
	if !planned.IsFalse {
		isFinal := settlement.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL && amounts == [...]uint64{bond, 0, 0}
		result.CheckCondition(isFinal, "the complete claim %d has the settlement {%v}", index, settlement)
		return
	}
	logIndex := r.truth.listMatches(planned, uint64(planned.OmittedHeight), block)[planned.OmittedOrdinal]
	isRefuted := settlement.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED && amounts == [...]uint64{0, bond / 2, bond - bond/2} &&
		ledger.PositionFromProto(settlement.GetOmission().GetEvent().GetPosition()) == block.Events[logIndex].Position
	result.CheckCondition(isRefuted, "the false claim %d has the settlement {%v}", index, settlement)
}
