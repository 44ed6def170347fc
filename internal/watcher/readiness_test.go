package watcher_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (f *fakeSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return &bcrv1.GetSourceResponse{Source: f.chain.Source.ToProto(f.chain.Attestors)}, nil
}

func TestReadinessNeedsOneSourceOfTheChain(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		otherChain := ledgertest.NewChain(1)
		otherChain.Source.ID[0]++
		f.config.Sources[0] = &fakeSource{chain: otherChain}
		require.ErrorContains(f, f.config.CheckReady(f.Context()), "source_id is")
		f.config.Sources = append(f.config.Sources, f.source)
		require.NoError(f, f.config.CheckReady(f.Context()))
	})
}

func TestReadinessNeedsEveryIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addIndex().headHeight.Store(0)
		require.ErrorContains(f, f.config.CheckReady(f.Context()), "index fake")
	})
}

func TestReadinessNeedsEveryShard(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.Indexes.Add("sharded", index.NewShardSet([]index.Index{f.addIndex(), &fakeIndex{chain: f.chain}}))
		require.ErrorContains(f, f.config.CheckReady(f.Context()), "index sharded, shard 1")
	})
}

func TestReadinessNeedsTheRegistry(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.Genesis.RegistryID[0]++
		require.ErrorContains(f, f.config.CheckReady(f.Context()), "serves registry")
	})
}

func TestUndesignatedKeyIsLoggedOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var output strings.Builder
		f.config.Logger, f.registry.designated = slog.New(slog.NewTextHandler(&output, nil)), wallet.Hex()
		stop := f.startWatcher()
		time.Sleep(time.Minute)
		stop()
		require.Equal(f, 1, strings.Count(output.String(), "not designated"))
	})
}
