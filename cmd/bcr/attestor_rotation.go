package main

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// rotationExtension follows a chain's name in the directory that holds a rotation of several chains.
const rotationExtension = ".rotation.json"

func newProposeRotationCommand() *cobra.Command {
	var flags clusterFlags
	var threshold int
	command := &cobra.Command{
		Use:   "propose-rotation FILE PUBLIC_KEY...",
		Short: "Write an unsigned rotation to the registry's next attestor set; with several chains, FILE is a directory",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKeys, keysErr := parsePublicKeys(arguments[1:])
			split, err := flags.splitByChain()
			if err = cmp.Or(keysErr, err); err == nil && len(split) > 1 {
				err = createChainFileDirectory(arguments[0])
			}
			if err != nil {
				return err
			}
			return flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) error {
				current, err := flags.fetchDescriptor(command.Context())
				next := source.NewAttestorSet(current.Attestors.Epoch+1, threshold, publicKeys)
				if err := cmp.Or(err, next.Validate()); err != nil {
					return err
				}
				proposal := &attestor.Proposal{Rotation: ledger.Rotation{SourceID: current.Source.ID, Next: next}, Current: current.Attestors}
				path := locateChainFile(arguments[0], flags.chainName, rotationExtension)
				if len(split) == 1 || !hasProposal(path, proposal) {
					err = writeOutput(command, path, func(output io.Writer) error { return writeJSON(output, proposal.ToProto()) })
				}
				if err == nil {
					fmt.Fprintln(command.ErrOrStderr(), proposal)
				}
				return err
			})(command, arguments)
		},
	}
	flags.connectionFlags.bindFlags(command)
	cliflag.BindForce(command)
	command.Flags().IntVar(&threshold, "threshold", 0, "`number` of the new attestors that must sign (default: more than two thirds)")
	return command
}

// hasProposal reports whether the file at path proposes the same rotation, with any signatures.
func hasProposal(path string, expected *attestor.Proposal) bool {
	stored, err := attestor.LoadProposal(path)
	return err == nil && stored.Rotation.SourceID == expected.Rotation.SourceID && proto.Equal(stored.Rotation.Next.ToProto(), expected.Rotation.Next.ToProto())
}

func newSignRotationCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sign-rotation FILE KEY_FILE...",
		Short: "Add the signatures of current attestors to a rotation, or to each one in a directory, offline",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			names, _ := fs.Glob(os.DirFS(arguments[0]), "*"+rotationExtension) // It fails only for a malformed pattern.
			if len(names) == 0 {
				return signRotation(command, arguments[0], arguments[1:])
			}
			var tasks []chainTask
			for _, name := range names {
				tasks = append(tasks, chainTask{strings.TrimSuffix(name, rotationExtension), func(command *cobra.Command) error {
					return signRotation(command, filepath.Join(arguments[0], name), arguments[1:])
				}})
			}
			return runChainTasks(command, tasks)
		},
	}
}

func signRotation(command *cobra.Command, path string, keyPaths []string) error {
	proposal, proposalErr := attestor.LoadProposal(path)
	keys, keyErr := attestor.LoadKeys(keyPaths...)
	if err := cmp.Or(proposalErr, keyErr); err != nil {
		return err
	}
	for i, key := range keys {
		if err := proposal.AddSignature(key); err != nil {
			return fmt.Errorf("%s: %w", keyPaths[i], err)
		}
	}
	if err := replaceOutput(path, func(output io.Writer) error { return writeJSON(output, proposal.ToProto()) }); err != nil {
		return err
	}
	fmt.Fprintln(command.ErrOrStderr(), proposal)
	return nil
}

func newSubmitRotationCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use:   "submit-rotation FILE",
		Short: "Commit a rotation that the threshold of current attestors has signed, or that of each chain in a directory",
		Args:  cobra.ExactArgs(1),
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, arguments []string) error {
			proposal, proposalErr := attestor.LoadProposal(locateChainFile(arguments[0], flags.chainName, rotationExtension))
			registry, clientErr := flags.newClient()
			if err := cmp.Or(proposalErr, clientErr); err != nil {
				return err
			}
			defer registry.Close()
			response, err := registry.SubmitRotation(command.Context(), &bcrv1.SubmitRotationRequest{Rotation: proposal.Rotation.ToProto()})
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Attestor epoch %d starts at commit index %d.\n", proposal.Rotation.Next.Epoch, response.GetCommitIndex())
			}
			return err
		}),
	}
	flags.connectionFlags.bindFlags(command)
	return command
}
