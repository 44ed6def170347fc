package verdict

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/provenset"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// heightTally is a bcrv1.EventTally with heights in place of timestamps.
type heightTally struct{ count, uncountedCount, firstHeight, lastHeight uint64 }

// heightTallies is indexed by bcrv1.EventKind.
type heightTallies [bcrv1.EventKind_EVENT_KIND_OTHER + 1]heightTally

// summarizer is an evaluation that summarizes one wallet after another.
type summarizer struct {
	*evaluation
	chargeEvents func(int) error
	// times is nil until a summary needs a timestamp. It then includes headHeight.
	times      BlockTimes
	headHeight uint64
}

// Summarize returns the summaries of wallets, in the same order. The lag of the head is measured back from now. It fails if it lacks
// the members of a claim or a header, so a count is never too small for that. It also fails with the error of chargeEvents, which
// may be nil, and receives the number of the events that it has read. A frozen registry gives no summary, because its events may be
// of a false chain, and would meet a lower bound.
func (e *Evaluator) Summarize(
	ctx context.Context, view *registry.View, required *Policy, now time.Time, chargeEvents func(int) error, wallets ...common.Address,
) ([]*bcrv1.Summary, error) {
	if view.IsFrozen() {
		return nil, apierror.New(apierror.Frozen, "the registry is frozen, so its events may be of a false chain: it counts none until the unfreeze")
	}
	s := summarizer{chargeEvents: chargeEvents}
	return evaluateWallets(ctx, e, view, required, now, wallets, func(run *evaluation, index int) (*bcrv1.Summary, error) {
		s.evaluation = run
		return s.summarizeWallet(ctx, wallets[index])
	})
}

func (s *summarizer) summarizeWallet(ctx context.Context, wallet common.Address) (*bcrv1.Summary, error) {
	err := s.recordWork(workPerYield / 16)
	if s.reader.SelectWallet(wallet); err == nil {
		err = s.loadSpans(wallet, registry.StageOpen)
	}
	if err != nil {
		return nil, err
	}
	described := &bcrv1.Summary{Wallet: hexfield.FormatAddress(wallet), ChainId: s.view.Source().ChainID}
	if err := s.describeCompleteness(ctx, described); err != nil {
		return nil, err
	}
	tallies, err := s.tallyEvents(ctx, wallet)
	for kind, tally := range tallies {
		if err != nil || tally == (heightTally{}) {
			continue
		}
		added := &bcrv1.EventTally{Kind: bcrv1.EventKind(kind), Count: tally.count, UncountedCount: tally.uncountedCount}
		if described.Tallies = append(described.Tallies, added); tally.count == 0 {
			continue
		}
		if added.FirstTimestamp, err = s.getTimestamp(ctx, tally.firstHeight); err == nil {
			added.LastTimestamp, err = s.getTimestamp(ctx, tally.lastHeight)
		}
	}
	return described, err
}

// describeCompleteness sets the fields that follow from the outcome that the selected wallet would have without an event. A summary that is
// not complete is dated by the head, so it also selects the lookback from there.
func (s *summarizer) describeCompleteness(ctx context.Context, described *bcrv1.Summary) error {
	frontiers, _, err := s.searchCountedLayers()
	if err != nil {
		return err
	}
	decided, end := s.decideOutcome(&frontiers), frontiers[finalLayer]
	described.Complete, described.Reason, described.Remedy = decided.kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN, decided.reason, decided.remedy
	if described.GetComplete() {
		end = frontiers[s.policy.getEndLayer()]
	} else if s.lookback != nil {
		s.setStart(s.lookback.latest)
	}
	if described.FromHeight = s.policy.FirstHeight; end.nextHeight > described.GetFromHeight() {
		described.ThroughHeight = min(end.nextHeight, s.getEndHeight()) - 1
	}
	switch headHeight, isAttested := getAttestedHeight(s.view); {
	case described.GetComplete() && end.nextHeight <= s.getEndHeight():
		described.Timestamp = end.lastTimestamp
	case described.GetComplete():
		described.Timestamp, err = s.getTimestamp(ctx, described.GetThroughHeight())
	case isAttested && headHeight >= s.view.Source().FirstHeight:
		described.Timestamp, err = s.getTimestamp(ctx, headHeight)
	}
	return err
}

// getEndHeight returns the height below which the policy's events count in a history or a summary.
func (e *evaluation) getEndHeight() uint64 {
	if e.policy.TargetTimestamp == 0 {
		return e.policy.TargetHeight + 1
	}
	return ledger.MaxHeight + 1
}

func (s *summarizer) getTimestamp(ctx context.Context, height uint64) (_ uint64, err error) {
	if s.times == nil || height > s.headHeight {
		if s.times, err = s.loadBlockTimes(ctx, s.view, height); err != nil {
			return 0, err
		}
		s.headHeight = height
	}
	return s.times.GetTimestamp(height)
}

// tallyEvents counts the proven events of wallet, which is selected, from the policy's first height.
func (s *summarizer) tallyEvents(ctx context.Context, wallet common.Address) (tallies heightTallies, _ error) {
	narrowed, err := s.reader.NarrowQuery(s.query)
	if len(narrowed) == 0 || err != nil {
		return tallies, err
	}
	query := s.newProvenQuery(ctx, wallet, s.policy.Filter, countBatchSize,
		claim.Range{From: claim.Bound{Height: s.policy.FirstHeight}, End: claim.Bound{Height: s.getEndHeight()}})
	query.EventQuery, query.IsNarrowed = narrowed, true
	for {
		positions, err := s.tallyBatch(query, &tallies)
		if err == nil && s.chargeEvents != nil {
			err = s.chargeEvents(len(positions))
		}
		if len(positions) < countBatchSize || err != nil {
			return tallies, err
		}
		last := positions[len(positions)-1]
		query.Ranges[0].From = claim.Bound{Height: last.Height, LogIndex: last.LogIndex + 1}
	}
}

// tallyBatch adds the events of query to tallies, and returns their positions. It loads the events only if they can differ in how they count.
func (s *summarizer) tallyBatch(query *provenset.Query, tallies *heightTallies) (positions []claim.Bound, err error) {
	chain := policy.Chain(s.view.Source().ChainID)
	if kind, isUniform := chain.FindUniformKind(query.EventQuery.ListKinds); isUniform {
		positions, err = s.proven.ListPositions(s.view, query)
		for _, position := range positions {
			tallies[kind].addEvent(position.Height, true)
		}
		return positions, err
	}
	events, err := s.proven.ListEvents(s.view, query)
	for i := range events {
		kind, mark := chain.ClassifyEvent(&events[i])
		tallies[kind].addEvent(events[i].Height, policy.IsCounted(mark))
		positions = append(positions, claim.Bound{Height: events[i].Height, LogIndex: events[i].LogIndex})
	}
	return positions, err
}

// addEvent adds an event that does not precede the earlier ones.
func (t *heightTally) addEvent(height uint64, isCounted bool) {
	if !isCounted {
		t.uncountedCount++
		return
	}
	if t.count++; t.count == 1 {
		t.firstHeight = height
	}
	t.lastHeight = height
}
