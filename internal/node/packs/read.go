package packs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

var errNotLocal = errors.New("this replica has no intact copy")

// unavailableError is an *apierror.Error that keeps its cause, such as packcore.ErrLost.
type unavailableError struct{ refusal, cause error }

func (e unavailableError) Error() string { return e.refusal.Error() }
func (e unavailableError) Unwrap() error { return e.refusal }
func (e unavailableError) Is(target error) bool {
	return errors.Is(target, packcore.ErrLost) && errors.Is(e.cause, target)
}

// ReadLocalBody returns the compressed members of a sealed claim. It waits for no peer.
func (s *Service) ReadLocalBody(body registry.Body) ([]byte, error) {
	if body.MemberCount == 0 || len(body.Inline) > 0 {
		return body.Inline, nil
	}
	content, err := s.config.Store.Read(body.Pack.Name, packcore.GetRange(body))
	if content == nil {
		return nil, cmp.Or(err, errNotLocal)
	}
	return packcore.DecodeBody(body, content)
}

// ReadBody is ReadLocalBody, but falls back to the archive and the peers, from which it reads only that body. It fails with
// apierror.Unavailable if none supplies one with the claim's members root.
func (s *Service) ReadBody(ctx context.Context, body registry.Body) ([]byte, error) {
	if compressed, err := s.ReadLocalBody(body); err == nil {
		return compressed, nil
	}
	selected := packcore.GetRange(body)
	return s.readRemotely(ctx, body.Pack, selected, func(content []byte) ([]byte, error) { return packcore.VerifyBody(body, content) },
		func(done func([]byte, error)) func() { return s.core.FetchBody(body, done) })
}

// ReadLocalPack returns the bytes of a sealed pack. It waits for no peer.
func (s *Service) ReadLocalPack(pack registry.Pack) ([]byte, error) {
	content, err := s.config.Store.Read(pack.Name, packstore.Range{})
	if content == nil {
		return nil, cmp.Or(err, errNotLocal)
	}
	return content, nil
}

// FetchPack returns the verified bytes of a sealed pack from the archive or from any replica's copies. It fails with apierror.Unavailable.
func (s *Service) FetchPack(ctx context.Context, pack registry.Pack) ([]byte, error) {
	verify := func(content []byte) ([]byte, error) {
		if content = packcore.AssemblePack(pack, [][]byte{content}); content == nil {
			return nil, errors.New("the hash differs")
		}
		return content, nil
	}
	return s.readRemotely(ctx, pack, packstore.Range{Size: pack.Size}, verify, func(done func([]byte, error)) func() { return s.core.FetchPack(pack, done) })
}

func (s *Service) readRemotely(
	ctx context.Context, pack registry.Pack, selected packstore.Range, verify func([]byte) ([]byte, error), startFetch func(done func([]byte, error)) func(),
) ([]byte, error) {
	var archiveErr error
	// pack may be from a view that is as old as a backup's start, and so have been evicted since.
	if progress, _ := s.config.State.GetProgress(); pack.IsArchived || pack.Number <= progress.ArchivedNumber {
		var content []byte
		if content, archiveErr = s.readArchive(ctx, pack, selected); archiveErr == nil {
			if content, archiveErr = verify(content); archiveErr == nil {
				return content, nil
			}
			archiveErr = fmt.Errorf("%s in the archive is damaged: %w", archive.GetPackKey(pack.Name), archiveErr)
		}
	}
	content, err := s.callCore(ctx, startFetch)
	if err != nil {
		return nil, unavailableError{apierror.New(apierror.Unavailable, "%v", cmp.Or(archiveErr, err)), err}
	}
	return content, nil
}

func (s *Service) readArchive(ctx context.Context, pack registry.Pack, selected packstore.Range) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	progress, err := s.config.State.GetProgress()
	if err != nil {
		return nil, err
	}
	bucket, err := s.config.Archive.GetBucket(ctx, progress.ArchiveURL)
	if err != nil {
		return nil, err
	}
	size := cmp.Or(selected.Size, packcodec.MaxBytes) // The table lacks that of a legacy pack.
	return bucket.Get(ctx, archive.GetPackKey(pack.Name), int64(selected.Offset), int64(size))
}

// IsIndexing reports whether a read has failed while a replica was still indexing its segments, which ends by itself. It compares
// the text, which alone survives an RPC.
func IsIndexing(err error) bool {
	return err != nil && strings.Contains(err.Error(), packstore.ErrIndexing.Error())
}
