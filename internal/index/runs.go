package index

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// FetchRunsFunc returns the element of the result of RunScanner.ScanRuns for the caller's shard.
type FetchRunsFunc func(ctx context.Context, heights HeightRange) ([][]byte, error)

// RunScanner converts ranges of blocks into runs, which are segments on the heap. It belongs to one goroutine, and reuses its
// buffers. The zero value is ready for use.
type RunScanner struct{ builders []*encode.RunBuilder }

// ScanRuns reads the blocks of heights once, and returns for each of shards the consecutive runs that cover them.
func (s *RunScanner) ScanRuns(ctx context.Context, sourceID common.Hash, shards []Shard, heights HeightRange, scan ScanFunc) ([][][]byte, error) {
	runs, err := s.scanRuns(ctx, sourceID, shards, heights, scan, defaultTuning.runPostings)
	encoded := make([][][]byte, len(shards))
	for i := range runs {
		for _, run := range runs[i] {
			encoded[i] = append(encoded[i], run.Data)
		}
	}
	return encoded, err
}

// scanRuns ends the runs of all shards whenever they have runPostings postings together.
func (s *RunScanner) scanRuns(
	ctx context.Context, sourceID common.Hash, shards []Shard, heights HeightRange, scan ScanFunc, runPostings uint64,
) ([][]*segment.Segment, error) {
	for len(s.builders) < len(shards) {
		s.builders = append(s.builders, new(encode.RunBuilder))
	}
	builders, runs := s.builders[:len(shards)], make([][]*segment.Segment, len(shards))
	for i, builder := range builders {
		builder.BeginRun(sourceID, shards[i], heights.From)
	}
	finishRuns := func() error {
		for i, builder := range builders {
			run, err := builder.FinishRun()
			if err != nil {
				return err
			}
			runs[i] = append(runs[i], run)
			builder.BeginRun(sourceID, shards[i], builder.NextHeight)
		}
		return nil
	}
	err := scan(ctx, heights.From, heights.Through, func(block *ledger.Block) error {
		var postingCount uint64
		for _, builder := range builders {
			postingCount += builder.Summary.PostingCount
		}
		if postingCount >= runPostings {
			if err := finishRuns(); err != nil {
				return err
			}
		}
		return cmp.Or(encode.DivideBlock(builders, block), ctx.Err())
	})
	if err != nil {
		return runs, err
	}
	if nextHeight := builders[0].NextHeight; nextHeight != heights.Through+1 {
		return runs, fmt.Errorf("the scan of %s ended before block %d", heights, nextHeight)
	}
	return runs, finishRuns()
}

// decodeRuns returns an error unless encoded is intact runs of the writer's shard that cover exactly heights.
func (w *Writer) decodeRuns(encoded [][]byte, heights HeightRange) (runs []*segment.Segment, _ error) {
	nextHeight := heights.From
	for _, data := range encoded {
		run, err := segment.Decode("of "+heights.String(), data)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(run.CheckIdentity(w.config.Source.ID, w.config.Shard), run.VerifyChecksums()); err != nil {
			return nil, err
		}
		if run.Version != segment.FormatVersion || run.Summary.From != nextHeight {
			return nil, fmt.Errorf("a run has format %d and %s; expected format %d from height %d", run.Version, run.Summary.HeightRange, segment.FormatVersion, nextHeight)
		}
		runs, nextHeight = append(runs, run), run.Summary.Through+1
	}
	if nextHeight != heights.Through+1 {
		return nil, fmt.Errorf("the runs of %s end before height %d", heights, nextHeight)
	}
	return runs, nil
}
