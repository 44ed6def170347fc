package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Pack is a pack that holds a sealed claim's body. Several may have one name.
type Pack struct {
	Number PackNumber
	Name   common.Hash
	Size   uint32
	// FirstSequence is that of its first sealed claim.
	FirstSequence Sequence
	// IsArchived reports that the pack was sealed from the archive or has been read back from it, so the replicas may lack it.
	IsArchived bool
	// MembersRoot is set only for the external body of a claim of rules versions 0 to 4. Name is then the claim id, and Size is 0.
	MembersRoot common.Hash
}

// PackReference names a durable pack in a command.
type PackReference struct {
	Name common.Hash
	Size uint32
	// A seal from a pack on the replicas is stale unless its entry has an index of at most KeepUntilIndex, and the Term and
	// ConfigurationIndex under which the writes began.
	KeepUntilIndex, ConfigurationIndex CommitIndex
	Term                               uint64
	// ArchiveIndex is 0, or the Archive.URLIndex of the archive that has stored the pack. A seal is then stale unless that
	// is still the archive, and allows eviction.
	ArchiveIndex CommitIndex
}

func (p *PackReference) toProto() *registrypb.PackReference {
	if p == nil {
		return nil
	}
	return &registrypb.PackReference{
		Name: p.Name[:], Size: p.Size, ArchiveIndex: uint64(p.ArchiveIndex),
		KeepUntilIndex: uint64(p.KeepUntilIndex), Term: p.Term, ConfigurationIndex: uint64(p.ConfigurationIndex),
	}
}

// pendingPack is the pack of the current entry.
type pendingPack struct {
	reference *registrypb.PackReference
	// membersRoot is as in Pack.
	membersRoot []byte
	// number is 0 until a claim of the pack is sealed.
	number PackNumber
}

// registerPack returns the number of pack, which holds the body of the claim with sequence.
func (t *transaction) registerPack(pack *pendingPack, sequence Sequence) PackNumber {
	if pack.number != 0 {
		return pack.number
	}
	stored := &registrypb.Pack{
		Name: pack.reference.GetName(), Size: pack.reference.GetSize(), FirstSequence: uint64(sequence),
		IsArchived: pack.reference.GetArchiveIndex() != 0, MembersRoot: pack.membersRoot,
	}
	if stored.GetIsArchived() && !t.settings.HasArchivedPack {
		t.editSettings().HasArchivedPack = true
	}
	pack.number = t.GetPackCount() + 1
	t.appendValue(claimlog.Packs, uint64(pack.number), registrypb.AppendEncoded(nil, stored))
	return pack.number
}

// GetPackCount returns the number of the newest pack.
func (s *state) GetPackCount() PackNumber { return PackNumber(s.extents[claimlog.Packs].Last) }

// ListPacks returns up to maxCount packs that follow the one with afterNumber.
func (r *reader) ListPacks(afterNumber PackNumber, maxCount int) (packs []Pack, _ error) {
	var values [][]byte
	for number := afterNumber + 1; number <= r.GetPackCount() && len(packs) < maxCount; number, values = number+1, values[1:] {
		if len(values) == 0 {
			var err error
			if values, err = r.readValues(claimlog.Packs, uint64(number), min(maxCount-len(packs), maxValuesPerRead)); err != nil {
				return nil, err
			}
		}
		var stored registrypb.Pack
		if stored.UnmarshalVTUnsafe(values[0]) != nil || len(stored.GetName()) != common.HashLength {
			return nil, r.database.RecordCorruption("pack %d is missing or malformed", number)
		}
		packs = append(packs, Pack{
			Number: number, Name: common.Hash(stored.GetName()), Size: stored.GetSize(), FirstSequence: Sequence(stored.GetFirstSequence()),
			IsArchived:  stored.GetIsArchived() && number > r.settings.RestoredPackCount || number <= r.settings.ArchivedThroughPack,
			MembersRoot: common.BytesToHash(stored.GetMembersRoot()),
		})
	}
	return packs, nil
}
