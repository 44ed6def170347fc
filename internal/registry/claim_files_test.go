package registry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// requireIndexedClaims checks the lookup of each claim by its id, and the lists of each address, against a scan.
func requireIndexedClaims(t *testing.T, view *registry.View) {
	sequencesBySubject := make(map[string][]uint64)
	for sequence := registry.Sequence(1); sequence <= view.LastSequence(); sequence++ {
		sealed, err := view.GetClaim(sequence)
		require.NoError(t, err)
		result, _, err := view.GetStoredResult(common.HexToHash(sealed.GetClaimId()))
		require.NoError(t, err)
		require.Equal(t, registry.Result{Sequence: sequence, CommitIndex: registry.CommitIndex(sealed.GetSealIndex())}, result)
		if subject := sealed.GetClaim().GetScope().GetSubject(); subject != "" {
			sequencesBySubject[subject] = append(sequencesBySubject[subject], uint64(sequence))
		}
	}
	for subject, expected := range sequencesBySubject {
		for _, isNewestFirst := range []bool{false, true} {
			var actual []uint64
			query := registry.ClaimQuery{Subject: new(common.HexToAddress(subject)), NewestFirst: isNewestFirst, PageSize: 7}
			for isFirstPage := true; isFirstPage || query.FromSequence != 0; isFirstPage = false {
				page, err := view.ListClaims(query)
				require.NoError(t, err)
				for _, sealed := range page.GetClaims() {
					actual = append(actual, sealed.GetSequence())
				}
				query.FromSequence = registry.Sequence(page.GetNextSequence())
			}
			require.Equal(t, expected, actual)
			slices.Reverse(expected)
		}
	}
}

func requireNoQuarantine(t *testing.T, fs vfs.FS) {
	_, err := fs.Stat("/data/state/quarantine")
	require.Error(t, err, "a power loss is not corruption")
}

func TestPowerLossAtAnyWriteLeavesTheClaimFilesConsistent(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			fs, stopRecording := recordPowerLosses(vfs.NewCrashableMem(), seed, 25)
			original, random := newRegistry(t, useFS(fs), useSmallCache), rand.New(rand.NewPCG(seed, 1))
			for i := range 20 {
				original.Append(original.BuildSealEntries(original.NewClaim(0, 9), 1+random.IntN(80), func(statement *claim.Claim) {
					statement.Subject, statement.MemberCount = new(registrytest.DeriveWallet(random.IntN(20))), random.Uint32N(3)
				})...)
				if original.Tick(windowMs / 3); i%8 == 7 {
					require.NoError(t, original.Store.Sync())
				}
			}
			expected, recoveredCounts := hashState(t, original), make(map[registry.Sequence]bool)
			for _, crashed := range stopRecording() {
				recovered := registrytest.New(t, useFS(crashed), useSmallCache)
				requireNoQuarantine(t, crashed)
				recoveredCounts[recovered.View().LastSequence()] = true
				recovered.ReplayEntries(original.Log)
				require.Equal(t, expected, hashState(t, recovered))
				requireIndexedClaims(t, recovered.View())
			}
			require.Greater(t, len(recoveredCounts), 1)
		})
	}
}

func TestStateOfEachReleaseSurvivesItsUpgradeAndGainsClaims(t *testing.T) {
	directories, err := filepath.Glob("../node/backup/testdata/v*")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(directories), 3)
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			released, useGenesis := loadReleasedData(t, directory)
			fs, stopRecording := recordPowerLosses(released, 1, 1)
			state := registrytest.New(t, useFS(fs), useGenesis)
			releasedHash := hashState(t, state)
			releasedCount := registry.Sequence(3)
			if filepath.Base(directory) >= "v0.5.0" {
				releasedCount += 2 // A conditional seal and a series claim.
			}
			require.Equal(t, releasedCount, state.View().LastSequence())

			first, err := state.View().GetClaim(1)
			require.NoError(t, err)
			template, err := claim.FromProto(first.GetClaim())
			require.NoError(t, err)
			state.Append(state.BuildSealEntries(&template, 10, func(statement *claim.Claim) { statement.MemberCount = 2 })...)
			require.Equal(t, releasedCount+10, state.View().LastSequence())
			require.NoError(t, state.Store.Sync())
			for _, crashed := range stopRecording() {
				require.Contains(t, []common.Hash{releasedHash, hashState(t, state)}, hashState(t, registrytest.New(t, useFS(crashed), useGenesis)))
			}

			state.Restart(func() {})
			copied := registrytest.New(t, useGenesis)
			require.NoError(t, copied.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, state))))
			for _, replica := range []*registrytest.Registry{state, copied} {
				replica.AdvanceClock(template.WindowMs)
				requireIndexedClaims(t, replica.View())
			}
			require.Equal(t, hashState(t, state), hashState(t, copied))
		})
	}
}
