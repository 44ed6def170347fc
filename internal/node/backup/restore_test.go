package backup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func initializeCluster(t testing.TB) (provision.Layout, *genesis.Genesis) {
	layout, chain := provision.Layout(t.TempDir()), ledgertest.NewChain(0)
	document, err := provision.InitializeCluster(layout, provision.Config{
		Source: chain.Source, Attestors: chain.Attestors, Limits: claim.DefaultLimits(),
		Replicas: []genesis.Replica{
			{ID: 1, PeerAddress: "127.0.0.1:1", ClientURL: "http://127.0.0.1:2"},
			{ID: 2, PeerAddress: "127.0.0.1:3", ClientURL: "http://127.0.0.1:4"},
		},
	})
	require.NoError(t, err)
	return layout, document
}

// buildStream returns the backup stream of a registry with one pack, and the registry's cluster directory.
func buildStream(t testing.TB) ([]byte, provision.Layout) {
	layout, document := initializeCluster(t)
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.RegistryID = document.RegistryID })
	state.AddBlocks(3, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	seal := state.BuildSeal(state.NewClaim(0, 2))
	entries := []packcore.Entry{{ClaimID: seal.ID, Body: bodycodec.CompressMembers(seal.Members.Members)}}
	replication := packcore.NewReplication(packcore.Placement{KeepUntilIndex: 100}, entries)
	seal.BodyOffset, seal.BodySize = entries[0].Offset, uint32(len(entries[0].Body))
	state.MustApply(registry.EncodeSealBatch(replication.GetReference(), []*registry.Seal{seal}))
	var stream bytes.Buffer
	require.NoError(t, Write(t.Context(), &stream, document, state.View(), func(context.Context, registry.Pack) ([]byte, error) {
		return replication.GetPack(), nil
	}))
	return stream.Bytes(), layout
}

func writeFile(t *testing.T, stream []byte) string {
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "registry.backup")
	require.NoError(t, os.WriteFile(path, compressor.EncodeAll(stream, nil), 0o600))
	return path
}

func getStatePath(layout provision.Layout, replicaID uint64) string {
	return filepath.Join(provision.GetDataDirectory(layout.ReplicaDirectory(replicaID)), provision.StateDirectory)
}

func TestFailedRestoreLeavesTheClusterDirectoryUsable(t *testing.T) {
	stream, _ := buildStream(t)
	altered := bytes.Clone(stream)
	altered[len(altered)-2]++
	layout, _ := initializeCluster(t)
	for expected, config := range map[string]RestoreConfig{
		"not a backup":             {Path: writeFile(t, stream[1:]), Epoch: 2},
		"unexpected EOF":           {Path: writeFile(t, stream[:len(stream)-1]), Epoch: 2},
		"does not end":             {Path: writeFile(t, append(bytes.Clone(stream), 0)), Epoch: 2},
		"match its hash":           {Path: writeFile(t, altered), Epoch: 2},
		"above the backup's epoch": {Path: writeFile(t, stream), Epoch: 1},
	} {
		config.Layout = layout
		_, err := Restore(t.Context(), config)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, getStatePath(layout, 1))
	}
	report, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2, FirstReplicaOnly: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, report.GetOpenClaimCount())
	require.NoDirExists(t, getStatePath(layout, 2))
}

func TestRestoreRejectsUnknownFormatVersion(t *testing.T) {
	stream, _ := buildStream(t)
	stream[len(streamHeader)-1]++
	layout, _ := initializeCluster(t)
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.ErrorContains(t, err, "backup has format version")
}

// Each fixture is the compressed result of buildStream in its format version. Never change an existing one.
func TestRestoreReadsEachFormatVersion(t *testing.T) {
	for version := packedFormatVersion; version <= formatVersion; version++ {
		layout, _ := initializeCluster(t)
		report, err := Restore(t.Context(), RestoreConfig{Path: fmt.Sprintf("testdata/format-%d.backup", version), Layout: layout, Epoch: 2})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.GetOpenClaimCount())
	}
}

func TestRestoreProgressReachesTheFileSize(t *testing.T) {
	stream, _ := buildStream(t)
	layout, _ := initializeCluster(t)
	var readBytes, totalBytes uint64
	config := RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2}
	config.ReportProgress = func(phase string, done, total uint64) {
		if phase == "bytes" {
			readBytes, totalBytes = done, total
		}
	}
	_, err := Restore(t.Context(), config)
	require.NoError(t, err)
	info, err := os.Stat(config.Path)
	require.NoError(t, err)
	require.EqualValues(t, info.Size(), totalBytes)
	require.Equal(t, totalBytes, readBytes)
}

func TestRestoreFillsEveryReplica(t *testing.T) {
	stream, _ := buildStream(t)
	layout, _ := initializeCluster(t)
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.NoError(t, err)
	readFiles := func(replicaID uint64) map[string][]byte {
		contents, directory := map[string][]byte{}, os.DirFS(provision.GetDataDirectory(layout.ReplicaDirectory(replicaID)))
		require.NoError(t, fs.WalkDir(directory, ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				contents[name], err = fs.ReadFile(directory, name)
			}
			return err
		}))
		return contents
	}
	require.Equal(t, readFiles(1), readFiles(2))
}

func TestRestoreKeepsTheSignersOfTheNewCluster(t *testing.T) {
	stream, _ := buildStream(t)
	layout, initialized := initializeCluster(t)
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.NoError(t, err)
	restored, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	require.NotEmpty(t, restored.Signers)
	require.Equal(t, initialized.Signers, restored.Signers)
}

func TestRestoreDoesNotOverwriteData(t *testing.T) {
	stream, _ := buildStream(t)
	layout, _ := initializeCluster(t)
	require.NoError(t, os.MkdirAll(getStatePath(layout, 2), 0o700))
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.ErrorContains(t, err, "is not empty")
	require.DirExists(t, getStatePath(layout, 2))
}

func TestRestoreNeedsANewCertificateAuthority(t *testing.T) {
	stream, layout := buildStream(t)
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.ErrorContains(t, err, "could rejoin")
}

func FuzzRestoreStream(f *testing.F) {
	stream, _ := buildStream(f)
	_, cluster := initializeCluster(f)
	for _, size := range []int{0, len(streamHeader) + 2, len(stream) / 2, len(stream)} {
		f.Add(stream[:size])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		job := restoration{cluster: cluster, RestoreConfig: RestoreConfig{Epoch: 2}, fs: vfs.NewMem(), directory: "/data"}
		if job.restoreStream(t.Context(), bytes.NewReader(input)) == nil {
			require.EqualValues(t, 1, job.report.GetClaimCount())
		}
	})
}

func TestRestoredGenesisHasEveryUnfreezeOfTheState(t *testing.T) {
	_, document := initializeCluster(t)
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.RegistryID = document.RegistryID })
	var expected []genesis.Unfreeze
	for epoch := uint64(2); epoch <= 3; epoch++ {
		unfreeze := genesis.Unfreeze{LastGoodHeight: 100 * epoch, Attestors: document.Attestors}
		unfreeze.Attestors.Epoch = epoch
		require.NoError(t, state.Store.BeginEpoch(epoch, true))
		state.MustApply(registry.EncodeUnfreeze(unfreeze.Attestors, unfreeze.LastGoodHeight))
		expected = append(expected, unfreeze)
	}
	var stream bytes.Buffer
	require.NoError(t, Write(t.Context(), &stream, document, state.View(), nil))
	layout, _ := initializeCluster(t)
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream.Bytes()), Layout: layout, Epoch: 4})
	require.NoError(t, err)
	restored, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, restored.Unfreezes)
}

func TestRestoreTakesReplacedAttestorsOfAnEarlierUnfreezeOnlyFromAGenesisFile(t *testing.T) {
	_, document := initializeCluster(t)
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.RegistryID = document.RegistryID })
	state.RulesVersion = 3
	state.AddBlocks(20)
	state.Freeze()
	state.Unfreeze(10)
	expected := genesis.Unfreeze{LastGoodHeight: 10, Attestors: state.Chain.Attestors}
	rotation := ledger.Rotation{SourceID: state.Chain.Source.ID, Next: state.Chain.Attestors}
	rotation.Next.Epoch++
	for _, key := range state.Chain.Keys {
		rotation.Attestations = append(rotation.Attestations, rotation.Sign(key))
	}
	state.MustApply(registry.EncodeRotation(rotation))
	var stream bytes.Buffer
	require.NoError(t, Write(t.Context(), &stream, document, state.View(), nil))
	layout, otherRegistry := initializeCluster(t)
	config := RestoreConfig{Path: writeFile(t, stream.Bytes()), Layout: layout, Epoch: 4}
	_, err := Restore(t.Context(), config)
	require.ErrorContains(t, err, "unfreeze to attestor epoch 2: set --genesis")

	config.Published, otherRegistry.Unfreezes = otherRegistry, []genesis.Unfreeze{expected}
	_, err = Restore(t.Context(), config)
	require.ErrorContains(t, err, "but the backup is of registry")

	mistyped := expected
	mistyped.Attestors.Threshold, mistyped.Attestors.PublicKeys = 1, []ed25519.PublicKey{bytes.Repeat([]byte{1}, ed25519.PublicKeySize)}
	config.Published, document.Unfreezes = document, []genesis.Unfreeze{mistyped}
	_, err = Restore(t.Context(), config)
	require.ErrorContains(t, err, hexutil.Encode(expected.Attestors.PublicKeys[0]), "the error must name the signers of the rotation")

	laterUnfreeze := expected
	laterUnfreeze.Attestors.Epoch = 4
	config.Published, document.Unfreezes = document, []genesis.Unfreeze{laterUnfreeze, expected}
	_, err = Restore(t.Context(), config)
	require.NoError(t, err)
	restored, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	require.Equal(t, []genesis.Unfreeze{expected}, restored.Unfreezes)
}

func TestRestoreVerifiesAttestorsWhoseEpochASecondUnfreezeEnded(t *testing.T) {
	_, document := initializeCluster(t)
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.RegistryID = document.RegistryID })
	state.RulesVersion = 3
	state.AddBlocks(20)
	var expected []genesis.Unfreeze
	for _, blockCount := range []int{5, 0, 0} { // Attestor epoch 3 has no checkpoint.
		state.Freeze()
		state.Unfreeze(20)
		expected = append(expected, genesis.Unfreeze{LastGoodHeight: 20, Attestors: state.Chain.Attestors})
		if blockCount > 0 {
			state.AddBlocks(blockCount)
		}
	}
	mistyped := expected[0]
	mistyped.Attestors.Threshold, mistyped.Attestors.PublicKeys = 1, []ed25519.PublicKey{bytes.Repeat([]byte{1}, ed25519.PublicKeySize)}
	document.Unfreezes = []genesis.Unfreeze{mistyped, expected[1]}
	var stream bytes.Buffer
	require.NoError(t, Write(t.Context(), &stream, document, state.View(), nil))
	layout, _ := initializeCluster(t)
	config := RestoreConfig{Path: writeFile(t, stream.Bytes()), Layout: layout, Epoch: 4, Published: document}
	_, err := Restore(t.Context(), config)
	require.ErrorContains(t, err, hexutil.Encode(expected[0].Attestors.PublicKeys[0]), "the error must name the signers of the checkpoint")

	document.Unfreezes = expected[:1]
	_, err = Restore(t.Context(), config)
	require.NoError(t, err)
	restored, err := genesis.Load(layout.GenesisPath())
	require.NoError(t, err)
	require.Equal(t, expected, restored.Unfreezes)
}

func TestRestoreRefusesADirectoryWithHostFiles(t *testing.T) {
	stream, _ := buildStream(t)
	layout, _ := initializeCluster(t)
	require.NoError(t, os.Mkdir(layout.HostsDirectory(), 0o700))
	require.NoError(t, os.WriteFile(layout.GetHostPaths(1).AttestorKey, nil, 0o600))
	_, err := Restore(t.Context(), RestoreConfig{Path: writeFile(t, stream), Layout: layout, Epoch: 2})
	require.ErrorContains(t, err, "would install another registry")
}
