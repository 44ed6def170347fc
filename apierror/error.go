// Package apierror defines the errors of the API, each with a machine-readable reason.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Error is a refusal, a failed read or an unknown outcome.
type Error struct {
	Reason  Reason
	Message string
	// MemberIndex is the zero-based index of the member that caused the refusal, or nil.
	MemberIndex *uint32
	// CommitIndex is the commit index at which the request was evaluated, or 0.
	CommitIndex uint64
	// Stored reports that the registry stored the refusal under the request's id, so no attempt succeeds.
	Stored bool
	// RetryAfter is how long an overloaded server asks its client to wait before a resend, or 0.
	RetryAfter time.Duration
	// isDeclaredConclusive is set if the server declared a refusal conclusive that this release would not.
	isDeclaredConclusive bool
}

// New returns an Error with a formatted message.
func New(reason Reason, format string, args ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// ToProto returns the machine-readable fields of e.
func (e *Error) ToProto() *bcrv1.ErrorDetail {
	return &bcrv1.ErrorDetail{
		Reason:       e.Reason,
		Retryable:    IsRetryable(e),
		MemberIndex:  e.MemberIndex,
		CommitIndex:  e.CommitIndex,
		Stored:       e.Stored,
		Conclusive:   e.IsConclusive(),
		RetryAfterMs: uint32(e.RetryAfter.Milliseconds()),
	}
}

// AtMember returns a copy of e that names the member at index.
func (e *Error) AtMember(index int) *Error {
	located := *e
	located.MemberIndex = new(uint32(index))
	located.Message = fmt.Sprintf("member %d: %s", index, e.Message)
	return &located
}

// From returns a copy of the Error that err wraps, with the full message of err. The error of a context gets
// the reason OutcomeUnknown, and any other Internal. err must not be nil.
func From(err error) *Error {
	result := Error{Reason: Internal}
	if wrapped, ok := errors.AsType[*Error](err); ok {
		result = *wrapped
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		result.Reason = OutcomeUnknown
	}
	result.Message = err.Error()
	return &result
}

// ReasonOf returns the reason of the Error that err wraps, or the zero Reason.
func ReasonOf(err error) Reason {
	if wrapped, ok := errors.AsType[*Error](err); ok {
		return wrapped.Reason
	}
	return 0
}

// IsRetryable reports whether the same request can succeed later or on another server.
func IsRetryable(err error) bool {
	reason := ReasonOf(err)
	return reason >= OutcomeUnknown && reason < InvalidArgument
}

// IsConclusive reports whether e shows that no attempt with the same request was or will be applied, so that
// it also resolves an earlier attempt with an unknown outcome.
func (e *Error) IsConclusive() bool {
	switch e.Reason {
	case Expired, EventIsMember, ClaimSettled, PermissionDenied:
		return true
	case WrongEpoch: // The earlier attempt may have been applied in its own epoch.
		return false
	default:
		return e.Stored || e.isDeclaredConclusive || (e.Reason >= InvalidArgument && e.Reason < Expired)
	}
}

// FromProto is the inverse of ToProto, for an error with the given message.
func FromProto(message string, detail *bcrv1.ErrorDetail) *Error {
	if detail == nil {
		return New(Internal, "%s", message)
	}
	decoded := &Error{
		Reason: detail.GetReason(), Message: message, MemberIndex: detail.MemberIndex, CommitIndex: detail.GetCommitIndex(), Stored: detail.GetStored(),
		RetryAfter: time.Duration(detail.GetRetryAfterMs()) * time.Millisecond,
	}
	decoded.isDeclaredConclusive = detail.GetConclusive() && !decoded.IsConclusive()
	return decoded
}
