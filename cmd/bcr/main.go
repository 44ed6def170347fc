// Command bcr runs every role of the bonded completeness registry, and is its command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/base/logqueue"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/base/version"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// commandConstructors is filled by the init function of each command's file.
var commandConstructors []func() *cobra.Command

func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

// exitError sets the exit code of a command that has already printed its result.
type exitError struct{ code int }

func (e exitError) Error() string { return fmt.Sprintf("exit code %d", e.code) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process immediately.
	logOutput := logqueue.NewWriter(os.Stderr)
	log.SetOutput(logOutput) // The default handler of slog writes there.
	command, err := newRootCommand().ExecuteContextC(ctx)
	flushLog(ctx, logOutput)
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("interrupted: %w", err)
	}
	if err != nil {
		printError(command, err)
		os.Exit(1)
	}
}

// flushLog waits for the queued log lines, but for at most a second once a signal has ended ctx.
func flushLog(ctx context.Context, output *logqueue.Writer) {
	output.Flush(ctx)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	output.Flush(ctx)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "bcr",
		Short:         "A replicated registry of bonded completeness claims",
		Version:       version.Get(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		command := newCommand()
		if !command.Runnable() {
			// Without this, cobra exits 0 for a misspelled subcommand.
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		root.AddCommand(command)
	}
	addInitialKeyFlags(root)
	cliflag.EnforceSyntax(root)
	addUsageToArgumentErrors(root)
	return root
}

// addUsageToArgumentErrors extends cobra's messages, which give only the number of arguments.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			err := validate(command, arguments)
			if err != nil && !command.HasSubCommands() {
				return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
			}
			return err
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// formatError returns the message of err without the secrets of the command line and the environment.
func formatError(err error) string {
	// Any other reason is about a value that was accepted, such as a claim id, which has the form of a private key.
	if reason := apierror.ReasonOf(err); reason == 0 || reason == apierror.InvalidArgument || reason == apierror.FailedPrecondition {
		return secret.Redact(err.Error(), slices.Concat(os.Args, os.Environ())...)
	}
	return err.Error()
}

// printError writes err to standard error and, under --json, also as an object to standard output.
func printError(command *cobra.Command, err error) {
	message := formatError(err)
	fmt.Fprintln(os.Stderr, "bcr:", message)
	if isJSONRequested(command) {
		report := &bcrv1.ErrorReport{Error: message, Detail: apierror.From(err).ToProto()}
		report.Detail.Reason = apierror.ReasonOf(err)
		fmt.Println(protojson.MarshalOptions{UseProtoNames: true}.Format(report))
	}
}
