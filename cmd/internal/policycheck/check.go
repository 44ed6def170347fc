// Package policycheck compares a policy with the events of a source, which it trusts.
package policycheck

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/source/unlisted"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	blocksPerTask    = 1000
	maxParallelTasks = 4
	// indexTimeout bounds the index queries of one term.
	indexTimeout = time.Minute
)

// Checker reads one chain from any of its sources.
type Checker struct {
	Source *client.SourceSet
	// HTTPClient calls the index at the URL of each source.
	HTTPClient connect.HTTPClient
	// Identity and HeadHeight are what Source reports.
	Identity   ledger.Source
	HeadHeight uint64
}

// CheckFilter counts the events of each term over the whole source, and searches its last scanBlockCount blocks for
// unlisted emitters.
func (c Checker) CheckFilter(ctx context.Context, filter *claim.Filter, scanBlockCount uint64) (*cliv1.PolicyCheck, error) {
	report := &cliv1.PolicyCheck{Counted: &bcrv1.HeightRange{FromHeight: c.Identity.FirstHeight, ThroughHeight: c.HeadHeight}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelTasks)
	for _, term := range filter.Terms() {
		activity := &cliv1.PolicyCheck_Activity{Contract: hexfield.FormatAddress(term.Contract), Topic0: term.Topic0.Hex(), Slot: term.Slot.String()}
		report.Terms = append(report.Terms, activity)
		group.Go(func() error { return c.countTerm(ctx, term, activity) })
	}
	var tracker unlisted.Tracker
	tracker.SetPolicy(policy.Chain(c.Identity.ChainID), filter)
	if scanBlockCount > 0 {
		fromHeight := c.HeadHeight - min(scanBlockCount-1, c.HeadHeight-c.Identity.FirstHeight)
		report.Scanned = &bcrv1.HeightRange{FromHeight: fromHeight, ThroughHeight: c.HeadHeight}
		for height := fromHeight; height <= c.HeadHeight; height += blocksPerTask {
			group.Go(func() error {
				return c.scanBlocks(ctx, height, min(height+blocksPerTask-1, c.HeadHeight), tracker.ObserveBlock)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, emitter := range tracker.ListEmitters() {
		report.Unlisted = append(report.Unlisted, &cliv1.PolicyCheck_Activity{
			Contract: hexfield.FormatAddress(emitter.Contract), Topic0: emitter.Topic0.Hex(), EventCount: emitter.EventCount, LastHeight: emitter.LastHeight,
		})
	}
	return report, nil
}

// countTerm sets the event count of activity, and the height and wallet of its latest event.
func (c Checker) countTerm(ctx context.Context, term claim.Term, activity *cliv1.PolicyCheck_Activity) error {
	filter, err := claim.NewFilter([]claim.Term{{Contract: term.Contract, Topic0: term.Topic0}})
	if err != nil {
		return err
	}
	scope := claim.Scope{SourceID: c.Identity.ID, FromHeight: c.Identity.FirstHeight, ThroughHeight: c.HeadHeight, Filter: filter}
	indexCtx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	counted, _, err := client.CallSources(indexCtx, c.Source, 0, func(ctx context.Context, source client.Source) (scopeCount, error) {
		return countScope(ctx, remote.NewClient(c.HTTPClient, source.URL), scope)
	})
	if err != nil || counted.eventCount == 0 {
		return err
	}
	activity.EventCount, activity.LastHeight = counted.eventCount, counted.lastHeight
	return c.scanBlocks(ctx, activity.LastHeight, activity.LastHeight, func(block *ledger.Block) {
		for i := range block.Events {
			for _, match := range claim.AppendMatches(nil, &block.Events[i]) {
				if scope.Contains(&block.Events[i]) && match.Slots&term.Slot.Mask() != 0 && match.Subject != (common.Address{}) {
					activity.LastWallet = hexfield.FormatAddress(match.Subject)
				}
			}
		}
	})
}

type scopeCount struct{ eventCount, lastHeight uint64 }

func countScope(ctx context.Context, source index.Index, scope claim.Scope) (scopeCount, error) {
	eventCount, err := index.CountScope(ctx, source, scope)
	if err != nil || eventCount == 0 {
		return scopeCount{}, err
	}
	heights, err := source.ListHeights(ctx, scope, index.Limit{EventCount: 1, Latest: true})
	if len(heights) == 0 {
		return scopeCount{}, err
	}
	return scopeCount{eventCount, heights[len(heights)-1].Height}, nil
}

func (c Checker) scanBlocks(ctx context.Context, fromHeight, throughHeight uint64, visit func(*ledger.Block)) error {
	var block ledger.Block
	for fromHeight <= throughHeight {
		request := &bcrv1.GetBlocksRequest{FromHeight: fromHeight, ThroughHeight: throughHeight}
		response, _, err := client.CallSourcesWithTimeout(ctx, c.Source, throughHeight-fromHeight, func(ctx context.Context, source client.Source) (*bcrv1.GetBlocksResponse, error) {
			return source.GetBlocks(ctx, request)
		})
		if err != nil {
			return err
		}
		if len(response.GetBlocks()) == 0 {
			return fmt.Errorf("the source returned no block from height %d", fromHeight)
		}
		for _, packed := range response.GetBlocks() {
			if err := block.Decode(packed); err != nil {
				return err
			}
			visit(&block)
			fromHeight++
		}
	}
	return nil
}
