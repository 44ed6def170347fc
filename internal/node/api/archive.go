package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// methodReadProbe takes the key of an object, a space and the URL of an archive. It fails unless the replica can read that object.
	methodReadProbe = "archive.probe"
	probeTimeout    = 10 * time.Second
)

// SetArchive implements AdminService.
func (s *adminService) SetArchive(ctx context.Context, request *bcrv1.SetArchiveRequest) (*bcrv1.SetArchiveResponse, error) {
	current, err := readConsistent(ctx, s.backend, nil, func(view *registry.View) (registry.Archive, error) { return view.GetArchive(), nil })
	// Ending the eviction must work while the archive is down.
	if url := request.GetUrl(); err == nil && url != "" && (url != current.URL || request.GetAllowsEviction()) {
		err = s.initializeArchive(ctx, url, url == current.URL)
	}
	if err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeSetArchive(request.GetUrl(), request.GetAllowsEviction()))
	return &bcrv1.SetArchiveResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// initializeArchive writes the marker only if every voter reads a new object, so that a directory on one host's own disk is refused.
// If isCurrent, the marker must exist: a new one below the mount point of an unmounted directory would attract the only copies of packs.
func (s *adminService) initializeArchive(ctx context.Context, url string, isCurrent bool) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	key := "probes/" + rand.Text()
	bucket, err := archive.Open(ctx, url, s.config.Genesis.RegistryID)
	if apierror.ReasonOf(err) == apierror.InvalidArgument {
		return err
	}
	if err == nil && isCurrent {
		if _, err = bucket.Get(ctx, archive.MarkerKey, 0, 1); errors.Is(err, archive.ErrNotFound) {
			err = fmt.Errorf("it lacks the marker %x/%s: mount its file system, or create that object with any text if the archive is permanently lost", s.config.Genesis.RegistryID[:], archive.MarkerKey)
		}
	}
	if err == nil {
		err = bucket.Put(ctx, key, []byte{1})
	}
	if err != nil {
		return apierror.New(apierror.FailedPrecondition, "replica %d cannot use the archive: %v", s.config.Transport.ID(), err)
	}
	var reads errgroup.Group
	for _, voter := range s.config.Replica.GetStatus().Membership.GetVoters() {
		reads.Go(func() (err error) {
			if request := []byte(key + " " + url); voter == s.config.Transport.ID() {
				_, err = s.handleReadProbe(ctx, voter, request)
			} else {
				_, err = s.config.Transport.Call(ctx, voter, lanes.Forward, methodReadProbe, request)
			}
			if err != nil {
				return apierror.New(apierror.FailedPrecondition, "every voter must read what replica %d writes to the archive, but replica %d did not: %v", s.config.Transport.ID(), voter, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return bucket.Initialize(ctx)
}

// checkLearnerReadsArchive fails if replicaID is a learner that cannot read the archive although this replica can. An outage of the
// archive thus delays no replacement.
func (s *adminService) checkLearnerReadsArchive(ctx context.Context, replicaID uint64) error {
	current, err := readConsistent(ctx, s.backend, nil, func(view *registry.View) (registry.Archive, error) { return view.GetArchive(), nil })
	if member, _ := s.config.Replica.GetStatus().Membership.FindMember(replicaID); err != nil || current.URL == "" || !member.Learner {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*probeTimeout)
	defer cancel()
	request := []byte(archive.MarkerKey + " " + current.URL)
	_, learnerErr := s.config.Transport.Call(ctx, replicaID, lanes.Forward, methodReadProbe, request)
	if learnerErr == nil {
		return nil
	}
	if _, err := s.handleReadProbe(ctx, 0, request); err == nil {
		return apierror.New(apierror.FailedPrecondition, "replica %d stays a learner until it can read the archive: %v", replicaID, learnerErr)
	}
	return nil
}

func (s *adminService) handleReadProbe(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	key, url, _ := strings.Cut(string(request), " ")
	bucket, err := archive.Open(ctx, url, s.config.Genesis.RegistryID)
	if err == nil {
		_, err = bucket.Get(ctx, key, 0, 1)
	}
	if err != nil {
		return nil, apierror.New(apierror.FailedPrecondition, "%v", err)
	}
	return nil, nil
}
