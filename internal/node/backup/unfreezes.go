package backup

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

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
		switch {
		case revocation.GetAttestors() != nil:
			if unfreeze.Attestors, err = ledger.AttestorSetFromProto(revocation.GetAttestors()); err != nil {
				return err
			}
		case epoch == view.AttestorEpoch():
			unfreeze.Attestors = view.Attestors()
		default:
			if unfreeze, err = findRecord(records, epoch, unfreeze.LastGoodHeight, view); err != nil {
				return err
			}
		}
		// MergeUnfreeze would keep a record with the same height, whatever its keys.
		document.Unfreezes = slices.DeleteFunc(document.Unfreezes, func(record genesis.Unfreeze) bool {
			return record.Attestors.Epoch == epoch && record.LastGoodHeight == unfreeze.LastGoodHeight
		})
		document.MergeUnfreeze(unfreeze)
	}
	return nil
}

// findRecord returns the first of records for an unfreeze whose attestors have made the last signatures of epoch that view has.
func findRecord(records []genesis.Unfreeze, epoch, lastGoodHeight uint64, view *registry.View) (genesis.Unfreeze, error) {
	signed, err := view.FindLastSignedMessage(epoch)
	if err != nil {
		return genesis.Unfreeze{}, err
	}
	for _, record := range records {
		if record.Attestors.Epoch == epoch && record.LastGoodHeight == lastGoodHeight && (signed == nil || signed.Verify(record.Attestors) == nil) {
			return record, nil
		}
	}
	var requirement string
	if signed != nil {
		requirement = "; COUNT of those keys must be among the signers of " + signed.Description + ":"
		for _, attestation := range signed.Attestations {
			requirement += " " + hexutil.Encode(attestation.PublicKey)
		}
	}
	return genesis.Unfreeze{}, fmt.Errorf("the backup lacks the attestors of an earlier release's unfreeze to attestor epoch %d: set --genesis to the file "+
		`that bcr cluster unfreeze updated, or to a copy of the old genesis file whose "unfreezes" list has that command's values: `+
		`{"last_good_height": %d, "attestors": {"epoch": %[1]d, "threshold": COUNT, "public_keys": ["PUBLIC_KEY", ...]}}%[3]s`, epoch, lastGoodHeight, requirement)
}
