package registrytest

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/statemachine"
)

// DeriveWallet returns the pseudorandom address with index.
func DeriveWallet(index int) common.Address {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	return common.Address(hash[:common.AddressLength])
}

// BuildSealEntries returns the next count entries of the log, for Replay. Each seals a copy of template, without
// members and with a pseudorandom salt, that edit has changed.
func (r *Registry) BuildSealEntries(template *claim.Claim, count int, edit func(*claim.Claim)) []statemachine.Entry {
	checkpoint, _ := r.View().LatestCheckpoint()
	isFilterKnown, _ := r.View().HasFilter(template.Filter) // After an error, Replay fails.
	entries := make([]statemachine.Entry, count)
	for i := range entries {
		statement := *template
		statement.Salt = sha256.Sum256(r.NewAuthorization().Salt.Bytes())
		edit(&statement)
		entries[i].Index = r.Store.GetApplied().Index + uint64(i) + 1
		entries[i].Command = registry.EncodeSeal(&registry.Seal{
			ID:            statement.ID(),
			Claim:         &statement,
			Checkpoint:    checkpoint,
			AbsentAtIndex: r.Store.GetApplied().Index,
			FilterKnown:   isFilterKnown && statement.Filter == template.Filter,
		})
	}
	return entries
}
