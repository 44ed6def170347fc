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

// ReadLocalMembers is loadMembers without the fetch of a missing body.
func (s *Server) ReadLocalMembers(body registry.Body) (_ claim.Members, err error) {
	compressed := body.Inline
	if body.External {
		if compressed, err = s.config.Bodies.GetLocalBody(body.ClaimID); err != nil {
			return nil, err
		}
	}
	return bodystore.Decompress(compressed)
}

// loadEvaluatedMembers is loadMembers for an evaluation. It releases the evaluation's worker while it fetches a missing body.
func (s *Server) loadEvaluatedMembers(ctx context.Context, body registry.Body) (claim.Members, error) {
	suspend, hasWorker := ctx.Value(suspenderKey{}).(admission.Suspender)
	if !hasWorker {
		return s.loadMembers(ctx, body)
	}
	members, err := s.ReadLocalMembers(body)
	if err == nil || !body.External {
		return members, err
	}
	var compressed []byte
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
	return bodystore.Decompress(compressed)
}
