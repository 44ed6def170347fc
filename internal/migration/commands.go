package migration

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/outcometable"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
)

// ConvertSingleSeal returns the parts of a batch that equal the seal of an entry of rules versions 0 to 4. An external body is a
// pack of its own, and pack is nil without one. The seal lacks the events.
func ConvertSingleSeal(single *registrypb.SingleSeal) (_ sealcodec.Seal, _ *registrypb.SealContext, pack *registrypb.PackReference) {
	record := single.GetClaim()
	seal := sealcodec.Seal{
		Claim: record, IsAllWallet: single.GetIsAllWallet(), Positions: single.GetPositions(),
		AbsentAtIndex: single.GetAbsentAtIndex(), FirstUnseenSequence: single.GetFirstUnseenSequence(),
	}
	context := &registrypb.SealContext{
		RegistryId: single.GetRegistryId(), SourceId: single.GetSourceId(), FilterHash: single.GetFilterHash(), Filter: single.GetFilter(),
		GatewayVerification: single.GetGatewayVerification(),
	}
	if record.GetHasExternalBody() {
		pack = &registrypb.PackReference{
			Name: record.GetId(), KeepUntilIndex: single.GetKeepUntilIndex(), Term: single.GetTerm(), ConfigurationIndex: single.GetConfigurationIndex(),
		}
	}
	return seal, context, pack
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

// ConvertRefusalToText gives the refusal in outcome the form that entries of rules versions 0 and 1 store.
func ConvertRefusalToText(outcome *registrypb.Outcome) {
	outcome.Message, outcome.Values = outcometable.RenderRefusal(storedTextFormats, outcome), nil
}
