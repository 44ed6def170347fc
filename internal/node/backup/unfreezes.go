package backup

import (
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// addUnfreezes records in document each unfreeze of the state at view.
//
// The state lacks the attestors of an unfreeze from before rules version 4. Once they have been replaced, only document or
// published, which may be nil, can name them. The stored attestations cannot, because anyone could add a key to those.
func addUnfreezes(document, published *genesis.Genesis, view *registry.View) (err error) {
	records := slices.Clone(document.Unfreezes)
	if published != nil {
		if published.RegistryID != document.RegistryID {
			return fmt.Errorf("--genesis is of registry %s, but the backup is of registry %s", published.RegistryID, document.RegistryID)
		}
		records = append(records, published.Unfreezes...)
	}
	for _, revocation := range view.ListRevocations() {
		epoch, unfreeze := revocation.GetAttestorEpoch(), genesis.Unfreeze{LastGoodHeight: revocation.GetLastGoodHeight()}
		recordIndex := slices.IndexFunc(records, func(record genesis.Unfreeze) bool {
			return record.Attestors.Epoch == epoch && record.LastGoodHeight == unfreeze.LastGoodHeight
		})
		switch {
		case revocation.GetAttestors() != nil:
			if unfreeze.Attestors, err = ledger.AttestorSetFromProto(revocation.GetAttestors()); err != nil {
				return err
			}
		case epoch == view.AttestorEpoch():
			unfreeze.Attestors = view.Attestors()
		case recordIndex >= 0:
			unfreeze = records[recordIndex]
		default:
			return fmt.Errorf("the backup lacks the attestors of an earlier release's unfreeze to attestor epoch %d: set --genesis to the file "+
				`that bcr cluster unfreeze updated, or to a copy of the old genesis file whose "unfreezes" list has that command's values: `+
				`{"last_good_height": %d, "attestors": {"epoch": %[1]d, "threshold": COUNT, "public_keys": ["PUBLIC_KEY", ...]}}`, epoch, unfreeze.LastGoodHeight)
		}
		document.MergeUnfreeze(unfreeze)
	}
	return nil
}
