package source

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// CheckFreeDisk fails if the data directory has too little free disk to build a chain of this size. A
// directory whose first build has reached its signature has passed the check already.
func CheckFreeDisk(blockCount, eventCount uint64, config Config) error {
	if _, err := os.Stat(filepath.Join(config.DataDirectory, signedStateFile)); err == nil {
		return nil
	}
	// The group tables are written after the index's last merge has deleted its inputs, which are half of its peak.
	shardCount := uint64(max(config.Shard.Count, 1))
	indexPeakBytes := index.EstimateBuildBytes(eventCount / shardCount)
	if len(config.PeerURLs) > 0 {
		blockCount, eventCount = blockCount/shardCount, eventCount/shardCount
	}
	peakBytes := max(indexPeakBytes, indexPeakBytes/2+groups.EstimateBytes(blockCount, eventCount))
	return index.CheckFreeDisk(config.DataDirectory, blockCount*headerlog.BytesPerHeader+peakBytes)
}

// Build brings the headers, the index, the group tables and the checkpoint up to the chain's head. After an interruption it
// resumes from what is durable. The phases that onProgress sees are "headers", those of the index, and "groups". If the
// threshold of attestors is out of reach, it leaves the checkpoint and the index to Run.
func (s *Source) Build(ctx context.Context, onProgress func(index.Progress)) (err error) {
	var attestErr error
	for isBehind := true; isBehind; {
		if isBehind, err = s.addBlocks(ctx, onProgress); err != nil {
			return err
		}
		if attestErr = s.publishCheckpoint(ctx, onProgress); attestErr != nil && apierror.ReasonOf(attestErr) != apierror.TooFewAttestors {
			return attestErr
		}
		for hasBacklog := true; hasBacklog; {
			if hasBacklog, err = s.extendGroups(ctx, onProgress); err != nil {
				return err
			}
		}
	}
	if attestErr != nil {
		s.logger.Warn("the head is not attested, and so not indexed", "error", attestErr)
	}
	return nil
}

// Run follows the chain until ctx ends. GetStallReason reports a failure, which Run retries. onProgress
// sees only backlogs.
func (s *Source) Run(ctx context.Context, pollInterval time.Duration, onProgress func(index.Progress)) {
	// A crash can lose the index's tail. Proofs need it, so it does not wait for a slow Chain.Sync.
	if err := s.extendIndex(ctx, onProgress); ctx.Err() == nil {
		s.recordStall(err)
	}
	s.pollChain(ctx, pollInterval, func() (bool, error) {
		isBehind, err := s.readHead(func() (bool, error) {
			isBehind, err := s.addBlocks(ctx, onProgress)
			return isBehind, cmp.Or(err, s.checkHeadReadable())
		})
		err = cmp.Or(err, s.publishCheckpoint(ctx, onProgress))
		hasBacklog, groupsErr := s.extendGroups(ctx, onProgress)
		return isBehind || hasBacklog, cmp.Or(err, groupsErr, s.pruneStripes())
	})
}

// extendGroups adds one batch of group tables, so that a long backlog, as after an upgrade, delays no checkpoint.
func (s *Source) extendGroups(ctx context.Context, onProgress func(index.Progress)) (hasBacklog bool, err error) {
	if err := s.Groups.AppendBatch(ctx); err != nil {
		return false, err
	}
	firstHeight := s.Headers.Source().FirstHeight
	progress := index.Progress{Phase: "groups", Done: s.Groups.NextHeight() - firstHeight, Total: s.Headers.NextHeight() - firstHeight}
	if progress.Done < progress.Total {
		onProgress(progress)
	}
	return progress.Done < progress.Total, nil
}

// addBlocks stores the headers of the blocks of one Chain.Sync, also those that precede a failure.
func (s *Source) addBlocks(ctx context.Context, onProgress func(index.Progress)) (isBehind bool, err error) {
	nextHeight, isBehind, syncErr := s.Chain.Sync(ctx)
	if err := s.resolveChainID(); err != nil {
		return false, err
	}
	firstHeight := s.Headers.Source().FirstHeight
	if s.syncedHeight.Store(nextHeight); s.Peers != nil && (isBehind || syncErr != nil) {
		return isBehind, syncErr // The other shards need this one's next blocks, so it must not wait for theirs yet.
	}
	reportProgress := func() {
		if reachedHeight := s.Headers.NextHeight(); reachedHeight < nextHeight {
			onProgress(index.Progress{Phase: "headers", Done: reachedHeight - firstHeight, Total: nextHeight - firstHeight})
		}
	}
	if err = s.appendStripes(ctx, nextHeight, reportProgress); err == nil {
		err = s.Headers.ExtendLog(ctx, s.Chain, nextHeight, reportProgress)
	}
	return isBehind, cmp.Or(err, syncErr)
}

// scanBlocks is an index.ScanFunc that checks each block against its header.
func (s *Source) scanBlocks(ctx context.Context, fromHeight, throughHeight uint64, visit func(*ledger.Block) error) error {
	headers, err := s.Headers.ReadHeaders(fromHeight, throughHeight)
	if err != nil {
		return err
	}
	var block ledger.Block
	for _, header := range headers {
		if err := cmp.Or(ctx.Err(), s.readOrFetchBlock(ctx, header, &block)); err != nil {
			return err
		}
		s.unlisted.ObserveBlock(&block)
		if err := visit(&block); err != nil {
			return err
		}
	}
	return nil
}

// blockFetcher is a Chain that can fetch a stored block again.
type blockFetcher interface {
	FetchBlock(ctx context.Context, height uint64) (ledger.Block, error)
}

// readOrFetchBlock is readMatchingBlock, but takes an unreadable block from the endpoint, so that it does not prevent a
// rebuild of the index. The stored block stays unreadable.
func (s *Source) readOrFetchBlock(ctx context.Context, header ledger.Header, block *ledger.Block) error {
	readErr := s.Chain.ReadBlock(header.Height, block)
	if readErr == nil {
		return checkBlockHeader(block, header)
	}
	fetcher, canFetch := s.Chain.(blockFetcher)
	if !canFetch {
		return readErr
	}
	fetched, err := fetcher.FetchBlock(ctx, header.Height)
	if err == nil {
		err = checkBlockHeader(&fetched, header)
	}
	if err != nil {
		return fmt.Errorf("%w; fetch it again: %w; set --rpc-url to an endpoint that has this block, "+
			"or delete blocks/, headers/ and index/ and fetch or import all blocks again", readErr, err)
	}
	s.logger.Warn("fetched an unreadable stored block again", "height", header.Height, "error", readErr)
	*block = fetched
	return nil
}

// checkStoredBlock returns an error if the block at height is held, unless it is readable and matches its header.
func (s *Source) checkStoredBlock(height uint64) error {
	if !s.Headers.IsHeld(height) {
		return nil
	}
	header, err := s.Headers.ReadHeader(height)
	if err != nil {
		return err
	}
	var block ledger.Block
	if err := readMatchingBlock(s.Chain, header, &block); err != nil {
		return err
	}
	s.unlisted.ObserveBlock(&block)
	return nil
}

// readMatchingBlock reads the block of header, and fails if the two differ.
func readMatchingBlock(chain Chain, header ledger.Header, block *ledger.Block) error {
	if err := chain.ReadBlock(header.Height, block); err != nil {
		return err
	}
	return checkBlockHeader(block, header)
}

func checkBlockHeader(block *ledger.Block, header ledger.Header) error {
	if block.Header(header.SourceID) != header {
		return apierror.New(apierror.StorageFailure, "block %d differs from its stored header", header.Height)
	}
	return nil
}

// publishCheckpoint attests and indexes the highest height of the header log that the attestors have reached.
func (s *Source) publishCheckpoint(ctx context.Context, onProgress func(index.Progress)) error {
	if err := s.indexCommittedBlocks(ctx, onProgress); err != nil {
		return err
	}
	nextHeight := s.Headers.NextCurrentHeight()
	if s.awaitsAttestors.Load() {
		nextHeight = s.Index.NextHeight()
	}
	if nextHeight == s.Headers.Source().FirstHeight || s.hasCheckpoint(s.GetAttestors().Epoch, nextHeight-1) {
		return nil
	}
	attestors := s.GetAttestors()
	signed, err := s.collector.CollectAttestations(ctx, attestors, nextHeight-1)
	if err != nil {
		return cmp.Or(s.discardRejectedIndex(ctx), err)
	}
	if s.hasCheckpoint(signed.AttestorEpoch, signed.Height) {
		return apierror.New(apierror.TooFewAttestors, "the threshold of attestors has not reached height %d", signed.Height+1)
	}
	if err := s.indexAttestedBlocks(ctx, signed.Checkpoint, attestors, onProgress); err != nil {
		return err
	}
	s.checkpoint.Store(&signed)
	select {
	case s.checkpointUpdates <- struct{}{}:
	default:
	}
	return nil
}

// hasCheckpoint reports whether the latest checkpoint is of attestorEpoch and covers height.
func (s *Source) hasCheckpoint(attestorEpoch, height uint64) bool {
	latest := s.GetCheckpoint()
	return latest != nil && latest.AttestorEpoch == attestorEpoch && latest.Height >= height
}
