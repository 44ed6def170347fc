package index

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/ledger"
)

// A directory holds either one index, or all shards of one in subdirectories. Each of those is an ordinary index directory, with
// its own checkpoint, suspension and writer.
const partNameFormat = "shard-%d-of-%d"

const (
	// The writers of the parts add each block within about alignmentDelay of each other.
	alignmentDelay       = 20 * time.Millisecond
	maxAlignmentAttempts = 5
	// Hosts that copy one shard at a time all share the link of that shard.
	maxConcurrentDownloads = 6
	maxPartCount           = 1 << 12
)

// Part is an ordinary index directory. Shard is the zero value if only its segments tell.
type Part struct {
	Directory string
	Shard     Shard
}

// ListParts returns the subdirectories of a directory of shards, in order, and otherwise directory itself, which need not exist.
func ListParts(directory string) []Part {
	names, _ := fs.Glob(os.DirFS(directory), "shard-*-of-*") // Only a malformed pattern fails.
	for _, name := range names {
		var shard Shard
		if _, err := fmt.Sscanf(name, partNameFormat, &shard.Index, &shard.Count); err == nil && shard.Index < shard.Count && shard.Count <= maxPartCount {
			return layOutParts(directory, shard.Count)
		}
	}
	return []Part{{Directory: directory}}
}

func layOutParts(directory string, shardCount uint32) (parts []Part) {
	for shardIndex := range shardCount {
		parts = append(parts, Part{filepath.Join(directory, fmt.Sprintf(partNameFormat, shardIndex, shardCount)), Shard{Index: shardIndex, Count: shardCount}})
	}
	return parts
}

// DownloadParts is Download for one peer. Several peers must be all shards of one index, in any order, and each gets a subdirectory.
func DownloadParts(ctx context.Context, directory string, peers []Peer, onProgress func(Progress)) (coverages []Coverage, err error) {
	parts := ListParts(directory)
	if len(peers) > 1 || len(parts) > 1 {
		if peers, err = sortShards(ctx, directory, parts, peers); err != nil {
			return nil, err
		}
		parts = layOutParts(directory, uint32(len(peers)))
	}
	for _, part := range parts {
		if err := filesystem.CreateDirectory(part.Directory, 0o755); err != nil {
			return nil, err
		}
	}
	coverages = make([]Coverage, len(parts))
	reportPart := sumProgress(len(parts), onProgress)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDownloads)
	for i, part := range parts {
		group.Go(func() (err error) {
			coverages[i], err = Download(ctx, part.Directory, peers[i], func(progress Progress) { reportPart(i, progress) })
			return err
		})
	}
	return coverages, group.Wait()
}

// sumProgress returns a function, safe for concurrent use, that reports the sum of the latest progress of each part.
func sumProgress(partCount int, onProgress progressFunc) func(partIndex int, progress Progress) {
	var mutex sync.Mutex
	var sum Progress
	latest := make([]Progress, partCount)
	return func(partIndex int, progress Progress) {
		mutex.Lock()
		defer mutex.Unlock()
		sum = Progress{progress.Phase, sum.Done - latest[partIndex].Done + progress.Done, sum.Total - latest[partIndex].Total + progress.Total}
		latest[partIndex] = progress
		onProgress.reportProgress(sum)
	}
}

// sortShards returns peers in the order of their shards, unless those do not fit each other or the existing parts of directory.
func sortShards(ctx context.Context, directory string, parts []Part, peers []Peer) ([]Peer, error) {
	if names, _, _ := listSegmentFiles(directory); len(names) > 0 || len(parts) > 1 && len(parts) != len(peers) {
		return nil, fmt.Errorf("%s holds an index in %d parts, but there are %d URLs", directory, len(parts), len(peers))
	}
	sorted := make([]Peer, len(peers))
	var sourceID common.Hash
	for i, peer := range peers {
		coverage, err := peer.GetCoverage(ctx)
		if err != nil {
			return nil, fmt.Errorf("URL %d: %w", i+1, err)
		}
		sourceID = cmp.Or(sourceID, coverage.SourceID)
		switch shard := coverage.Shard; {
		case len(coverage.Segments) == 0:
			return nil, fmt.Errorf("the index at URL %d has no segments", i+1)
		case coverage.SourceID != sourceID:
			return nil, apierror.New(apierror.WrongSource, "URL %d is of source %s; expected %s", i+1, coverage.SourceID, sourceID)
		case int(shard.Count) != len(peers) || shard.Index >= shard.Count || sorted[shard.Index] != nil:
			return nil, fmt.Errorf("URL %d of %d has shard %s; expected one URL for each shard", i+1, len(peers), shard)
		}
		sorted[coverage.Shard.Index] = peer
	}
	return sorted, nil
}

// HaveOneCheckpoint reports whether all counts among results name the same checkpoint, as those of one response must.
func HaveOneCheckpoint(results []CountResult) bool {
	first := slices.IndexFunc(results, func(result CountResult) bool { return result.Err == nil })
	return !slices.ContainsFunc(results, func(result CountResult) bool {
		return result.Err == nil && !isSameCheckpoint(result.Checkpoint, results[first].Checkpoint)
	})
}

// alignedParts is the readers of all parts of a directory. All counts of one call have the same checkpoint.
type alignedParts struct {
	*ShardSet
	readers []*Reader
}

// AlignParts returns the index of readers, which are those of ListParts, for a server.
func AlignParts(readers []*Reader) Index {
	if len(readers) == 1 {
		return readers[0]
	}
	shards := make([]Index, len(readers))
	for i, reader := range readers {
		shards[i] = reader
	}
	return alignedParts{NewShardSet(shards), readers}
}

// CountEvents implements Index. If the parts stay at different checkpoints, it keeps the counts of the highest one.
func (p alignedParts) CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult) {
	results = results[:len(scopes)]
	for attempt := range maxAlignmentAttempts {
		if p.ShardSet.CountEvents(ctx, scopes, results); HaveOneCheckpoint(results) {
			return
		}
		if wait.Sleep(ctx, time.Duration(min(attempt, 1))*alignmentDelay) != nil {
			break
		}
		for _, reader := range p.readers {
			_ = reader.refreshSegments() // The next count reports a failure.
		}
	}
	var highest *ledger.Checkpoint
	for _, result := range results {
		if result.Err == nil && result.Checkpoint != nil && (highest == nil || result.Checkpoint.Height > highest.Height) {
			highest = result.Checkpoint
		}
	}
	for i, result := range results {
		if result.Err == nil && !isSameCheckpoint(result.Checkpoint, highest) {
			results[i] = CountResult{Err: apierror.New(apierror.RangeNotCovered, "the scope's shard of the index is not at checkpoint %d", highest.Height)}
		}
	}
}
