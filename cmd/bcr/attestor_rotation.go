package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/statefile"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func newProposeRotationCommand() *cobra.Command {
	var connection connectionFlags
	var threshold int
	command := &cobra.Command{
		Use:   "propose-rotation FILE PUBLIC_KEY...",
		Short: "Write an unsigned rotation to the registry's next attestor set",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKeys, keyErr := parsePublicKeys(arguments[1:])
			registry, clientErr := connection.newClient()
			if err := cmp.Or(keyErr, clientErr); err != nil {
				return err
			}
			state, err := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
			if err != nil {
				return err
			}
			identity, current, err := ledger.SourceFromProto(state.GetSource())
			next := source.NewAttestorSet(current.Epoch+1, threshold, publicKeys)
			if err := cmp.Or(err, next.Validate()); err != nil {
				return err
			}
			return saveRotation(command, arguments[0], ledger.Rotation{SourceID: identity.ID, Next: next})
		},
	}
	connection.bind(command)
	command.Flags().IntVar(&threshold, "threshold", 0, "`number` of the new attestors that must sign (default: more than two thirds)")
	return command
}

func newSignRotationCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sign-rotation FILE KEY_FILE...",
		Short: "Add the signatures of current attestors to a rotation, offline",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			rotation, rotationErr := loadRotation(arguments[0])
			keys, keyErr := attestor.LoadKeys(arguments[1:]...)
			if err := cmp.Or(rotationErr, keyErr); err != nil {
				return err
			}
			for _, key := range keys {
				rotation.Attestations = append(rotation.Attestations, rotation.Sign(key))
			}
			return saveRotation(command, arguments[0], rotation)
		},
	}
}

func newSubmitRotationCommand() *cobra.Command {
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "submit-rotation FILE",
		Short: "Commit a rotation that the threshold of current attestors has signed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			rotation, rotationErr := loadRotation(arguments[0])
			registry, clientErr := connection.newClient()
			if err := cmp.Or(rotationErr, clientErr); err != nil {
				return err
			}
			response, err := registry.SubmitRotation(command.Context(), &bcrv1.SubmitRotationRequest{Rotation: rotation.ToProto()})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Attestor epoch %d starts at commit index %d.\n", rotation.Next.Epoch, response.GetCommitIndex())
			}
			return err
		},
	}
	connection.bind(command)
	return command
}

func loadRotation(path string) (ledger.Rotation, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return ledger.Rotation{}, err
	}
	var message bcrv1.Rotation
	if err := protojson.Unmarshal(text, &message); err != nil {
		return ledger.Rotation{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return ledger.RotationFromProto(&message)
}

// saveRotation writes rotation to path and prints what it says.
func saveRotation(command *cobra.Command, path string, rotation ledger.Rotation) error {
	text := protojson.MarshalOptions{UseProtoNames: true, Multiline: true}.Format(rotation.ToProto())
	if err := statefile.WriteFile(path, []byte(text+"\n"), 0o644); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "The rotation to epoch %d (%d of %d attestors) has %d signatures.\n",
		rotation.Next.Epoch, rotation.Next.Threshold, len(rotation.Next.PublicKeys), len(rotation.Attestations))
	return err
}
