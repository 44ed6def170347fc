package genesis

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/certificate"
)

// Signers maps replica ids to the addresses of their certificate signing keys.
type Signers map[uint64]common.Address

// BuildSet returns the signer set of s with sequence.
func (s Signers) BuildSet(sequence uint64) certificate.SignerSet {
	return certificate.SignerSet{Sequence: sequence, Signers: slices.SortedFunc(maps.Values(s), common.Address.Cmp)}
}

// BuildRequirements returns the default requirements for this registry's certificates under policy.
func (g *Genesis) BuildRequirements(policy certificate.Policy) certificate.Requirements {
	return certificate.Requirements{
		RegistryID: g.RegistryID, ChainID: g.Source.ChainID, SignerSet: g.Signers.BuildSet(0), PolicyHash: policy.Hash(),
		MinAttestorEpoch: g.getUnfreezeEpoch(),
	}
}

func (g *Genesis) validateSigners() error {
	if err := g.Signers.BuildSet(0).Validate(); err != nil && g.Signers != nil {
		return fmt.Errorf("signers: %w", err)
	}
	return nil
}
