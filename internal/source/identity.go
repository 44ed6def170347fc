package source

import (
	"path/filepath"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

// chainIdentifier is a Chain of real blocks. Any other Chain imitates Ethereum mainnet, unless it is a chainImitator.
type chainIdentifier interface {
	// IdentifyChain returns the chain's id, or 0 if it is not known yet.
	IdentifyChain() (uint64, error)
	// CheckHeadReadable returns an error if Sync cannot know the chain's finalized head.
	CheckHeadReadable() error
}

// chainImitator is a simulated Chain.
type chainImitator interface{ GetImitatedChainID() uint64 }

func (s *Source) checkHeadReadable() error {
	if chain, isReal := s.Chain.(chainIdentifier); isReal {
		return chain.CheckHeadReadable()
	}
	return nil
}

// GetIdentity returns the source's identity. Its ChainID is 0 until the descriptor or the chain has given it.
func (s *Source) GetIdentity() ledger.Source {
	identity := s.Headers.Source()
	identity.ChainID = s.chainID.Load()
	return identity
}

// resolveChainID sets the chain id once it is known, and adds that of a real chain to a descriptor that lacks it.
func (s *Source) resolveChainID() error {
	if s.chainID.Load() != 0 {
		return nil
	}
	descriptor := s.descriptor
	if imitator, isSimulated := s.Chain.(chainImitator); isSimulated {
		descriptor.Source.ChainID = imitator.GetImitatedChainID()
	} else if chain, isReal := s.Chain.(chainIdentifier); !isReal {
		descriptor.Source.ChainID = ledger.MainnetChainID
	} else if descriptor.Source.ChainID == 0 {
		var err error
		if descriptor.Source.ChainID, err = chain.IdentifyChain(); descriptor.Source.ChainID == 0 {
			return err
		}
		if err := descriptor.saveFile(filepath.Join(s.dataDirectory, DescriptorFile)); err != nil {
			return err
		}
	}
	chain := policy.Chain(descriptor.Source.ChainID)
	if builtin, err := chain.GetBuiltin(policy.NeverLiquidated); err == nil {
		s.unlisted.SetPolicy(chain, builtin.Filter)
	}
	s.chainID.Store(descriptor.Source.ChainID)
	return nil
}
