package evm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestEndpointThatFinalizedAForkIsNotFollowedAgain(t *testing.T) {
	blocks := sourcetest.LoadBlocks(t, runPattern)
	for name, blockCounts := range map[string]struct{ stored, forked int }{"lower head": {3, 2}, "same height": {2, 2}, "higher head": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			log, err := headerlog.Open(t.TempDir(), ledger.Source{FirstHeight: blocks[0].Header.Number.Uint64()})
			require.NoError(t, err)
			defer log.Close()
			server := sourcetest.NewEndpoint(t, blocks[:blockCounts.stored])
			endpoint := newTestEndpoint(t, server.URL)
			_, err = endpoint.ExtendLog(t.Context(), log)
			require.NoError(t, err)
			for _, served := range [][]sourcetest.EVMBlock{sourcetest.ForkBlocks(blocks, 1)[:blockCounts.forked], blocks} {
				server.SetBlocks(served)
				_, err = endpoint.ExtendLog(t.Context(), log)
				require.ErrorContains(t, err, "fork: the endpoint has finalized")
			}
		})
	}
}
