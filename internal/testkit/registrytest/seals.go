package registrytest

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
)

// membersByRoot stands for the packs of every Registry. Its keys are the hashes of its values, so tests can share it.
var membersByRoot sync.Map

// EncodeSeals returns the command that seals claims under r.RulesVersion. Their pack is never stale, and has one byte for each
// body. Before version 5 there must be one claim, whose body is inline and uncompressed unless it has a BodySize.
func (r *Registry) EncodeSeals(seals ...*registry.Seal) []byte {
	pack := registry.PackReference{Name: seals[0].ID, KeepUntilIndex: math.MaxUint64}
	if r.RulesVersion <= singleseal.RulesVersion {
		if seals[0].BodySize > 0 {
			return singleseal.Encode(seals[0], nil, pack)
		}
		return singleseal.Encode(seals[0], seals[0].Members.Members, pack)
	}
	packed := make([]*registry.Seal, len(seals))
	for i, seal := range seals {
		if packed[i] = new(*seal); seal.Claim.MemberCount > 0 {
			packed[i].BodyOffset, packed[i].BodySize = pack.Size, 1
			pack.Size++
		}
	}
	if pack.Size == 0 {
		return registry.EncodeSealBatch(nil, packed)
	}
	return registry.EncodeSealBatch(&pack, packed)
}

// LoadMembers returns the members of a claim whose seal came from BuildSeal.
func LoadMembers(_ context.Context, body registry.Body) (claim.Members, error) {
	if body.Pack.Number == 0 {
		return body.Inline, nil
	}
	members, isKnown := membersByRoot.Load(body.MembersRoot)
	if !isKnown {
		return nil, fmt.Errorf("claim %s has no real members", body.ClaimID)
	}
	return members.(claim.Members), nil
}

// LoadPositions returns the positions of a claim, from LoadMembers if the replica has deleted them.
func LoadPositions(view *registry.View, sequence registry.Sequence) (claim.Positions, error) {
	positions, err := view.FindPositions(sequence)
	if positions != nil || err != nil || sequence > view.GetEvictedThrough() {
		return positions.Decompress(), err
	}
	body, err := view.GetBody(sequence)
	if err != nil {
		return nil, err
	}
	members, err := LoadMembers(context.Background(), body)
	if err != nil {
		return nil, err
	}
	decoded, err := members.ListPositions()
	return claim.EncodePositions(decoded), err
}

// listResults returns the results of the seals of a batch, or else result itself.
func listResults(result registry.Result) []registry.Result {
	if result.Seals != nil {
		return result.Seals
	}
	return []registry.Result{result}
}
