package registrytest

import (
	"math"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// firstBatchRulesVersion is the first rules version whose commands seal batches.
const firstBatchRulesVersion = 5

// EncodeSeals returns the command that seals claims under r.RulesVersion, which before version 5 must be one claim. Their
// pack is never stale, and has one byte for each body.
func (r *Registry) EncodeSeals(seals ...*registry.Seal) []byte {
	if r.RulesVersion < firstBatchRulesVersion {
		return registry.EncodeSeal(seals[0])
	}
	pack := &registry.PackReference{Name: seals[0].ID, KeepUntilIndex: math.MaxUint64}
	packed := make([]*registry.Seal, len(seals))
	for i, seal := range seals {
		if packed[i] = new(*seal); seal.Claim.MemberCount > 0 {
			packed[i].BodyOffset, packed[i].BodySize = pack.Size, 1
			pack.Size++
		}
	}
	return registry.EncodeSealBatch(pack, packed)
}

// listResults returns the results of the seals of a batch, or else result itself.
func listResults(result registry.Result) []registry.Result {
	if result.Seals != nil {
		return result.Seals
	}
	return []registry.Result{result}
}
