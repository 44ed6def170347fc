package source

import (
	"context"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/shard"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// ownedStripesPerAppend is a shard's part of one durable append to the header log.
	ownedStripesPerAppend = 16
	// maxComputedStripes lets the other shards be a few appends ahead.
	maxComputedStripes = 8 * ownedStripesPerAppend
	// runRequestsPerCore, for each core of all shards together, keeps every owner busy while responses are in transit.
	runRequestsPerCore = 2
	maxRunRequests     = 512
)

// stripeState is what only the shard of a divided source has.
type stripeState struct {
	// Peers is nil unless the source is divided.
	Peers *shard.Peers

	spool *shard.Spool
	// syncedHeight is the latest nextHeight of Chain.Sync.
	syncedHeight atomic.Uint64
	// computedStripes has, by first height, owned stripes that the header log has not reached.
	computedStripes *lru.Cache[uint64, headerlog.Stripe]
	computations    singleflight.Group
	// prunedHeight is the end of the stripes that this process has pruned. It belongs to the goroutine of Run.
	prunedHeight uint64
}

// stripedChain is a Chain that stores its blocks, and can leave out those of other shards.
type stripedChain interface {
	// SetLayout lets Sync skip whole stripes of other shards that are not recent.
	SetLayout(layout stripe.Layout)
	// PruneBlocks frees the disk space of the blocks from fromHeight to endHeight, which are not read again.
	PruneBlocks(fromHeight, endHeight uint64) error
}

// openPeers returns the zero layout unless config has peers.
func (s *Source) openPeers(config Config, identity ledger.Source) (layout stripe.Layout, err error) {
	if len(config.PeerURLs) == 0 {
		return layout, nil
	}
	layout = stripe.Layout{FirstHeight: identity.FirstHeight, Length: config.StripeLength, ShardIndex: config.Shard.Index, ShardCount: config.Shard.Count}
	if s.Peers, err = shard.NewPeers(identity.ID, layout, config.PeerURLs, config.CACertificate, config.Logger); err != nil {
		return layout, err
	}
	s.spool, s.prunedHeight = shard.NewSpool(identity.ID, layout, s.scanBlocks), identity.FirstHeight
	s.computedStripes, err = lru.New[uint64, headerlog.Stripe](maxComputedStripes)
	return layout, err
}

// ReadBlock implements ledger.BlockReader for the heights of the header log, whichever shard holds them.
func (s *Source) ReadBlock(height uint64, block *ledger.Block) error {
	if s.Headers.IsHeld(height) {
		return s.Chain.ReadBlock(height, block)
	}
	return s.Peers.FetchBlock(height, block)
}

// GetStripe returns the owned stripe at fromHeight, once the chain has all its blocks.
func (s *Source) GetStripe(ctx context.Context, fromHeight uint64) (headerlog.Stripe, error) {
	layout := s.Headers.GetLayout()
	result, err, _ := s.computations.Do(strconv.FormatUint(fromHeight, 10), func() (_ any, err error) {
		if computed, isComputed := s.computedStripes.Get(fromHeight); isComputed {
			return computed, nil
		}
		var headers []ledger.Header
		endHeight := layout.GetEnd(fromHeight)
		isLogged := endHeight <= s.Headers.NextHeight()
		switch {
		case isLogged:
			headers, err = s.Headers.ReadHeaders(fromHeight, endHeight-1)
		case endHeight <= s.syncedHeight.Load():
			// Other callers share the result, so the end of ctx must not fail it. It takes under a second.
			headers, err = s.Headers.ComputeHeaders(context.WithoutCancel(ctx), s.Chain, fromHeight, layout.Length)
		default:
			err = apierror.New(apierror.RangeNotCovered, "the chain of %s has not reached block %d", layout, endHeight-1)
		}
		if err != nil {
			return headerlog.Stripe{}, err
		}
		computed := headerlog.NewStripe(headers)
		if !isLogged {
			s.computedStripes.Add(fromHeight, computed)
		}
		return computed, nil
	})
	return result.(headerlog.Stripe), err
}

// TakeRuns returns one shard's runs of heights, which lie within an owned stripe whose hash must be stripeRoot.
func (s *Source) TakeRuns(ctx context.Context, shardIndex uint32, heights index.HeightRange, stripeRoot common.Hash) ([][]byte, error) {
	ownRoot, err := s.Headers.ReadStripeRoot(heights.From)
	if err != nil {
		return nil, err
	}
	if ownRoot != stripeRoot {
		return nil, apierror.New(apierror.CheckpointMismatch, "%s has another chain than shard %d at %s", s.Headers.GetLayout(), shardIndex, heights)
	}
	return s.spool.TakeRuns(ctx, shardIndex, heights)
}

// appendStripes extends the header log of a shard to the recent blocks of a chain that ends before nextHeight.
func (s *Source) appendStripes(ctx context.Context, nextHeight uint64, onProgress func()) error {
	layout, fromHeight := s.Headers.GetLayout(), s.Headers.NextHeight()
	recentHeight := layout.GetRecentHeight(nextHeight)
	if fromHeight >= recentHeight {
		return nil
	}
	defer s.computedStripes.Purge()
	if layout.GetStart(fromHeight) != fromHeight {
		if err := s.Headers.ExtendLog(ctx, s.Chain, layout.GetEnd(fromHeight), onProgress); err != nil {
			return err
		}
	}
	for s.Headers.NextHeight() < recentHeight {
		fromHeight := s.Headers.NextHeight()
		stripes := make([]headerlog.Stripe, min((recentHeight-fromHeight)/layout.Length, ownedStripesPerAppend*uint64(layout.ShardCount)))
		group, ctx := errgroup.WithContext(ctx)
		for i := range stripes {
			group.Go(func() (err error) {
				stripes[i], err = s.loadStripe(ctx, fromHeight+uint64(i)*layout.Length)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := s.Headers.AppendStripes(stripes); err != nil {
			return err
		}
		onProgress()
	}
	return nil
}

func (s *Source) loadStripe(ctx context.Context, fromHeight uint64) (headerlog.Stripe, error) {
	if err := ctx.Err(); err != nil {
		return headerlog.Stripe{}, err
	}
	if s.Headers.GetLayout().IsOwned(fromHeight) {
		return s.GetStripe(ctx, fromHeight)
	}
	summary, err := s.Peers.FetchSummary(ctx, fromHeight)
	if err != nil {
		return headerlog.Stripe{}, err
	}
	return s.Headers.DecodeSummary(fromHeight, summary)
}

// indexStripes adds the blocks through throughHeight that the index lacks and that only their owners hold.
func (s *Source) indexStripes(ctx context.Context, throughHeight uint64, onProgress func(index.Progress)) error {
	layout, heldHeight := s.Headers.GetLayout(), s.Headers.GetHeldHeight()
	if s.Index.NextHeight() >= heldHeight {
		return nil
	}
	requestCount := min(runRequestsPerCore*runtime.GOMAXPROCS(0)*int(layout.ShardCount), maxRunRequests)
	return s.Index.BuildFromRuns(ctx, min(throughHeight, heldHeight-1), layout.Length, requestCount, s.loadRuns, onProgress)
}

// loadRuns is an index.FetchRunsFunc.
func (s *Source) loadRuns(ctx context.Context, heights index.HeightRange) ([][]byte, error) {
	layout := s.Headers.GetLayout()
	if !layout.IsOwned(heights.From) {
		stripeRoot, err := s.Headers.ReadStripeRoot(heights.From)
		if err != nil {
			return nil, err
		}
		return s.Peers.FetchRuns(ctx, heights, stripeRoot)
	}
	for { // A scan that another shard started fails if that shard leaves.
		if runs, err := s.spool.TakeRuns(ctx, layout.ShardIndex, heights); ctx.Err() != nil || apierror.ReasonOf(err) != apierror.Unavailable {
			return runs, err
		}
	}
}

// pruneStripes frees the headers and blocks of other shards' stripes that are indexed. It leaves the last one that is not
// held, which a request may still be reading.
func (s *Source) pruneStripes() error {
	layout := s.Headers.GetLayout()
	if !layout.IsDivided() {
		return nil
	}
	for ; s.prunedHeight+layout.Length < min(s.Headers.GetHeldHeight(), layout.GetRecentHeight(s.Index.NextHeight())); s.prunedHeight += layout.Length {
		if layout.IsOwned(s.prunedHeight) {
			continue
		}
		if err := s.Headers.PruneStripe(s.prunedHeight); err != nil {
			return err
		}
		if chain, storesBlocks := s.Chain.(stripedChain); storesBlocks {
			if err := chain.PruneBlocks(s.prunedHeight, s.prunedHeight+layout.Length); err != nil {
				return err
			}
		}
	}
	return nil
}
