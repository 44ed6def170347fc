package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/ledger"
)

var testLayout = stripe.Layout{Length: stripe.MinLength, ShardCount: 3}

// getOwnedStripe returns the heights of a stripe of shard 0.
func getOwnedStripe(ordinal uint64) index.HeightRange {
	from := ordinal * uint64(testLayout.ShardCount) * testLayout.Length
	return index.HeightRange{From: from, Through: from + testLayout.Length - 1}
}

// newCountingSpool returns a spool of empty blocks. Each scan first calls beforeScan.
func newCountingSpool(beforeScan func(context.Context) error) (_ *Spool, scanCount *atomic.Int64) {
	scanCount = new(atomic.Int64)
	return NewSpool(common.Hash{1}, testLayout, func(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
		scanCount.Add(1)
		err := beforeScan(ctx)
		for height := from; height <= through && err == nil; height++ {
			err = visit(&ledger.Block{Height: height})
		}
		return err
	}), scanCount
}

func requireRuns(t *testing.T, spool *Spool, shardIndex uint32, heights index.HeightRange) {
	runs, err := spool.TakeRuns(t.Context(), shardIndex, heights)
	require.NoError(t, err)
	require.Len(t, runs, 1)
	run, err := segment.Decode("run", runs[0])
	require.NoError(t, err)
	require.Equal(t, heights, run.Summary.HeightRange)
	require.Equal(t, shardIndex, run.Summary.Shard.Index)
}

func TestSpoolScansOnceForAllShardsAndAgainForRestartedOne(t *testing.T) {
	spool, scanCount := newCountingSpool(func(context.Context) error { return nil })
	for shardIndex := range testLayout.ShardCount {
		requireRuns(t, spool, shardIndex, getOwnedStripe(0))
		requireRuns(t, spool, shardIndex, getOwnedStripe(1))
	}
	require.EqualValues(t, 2, scanCount.Load())
	requireRuns(t, spool, 2, getOwnedStripe(0))
	require.EqualValues(t, 3, scanCount.Load())
	require.Empty(t, spool.entries, "the other shards have passed that stripe")
	require.Zero(t, spool.spooledBytes)
}

func TestSpoolKeepsNothingForAbsentShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool, _ := newCountingSpool(func(context.Context) error { return nil })
		requireRuns(t, spool, 0, getOwnedStripe(0))
		spool.mutex.Lock()
		assert.Len(t, spool.entries, 2)
		spool.mutex.Unlock()
		time.Sleep(spoolTimeout + time.Second)
		requireRuns(t, spool, 0, getOwnedStripe(1))
		require.Empty(t, spool.entries)
		require.Zero(t, spool.spooledBytes)
	})
}

func TestEndOfScanningRequestIsRetryableForOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scanning, cancel := context.WithCancel(t.Context())
		spool, _ := newCountingSpool(func(ctx context.Context) error { <-scanning.Done(); return ctx.Err() })
		go func() { _, _ = spool.TakeRuns(scanning, 1, getOwnedStripe(0)) }()
		synctest.Wait()
		time.AfterFunc(time.Second, cancel)
		_, err := spool.TakeRuns(t.Context(), 2, getOwnedStripe(0))
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
		requireRuns(t, spool, 2, getOwnedStripe(0))
	})
}
