// Package singleseal encodes the command by which rules versions 0 to 4 seal one claim. The product only applies it.
package singleseal

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
)

// RulesVersion is the last rules version whose release proposed the command.
const RulesVersion = 4

// Encode returns the command for seal. The body of a claim with members is inlineBody, or else external under the conditions of external.
func Encode(seal *registry.Seal, inlineBody []byte, external registry.PackReference) []byte {
	var command registrypb.Command
	batchErr := proto.Unmarshal(registry.EncodeSealBatch(nil, []*registry.Seal{seal}), &command)
	batch := command.GetSealBatch()
	record, context, decoder := new(registrypb.Claim), batch.GetContexts()[0], sealcodec.NewDecoder(batch.GetSeals(), batch.GetPositions())
	batched, _ := decoder.DecodeSeal(record) // EncodeSealBatch has encoded it.
	record.Signature, record.BodyOffset, record.BodySize, record.HasExternalBody = nil, 0, 0, record.GetMemberCount() > 0 && len(inlineBody) == 0
	events, eventsErr := new(sealcodec.EventDecoder).DecodeEvents(seal.Claim.Filter, seal.Claim.Subject, batched.Events)
	packedEvents := make([][]byte, len(events))
	for i := range events {
		packedEvents[i] = events[i].AppendPacked(nil)
	}
	encoded, err := proto.Marshal(&registrypb.Command{Kind: &registrypb.Command_SingleSeal{SingleSeal: &registrypb.SingleSeal{
		Claim: record, IsAllWallet: batched.IsAllWallet, Positions: seal.Members.Positions, Events: packedEvents, InlineBody: inlineBody,
		RegistryId: context.GetRegistryId(), SourceId: context.GetSourceId(), FilterHash: context.GetFilterHash(), Filter: context.GetFilter(),
		GatewayVerification: context.GetGatewayVerification(), AbsentAtIndex: batched.AbsentAtIndex, FirstUnseenSequence: batched.FirstUnseenSequence,
		KeepUntilIndex: uint64(external.KeepUntilIndex), Term: external.Term, ConfigurationIndex: uint64(external.ConfigurationIndex),
	}}})
	if err := cmp.Or(batchErr, eventsErr, err); err != nil {
		panic(fmt.Sprintf("convert the seal of claim %s: %v", seal.ID, err))
	}
	return encoded
}
