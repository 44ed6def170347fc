package main

import (
	"context"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
)

func TestRotationNamesAnUnfreezeThatARestoreDiscarded(t *testing.T) {
	chain := ledgertest.NewChain(0)
	initializeCluster := func() (provision.Layout, *genesis.Genesis) {
		layout := provision.Layout(t.TempDir())
		document, err := provision.InitializeCluster(layout, provision.Config{
			Source: chain.Source, Attestors: chain.Attestors, Limits: claim.DefaultLimits(),
			Replicas: []genesis.Replica{{ID: 1, PeerAddress: "127.0.0.1:3001", ClientURL: "http://127.0.0.1:3002"}},
		})
		require.NoError(t, err)
		return layout, document
	}
	for _, isRestored := range []bool{true, false} {
		layout, current := initializeCluster()
		publishedLayout, published := initializeCluster()
		if published.RegistryID = current.RegistryID; !isRestored {
			published = current
		}
		unfreeze := genesis.Unfreeze{LastGoodHeight: 10, Attestors: chain.Attestors}
		unfreeze.Attestors.Epoch = 2
		published.AddUnfreeze(unfreeze)
		require.NoError(t, published.Save(publishedLayout.GenesisPath()))

		var output strings.Builder
		command, flags := new(cobra.Command), connectionFlags{genesisPath: publishedLayout.GenesisPath()}
		command.SetErr(&output)
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // No registry is asked.
		command.SetContext(ctx)
		require.NoError(t, flags.importRevocations(command, layout, false))
		require.Equal(t, isRestored, strings.Contains(output.String(), "unfreeze to attestor epoch 2 with last good height 10 was not copied"), output.String())
	}
}

func TestFailedCertificateRequestDoesNotSkipTheRemovalCheck(t *testing.T) {
	t.Setenv("BCR_GENESIS", "")
	layout := initializeHostLayout(t)
	url := revocationRegistry{certificateErr: apierror.New(apierror.InvalidArgument, "injected failure")}.startServer(t)
	for _, commandLine := range []string{"init hosts", "rotate certificates"} {
		arguments := append(strings.Fields(commandLine), "--dir", string(layout), "--registry", url)
		require.ErrorContains(t, executeInProcess(t.Context(), arguments...), "the registry issued no certificate", commandLine)
		require.NoError(t, executeInProcess(t.Context(), append(arguments, "--genesis", layout.GenesisPath())...), commandLine)
	}
}
