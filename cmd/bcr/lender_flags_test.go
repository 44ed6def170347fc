package main

import (
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/policy"
)

func TestMaxLagAcceptsDays(t *testing.T) {
	flags, command, lenderPolicy := new(requirementFlags), new(cobra.Command), new(policy.Policy)
	flags.bindRequirement(command)
	require.NoError(t, command.ParseFlags([]string{"--max-lag=1d"}))
	require.NoError(t, flags.applyOverrides(command, lenderPolicy))
	require.Equal(t, 24*time.Hour, lenderPolicy.MaxLag)
}

func TestEveryCertificateCommandAcceptsJSON(t *testing.T) {
	for _, command := range newCertificateCommand().Commands() {
		require.NoError(t, command.ParseFlags([]string{"--json"}), command.Name())
	}
}
