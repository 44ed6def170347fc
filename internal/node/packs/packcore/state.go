package packcore

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// Progress describes a replica's applied state.
type Progress struct {
	// LogID differs between states whose tables of packs may diverge.
	LogID        uint64
	AppliedIndex statemachine.CommitIndex
	PackCount    registry.PackNumber
	ArchiveURL   string
	// Every pack through ArchivedNumber is registry.Pack.IsArchived.
	ArchivedNumber registry.PackNumber
	// AllowsEviction is false once the operator has withdrawn that permission, perhaps because the archive is lost.
	AllowsEviction bool
}

// State is the replica's applied state. It must be safe for concurrent use.
type State interface {
	// GetProgress must not block.
	GetProgress() (Progress, error)
	// ListPacks returns up to maxCount consecutive packs. It runs in a job.
	ListPacks(after registry.PackNumber, maxCount int) ([]registry.Pack, error)
	// ListLostPacks is registry.View.ListLostPacks. It runs in a job.
	ListLostPacks() ([]registry.PackNumber, error)
}

// RegistryState is the State of a registry.
type RegistryState struct {
	Store      *registry.Store
	RegistryID common.Hash
}

// GetProgress implements State.
func (s RegistryState) GetProgress() (Progress, error) {
	view, err := s.Store.View()
	if err != nil {
		return Progress{}, err
	}
	defer view.Release()
	return Progress{
		LogID: binary.BigEndian.Uint64(s.RegistryID[:]) + view.Epoch(), AppliedIndex: view.CommitIndex(), PackCount: view.GetPackCount(),
		ArchiveURL: view.GetArchive().URL, ArchivedNumber: view.GetArchive().VerifiedPackNumber, AllowsEviction: view.GetArchive().AllowsEviction,
	}, nil
}

// ListPacks implements State.
func (s RegistryState) ListPacks(after registry.PackNumber, maxCount int) ([]registry.Pack, error) {
	view, err := s.Store.View()
	if err != nil {
		return nil, err
	}
	defer view.Release()
	return view.ListPacks(after, maxCount)
}

// ListLostPacks implements State.
func (s RegistryState) ListLostPacks() ([]registry.PackNumber, error) {
	view, err := s.Store.View()
	if err != nil {
		return nil, err
	}
	defer view.Release()
	return view.ListLostPacks()
}
