package main

import (
	"fmt"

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

// printResult prints message under --json, and otherwise text.
func printResult(command *cobra.Command, message proto.Message, text string) error {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		text = protojson.MarshalOptions{Multiline: true, UseProtoNames: true, EmitDefaultValues: true}.Format(message)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), text)
	return err
}
