package fullbook

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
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

// run is a book with the results of all of its generators.
type run struct {
	book     *Book
	workload *workload.Workload
	truth    *groundTruth
	results  []*Result
	// records has the record of each claim, or nil if no generator started it.
	records []*ClaimRecord
	// settlementIndexes holds the commit index at which each claim settled, or 0. checkFeed sets it.
	settlementIndexes []uint64
}

// newRun returns an error if a result is not of book and registryID, or if two have the same claim.
func newRun(book *Book, config *workload.Workload, registryID common.Hash, results []*Result) (*run, error) {
	records, digest := make([]*ClaimRecord, len(book.Claims)), book.computeDigest()
	for resultIndex, result := range results {
		if result.BookDigest != digest || result.RegistryID != registryID {
			return nil, fmt.Errorf("result %d of %d belongs to another book or registry", resultIndex+1, len(results))
		}
		for i := range result.Records {
			record := &result.Records[i]
			if records[record.ClaimIndex] != nil {
				return nil, fmt.Errorf("claim %d has two results", record.ClaimIndex)
			}
			records[record.ClaimIndex] = record
		}
	}
	truth, err := newGroundTruth(book.Chain)
	return &run{book: book, workload: config, truth: truth, results: results, records: records, settlementIndexes: make([]uint64, len(book.Claims))}, err
}

func (r *run) getRecord(claimIndex int) *ClaimRecord {
	if record := r.records[claimIndex]; record != nil {
		return record
	}
	return &ClaimRecord{ClaimIndex: claimIndex}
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
