package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryFlagOfOneValueRefusesASecond(t *testing.T) {
	samples := []string{"1", "1s", "0/2", "2027-01-09T14:30:00Z"}
	flagCount := 0
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); strings.HasSuffix(kind, "Slice") || kind == "stringArray" || kind == "stringToString" {
				return
			}
			name := command.CommandPath() + " --" + flag.Name
			require.True(t, slices.ContainsFunc(samples, func(text string) bool { return flag.Value.Set(text) == nil }), name)
			assert.ErrorContains(t, flag.Value.Set("0"), "takes only one value", name)
			flagCount++
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
	require.Greater(t, flagCount, 100)
}
