package registry_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/fingerprint"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// removeFingerprint leaves the directory of the closed state as v0.2.0 does.
func removeFingerprint(t *testing.T, state *registrytest.Registry) {
	names, err := state.Config.FS.List(state.Config.Directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.genesis.") {
			require.NoError(t, state.Config.FS.Remove(state.Config.Directory+"/"+name))
		}
	}
}

func TestEditedInitialStateIsRefused(t *testing.T) {
	state := newRegistry(t)
	expected := hashState(t, state)
	series := claim.SeriesDefinition{Name: "added", Filter: state.NewClaim(0, 0).Filter, Bond: bond, WindowMs: windowMs}
	for field, edit := range map[string]func(*genesis.Genesis){
		"source":              func(edited *genesis.Genesis) { edited.Attestors.Threshold++ },
		"balances":            func(edited *genesis.Genesis) { edited.Balances = map[common.Address]uint64{borrower: 1} },
		"limits":              func(edited *genesis.Genesis) { edited.Limits.MinBond++ },
		"sweep":               func(edited *genesis.Genesis) { edited.Sweep = sweepQuorum },
		"series":              func(edited *genesis.Genesis) { edited.Series = []claim.SeriesDefinition{series} },
		"designated_accounts": func(edited *genesis.Genesis) { edited.DesignatedAccounts.Keepers = []common.Address{watcher} },
	} {
		config := state.Config
		config.Genesis = new(*config.Genesis)
		edit(config.Genesis)
		peerFingerprint := []byte(fingerprint.Compute(config.Genesis))
		require.ErrorContains(t, fingerprint.Compute(state.Config.Genesis).CheckPeer(peerFingerprint), "differ in "+field)
		state.Restart(func() {
			_, err := registry.Open(config)
			require.ErrorContains(t, err, "differs in "+field+" from")
			if field != "limits" && field != "sweep" {
				removeFingerprint(t, state)
				_, err = registry.Open(config)
				require.ErrorContains(t, err, "differs in "+field+" from")
			}
		})
		require.Equal(t, expected, hashState(t, state))
	}
}

func TestChainIDCanBeAddedAndCredentialsRotated(t *testing.T) {
	state := newRegistry(t, func(config *registry.Config) { config.Genesis.Source.ChainID = 0 })
	document, expected := state.Config.Genesis, hashState(t, state)
	withoutChain := fingerprint.Compute(document)
	state.Restart(func() {
		document.Source.ChainID, document.CACertificate, document.OperatorTokenHash = 1, "rotated", common.Hash{1}
	})
	require.Equal(t, expected, hashState(t, state))

	withChain := fingerprint.Compute(document)
	require.NoError(t, withoutChain.CheckPeer([]byte(withChain)))
	require.NoError(t, withChain.CheckPeer([]byte(withoutChain)))
	document.Source.ChainID = 10
	require.ErrorContains(t, withChain.CheckPeer([]byte(fingerprint.Compute(document))), "differ in source.chain_id")
}

func TestChainIDCannotBeChangedOrRemoved(t *testing.T) {
	for initialChainID := range uint64(2) {
		state := newRegistry(t, func(config *registry.Config) { config.Genesis.Source.ChainID = initialChainID })
		source := &state.Config.Genesis.Source
		state.Restart(func() { source.ChainID = 1 })
		state.Restart(func() {
			for _, source.ChainID = range []uint64{8453, 0} {
				_, err := registry.Open(state.Config)
				require.ErrorContains(t, err, "differs in source.chain_id from")
			}
			source.ChainID = 1
		})
	}
}

func TestStateWithSeriesOpensWithoutItsFingerprint(t *testing.T) {
	series := claim.SeriesDefinition{Name: "initial", Filter: newRegistry(t).NewClaim(0, 0).Filter, Bond: bond, WindowMs: windowMs}
	state := newRegistry(t, func(config *registry.Config) {
		config.Genesis.Series, config.Genesis.DesignatedAccounts.Keepers = []claim.SeriesDefinition{series}, []common.Address{watcher}
	})
	expected := hashState(t, state)
	state.Restart(func() { removeFingerprint(t, state) })
	require.Equal(t, expected, hashState(t, state))
}
