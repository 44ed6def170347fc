package registry

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// makeSignerKey starts with the hash of the genesis signers, so that a genesis with new signers, as after a restore,
// starts without successions.
func makeSignerKey(genesisSet common.Hash, sequence uint64) []byte {
	return keyspace.AppendNumbers(keyspace.SignerTable.MakeBytesKey(genesisSet[:]), sequence)
}

// EncodeSignerChange returns the command that appends change, whose signatures the proposer has verified.
func EncodeSignerChange(change *registrypb.SignerChange) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_SignerChange{SignerChange: change}})
}

func (t *transaction) applySignerChange(change *registrypb.SignerChange) error {
	genesisSet, sequence := common.BytesToHash(change.GetGenesisSet()), change.GetSequence()
	earlier, err := t.ListSignerChanges(genesisSet)
	if err != nil {
		return err
	}
	if sequence != uint64(len(earlier))+1 {
		return apierror.New(apierror.Unavailable, "signer set %d cannot succeed set %d: another change came first", sequence, len(earlier))
	}
	t.putMessage(makeSignerKey(genesisSet, sequence), change)
	return nil
}

// ListSignerChanges returns the successors of the signer set with the hash genesisSet, in order.
func (r *reader) ListSignerChanges(genesisSet common.Hash) (changes []*registrypb.SignerChange, err error) {
	err = r.tables.ScanRange(makeSignerKey(genesisSet, 0), makeSignerKey(genesisSet, math.MaxUint64), func(key, value []byte) (bool, error) {
		changes = append(changes, new(registrypb.SignerChange))
		return true, r.tables.DecodeValue(key, value, changes[len(changes)-1])
	})
	return changes, err
}

// AttestorEpoch returns the epoch of the current attestors.
func (v *View) AttestorEpoch() uint64 { return v.settings.Attestors.Epoch }
