package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/server"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// descriptorRegistry answers only GetRegistry, with a source descriptor and an optional checkpoint.
type descriptorRegistry struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	descriptor *bcrv1.SourceDescriptor
	checkpoint *bcrv1.Checkpoint
}

func (r descriptorRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{Source: r.descriptor, Checkpoint: r.checkpoint}, nil
}

func startHTTP2Server(t *testing.T, handler http.Handler) (url string) {
	started := httptest.NewUnstartedServer(handler)
	started.Config.Protocols = new(http.Protocols)
	started.Config.Protocols.SetHTTP1(true)
	started.Config.Protocols.SetUnencryptedHTTP2(true)
	started.Start()
	t.Cleanup(started.Close)
	return started.URL
}

func TestIndexTrustsTheDescriptorsAttestorsOnlyUntilTheRegistryRetiresThem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	origin := sourcetest.Build(t, directory, sourcetest.NewChain(3))
	sourceURL, attestors := startHTTP2Server(t, server.NewHandler(origin, httpserver.NewMetrics())), origin.GetAttestors()
	buildIndex := func() (string, error) {
		_, registry := bcrv1connect.NewRegistryServiceHandler(descriptorRegistry{descriptor: origin.GetIdentity().ToProto(attestors)})
		return runBinary(t.Context(), devnettest.BuildBinary(t), nil, "index", "build", "--data-dir", t.TempDir(), "--source", sourceURL,
			"--descriptor", filepath.Join(directory, source.DescriptorFile), "--registry", startHTTP2Server(t, registry))
	}
	output, err := buildIndex()
	require.NoError(t, err, output)
	attestors.Epoch++
	output, err = buildIndex()
	require.Error(t, err, output)
	require.Contains(t, output, "verify the source's checkpoint")
}

func TestIndexBuildFailsWhileTheIndexIsSuspended(t *testing.T) {
	t.Parallel()
	directory, indexDirectory := t.TempDir(), t.TempDir()
	origin := sourcetest.Build(t, directory, sourcetest.NewChain(3))
	sourceURL := startHTTP2Server(t, server.NewHandler(origin, httpserver.NewMetrics()))
	buildIndex := func(committed *bcrv1.Checkpoint) (string, error) {
		arguments := []string{"index", "build", "--data-dir", indexDirectory, "--source", sourceURL, "--descriptor", filepath.Join(directory, source.DescriptorFile)}
		if committed != nil {
			_, registry := bcrv1connect.NewRegistryServiceHandler(descriptorRegistry{descriptor: origin.GetIdentity().ToProto(origin.GetAttestors()), checkpoint: committed})
			arguments = append(arguments, "--registry", startHTTP2Server(t, registry))
		}
		return runBinary(t.Context(), devnettest.BuildBinary(t), nil, arguments...)
	}
	attested := origin.GetCheckpoint().Checkpoint
	conflicting := attested
	conflicting.HeadersRoot[0] ^= 1
	output, err := buildIndex(conflicting.ToProto())
	require.Error(t, err, output)
	require.Contains(t, output, "the index is suspended")
	output, err = buildIndex(nil)
	require.Error(t, err, output)
	require.Contains(t, output, "set --genesis")
	output, err = buildIndex(attested.ToProto())
	require.NoError(t, err, output)
}
