package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

// The scripts share one cluster, each with its own wallets. It has no watchers, so only a script refutes.
// It has no keepers either, so a script that expects CLEAN must ask for a verdict without a tail.
func TestClientCommands(t *testing.T) {
	t.Parallel()
	extraEventsPath, err := filepath.Abs("testdata/client/extra-events.jsonl")
	require.NoError(t, err)
	config := devnet.Config{SourceDirectory: t.TempDir(), SourceArgs: []string{"--blocks=1000", "--extra-events", extraEventsPath}}
	cluster := devnettest.Start(t, config)
	binaryDirectory := filepath.Dir(devnettest.BuildBinary(t))
	testscript.Run(t, testscript.Params{
		Dir:  "testdata/client",
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": requireExitCode, "capture": captureOutput, "expand": expandFile},
		Setup: func(environment *testscript.Env) error {
			environment.Setenv("PATH", binaryDirectory)
			environment.Vars = append(environment.Vars, devnettest.ListClientVariables(cluster)...)
			environment.Setenv("SOURCE_DESCRIPTOR", filepath.Join(config.SourceDirectory, "source.json"))
			environment.Setenv("OPERATOR_TOKEN_FILE", cluster.Layout.OperatorTokenPath())
			return nil
		},
	})
}

// requireExitCode implements "exits CODE PROGRAM ARGUMENT...".
func requireExitCode(script *testscript.TestScript, _ bool, args []string) {
	exitCode := 0
	err := script.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		exitCode, err = exit.ExitCode(), nil
	}
	script.Check(err)
	if strconv.Itoa(exitCode) != args[0] {
		script.Fatalf("exit code is %d; expected %s", exitCode, args[0])
	}
}

// captureOutput implements "capture VARIABLE PATTERN", which stores the pattern's group in the last stdout.
func captureOutput(script *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if len(match) != 2 {
		script.Fatalf("stdout does not match %q", args[1])
	}
	script.Setenv(args[0], match[1])
}

// expandFile implements "expand FILE", which replaces the variables in the file.
func expandFile(script *testscript.TestScript, _ bool, args []string) {
	script.Check(os.WriteFile(script.MkAbs(args[0]), []byte(os.Expand(script.ReadFile(args[0]), script.Getenv)), 0o600))
}
