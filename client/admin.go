package client

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/commandid"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// unorderedProcedures are those of the AdminService that change no replicated state.
var unorderedProcedures = []string{
	bcrv1connect.AdminServiceVouchProcedure, bcrv1connect.AdminServiceTransferLeaderProcedure,
	bcrv1connect.AdminServicePinStateProcedure, bcrv1connect.AdminServiceGetStateHashProcedure,
}

// membershipProcedures wait for other replicas, during which the operator may overrule them. They are never issued again.
var membershipProcedures = []string{bcrv1connect.AdminServiceAddReplicaProcedure, bcrv1connect.AdminServiceRemoveReplicaProcedure}

// addCommandID gives all attempts of an operator's command one id, so that a delayed attempt cannot undo a later command.
func (c *Client) addCommandID(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if slices.Contains(unorderedProcedures, request.Spec().Procedure) {
			return next(ctx, request)
		}
		if id, isSet := commandid.FromContext(ctx); isSet {
			request.Header().Set(commandid.Header, id.String())
			return next(ctx, request)
		}
		for {
			current, err := c.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
			if err != nil {
				return nil, err
			}
			request.Header().Set(commandid.Header, commandid.New(current.GetCommitIndex()).String())
			// If an attempt may have been applied, the reason is OutcomeUnknown instead.
			if response, err := next(ctx, request); apierror.ReasonOf(err) != apierror.Superseded || slices.Contains(membershipProcedures, request.Spec().Procedure) {
				return response, err
			}
		}
	}
}
