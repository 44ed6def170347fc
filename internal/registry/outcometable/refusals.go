package outcometable

import (
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// refusalFormats renders stored values, and may be reworded.
var refusalFormats = map[apierror.Reason]string{
	apierror.WrongEpoch:        "registry_epoch is %[1]v, but the current epoch is %[2]v",
	apierror.Expired:           "the request has expired: expiry_clock_ms is %[3]v, and the challenge clock is at %[4]v ms",
	apierror.BondOutOfRange:    "bond %[1]v is below min_bond %[2]v",
	apierror.WindowOutOfRange:  "window_ms %[3]v is outside the limits %[4]v to %[5]v",
	apierror.WrongSource:       "source_id is %[1]v; expected %[2]v",
	apierror.RangeNotAttested:  "heights %[3]v through %[4]v are not attested by the checkpoint at height %[5]v",
	apierror.InsufficientFunds: "account %[1]v has %[2]v available, but %[3]v is required",
	apierror.Superseded:        "claim %[1]v has the same account, subject and filter, and first_unseen_sequence is %[2]v",
}

// checkError is a refusal with the inputs of its check.
type checkError struct {
	error
	values []any
}

func (e *checkError) Unwrap() error { return e.error }

// AttachValues returns refusal with values. Their order is part of the state's format.
func AttachValues(refusal error, values ...any) error {
	return &checkError{error: refusal, values: values}
}

// FormatRefusal returns the text that a stored refusal with reason and values has.
func FormatRefusal(reason apierror.Reason, values ...any) string {
	return fmt.Sprintf(refusalFormats[reason], values...)
}

// DecodeRefusal returns the refusal in outcome, or nil.
func DecodeRefusal(outcome *registrypb.Outcome) *apierror.Error {
	if outcome.GetReason() == 0 {
		return nil
	}
	return &apierror.Error{Reason: outcome.GetReason(), Message: RenderRefusal(refusalFormats, outcome), CommitIndex: outcome.GetCommitIndex(), Stored: true}
}

// EncodeRefusal sets the fields of outcome that describe refusal.
func EncodeRefusal(outcome *registrypb.Outcome, refusal error) {
	outcome.Reason = apierror.From(refusal).Reason
	if failed, ok := errors.AsType[*checkError](refusal); ok {
		for _, value := range failed.values {
			outcome.Values = append(outcome.Values, fmt.Sprint(value))
		}
	}
}

// RenderRefusal returns the text of the refusal in outcome, from the format of its reason.
func RenderRefusal(formats map[apierror.Reason]string, outcome *registrypb.Outcome) string {
	if outcome.GetMessage() != "" {
		return outcome.GetMessage()
	}
	format, ok := formats[outcome.GetReason()]
	if !ok {
		return outcome.GetReason().String()
	}
	arguments := make([]any, len(outcome.GetValues()))
	for i, value := range outcome.GetValues() {
		arguments[i] = value
	}
	return fmt.Sprintf(format, arguments...)
}
