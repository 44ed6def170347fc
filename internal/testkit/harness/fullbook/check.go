package fullbook

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	claimsPerPage     = 1000
	readersPerReplica = 4
)

// run is a book with the results of all of its parts.
type run struct {
	book     *Book
	workload *workload.Workload
	truth    *groundTruth
	// results is in the order of the parts.
	results []*Result
	// settlementIndexes holds the commit index at which each claim settled, or 0. checkClaims sets it.
	settlementIndexes []uint64
}

// newRun returns an error unless results has each part of book once.
func newRun(book *Book, config *workload.Workload, registryID common.Hash, results []*Result) (*run, error) {
	ordered, digest := make([]*Result, len(results)), book.computeDigest()
	for _, result := range results {
		switch part := result.Part; {
		case result.BookDigest != digest || result.RegistryID != registryID:
			return nil, fmt.Errorf("the result of part %v belongs to another book or registry", part)
		case part.Count != len(results):
			return nil, fmt.Errorf("there are %d results, but part %v needs %d", len(results), part, part.Count)
		case ordered[part.Index] != nil:
			return nil, fmt.Errorf("part %v has two results", part)
		}
		ordered[result.Part.Index] = result
	}
	truth, err := newGroundTruth(book.Chain)
	return &run{book: book, workload: config, truth: truth, results: ordered, settlementIndexes: make([]uint64, len(book.Claims))}, err
}

func (r *run) getRecord(claimIndex int) *ClaimRecord {
	return &r.results[claimIndex%len(r.results)].Records[claimIndex/len(r.results)]
}

// checkCalls requires a seal and a verdict for every claim of the book.
func (r *run) checkCalls() checker.Result {
	result := checker.Result{Name: "calls"}
	for _, generated := range r.results {
		result.Merge(generated.Calls)
	}
	for index := range r.book.Claims {
		record := r.getRecord(index)
		result.CheckCondition(record.VerdictEnd > 0, "claim %d has no verdict: %+v", index, record)
	}
	return result
}

// checkVerdicts requires CLEAN for a range without an event, and otherwise EVENTS_FOUND with an event that is on the chain.
func (r *run) checkVerdicts(ctx context.Context) (checker.Result, error) {
	pages := make([]checker.Result, (len(r.book.Claims)+claimsPerPage-1)/claimsPerPage)
	err := parallel.ForEachWithBuffer(ctx, len(pages), func(pageIndex int, block *ledger.Block) error {
		for index := pageIndex * claimsPerPage; index < min((pageIndex+1)*claimsPerPage, len(r.book.Claims)); index++ {
			if planned, record := &r.book.Claims[index], r.getRecord(index); record.VerdictEnd > 0 {
				pages[pageIndex].CheckCondition(r.isRightVerdict(planned, record, block), "the verdict on claim %d, %+v, is wrong: %+v", index, planned, record)
			}
		}
		return nil
	})
	return mergeResults("verdicts", pages), err
}

func (r *run) isRightVerdict(planned *Claim, record *ClaimRecord, block *ledger.Block) bool {
	if record.VerdictKind == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
		// The event may follow the range: another claim or a series can have proven it.
		return record.EventPosition.Height >= uint64(planned.FromHeight) && r.isMatch(planned, record.EventPosition, block)
	}
	return record.VerdictKind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN && planned.EventCount == 0 &&
		record.CoverageFromHeight == uint64(planned.FromHeight) && record.CoverageThroughHeight >= uint64(planned.ThroughHeight)
}

// isMatch reports whether the chain has an event of the wallet and filter of planned at position. It reads that block into block.
func (r *run) isMatch(planned *Claim, position ledger.Position, block *ledger.Block) bool {
	return slices.Contains(r.truth.listMatches(planned, position.Height, block), position.LogIndex) && block.Events[position.LogIndex].Position == position
}

func mergeResults(name string, parts []checker.Result) checker.Result {
	merged := checker.Result{Name: name}
	for _, part := range parts {
		merged.Merge(part)
	}
	return merged
}

// checkTasks divides taskCount tasks among concurrent readers. A task's error is a violation.
func checkTasks(ctx context.Context, name string, readerCount, taskCount int, checkTask func(taskIndex int, result *checker.Result) error) checker.Result {
	results := make([]checker.Result, readerCount)
	load.RunConcurrently(readerCount, func(readerIndex int) {
		for taskIndex := readerIndex; taskIndex < taskCount && ctx.Err() == nil; taskIndex += readerCount {
			if err := checkTask(taskIndex, &results[readerIndex]); !results[readerIndex].CheckCondition(err == nil, "read the registry: %v", err) {
				return // A replica that stays silent would cost each further task a timeout.
			}
		}
	})
	return mergeResults(name, results)
}

// checkClaims reads every claim of the registry through claimCount. Each must belong to a series, or be the one seal of a planned claim.
func (r *run) checkClaims(ctx context.Context, registry *client.Client, replicaCount int, claimCount uint64) checker.Result {
	indexesBySequence := make(map[uint64]int, len(r.book.Claims))
	for index := range r.book.Claims {
		indexesBySequence[r.getRecord(index).Sequence] = index
	}
	pageCount := int((claimCount + claimsPerPage - 1) / claimsPerPage)
	result := checkTasks(ctx, "claims", readersPerReplica*replicaCount, pageCount, func(pageIndex int, result *checker.Result) error {
		var block ledger.Block
		first := uint64(pageIndex)*claimsPerPage + 1
		for end := min(first+claimsPerPage, claimCount+1); first != 0 && first < end; {
			page, err := registry.ListClaims(client.WithFirstReplica(ctx, pageIndex%replicaCount), &bcrv1.ListClaimsRequest{FromSequence: first, PageSize: uint32(end - first)})
			if err != nil {
				return err
			}
			for _, sealed := range page.GetClaims() {
				if index, isPlanned := indexesBySequence[sealed.GetSequence()]; isPlanned {
					r.checkClaim(result, index, sealed, &block)
					r.settlementIndexes[index] = sealed.GetSettlement().GetCommitIndex()
				} else {
					isKeepers := sealed.GetSeriesId() != 0 && sealed.GetStatus() != bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
					result.CheckCondition(isKeepers, "claim %s is not in the book, and no true claim of a series", sealed.GetClaimId())
				}
			}
			first = page.GetNextSequence()
		}
		return nil
	})
	for index, settlementIndex := range r.settlementIndexes {
		result.CheckCondition(settlementIndex > 0, "the registry has no settlement of claim %d", index)
	}
	return result
}

// checkClaim compares the registry's record of the claim at index with the plan, and with the response to its seal.
func (r *run) checkClaim(result *checker.Result, index int, sealed *bcrv1.SealedClaim, block *ledger.Block) {
	planned, record, settlement := &r.book.Claims[index], r.getRecord(index), sealed.GetSettlement()
	if scope, filter := sealed.GetClaim().GetScope(), r.truth.filters[planned.FilterIndex]; proto.Equal(scope.GetFilter(), filter.ToProto()) {
		scope.Filter = filter.ToEncodedProto() // Parsing the clauses would take most of the check's time.
	}
	statement, err := claim.FromProto(sealed.GetClaim())
	isPlanned := err == nil && statement.Account == r.book.Accounts[index] && statement.Subject != nil && *statement.Subject == r.truth.getWallet(planned) &&
		statement.Filter.Hash() == r.truth.filters[planned.FilterIndex].Hash() && statement.MemberCount == planned.CountMembers() &&
		statement.FromHeight == uint64(planned.FromHeight) && statement.ThroughHeight == uint64(planned.ThroughHeight) &&
		statement.Bond == getBond(index) && statement.WindowMs == uint64(r.workload.Window.Milliseconds())
	result.CheckCondition(isPlanned, "claim %d, %+v, was sealed as %s with other contents", index, planned, sealed.GetClaimId())
	isAcknowledged := err == nil && statement.ID().Hex() == sealed.GetClaimId() && getIDPrefix(sealed.GetClaimId()) == record.IDPrefix && sealed.GetSealIndex() == record.SealIndex
	result.CheckCondition(isAcknowledged, "claim %s differs from the response to claim %d: %+v", sealed.GetClaimId(), index, record)

	bond, amounts := getBond(index), [...]uint64{settlement.GetReturnedAmount(), settlement.GetPaidAmount(), settlement.GetBurnedAmount()}
	if !planned.IsFalse {
		isFinal := sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL && amounts == [...]uint64{bond, 0, 0} && !sealed.GetHasLateEvidence()
		result.CheckCondition(isFinal && settlement.GetClockMs() >= sealed.GetDeadlineClockMs(), "the complete claim %d, %s, has the settlement {%v}", index, sealed.GetClaimId(), settlement)
		return
	}
	logIndex := r.truth.listMatches(planned, uint64(planned.OmittedHeight), block)[planned.OmittedOrdinal]
	isRefuted := sealed.GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED && amounts == [...]uint64{0, bond / 2, bond - bond/2} &&
		ledger.PositionFromProto(settlement.GetOmission().GetEvent().GetPosition()) == block.Events[logIndex].Position
	result.CheckCondition(isRefuted, "the false claim %d, %s, has the settlement {%v}", index, sealed.GetClaimId(), settlement)
}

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
		r.checkClaim(result, index, response.GetClaim(), &block)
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
	for i, member := range members {
		if i > 0 && member.Compare(members[i-1].Position) <= 0 || member.Height < uint64(planned.FromHeight) || member.Height > uint64(planned.ThroughHeight) ||
			!r.isMatch(planned, member.Position, block) || member.LeafHash() != block.Events[member.LogIndex].LeafHash() {
			return false
		}
	}
	return err == nil && len(members) == int(planned.CountMembers())
}
