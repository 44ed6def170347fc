package registry

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Archive is the object store that holds the registry's history. It is zero unless the operator has configured one.
type Archive struct {
	URL string
	// AllowsEviction reports that a pack is durable once the archive has stored it.
	AllowsEviction bool
	// URLIndex is the commit index at which URL was set.
	URLIndex CommitIndex
	// Every pack through VerifiedPackNumber was sealed from the archive or has been read back from it, or is lost.
	VerifiedPackNumber PackNumber
}

// GetArchive returns the registry's archive.
func (v *View) GetArchive() Archive {
	stored := v.settings.Archive
	return Archive{stored.GetUrl(), stored.GetAllowsEviction(), CommitIndex(stored.GetUrlIndex()), v.settings.ArchivedThroughPack}
}

// EncodeSetArchive returns the command that configures the archive, or removes it if url is empty.
func EncodeSetArchive(url string, allowsEviction bool) []byte {
	archive := &registrypb.Archive{Url: url, AllowsEviction: allowsEviction}
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_SetArchive{SetArchive: archive}})
}

// EncodeVerifiedPacks returns the command that records that the archive with urlIndex has every pack through number, which the replicas may then evict,
// with the positions of its settled claims.
func EncodeVerifiedPacks(urlIndex CommitIndex, number PackNumber) []byte {
	return encodeVerifiedPacks(&registrypb.VerifiedPacks{ArchiveIndex: uint64(urlIndex), ThroughNumber: uint64(number)})
}

// EncodeLostPack is EncodeVerifiedPacks, except that the pack with number has no intact copy. Its claims keep their positions.
func EncodeLostPack(urlIndex CommitIndex, number PackNumber) []byte {
	return encodeVerifiedPacks(&registrypb.VerifiedPacks{ArchiveIndex: uint64(urlIndex), ThroughNumber: uint64(number), IsLastLost: true})
}

func encodeVerifiedPacks(verified *registrypb.VerifiedPacks) []byte {
	return keyspace.AppendMessage(nil, &registrypb.Command{Kind: &registrypb.Command_VerifiedPacks{VerifiedPacks: verified}})
}

func (t *transaction) applySetArchive(archive *registrypb.Archive) error {
	current := t.settings.Archive
	switch {
	case archive.GetUrl() == "" && archive.GetAllowsEviction():
		return apierror.New(apierror.InvalidArgument, "eviction needs the URL of an archive")
	case archive.GetUrl() == current.GetUrl():
		archive.UrlIndex = current.GetUrlIndex()
	case t.settings.HasArchivedPack:
		return apierror.New(apierror.FailedPrecondition, "archive %s may hold the only copy of a pack, so its URL cannot change", current.GetUrl())
	default:
		archive.UrlIndex = uint64(t.counters.CommitIndex)
	}
	if archive.GetUrl() == "" {
		archive = nil
	}
	if t.editSettings().Archive = archive; !archive.GetAllowsEviction() {
		t.stopEviction()
	}
	return nil
}

func (t *transaction) applyVerifiedPacks(verified *registrypb.VerifiedPacks) error {
	number := PackNumber(verified.GetThroughNumber())
	switch {
	case !t.settings.Archive.GetAllowsEviction() || verified.GetArchiveIndex() != t.settings.Archive.GetUrlIndex():
		return apierror.New(apierror.FailedPrecondition, "the archive of commit index %d has been replaced or allows no eviction", verified.GetArchiveIndex())
	case number > t.GetPackCount():
		return apierror.New(apierror.FailedPrecondition, "pack %d does not exist; the pack count is %d", number, t.GetPackCount())
	case number > t.settings.ArchivedThroughPack:
		edited := t.editSettings()
		edited.ArchivedThroughPack, edited.HasArchivedPack = number, true
	}
	if verified.GetIsLastLost() && number > 0 {
		if err := t.keepPositions(number); err != nil {
			return err
		}
	}
	return t.allowEviction(number)
}
