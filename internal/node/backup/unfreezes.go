package backup

import (
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// addUnfreezes records in document each unfreeze of the state at view.
//
// The state lacks the attestors of an unfreeze from before rules version 4. If document lacks them too, and they have been
// replaced, the record names the next known set. That revokes more, but only of epochs that no verifier could check.
func addUnfreezes(document *genesis.Genesis, view *registry.View) (err error) {
	attestors := view.Attestors()
	for _, revocation := range slices.Backward(view.ListRevocations()) {
		for _, recorded := range document.Unfreezes {
			if epoch := recorded.Attestors.Epoch; revocation.GetAttestorEpoch() <= epoch && epoch < attestors.Epoch {
				attestors = recorded.Attestors
			}
		}
		if revocation.GetAttestors() != nil {
			if attestors, err = ledger.AttestorSetFromProto(revocation.GetAttestors()); err != nil {
				return err
			}
		}
		document.MergeUnfreeze(genesis.Unfreeze{LastGoodHeight: revocation.GetLastGoodHeight(), Attestors: attestors})
	}
	return nil
}
