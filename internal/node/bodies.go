package node

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/node/bodies/bodysync"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// sealedBodies implements bodysync.State on the registry's state.
type sealedBodies struct{ state *registry.Store }

// GetAppliedIndex returns 0 if the state has failed, so that no body counts as an orphan.
func (b sealedBodies) GetAppliedIndex() uint64 {
	view, err := b.state.View()
	if err != nil {
		return 0
	}
	defer view.Release()
	return uint64(view.CommitIndex())
}

func (b sealedBodies) GetLastSequence() (uint64, error) {
	view, err := b.state.View()
	if err != nil {
		return 0, err
	}
	defer view.Release()
	return uint64(view.LastSequence()), nil
}

func (b sealedBodies) IsSealed(claimID common.Hash) (bool, error) {
	view, err := b.state.View()
	if err != nil {
		return false, err
	}
	defer view.Release()
	result, _, err := view.GetStoredResult(claimID)
	return result.Sequence != 0, err
}

func (b sealedBodies) ListBodies(afterSequence uint64) (references []bodysync.Reference, _ uint64, _ error) {
	view, err := b.state.View()
	if err != nil {
		return nil, afterSequence, err
	}
	defer view.Release()
	bodies, lastSequence, err := view.ListExternalBodies(registry.Sequence(afterSequence))
	for _, body := range bodies {
		references = append(references, bodysync.Reference{ClaimID: body.ClaimID, MembersRoot: body.MembersRoot})
	}
	return references, uint64(lastSequence), err
}
