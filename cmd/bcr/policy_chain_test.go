package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type baseRegistry struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
}

const baseChainID = 8453

func (baseRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	releases := policy.ListReleases()
	return &bcrv1.GetRegistryResponse{Source: &bcrv1.SourceDescriptor{ChainId: baseChainID}, PolicyDate: releases[len(releases)-1].Date}, nil
}

func TestPolicyCommandsUseTheChainOfTheRegistry(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	mux.Handle(bcrv1connect.NewRegistryServiceHandler(baseRegistry{}))
	server := httptest.NewServer(mux)
	defer server.Close()
	document, err := genesis.Load(initializeHostLayout(t).GenesisPath())
	require.NoError(t, err)
	document.Source.ChainID = baseChainID
	stoppedURL := "http://" + devnettest.FindFreeAddress(t)
	for _, command := range [][]string{{"policy", "list"}, {"policy", "show", "never-liquidated"}} {
		runPolicy := func(arguments ...string) string {
			output, _ := runUntilExit(t, slices.Concat(command, arguments)...)
			return output
		}
		expected, mainnet := runPolicy("--chain-id=8453"), runPolicy()
		require.NotEqual(t, expected, mainnet)
		require.Equal(t, expected, runPolicy("--registry", server.URL))
		require.Equal(t, mainnet, runPolicy("--registry", server.URL, "--chain-id=1"))
		require.Contains(t, runPolicy("--registry", stoppedURL, "--genesis", saveGenesis(t, *document)), expected)
		require.Contains(t, runPolicy("--registry", stoppedURL), "the registry's chain is unknown")
	}
}
