package genesis_test

import (
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
)

func newGenesis() *genesis.Genesis {
	chain := ledgertest.NewChain(100)
	return &genesis.Genesis{
		RegistryID: common.Hash{1},
		Source:     chain.Source,
		Attestors:  chain.Attestors,
		Replicas: []genesis.Replica{
			{ID: 1, PeerAddress: "127.0.0.1:7001", ClientURL: "http://127.0.0.1:8001"},
			{ID: 2, PeerAddress: "127.0.0.1:7002", ClientURL: "http://127.0.0.1:8002"},
		},
		Balances: map[common.Address]uint64{{1}: math.MaxUint64 - 555, {2}: 555},
		Limits:   claim.DefaultLimits(),
		Sweep:    claim.SweepQuorum{Watchers: []common.Address{{3}}, Threshold: 1},
	}
}

func TestLoadReturnsWhatWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, newGenesis().Save(path))
	loaded, err := genesis.Load(path)
	require.NoError(t, err)
	require.Equal(t, newGenesis(), loaded)
}

func TestSeriesAndDesignatedAccountsSurviveEncoding(t *testing.T) {
	filter, err := claim.NewFilter([]claim.Term{{Contract: common.Address{4}, Slot: claim.Data1}})
	require.NoError(t, err)
	original := newGenesis()
	original.Series = []claim.SeriesDefinition{{Name: "book", Filter: filter, Bond: 7, WindowMs: original.Limits.MinWindowMs, FirstHeight: new(uint64)}}
	original.DesignatedAccounts.Keepers = []common.Address{{5}}
	content, err := original.Encode()
	require.NoError(t, err)
	parsed, err := genesis.Parse(content)
	require.NoError(t, err)
	require.Equal(t, original.Series[0].ToProto().String(), parsed.Series[0].ToProto().String())
	require.Equal(t, original.DesignatedAccounts, parsed.DesignatedAccounts)
	original.Series = append(original.Series, original.Series[0])
	require.ErrorContains(t, original.Validate(), "has the name book")
}

func TestParseNamesTheInvalidField(t *testing.T) {
	content, err := newGenesis().Encode()
	require.NoError(t, err)
	for _, test := range []struct{ original, replacement, expected string }{
		{`"format_version": 1`, `"format_version": 2`, "format_version is 2"},
		{`"balances"`, `"balance"`, `unknown field "balance"`},
		{": 555", ": 556", "sum of balances"},
		{`"id": 2`, `"id": 1`, "same id"},
		{"127.0.0.1:7002", "127.0.0.1", "peer_address"},
		{"http://127.0.0.1:8002", "127.0.0.1:8002", "must have the form http"},
	} {
		_, err := genesis.Parse([]byte(strings.Replace(string(content), test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzParse(f *testing.F) {
	content, err := newGenesis().Encode()
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := genesis.Parse(content); err == nil {
			_, err = parsed.Encode()
			require.NoError(t, err)
		}
	})
}
