package evm

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestIndexRebuildFetchesACorruptBlockAgain(t *testing.T) {
	blocks, directory := sourcetest.LoadBlocks(t, runPattern), t.TempDir()
	server := sourcetest.NewEndpoint(t, blocks)
	_, err := source.Init(directory, source.InitOptions{FirstHeight: runStart})
	require.NoError(t, err)
	openSource := func(endpoint *Endpoint) *source.Source {
		opened, err := source.Open(t.Context(), source.Config{
			DataDirectory: directory,
			OpenChain: func(ledger.Source, uint64) (source.Chain, error) {
				return OpenChain(t.Context(), directory, runStart, endpoint)
			},
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		return opened
	}
	opened := openSource(newTestEndpoint(t, server.URL))
	require.NoError(t, opened.Build(t.Context(), sourcetest.IgnoreProgress))
	records := opened.Chain.(*Chain).records
	offset, _, err := records.LocateRecord(runStart+1, maxRecordSize)
	require.NoError(t, err)
	_, err = records.Data.WriteAt([]byte("corrupt"), offset+frameHeaderSize)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.NoError(t, os.Remove(filepath.Join(directory, "index", "checkpoint.json")))

	opened = openSource(nil)
	require.ErrorContains(t, opened.Build(t.Context(), sourcetest.IgnoreProgress), "the source has no endpoint")
	require.NoError(t, opened.Close())

	server.SetBlock(runStart+1, sourcetest.ForkBlocks(blocks, 1)[1])
	opened = openSource(newTestEndpoint(t, server.URL))
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	defer func() { cancel(); <-stopped }()
	go func() {
		defer close(stopped)
		opened.Run(ctx, time.Millisecond, sourcetest.IgnoreProgress)
	}()
	require.Eventually(t, func() bool { return opened.GetStallReason() != "" }, time.Minute, time.Millisecond)
	require.Regexp(t, "read stored block 14000011.*differs from its stored header.*--rpc-url", opened.CheckReady())

	server.SetBlock(runStart+1, blocks[1])
	require.Eventually(t, func() bool { return opened.CheckReady() == nil }, time.Minute, time.Millisecond)
	require.EqualValues(t, runStart+len(blocks), opened.Index.NextHeight())
}
