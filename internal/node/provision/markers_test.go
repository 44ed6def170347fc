package provision_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func loadReplica(t *testing.T, layout provision.Layout, id uint64) *provision.Replica {
	replica, err := provision.LoadReplica(layout.ReplicaDirectory(id))
	require.NoError(t, err)
	return replica
}

func TestMarkersReachNewReplicaDirectoriesButNoRestoredRegistry(t *testing.T) {
	layout := initializeLayout(t)
	original := loadReplica(t, layout, 1).Genesis
	requireMarkers := func(id uint64, expectedIDs []uint64, expectsRetiredToken bool) {
		markers := loadReplica(t, layout, id).Markers
		ids, err := markers.ListMembers()
		require.NoError(t, err)
		require.Equal(t, expectedIDs, ids)
		states, err := markers.LoadTokenStates(original.OperatorTokenHash)
		require.NoError(t, err)
		require.Equal(t, expectsRetiredToken, states[original.OperatorTokenHash] == provision.TokenRetired)
		require.NotEqual(t, provision.TokenReplaced, states[original.OperatorTokenHash])
	}
	require.NoError(t, provision.AddReplica(layout, genesis.Replica{ID: 3, PeerAddress: "three.test:7501", ClientURL: "https://three.test:7401"}))
	requireMarkers(1, nil, false)

	require.NoError(t, provision.RecordStart(layout, 4))
	_, err := provision.RotateOperatorToken(layout, "")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(layout.ReplicaDirectory(2)))
	require.NoError(t, provision.AddReplica(layout, newConfig().Replicas[1]))
	requireMarkers(2, []uint64{1, 2, 3, 4}, true)

	require.NoError(t, provision.RecordRestore(layout, original, 7))
	requireMarkers(2, nil, false)
}

func TestGenesisIsOriginalOnlyIfItPredatesTheDataAndMatchesItsSigners(t *testing.T) {
	layout := initializeLayout(t)
	replica, firstStart := loadReplica(t, layout, 1), time.Now().Add(-time.Hour)
	genesisPath, logPath := filepath.Join(layout.ReplicaDirectory(1), "genesis.json"), filepath.Join(replica.DataDirectory, provision.LogDirectory)
	require.NoError(t, os.MkdirAll(logPath, 0o700))
	require.NoError(t, os.Chtimes(logPath, firstStart, firstStart))
	isOriginal := func(modifiedAt time.Time) bool {
		require.NoError(t, replica.Genesis.Save(genesisPath))
		require.NoError(t, os.Chtimes(genesisPath, modifiedAt, modifiedAt))
		return loadReplica(t, layout, 1).IsGenesisOriginal
	}
	require.True(t, isOriginal(firstStart.Add(-time.Minute)))
	require.False(t, isOriginal(firstStart.Add(time.Minute)))
	replica.Genesis.Replicas = replica.Genesis.Replicas[:1]
	require.False(t, isOriginal(firstStart.Add(-time.Minute)))
}
