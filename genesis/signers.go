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

// SignerChange is the JSON form of a certificate.SignerChange.
type SignerChange struct {
	Sequence  uint64           `json:"sequence"`
	Signers   []common.Address `json:"signers"`
	Timestamp uint64           `json:"timestamp"`
}

// AddSignerChange adds added to g.SignerChanges. Of two records of one set, it keeps the earlier timestamp.
func (g *Genesis) AddSignerChange(added SignerChange) {
	if index := slices.IndexFunc(g.SignerChanges, func(known SignerChange) bool { return known.Sequence == added.Sequence }); index >= 0 {
		g.SignerChanges[index].Timestamp = min(g.SignerChanges[index].Timestamp, added.Timestamp)
		return
	}
	g.SignerChanges = append(g.SignerChanges, added)
}

// FindUnrecordedRemoval returns a signer of the newest set that g records or of a later one, if successions follow from g.Signers and remove it.
func (g *Genesis) FindUnrecordedRemoval(successions []certificate.Succession) (signer common.Address, isFound bool) {
	recorded := g.Signers.BuildSet(0)
	current, err := recorded.ApplySuccessions(g.RegistryID, successions)
	for _, change := range g.SignerChanges {
		if change.Sequence > recorded.Sequence {
			recorded = certificate.SignerSet{Sequence: change.Sequence, Signers: change.Signers}
		}
	}
	signers := slices.Clone(recorded.Signers)
	for _, succession := range successions {
		if succession.NextSet.Sequence > recorded.Sequence {
			signers = append(signers, succession.NextSet.Signers...)
		}
	}
	for _, signer := range signers {
		if err == nil && current.Sequence > recorded.Sequence && !slices.Contains(current.Signers, signer) {
			return signer, true
		}
	}
	return common.Address{}, false
}

func (g *Genesis) listSignerChanges() (changes []certificate.SignerChange) {
	for _, change := range g.SignerChanges {
		changes = append(changes, certificate.SignerChange{NextSet: certificate.SignerSet{Sequence: change.Sequence, Signers: change.Signers}, Timestamp: change.Timestamp})
	}
	return changes
}

// BuildRequirements returns the default requirements for this registry's certificates under policy.
func (g *Genesis) BuildRequirements(policy certificate.Policy) certificate.Requirements {
	return certificate.Requirements{
		RegistryID: g.RegistryID, ChainID: g.Source.ChainID, SignerSet: g.Signers.BuildSet(0), PolicyHash: policy.Hash(),
		MinAttestorEpoch: g.getUnfreezeEpoch(), SignerChanges: g.listSignerChanges(),
	}
}

func (g *Genesis) validateSigners() error {
	if err := g.Signers.BuildSet(0).Validate(); err != nil && g.Signers != nil {
		return fmt.Errorf("signers: %w", err)
	}
	return nil
}
