// Package sourcetest provides sources, real EVM blocks and a JSON-RPC endpoint for tests.
package sourcetest

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

// Chain makes a ledgertest.Chain with at least one block a source.Chain.
type Chain struct{ *ledgertest.Chain }

// NewChain returns a chain of blockCount empty blocks from height 0.
func NewChain(blockCount int) Chain {
	chain := Chain{ledgertest.NewChain(0)}
	for range blockCount {
		chain.AddBlock()
	}
	return chain
}

// Sync implements source.Chain.
func (c Chain) Sync(context.Context) (uint64, bool, error) { return c.Head() + 1, false, nil }

// AppendCursors implements groups.Reader. A group needs no cursor.
func (c Chain) AppendCursors(dst []uint64, block *ledger.Block, size treehash.GroupSize) ([]uint64, error) {
	return append(dst, make([]uint64, size.CountGroups(len(block.Events)))...), nil
}

// ReadGroup implements groups.Reader.
func (c Chain) ReadGroup(location groups.Location, group *groups.Group) error {
	var block ledger.Block
	err := c.ReadBlock(location.Height, &block)
	group.Packed = group.Packed[:0]
	for i := location.FirstLogIndex; i < min(location.FirstLogIndex+int(location.Size), len(block.Events)); i++ {
		group.Packed = block.Events[i].AppendPacked(group.Packed)
	}
	return err
}

// Open opens, or creates at height 0, the source of chain in dataDirectory, and closes it when the test ends.
func Open(t testing.TB, dataDirectory string, chain source.Chain) (*source.Source, error) {
	t.Helper()
	if _, err := source.Init(dataDirectory, source.InitOptions{}); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	opened, err := source.Open(t.Context(), source.Config{
		DataDirectory: dataDirectory,
		OpenChain:     func(ledger.Source, uint64) (source.Chain, error) { return chain, nil },
		Logger:        slog.New(slog.DiscardHandler),
	})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
	}
	return opened, err
}

// Build is Open followed by a build up to the head of chain.
func Build(t testing.TB, dataDirectory string, chain source.Chain) *source.Source {
	t.Helper()
	opened, err := Open(t, dataDirectory, chain)
	require.NoError(t, err)
	require.NoError(t, opened.Build(t.Context(), IgnoreProgress))
	return opened
}

// IgnoreProgress is an onProgress argument.
func IgnoreProgress(index.Progress) {}

// BuildLog returns a temporary log of the headers of chain below nextHeight.
func BuildLog(t testing.TB, chain Chain, nextHeight uint64) *headerlog.Log {
	t.Helper()
	log, err := headerlog.Open(t.TempDir(), chain.Source)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.ExtendLog(t.Context(), chain, nextHeight, func() {}))
	return log
}

// CopyDirectory copies a source's data directory with the modes of its key files.
func CopyDirectory(t testing.TB, destination, origin string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "cp", "-a", origin+"/.", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// RequireGroupsEqualBlock checks that the groups at height have exactly the events of that block.
func RequireGroupsEqualBlock(t testing.TB, chain groups.Reader, height uint64, buffer *groups.Group) {
	t.Helper()
	var block ledger.Block
	require.NoError(t, chain.ReadBlock(height, &block))
	for _, size := range []treehash.GroupSize{1, 2, 4} {
		cursors, err := chain.AppendCursors(nil, &block, size)
		require.NoError(t, err)
		packed := block.AppendPrefix(nil)
		for groupIndex, cursor := range cursors {
			require.NoError(t, chain.ReadGroup(groups.Location{Height: height, FirstLogIndex: groupIndex * int(size), Size: size, Cursor: cursor}, buffer))
			packed = append(packed, buffer.Packed...)
		}
		require.Equal(t, block.AppendPacked(nil), packed, "height %d", height)
	}
}

// NewProver returns a prover of opened with a worker for each core.
func NewProver(opened *source.Source) *prover.Prover {
	workerCount := int64(runtime.GOMAXPROCS(0))
	return &prover.Prover{
		Blocks: opened.Chain, Headers: opened.Headers, Index: opened.Index, Groups: opened.Groups,
		Workers: semaphore.NewWeighted(workerCount), LargeClaimSlots: semaphore.NewWeighted(workerCount),
	}
}
