package fullbook

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const settlementInterval = 50 * time.Millisecond

// settlementTracker tells lenders which claims have settled, with one small read for all of them. Claims with equal windows
// become final in the order of their seals, so the oldest open claim is enough.
type settlementTracker struct{ latest atomic.Pointer[settledPrefix] }

// settledPrefix says that every claim below nextSequence, and every one that was sealed through sealIndex, has settled.
type settledPrefix struct {
	nextSequence, sealIndex uint64
	// replaced is closed once there is a later prefix.
	replaced chan struct{}
}

func newSettlementTracker() *settlementTracker {
	tracker := new(settlementTracker)
	tracker.latest.Store(&settledPrefix{replaced: make(chan struct{})})
	return tracker
}

func (t *settlementTracker) followRegistry(ctx context.Context, registry *client.Client) {
	request := &bcrv1.ListClaimsRequest{Status: bcrv1.ClaimStatus_CLAIM_STATUS_OPEN, ExcludeSeries: true, PageSize: 1}
	for wait.Sleep(ctx, settlementInterval) == nil {
		page, err := registry.ListClaims(ctx, request)
		if err != nil {
			continue
		}
		prefix := &settledPrefix{nextSequence: page.GetNextSequence(), replaced: make(chan struct{})}
		if len(page.GetClaims()) > 0 {
			prefix.nextSequence = page.GetClaims()[0].GetSequence()
		} else if prefix.nextSequence == 0 {
			prefix.sealIndex = page.GetCommitIndex()
		}
		request.FromSequence = max(request.GetFromSequence(), prefix.nextSequence)
		close(t.latest.Swap(prefix).replaced)
	}
}

// forwardSettled sends each element of sealedIndexes to settledIndexes once its claim has settled, and then closes that. Only this
// goroutine waits for the tracker: thousands of lenders that did would all wake up for each of its reads.
func (t *settlementTracker) forwardSettled(ctx context.Context, records []ClaimRecord, sealedIndexes <-chan int, settledIndexes chan<- int) {
	defer close(settledIndexes)
	type openClaim struct {
		claimIndex          int
		sequence, sealIndex uint64
	}
	var openClaims []openClaim
	for prefix := t.latest.Load(); sealedIndexes != nil || len(openClaims) > 0; {
		select {
		case <-prefix.replaced:
		case <-ctx.Done():
			return
		}
		for isDrained := false; !isDrained; {
			select {
			case claimIndex, isOpen := <-sealedIndexes:
				if !isOpen {
					sealedIndexes = nil
					break
				}
				openClaims = append(openClaims, openClaim{claimIndex, records[claimIndex].Sequence, records[claimIndex].SealIndex})
			default:
				isDrained = true
			}
		}
		prefix = t.latest.Load()
		openClaims = slices.DeleteFunc(openClaims, func(open openClaim) bool {
			hasSettled := open.sequence < prefix.nextSequence || open.sealIndex <= prefix.sealIndex
			if hasSettled {
				settledIndexes <- open.claimIndex
			}
			return hasSettled
		})
	}
}

// runLender reads the verdict of each claim that it takes from settledIndexes.
func (g *generator) runLender(ctx context.Context, settledIndexes <-chan int) {
	ctx, cancel := context.WithCancel(ctx) // The calls of different lenders then share no lock.
	defer cancel()
	for claimIndex := range settledIndexes {
		if ctx.Err() != nil {
			return
		}
		record := &g.records[claimIndex]
		record.VerdictStart = g.getElapsed()
		if g.repeatCall(ctx, "verdict", claimIndex, func() error { return g.readVerdict(ctx, claimIndex, record) }) {
			g.verdictCount.Add(1)
			g.answered.addClaim(claimIndex)
		}
	}
}

// readVerdict asks about exactly the filter, range, bond and window of the claim.
func (g *generator) readVerdict(ctx context.Context, claimIndex int, record *ClaimRecord) error {
	planned := &g.book.Claims[claimIndex]
	question := &bcrv1.Policy{
		FirstHeight: uint64(planned.FromHeight), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: uint64(planned.ThroughHeight)},
		MinBond: getBond(claimIndex), MinWindowMs: uint64(g.workload.Window.Milliseconds()),
	}
	if planned.FilterIndex == liquidationFilter {
		question.Builtin = policy.NeverLiquidated
	} else {
		question.Filter, question.AllowNonstandard = g.truth.filters[planned.FilterIndex].ToEncodedProto(), true
	}
	response, err := g.client.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: hexfield.FormatAddress(g.truth.getWallet(planned)), Policy: question})
	if err != nil {
		return err
	}
	verdict := response.GetVerdict()
	record.VerdictEnd, record.VerdictKind, record.VerdictReason = g.getElapsed(), verdict.GetKind(), verdict.GetReason()
	record.CoverageFromHeight, record.CoverageThroughHeight = verdict.GetCoverage().GetFromHeight(), verdict.GetCoverage().GetThroughHeight()
	record.EventPosition = ledger.PositionFromProto(verdict.GetEvent().GetPosition())
	return nil
}
