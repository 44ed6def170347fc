// Package connecterror converts between an apierror.Error and its wire form. Only a program that calls the generated
// Connect clients directly needs it.
package connecterror

import (
	"errors"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Encode returns the wire form of err: a Connect error with an ErrorDetail. It returns nil for nil.
func Encode(err error) error {
	if err == nil {
		return nil
	}
	if connectError, ok := errors.AsType[*connect.Error](err); ok && !connect.IsWireError(err) {
		return connectError
	}
	apiError := apierror.From(err)
	connectError := connect.NewError(getCode(apiError.Reason), apiError)
	detail, detailErr := connect.NewErrorDetail(apiError.ToProto())
	if detailErr == nil {
		connectError.AddDetail(detail)
	}
	return connectError
}

// Decode returns the Error that a server sent. It returns nil if err holds no answer from a service, as
// after a connection failure or a timeout; the outcome of a write is then unknown.
func Decode(err error) *apierror.Error {
	connectError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range connectError.Details() {
		value, _ := detail.Value() // A detail of an unknown type is not an ErrorDetail.
		if fields, ok := value.(*bcrv1.ErrorDetail); ok {
			return apierror.FromProto(connectError.Message(), fields)
		}
	}
	// Connect refuses malformed and oversized messages itself, before a handler runs.
	switch {
	case !connect.IsWireError(err):
		return nil
	case connectError.Code() == connect.CodeInvalidArgument:
		return apierror.New(apierror.InvalidArgument, "%s", connectError.Message())
	case connectError.Code() == connect.CodeResourceExhausted:
		return apierror.New(apierror.LimitExceeded, "%s", connectError.Message())
	default:
		return nil
	}
}

// getCode relies on the numeric ranges of the Reason enum.
func getCode(reason apierror.Reason) connect.Code {
	switch {
	case reason == apierror.OutcomeUnknown:
		return connect.CodeUnknown
	case reason == apierror.Overloaded:
		return connect.CodeResourceExhausted
	case reason < apierror.InvalidArgument:
		return connect.CodeUnavailable
	case reason < apierror.Expired:
		return connect.CodeInvalidArgument
	case reason < apierror.NotFound:
		return connect.CodeFailedPrecondition
	case reason == apierror.NotFound:
		return connect.CodeNotFound
	case reason == apierror.PermissionDenied:
		return connect.CodePermissionDenied
	default:
		return connect.CodeInternal
	}
}
