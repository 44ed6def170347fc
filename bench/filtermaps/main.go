// Command filtermaps compares the bcr index with go-ethereum's log index, core/filtermaps, on the same simulated
// events: size, build time and full-history wallet queries. It fails if their answers differ.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

func main() {
	blockCount := flag.Uint64("blocks", 1_000_000, "`number` of blocks")
	queryCount := flag.Int("queries", 100, "`number` of wallets in each round of queries")
	parent := flag.String("directory", "", "`directory` for the two indexes, which are deleted afterwards (default: the temporary one)")
	flag.Parse()
	if err := compareIndexes(context.Background(), *blockCount, *queryCount, *parent); err != nil {
		fmt.Fprintln(os.Stderr, "filtermaps:", err)
		os.Exit(1)
	}
}

func compareIndexes(ctx context.Context, blockCount uint64, queryCount int, parent string) error {
	if blockCount < 2 || queryCount < 1 {
		return errors.New("-blocks must be at least 2, and -queries at least 1")
	}
	config, err := simulated.GetPreset("full")
	if err != nil {
		return err
	}
	config.BlockCount = blockCount
	chain, err := simulated.New(config, nil)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(parent, "filtermaps")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	ours, theirs := &bcrIndex{chain: chain}, &gethIndex{chain: chain}
	ourBuild, err := measureBuild(ctx, filepath.Join(directory, "bcr"), ours.buildIndex)
	if err != nil {
		return err
	}
	defer ours.writer.Close()
	theirBuild, err := measureBuild(ctx, filepath.Join(directory, "filtermaps"), theirs.buildIndex)
	if err != nil {
		return err
	}
	closeTheirs := sync.OnceValue(theirs.close)
	defer closeTheirs() //nolint:errcheck // Only an earlier error skips the call below.
	// The compaction is not timed. It makes the database smaller and its reads faster.
	if err := theirs.compactDatabase(theirBuild.directory); err != nil {
		return err
	}
	eventCount := ours.eventCount.Load()
	fmt.Printf("%d blocks, %d events, %d cores\n", blockCount, eventCount, runtime.GOMAXPROCS(0))
	// Sizes come last, because an open database deletes obsolete files in the background.
	return errors.Join(compareQueries(ctx, ours, theirs, queryCount), closeTheirs(), ourBuild.printReport(eventCount), theirBuild.printReport(eventCount))
}

type buildCost struct {
	directory         string
	wallTime, cpuTime time.Duration
}

func measureBuild(ctx context.Context, directory string, build func(context.Context, string) error) (buildCost, error) {
	start, startCPUTime := time.Now(), getCPUTime()
	err := build(ctx, directory)
	return buildCost{directory, time.Since(start), getCPUTime() - startCPUTime}, err
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c buildCost) printReport(eventCount uint64) error {
	var size int64
	err := filepath.Walk(c.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	})
	fmt.Printf("%-10s  %d bytes, %.2f bytes per event, built in %.1f s with %.1f s of CPU\n",
		filepath.Base(c.directory), size, float64(size)/float64(eventCount), c.wallTime.Seconds(), c.cpuTime.Seconds())
	return err
}
