package api

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// These bound the bodies that are read for their positions. Their memory is not that of the request's class, which a slow archive
// would otherwise take from verdicts and refutations.
const maxPositionFetches, positionSlotTimeout = 16, time.Second

// locatedPositions is the positions of a claim's members, or else the body that gives them. A read from the archive thus holds no view.
type locatedPositions struct {
	positions sealcodec.Positions
	body      registry.Body
}

func locatePositions(view *registry.View, sequence registry.Sequence) (located locatedPositions, err error) {
	if located.positions, err = view.FindPositions(sequence); located.positions == nil && err == nil {
		located.body, err = view.GetBody(sequence)
	}
	return located, err
}

// loadPositions fails with apierror.Unavailable if the positions are evicted and nothing supplies the body. The caller holds no worker.
func (s *backend) loadPositions(ctx context.Context, located locatedPositions) (claim.Positions, error) {
	if located.body.MemberCount == 0 {
		return located.positions.Decompress(), nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, positionSlotTimeout)
	defer cancel()
	if s.positionSlots.Acquire(waitCtx, 1) != nil {
		return nil, apierror.New(apierror.Unavailable, "the positions are evicted, and %d other reads are waiting for the archive", maxPositionFetches)
	}
	defer s.positionSlots.Release(1)
	compressed, err := s.config.Packs.ReadBody(ctx, located.body)
	if err != nil {
		return nil, err
	}
	return admission.RunOnWorker(ctx, func() (claim.Positions, error) {
		members, err := packcodec.DecompressBody(compressed)
		if err != nil {
			return nil, err
		}
		positions, err := claim.Members(members).ListPositions()
		return claim.EncodePositions(positions), err
	})
}
