package api

import (
	"cmp"
	"context"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// maxEvaluationFetches bounds the memory of the bodies that evaluations hold without a worker.
const maxEvaluationFetches = 8

// suspenderKey is the context key of the admission.Suspender of runEvaluation.
type suspenderKey struct{}

// loadEvaluatedMembers is loadMembers for an evaluation. It releases the evaluation's worker while it fetches a missing body.
func (s *Server) loadEvaluatedMembers(ctx context.Context, body registry.Body) (claim.Members, error) {
	suspend, hasWorker := ctx.Value(suspenderKey{}).(admission.Suspender)
	if !hasWorker || !body.External {
		return s.loadMembers(ctx, body)
	}
	compressed, err := s.config.Bodies.GetLocalBody(body.ClaimID)
	if err != nil {
		hasSlot := false
		refusal := suspend(func() {
			select {
			case s.fetchSlots <- struct{}{}:
				hasSlot = true
				compressed, err = s.loadCompressedMembers(ctx, body)
			case <-ctx.Done(): // suspend then fails.
			}
		})
		if hasSlot {
			<-s.fetchSlots
		}
		if err := cmp.Or(refusal, err); err != nil {
			return nil, err
		}
	}
	return bodystore.Decompress(compressed)
}
