package api

import (
	"cmp"
	"context"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// maxEvaluationFetches bounds the memory of the bodies that evaluations hold without a worker.
const maxEvaluationFetches = 8

// suspenderKey is the context key of the admission.Suspender of runEvaluation.
type suspenderKey struct{}

// ReadLocalMembers is LoadMembers without the fetch of a missing body.
func (s *readService) ReadLocalMembers(body registry.Body) (claim.Members, error) {
	compressed, err := s.config.Packs.ReadLocalBody(body)
	if err != nil {
		return nil, err
	}
	return packcodec.DecompressBody(compressed)
}

// loadEvaluatedMembers is LoadMembers for an evaluation. It releases the evaluation's worker while it fetches a missing body.
func (s *readService) loadEvaluatedMembers(ctx context.Context, body registry.Body) (claim.Members, error) {
	suspend, hasWorker := ctx.Value(suspenderKey{}).(admission.Suspender)
	if !hasWorker {
		return s.LoadMembers(ctx, body)
	}
	members, err := s.ReadLocalMembers(body)
	if err == nil || body.Pack.Number == 0 {
		return members, err
	}
	var compressed []byte
	hasSlot := false
	refusal := suspend(func() {
		select {
		case s.fetchSlots <- struct{}{}:
			hasSlot = true
			compressed, err = s.config.Packs.ReadBody(ctx, body)
		case <-ctx.Done(): // suspend then fails.
		}
	})
	if hasSlot {
		<-s.fetchSlots
	}
	if err := cmp.Or(refusal, err); err != nil {
		return nil, err
	}
	return packcodec.DecompressBody(compressed)
}
