package source

import (
	"context"
	"fmt"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
)

// SetRegistryChain records the registry's state, which is nil while the registry is frozen. The source serves the committed
// blocks that it has even without their signatures, and suspends those that may be of another chain.
func (s *Source) SetRegistryChain(registry *index.RegistryChain) error {
	s.registryMutex.Lock()
	s.registry = registry
	s.registryMutex.Unlock()
	return s.suspendUnconfirmedBlocks()
}

func (s *Source) suspendUnconfirmedBlocks() error {
	s.registryMutex.Lock()
	defer s.registryMutex.Unlock()
	if s.hasRegistry && s.registry == nil {
		return nil // Only the registry's state can end a suspension that it caused.
	}
	return s.Index.SuspendUnconfirmedBlocks(s.registry, s.compareWithHeaders)
}

// compareWithHeaders is an index.CompareFunc for a bound checkpoint of the header log.
func (s *Source) compareWithHeaders(bound, committed ledger.Checkpoint) (isSameChain bool, _ error) {
	reproduced, err := s.Headers.BuildCheckpoint(committed.AttestorEpoch, committed.Height)
	if err == nil && reproduced != committed && bound.Height < committed.Height {
		err = fmt.Errorf("the header log differs from checkpoint %d, but perhaps only above height %d", committed.Height, bound.Height)
	}
	return err == nil && reproduced == committed, err
}

// indexCommittedBlocks extends the index to its own checkpoint, or to the registry's if that is higher and of the header log.
func (s *Source) indexCommittedBlocks(ctx context.Context, onProgress func(index.Progress)) error {
	s.registryMutex.Lock()
	registry := s.registry
	s.registryMutex.Unlock()
	if bound := s.Index.GetCheckpoint(); registry != nil && registry.Committed != nil && (bound == nil || bound.Height < registry.Committed.Height) {
		committed := *registry.Committed
		if reproduced, err := s.Headers.BuildCheckpoint(committed.AttestorEpoch, committed.Height); err == nil && reproduced == committed {
			return s.indexAttestedBlocks(ctx, committed, registry.Attestors, onProgress)
		}
	}
	return s.extendIndex(ctx, onProgress)
}
