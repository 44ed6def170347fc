package cliflag_test

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
)

func runSubcommand(arguments ...string) (*cobra.Command, error) {
	root := &cobra.Command{Use: "root", SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().Uint64("bond", 0, "")
	subcommand := &cobra.Command{Use: "submit", Run: func(*cobra.Command, []string) {}}
	subcommand.Flags().Int("offset", 0, "")
	subcommand.Flags().Uint64("amount", 0, "")
	subcommand.Flags().Uint16("port", 0, "")
	subcommand.Flags().Duration("window", 0, "")
	subcommand.Flags().String("wallet", "", "")
	subcommand.Flags().StringSlice("hosts", nil, "")
	subcommand.Flags().Bool("wait", false, "")
	root.AddCommand(subcommand)
	cliflag.EnforceSyntax(root)
	root.SetArgs(append([]string{"submit"}, arguments...))
	return root.ExecuteC()
}

func TestValidValueIsParsed(t *testing.T) {
	for assignment, expected := range map[string]string{
		"bond=01000": "1000", "bond=09": "9", "bond=0": "0", "bond=1_000": "1000", "offset=-010": "-10",
		"window=8d": "192h0m0s", "window=1.5s": "1.5s", "wallet=0x01": "0x01", "hosts=a,b": "[a,b]", "wait=true": "true",
	} {
		command, err := runSubcommand("--" + assignment)
		require.NoError(t, err, assignment)
		name, _, _ := strings.Cut(assignment, "=")
		require.Equal(t, expected, command.Flag(name).Value.String())
	}
}

func TestInvalidValueIsRefused(t *testing.T) {
	for argument, expected := range map[string]string{
		"--bond=0x10":  "expected a decimal integer",
		"--bond=-1":    "outside the range of uint64",
		"--port=65536": "outside the range of uint16",
		"--window=-1s": "expected a duration",
		"--wallet=":    "the value is empty",
		"--hosts=":     "the value is empty",
		"":             "argument 1 is empty",
	} {
		_, err := runSubcommand(argument)
		require.ErrorContains(t, err, expected, argument)
	}
}

func TestUsageOmitsZeroDefaults(t *testing.T) {
	command, err := runSubcommand()
	require.NoError(t, err)
	require.NotContains(t, command.UsageString(), "default")
}

func TestShellCompletionAcceptsAnEmptyWord(t *testing.T) {
	root := &cobra.Command{Use: "root"}
	root.AddCommand(&cobra.Command{Use: "submit", Run: func(*cobra.Command, []string) {}})
	cliflag.EnforceSyntax(root)
	var output strings.Builder
	root.SetOut(&output)
	root.SetErr(&output)
	root.SetArgs([]string{cobra.ShellCompNoDescRequestCmd, ""})
	require.NoError(t, root.Execute())
	require.Contains(t, output.String(), "submit")
}

func TestSecondWalletIsRefused(t *testing.T) {
	_, err := runSubcommand("--wallet=0x01", "--wallet=0x02")
	require.ErrorContains(t, err, "takes only one value")
	_, err = runSubcommand("--wallet=0x01", "--wallet=0x01", "--hosts=a", "--hosts=b")
	require.NoError(t, err)
}

func TestSecondAmountIsRefusedAsARepetition(t *testing.T) {
	_, err := runSubcommand("--amount=5", "--amount=6")
	require.ErrorContains(t, err, "takes only one value")
	_, err = runSubcommand("--amount=1_000", "--amount=1_000")
	require.NoError(t, err)
}
