package registry

import (
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// A stored refusal is its reason and the inputs of the check that failed. Its text is not part of the state.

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

// storedTextFormats gives the text that entries of rules versions 0 and 1 store. Changing it changes the state hash.
// The proposers of those entries excluded the other reasons.
var storedTextFormats = map[apierror.Reason]string{
	apierror.WrongEpoch:        "the request is signed for registry epoch %[1]v; the current one is %[2]v",
	apierror.Expired:           "the request expired at %[3]v ms; the challenge clock is at %[4]v ms",
	apierror.BondOutOfRange:    "bond %[1]v is below the minimum %[2]v",
	apierror.WindowOutOfRange:  "window of %[3]v ms is outside the limits %[4]v to %[5]v ms",
	apierror.InsufficientFunds: "account %[1]v has %[2]v available, but %[3]v is required",
}

// checkError is a refusal with the inputs of its check.
type checkError struct {
	error
	values []any
}

func (e *checkError) Unwrap() error { return e.error }

// attachValues returns refusal with values. Their order is part of the state's format.
func attachValues(refusal error, values ...any) error {
	return &checkError{error: refusal, values: values}
}

func (s *state) checkAuthorization(authorization *claim.Authorization) error {
	if err := authorization.Check(s.settings.registryID, s.settings.epoch, uint64(s.counters.ClockMs)); err != nil {
		return attachValues(err, authorization.RegistryEpoch, s.settings.epoch, authorization.ExpiryClockMs, s.counters.ClockMs)
	}
	return nil
}

// encodeRefusal sets the fields of outcome that describe refusal.
func (t *transaction) encodeRefusal(outcome *registrypb.Outcome, refusal error) {
	outcome.Reason = apierror.From(refusal).Reason
	if failed, ok := errors.AsType[*checkError](refusal); ok {
		for _, value := range failed.values {
			outcome.Values = append(outcome.Values, fmt.Sprint(value))
		}
	}
	if t.rulesVersion < 2 {
		outcome.Message, outcome.Values = renderRefusal(storedTextFormats, outcome), nil
	}
}

func renderRefusal(formats map[apierror.Reason]string, outcome *registrypb.Outcome) string {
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
