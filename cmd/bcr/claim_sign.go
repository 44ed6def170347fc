package main

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/jsonfile"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxPreparedClaimSize allows for the largest proven_members in base64.
const maxPreparedClaimSize = 2 * claim.MaxProvenMembersSize

func newClaimSignCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Sign a PrepareClaim response in JSON, offline, and print the SubmitClaim request",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			key, keyErr := flags.loadKey()
			prepared, readErr := readTextInput(command, args[0], readPreparedClaim)
			statement, claimErr := claim.FromProto(prepared.GetClaim())
			if err := cmp.Or(keyErr, readErr, claimErr); err != nil {
				return err
			}
			signature, err := statement.Sign(key)
			if err := cmp.Or(err, statement.VerifySignature(signature)); err != nil {
				return err
			}
			request := &bcrv1.SubmitClaimRequest{Claim: prepared.GetClaim(), Signature: signature.Hex(), ProvenMembers: prepared.GetProvenMembers()}
			return writeJSON(command.OutOrStdout(), request)
		},
	}
	flags.bindKey(command)
	return command
}

func readPreparedClaim(input io.Reader) (*bcrv1.PrepareClaimResponse, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxPreparedClaimSize))
	prepared := new(bcrv1.PrepareClaimResponse)
	return prepared, cmp.Or(err, jsonfile.Unmarshal(content, prepared))
}
