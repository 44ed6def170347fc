package provision_test

import (
	"os"
	"path/filepath"
	"testing"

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
			provision.AddAuthority, provision.RotateCertificates, provision.RetireAuthorities, provision.RotateOperatorToken,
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
