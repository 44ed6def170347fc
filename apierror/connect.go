package apierror

import (
	"errors"

	"connectrpc.com/connect"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ToConnect returns the wire form of err: a Connect error with an ErrorDetail. It returns nil for nil.
func ToConnect(err error) error {
	if err == nil {
		return nil
	}
	if connectError, ok := errors.AsType[*connect.Error](err); ok && !connect.IsWireError(err) {
		return connectError
	}
	apiError := From(err)
	connectError := connect.NewError(getCode(apiError.Reason), apiError)
	detail, detailErr := connect.NewErrorDetail(apiError.ToProto())
	if detailErr == nil {
		connectError.AddDetail(detail)
	}
	return connectError
}

// ToProto returns the machine-readable fields of e.
func (e *Error) ToProto() *bcrv1.ErrorDetail {
	return &bcrv1.ErrorDetail{
		Reason:      e.Reason,
		Retryable:   IsRetryable(e),
		MemberIndex: e.MemberIndex,
		CommitIndex: e.CommitIndex,
		Stored:      e.Stored,
	}
}

// FromConnect returns the Error that a server sent. It returns nil if err holds no answer from a service, as
// after a connection failure or a timeout; the outcome of a write is then unknown.
func FromConnect(err error) *Error {
	connectError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return nil
	}
	for _, detail := range connectError.Details() {
		value, _ := detail.Value() // A detail of an unknown type is not an ErrorDetail.
		if fields, ok := value.(*bcrv1.ErrorDetail); ok {
			return &Error{
				Reason:      fields.GetReason(),
				Message:     connectError.Message(),
				MemberIndex: fields.MemberIndex,
				CommitIndex: fields.GetCommitIndex(),
				Stored:      fields.GetStored(),
			}
		}
	}
	// Connect refuses malformed and oversized messages itself, before a handler runs.
	switch {
	case !connect.IsWireError(err):
		return nil
	case connectError.Code() == connect.CodeInvalidArgument:
		return New(InvalidArgument, "%s", connectError.Message())
	case connectError.Code() == connect.CodeResourceExhausted:
		return New(LimitExceeded, "%s", connectError.Message())
	default:
		return nil
	}
}

// getCode relies on the numeric ranges of the Reason enum.
func getCode(reason Reason) connect.Code {
	switch {
	case reason == OutcomeUnknown:
		return connect.CodeUnknown
	case reason == Overloaded:
		return connect.CodeResourceExhausted
	case reason < InvalidArgument:
		return connect.CodeUnavailable
	case reason < Expired:
		return connect.CodeInvalidArgument
	case reason < NotFound:
		return connect.CodeFailedPrecondition
	case reason == NotFound:
		return connect.CodeNotFound
	case reason == PermissionDenied:
		return connect.CodePermissionDenied
	default:
		return connect.CodeInternal
	}
}
