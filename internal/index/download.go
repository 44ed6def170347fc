package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// maxDownloadAttempts bounds how often a download starts over because the peer replaced a listed segment.
const maxDownloadAttempts = 32

// Peer is another host's index, as Download needs it.
type Peer interface {
	GetCoverage(ctx context.Context) (Coverage, error)
	// CopySegment writes at most info.Size bytes of a segment file to output. If the peer has replaced the segment,
	// the error has the reason NotFound.
	CopySegment(ctx context.Context, info SegmentInfo, output io.Writer) error
}

// GetCoverageWithDigests is GetCoverage for a peer. An unreadable segment gets no digest. It fails if a block is
// suspended, because a copy would put that block in service.
func (r *Reader) GetCoverageWithDigests() (Coverage, error) {
	if err := r.refreshSegments(); err != nil {
		return Coverage{}, err
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	coverage := r.describeSegments()
	for i, opened := range r.segments {
		if err := r.suspension.checkHeight(coverage.Segments[i].Through); err != nil {
			return Coverage{}, err
		}
		coverage.Segments[i].Digest, _ = opened.GetDigest()
	}
	return coverage, nil
}

// OpenSegmentFile opens a segment of the directory for a peer to copy.
func (r *Reader) OpenSegmentFile(name string) (*os.File, error) {
	if err := checkSegmentName(name); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(r.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, apierror.New(apierror.NotFound, "the index has no segment %s", name)
	}
	return file, err
}

// checkSegmentName keeps a name from another host from reaching any other file.
func checkSegmentName(name string) error {
	if _, ok := segment.ParseName(name); !ok {
		return apierror.New(apierror.InvalidArgument, "%.80q is not the name of an index segment", name)
	}
	return nil
}

// Download makes directory a copy of the index of peer, and returns its coverage. It keeps intact segments that have
// the digests of the peer's, so it resumes and updates a copy. It verifies checksums, but only Verify checks the content.
func Download(ctx context.Context, directory string, peer Peer, onProgress func(Progress)) (Coverage, error) {
	lock, err := lockDirectory(directory, slog.Default())
	if err != nil {
		return Coverage{}, err
	}
	defer lock.Close()
	isVerified := map[string]bool{}
	for attempt := 1; ; attempt++ {
		current := download{directory: directory, peer: peer, onProgress: onProgress, isVerified: isVerified}
		if current.coverage, err = peer.GetCoverage(ctx); err == nil {
			err = current.copySegments(ctx)
		}
		if apierror.ReasonOf(err) != apierror.NotFound || attempt == maxDownloadAttempts {
			return current.coverage, err
		}
	}
}

// download is one attempt to copy the segments that a peer listed.
type download struct {
	directory  string
	peer       Peer
	coverage   Coverage
	onProgress progressFunc
	progress   Progress
	// isVerified has the names of the local segments whose checksums any attempt has verified. Verifying them again could
	// outlast the peer's tail segment in every attempt.
	isVerified map[string]bool
}

func (d *download) copySegments(ctx context.Context) error {
	if len(d.coverage.Segments) == 0 {
		return errors.New("the remote index has no segments")
	}
	missing, obsolete, err := d.compareDirectory()
	if err != nil {
		return err
	}
	d.progress.Phase = PhaseDownload
	for _, info := range missing {
		d.progress.Total += info.Size
	}
	if err := checkFreeBytes(d.directory, d.progress.Total); err != nil {
		return err
	}
	// The peer's blocks need not lead to the checkpoint of the local ones.
	if err := removeFilesDurably(d.directory, checkpointName); err != nil {
		return err
	}
	for _, info := range missing {
		if err := d.copySegment(ctx, info); err != nil {
			return err
		}
		d.isVerified[info.Name] = true
	}
	if err := removeFiles(d.directory, obsolete); err != nil {
		return err
	}
	if err := removeFilesDurably(d.directory, suspensionName); err != nil {
		return err
	}
	return migrateSegments(ctx, d.directory, slog.Default())
}

// adoptAttestorEpoch empties a directory of an earlier epoch than the peer's, since it may be of another chain.
func (d *download) adoptAttestorEpoch(localNames []string) (isEmptied bool, err error) {
	epoch, err := loadAttestorEpoch(d.directory)
	if err := cmp.Or(err, CheckAttestorEpoch(epoch, d.coverage.AttestorEpoch)); err != nil || epoch == d.coverage.AttestorEpoch {
		return false, err
	}
	if err := removeFiles(d.directory, localNames); err != nil {
		return false, err
	}
	return true, saveAttestorEpoch(d.directory, d.coverage.AttestorEpoch)
}

// compareDirectory returns the peer's segments that lack an intact copy, and the local ones that the peer lacks.
func (d *download) compareDirectory() (missing []SegmentInfo, obsolete []string, err error) {
	current, superseded, err := listSegmentFiles(d.directory)
	if err != nil {
		return nil, nil, err
	}
	localNames := slices.Concat(current, superseded)
	missing = slices.Clone(d.coverage.Segments)
	for _, name := range localNames {
		checkErr := d.checkLocalSegment(name)
		if reason := apierror.ReasonOf(checkErr); reason == apierror.WrongSource || reason == apierror.FailedPrecondition {
			return nil, nil, fmt.Errorf("%s holds another index: %w", d.directory, checkErr)
		}
		if i := slices.IndexFunc(missing, func(info SegmentInfo) bool { return info.Name == name }); i < 0 {
			obsolete = append(obsolete, name)
		} else if checkErr == nil && d.hasDigest(missing[i]) {
			missing = slices.Delete(missing, i, i+1)
		}
	}
	if isEmptied, err := d.adoptAttestorEpoch(localNames); isEmptied || err != nil {
		return d.coverage.Segments, nil, err
	}
	return missing, obsolete, nil
}

// checkLocalSegment is checkSegment for a file of the directory, whose checksums it verifies only once.
func (d *download) checkLocalSegment(name string) error {
	opened, err := segment.Open(d.directory, name)
	if err == nil && d.isVerified[name] {
		return cmp.Or(opened.CheckIdentity(d.coverage.SourceID, d.coverage.Shard), opened.Close())
	}
	err = d.checkSegment(opened, err)
	d.isVerified[name] = err == nil
	return err
}

// hasDigest reports whether the local segment of the name of info has its digest.
func (d *download) hasDigest(info SegmentInfo) bool {
	opened, err := segment.Open(d.directory, info.Name)
	if err != nil {
		return false
	}
	defer opened.Close()
	digest, err := opened.ComputeDigest()
	return err == nil && digest == info.Digest
}

func (d *download) copySegment(ctx context.Context, info SegmentInfo) error {
	if err := checkSegmentName(info.Name); err != nil {
		return err
	}
	return publishSegment(d.directory, info.Name, func(file *os.File) error {
		if err := d.peer.CopySegment(ctx, info, io.MultiWriter(file, d)); err != nil {
			return err
		}
		return d.checkSegment(segment.Map(file, info.Name))
	})
}

// checkSegment takes the results of opening a segment, verifies it against the peer's identity, and closes it.
func (d *download) checkSegment(opened *segment.Segment, openErr error) error {
	if openErr != nil {
		return openErr
	}
	return cmp.Or(opened.CheckIdentity(d.coverage.SourceID, d.coverage.Shard), opened.VerifyChecksums(), opened.Close())
}

// Write counts downloaded bytes.
func (d *download) Write(data []byte) (int, error) {
	d.progress.Done += uint64(len(data))
	d.onProgress.reportProgress(d.progress)
	return len(data), nil
}
