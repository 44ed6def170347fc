package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// chainFunc is a command's work on one chain. Calls for different chains are concurrent, and each has a command and flags of its own.
type chainFunc func(command *cobra.Command, flags *clusterFlags, arguments []string) error

// forEachChain adapts run to cobra's RunE, for a command that acts on every chain of --genesis unless --chain names one.
// run must be safe to repeat, because that is how the operator resumes after a failure on some chains.
func (f *clusterFlags) forEachChain(run chainFunc) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		split, err := f.splitByChain()
		if err != nil {
			return err
		}
		f.warnOfOtherChains(command, len(split))
		var tasks []chainTask
		for _, connection := range split {
			flags := &clusterFlags{connectionFlags: connection, tokenPath: f.tokenPath}
			tasks = append(tasks, chainTask{connection.chainName, func(command *cobra.Command) error { return run(command, flags, arguments) }})
		}
		return runChainTasks(command, tasks)
	}
}

// warnOfOtherChains notices a genesis.json that the operator still uses after adding a chain.
func (f *clusterFlags) warnOfOtherChains(command *cobra.Command, chainCount int) {
	if tokenCount := provision.CountOperatorTokens(f.tokenPath); f.chainName == "" && tokenCount > chainCount {
		fmt.Fprintf(command.ErrOrStderr(), "This command acts on %d of the %d chains of %s. For all, set --genesis (BCR_GENESIS) to the current chains.json.\n",
			chainCount, tokenCount, f.tokenPath)
	}
}

type chainTask struct {
	chainName string
	run       func(*cobra.Command) error
}

// chainResult is one element of "chains" in the JSON output of a command on several chains.
type chainResult struct {
	Name string `json:"name"`
	// Result is the output of the command for that chain alone.
	Result   json.RawMessage `json:"result,omitempty"`
	Error    string          `json:"error,omitempty"`
	ExitCode int             `json:"exit_code"`

	output bytes.Buffer
	done   chan struct{}
}

// runChainTasks runs tasks concurrently, so that a chain that does not answer delays no other, and prints their results in
// order. The exit code is the highest of any chain. A single task runs as if the command had no other chain.
func runChainTasks(command *cobra.Command, tasks []chainTask) error {
	if len(tasks) == 1 {
		return tasks[0].run(command)
	}
	var results []*chainResult
	for _, task := range tasks {
		results = append(results, startChainTask(command, task))
	}
	var failedNames, exitCodes []string
	var outputErr error
	exitCode, output, separator := 0, command.OutOrStdout(), ""
	for _, result := range results {
		<-result.done
		exitCode = max(exitCode, result.ExitCode)
		if isJSONRequested(command) {
			result.Result = result.output.Bytes()
		} else if result.output.Len() > 0 {
			_, err := fmt.Fprintf(output, "%s== %s ==\n%s", separator, result.Name, &result.output)
			outputErr, separator = cmp.Or(outputErr, err), "\n"
		}
		if result.Error != "" {
			failedNames = append(failedNames, result.Name)
			fmt.Fprintln(newChainWriter(command.ErrOrStderr(), result.Name), result.Error)
		} else if result.ExitCode != 0 {
			exitCodes = append(exitCodes, fmt.Sprint(result.ExitCode, " for ", result.Name))
		}
	}
	if isJSONRequested(command) {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		outputErr = encoder.Encode(map[string]any{"chains": results})
	}
	if len(exitCodes) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "bcr: exit code %s\n", strings.Join(exitCodes, ", "))
	}
	if len(failedNames) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "bcr: failed on %d of %d chains: %s. Remove the cause, and repeat the command.\n", len(failedNames), len(tasks), strings.Join(failedNames, ", "))
	}
	if outputErr != nil || exitCode == 0 {
		return outputErr
	}
	return exitError{exitCode}
}

func startChainTask(command *cobra.Command, task chainTask) *chainResult {
	result, chainCommand := &chainResult{Name: task.chainName, done: make(chan struct{})}, *command
	chainCommand.SetOut(&result.output)
	chainCommand.SetErr(newChainWriter(command.ErrOrStderr(), task.chainName))
	go func() {
		defer close(result.done)
		err := task.run(&chainCommand)
		if exit, isExit := errors.AsType[exitError](err); isExit {
			result.ExitCode = exit.code
		} else if err != nil {
			result.ExitCode, result.Error = 1, formatError(err)
		}
	}()
	return result
}

// chainWriterMutex serializes the writes of all chainWriters.
var chainWriterMutex sync.Mutex

// chainWriter starts each write with the name of a chain.
type chainWriter struct {
	output    io.Writer
	chainName string
}

func newChainWriter(output io.Writer, chainName string) io.Writer {
	return chainWriter{output, chainName}
}

func (w chainWriter) Write(content []byte) (int, error) {
	chainWriterMutex.Lock()
	defer chainWriterMutex.Unlock()
	if _, err := fmt.Fprintf(w.output, "%s: %s", w.chainName, content); err != nil {
		return 0, err
	}
	return len(content), nil
}
