package genesis_test

import (
	"encoding/binary"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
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

func TestBalancesDoNotDependOnTheLayout(t *testing.T) {
	content, err := newGenesis().Encode()
	require.NoError(t, err)
	secondAccount := common.Address{2}.Hex()
	for _, edit := range [][2]string{
		{": 555", ": 0"}, {": 555", ": 0555"}, {": 555", ": 5e2"}, {": 555", ": 555,"}, {": 555", ":  55"}, {": 555", ": +55"}, {": 555", ": "},
		{secondAccount, common.Address{1}.Hex()}, {secondAccount, secondAccount[:41] + "g"}, {secondAccount, secondAccount[:41] + "A"},
		{`"limits"`, `"balances": null, "limits"`}, {`"limits"`, `"balances": {"` + secondAccount + `": 1}, "limits"`},
	} {
		edited := strings.Replace(string(content), edit[0], edit[1], 1)
		expected, expectedErr := genesis.Parse([]byte(strings.ReplaceAll(edited, "\n", "")))
		actual, err := genesis.Parse([]byte(edited))
		require.Equal(t, expectedErr == nil, err == nil, edit)
		require.Equal(t, expected, actual, edit)
	}
}

func BenchmarkParseTwoMillionBalances(b *testing.B) {
	document := newGenesis()
	clear(document.Balances)
	for i := range uint64(2_000_000) {
		document.Balances[common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, i)))] = 1_000_000
	}
	content, err := document.Encode()
	require.NoError(b, err)
	for b.Loop() {
		_, err := genesis.Parse(content)
		require.NoError(b, err)
	}
}
