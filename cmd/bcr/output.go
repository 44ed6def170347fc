package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// bindJSONFlag gives command and its subcommands the flag --json.
func bindJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool("json", false, "print JSON")
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func isJSONRequested(command *cobra.Command) bool {
	isJSON, _ := command.Flags().GetBool("json")
	return isJSON
}

// printResult prints message under --json, and otherwise text.
func printResult(command *cobra.Command, message proto.Message, text string) error {
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), message)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}

// printWriteResult is printResult after a write to the registry. Its error includes text, so that nobody repeats the write.
func printWriteResult(command *cobra.Command, message proto.Message, text string) error {
	signal.Ignore(syscall.SIGPIPE) // A closed pipe would otherwise end the process without a message.
	if err := printResult(command, message, text); err != nil {
		return fmt.Errorf("the command took effect, but its result could not be printed: %w\n%s", err, text)
	}
	return nil
}

// writeJSON indents with encoding/json, because protojson varies its white space between builds.
func writeJSON(output io.Writer, message proto.Message) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	var indented bytes.Buffer
	if err := json.Indent(&indented, append(encoded, '\n'), "", "  "); err != nil {
		return err
	}
	_, err = indented.WriteTo(output)
	return err
}
