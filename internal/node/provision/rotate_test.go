package provision_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

func TestAuthorityIsNotRetiredBeforeItsCertificates(t *testing.T) {
	layout := initializeLayout(t)
	_, err := provision.AddAuthority(layout)
	require.NoError(t, err)
	_, err = provision.RetireAuthorities(layout)
	require.ErrorContains(t, err, "run bcr rotate certificates")
	_, err = provision.LoadReplica(layout.ReplicaDirectory(1))
	require.NoError(t, err)
}

func TestRotationIncludesAddedReplicasAndKeepsHostNames(t *testing.T) {
	layout := initializeLayout(t)
	require.NoError(t, provision.AddReplica(layout, genesis.Replica{ID: 3, PeerAddress: "three.test:7501", ClientURL: "https://three.test:7401"}))
	for _, rotate := range []func(provision.Layout) ([]string, error){provision.AddAuthority, provision.RotateCertificates, provision.RetireAuthorities} {
		_, err := rotate(layout)
		require.NoError(t, err)
	}
	added, err := provision.LoadReplica(layout.ReplicaDirectory(3))
	require.NoError(t, err)
	chain, err := pki.ReadCertificates(added.APICertificatePath)
	require.NoError(t, err)
	require.NoError(t, chain[0].VerifyHostname("three.test"))
	require.NoError(t, chain[0].VerifyHostname("127.0.0.1"))
}

func TestRotationKeepsCertificateOfAnotherAuthority(t *testing.T) {
	layout := initializeLayout(t)
	own, foreign := filepath.Join(string(layout), "source"), filepath.Join(string(layout), "public")
	require.NoError(t, provision.IssueServerCertificate(layout, own, "source.test"))
	require.NoError(t, provision.IssueServerCertificate(initializeLayout(t), foreign, "public.test"))
	paths, err := provision.RotateCertificates(layout)
	require.NoError(t, err)
	require.Contains(t, paths, own+".key")
	require.NotContains(t, paths, foreign+".key")
}

func TestRotationRefusesOtherDirectories(t *testing.T) {
	empty := t.TempDir()
	for _, directory := range []string{empty, initializeLayout(t).ReplicaDirectory(1)} {
		for _, rotate := range []func(provision.Layout) ([]string, error){
			provision.AddAuthority, provision.RotateCertificates, provision.RetireAuthorities, rotateTokens,
		} {
			_, err := rotate(provision.Layout(directory))
			require.Error(t, err)
		}
	}
	files, err := os.ReadDir(empty)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestSignerRotationGivesTheVotersNewKeys(t *testing.T) {
	layout := initializeLayout(t)
	loadSecond := func() *provision.Replica {
		loaded, err := provision.LoadReplica(layout.ReplicaDirectory(2))
		require.NoError(t, err)
		return loaded
	}
	originalKey := loadSecond().SignerKey
	_, err := provision.RotateSigners(layout, []uint64{2, 9})
	require.ErrorContains(t, err, "replica 9")
	require.True(t, originalKey.Equal(loadSecond().SignerKey))

	_, err = provision.RotateSigners(layout, []uint64{2})
	require.NoError(t, err)
	rotated := loadSecond()
	require.False(t, originalKey.Equal(rotated.SignerKey))
	require.Equal(t, genesis.Signers{2: crypto.PubkeyToAddress(rotated.SignerKey.PublicKey)}, rotated.Genesis.Signers)
}

// readFiles returns the content of each file in layout.
func readFiles(t *testing.T, layout provision.Layout) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(string(layout), func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

func TestCertificateRotationRefusesToOverwriteAnotherKey(t *testing.T) {
	layout := initializeLayout(t)
	pathPrefix := filepath.Join(string(layout), "funded")
	require.NoError(t, provision.IssueServerCertificate(layout, pathPrefix+"-tls", "source.test"))
	require.NoError(t, os.Rename(pathPrefix+"-tls.crt", pathPrefix+".crt"))
	expected := readFiles(t, layout)
	_, err := provision.RotateCertificates(layout)
	require.ErrorContains(t, err, "funded.key is not the key of")
	require.Equal(t, expected, readFiles(t, layout))
}

func TestCertificateRotationResumesBetweenAKeyAndItsCertificate(t *testing.T) {
	layout := initializeLayout(t)
	path := filepath.Join(layout.ReplicaDirectory(1), "peer.crt")
	previous, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = provision.RotateCertificates(layout)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".pending"))
	require.NoError(t, os.WriteFile(path, previous, 0o600))
	paths, err := provision.RotateCertificates(layout)
	require.NoError(t, err)
	require.NotContains(t, paths, path+".pending")
	require.NoFileExists(t, path+".pending")
}

func TestFailedRotationChangesNoFile(t *testing.T) {
	for unwritableName, rotate := range map[string]func(provision.Layout) ([]string, error){
		"operator.token":     rotateTokens,
		"ca.crt":             provision.AddAuthority,
		"replica-2/peer.key": provision.RotateCertificates,
		"replica-2/signer.key": func(layout provision.Layout) ([]string, error) {
			return provision.RotateSigners(layout, []uint64{1, 2})
		},
	} {
		layout := initializeLayout(t)
		path := filepath.Join(string(layout), unwritableName)
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Symlink("unmounted/file", path))
		expected := readFiles(t, layout)
		_, err := rotate(layout)
		require.ErrorIs(t, err, os.ErrNotExist)
		require.Equal(t, expected, readFiles(t, layout))
	}
}

func TestRotationKeepsTheUnfreezesOfEveryGenesisFile(t *testing.T) {
	layout := initializeLayout(t)
	replicaPath := filepath.Join(layout.ReplicaDirectory(2), "genesis.json")
	expected, err := genesis.Load(replicaPath)
	require.NoError(t, err)
	unfreeze := genesis.Unfreeze{LastGoodHeight: 200, Attestors: expected.Attestors}
	unfreeze.Attestors.Epoch++
	expected.AddUnfreeze(unfreeze)
	require.NoError(t, expected.Save(replicaPath))
	_, err = provision.RotateSigners(layout, []uint64{1, 2})
	require.NoError(t, err)
	for _, path := range []string{replicaPath, layout.GenesisPath()} {
		rotated, err := genesis.Load(path)
		require.NoError(t, err)
		require.Equal(t, expected.Unfreezes, rotated.Unfreezes)
	}
}

func TestGenesisEditKeepsAConcurrentRotation(t *testing.T) {
	layout := initializeLayout(t)
	for _, path := range []string{layout.GenesisPath(), filepath.Join(layout.ReplicaDirectory(1), "genesis.json")} {
		lock, err := layout.Lock(t.Context(), func(provision.Layout) {})
		require.NoError(t, err)
		var expected *genesis.Genesis
		finishRotation := func(provision.Layout) {
			_, err := rotateTokens(layout)
			require.NoError(t, err)
			expected = loadReplica(t, layout, 2).Genesis
			require.NoError(t, lock.Close())
		}
		require.NoError(t, provision.EditGenesis(t.Context(), path, "", finishRotation, func(document *genesis.Genesis) error {
			document.Limits.MinBond++
			return nil
		}))
		require.NotNil(t, expected, "the edit did not wait for the lock")
		expected.Limits.MinBond++
		edited, err := genesis.Load(path)
		require.NoError(t, err)
		require.Equal(t, expected, edited)
	}
}

func TestRepeatedTokenRotationRetiresTheOriginalTokenAfterAnyInterruption(t *testing.T) {
	for committedCount, isComplete := 0, false; !isComplete; committedCount++ {
		layout := initializeLayout(t)
		originalHash, originalFiles := loadReplica(t, layout, 1).Genesis.OperatorTokenHash, readFiles(t, layout)
		paths, err := rotateTokens(layout) // The paths are in the order of their replacement.
		require.NoError(t, err)
		isComplete = committedCount == len(paths)
		for _, path := range paths[committedCount:] {
			require.NoError(t, os.Remove(path))
			if content, existed := originalFiles[path]; existed {
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}
		_, err = rotateTokens(layout)
		require.NoError(t, err)
		for _, member := range newConfig().Replicas {
			replica := loadReplica(t, layout, member.ID)
			states, err := replica.Markers.LoadTokenStates(replica.Genesis.OperatorTokenHash)
			require.NoError(t, err)
			require.Equal(t, provision.TokenRetired, states[originalHash], "replica %d after %d replaced files", member.ID, committedCount)
			require.Equal(t, provision.TokenUsable, states[replica.Genesis.OperatorTokenHash])
		}
	}
}

func TestAddedAuthorityIsValidAndExpiresAfterEachPredecessor(t *testing.T) {
	const year = 365 * 24 * time.Hour
	layout, initializedAt := initializeLayout(t), time.Now()
	for _, clockOffset := range []time.Duration{-20 * year, -2 * year, time.Hour, 0, 0, 2 * year, 0, 30 * year, 0} {
		synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000.
			time.Sleep(time.Until(initializedAt.Add(clockOffset)))
			_, err := provision.AddAuthority(layout)
			require.NoError(t, err)
			document, err := genesis.Load(layout.GenesisPath())
			require.NoError(t, err)
			authorities, err := pki.ParseCertificates([]byte(document.CACertificate))
			require.NoError(t, err)
			added := authorities[0]
			require.WithinRange(t, time.Now(), added.NotBefore, added.NotAfter, "clock offset %v", clockOffset)
			for _, predecessor := range authorities[1:] {
				require.True(t, added.NotAfter.After(predecessor.NotAfter), "clock offset %v", clockOffset)
			}
		})
	}
}

func rotateTokens(root provision.Layout) ([]string, error) {
	return provision.RotateOperatorToken(root, "")
}
