package relay

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordingRegistry reports a fixed state and records the submissions.
type recordingRegistry struct {
	state       *bcrv1.GetRegistryResponse
	submissions []*bcrv1.SubmitCheckpointRequest
	// earlier is the answer to GetCheckpoint, or nil.
	earlier *bcrv1.GetCheckpointResponse
}

// newRegistry returns a registry that has committed the current checkpoint of origin.
func newRegistry(origin *source.Source) *recordingRegistry {
	return &recordingRegistry{state: &bcrv1.GetRegistryResponse{
		Source:     origin.Headers.Source().ToProto(origin.GetAttestors()),
		Checkpoint: origin.GetCheckpoint().Checkpoint.ToProto(),
	}}
}

func (r *recordingRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return r.state, nil
}

func (r *recordingRegistry) GetCheckpoint(context.Context, *bcrv1.GetCheckpointRequest) (*bcrv1.GetCheckpointResponse, error) {
	if r.earlier == nil {
		return nil, apierror.New(apierror.NotFound, "no such checkpoint is committed")
	}
	return r.earlier, nil
}

func (r *recordingRegistry) SubmitCheckpoint(_ context.Context, request *bcrv1.SubmitCheckpointRequest) (*bcrv1.SubmitCheckpointResponse, error) {
	r.submissions = append(r.submissions, request)
	return &bcrv1.SubmitCheckpointResponse{}, nil
}

// requireSubmission returns the only submission, after verifying it under the registry's attestor set.
func (r *recordingRegistry) requireSubmission(t *testing.T) ledger.Checkpoint {
	require.Len(t, r.submissions, 1)
	signed, err := ledger.SignedCheckpointFromProto(r.submissions[0].GetCheckpoint())
	require.NoError(t, err)
	identity, attestors, err := ledger.SourceFromProto(r.state.GetSource())
	require.NoError(t, err)
	require.NoError(t, attestors.VerifyCheckpoint(identity.ID, signed))
	return signed.Checkpoint
}

func TestFirstCheckpointHasNoConsistencyProof(t *testing.T) {
	origin := sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(1))
	registry := newRegistry(origin)
	registry.state.Checkpoint = nil
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.Zero(t, registry.requireSubmission(t).Height)
	require.Empty(t, registry.submissions[0].GetConsistencyProof())
}

func TestSourceLearnsTheDesignatedKeepersAndWatchers(t *testing.T) {
	origin := sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(1))
	registry, keeper, watcher := newRegistry(origin), common.Address{1}, common.Address{2}
	registry.state.DesignatedAccounts = &bcrv1.DesignatedAccounts{Keepers: []string{keeper.Hex()}}
	registry.state.DesignatedWatchers = []*bcrv1.WatcherProgress{{Watcher: watcher.Hex()}}
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.True(t, origin.IsDesignated(keeper) && origin.IsDesignated(watcher))
	registry.state.DesignatedAccounts = nil
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.False(t, origin.IsDesignated(keeper))
}

func TestNewCheckpointExtendsCommittedOne(t *testing.T) {
	chain := sourcetest.NewChain(3)
	origin := sourcetest.Build(t, t.TempDir(), chain)
	registry, committed := newRegistry(origin), origin.GetCheckpoint().Checkpoint
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.Empty(t, registry.submissions)

	chain.AddBlock()
	chain.AddBlock()
	require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	submitted := registry.requireSubmission(t)
	require.EqualValues(t, 4, submitted.Height)
	proof, err := hexfield.ParseHashes("proof", registry.submissions[0].GetConsistencyProof())
	require.NoError(t, err)
	require.NoError(t, origin.Headers.Source().VerifyConsistency(committed, submitted, proof))
}

func TestSourceAdoptsRegistryEpoch(t *testing.T) {
	origin := sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(3))
	registry := newRegistry(origin)
	registry.state.Checkpoint, registry.state.Source.Attestors.Epoch = nil, 2
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.NoError(t, origin.Build(t.Context(), sourcetest.IgnoreProgress))
	require.NoError(t, relayCheckpoint(t.Context(), origin, registry))
	require.EqualValues(t, 2, registry.requireSubmission(t).AttestorEpoch)
}

func TestForkIsSubmittedAtCommittedHeight(t *testing.T) {
	directory, copiedDirectory := t.TempDir(), t.TempDir()
	_, err := source.Init(directory, source.InitOptions{})
	require.NoError(t, err)
	sourcetest.CopyDirectory(t, copiedDirectory, directory)
	registry := newRegistry(sourcetest.Build(t, directory, sourcetest.NewChain(3)))

	fork := sourcetest.NewChain(2)
	fork.AddBlock(ledger.Event{})
	fork.AddBlock()
	require.NoError(t, relayCheckpoint(t.Context(), sourcetest.Build(t, copiedDirectory, fork), registry))
	submitted := registry.requireSubmission(t)
	require.Equal(t, registry.state.Checkpoint.GetHeight(), submitted.Height)
	require.NotEqual(t, registry.state.Checkpoint.GetHeadersRoot(), submitted.HeadersRoot.Hex())
}

func TestRegistryOfAnotherSourceIsIgnored(t *testing.T) {
	origin := sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(2))
	attestors := origin.GetAttestors()
	registry := newRegistry(sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(1)))
	require.Equal(t, apierror.WrongSource, apierror.ReasonOf(relayCheckpoint(t.Context(), origin, registry)))
	require.Equal(t, attestors, origin.GetAttestors())
}

func TestRegistryOfAnotherChainGetsNoCheckpoint(t *testing.T) {
	origin := sourcetest.Build(t, t.TempDir(), sourcetest.NewChain(1))
	registry := newRegistry(origin)
	registry.state.Checkpoint, registry.state.Source.ChainId = nil, 8453
	require.ErrorContains(t, relayCheckpoint(t.Context(), origin, registry), "the source's chain is 1")
	require.Empty(t, registry.submissions)
}
