package main

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// runMultiplexedCalls submits several claims in one request, of which one is forged, and reads their verdicts in another.
func (s *scenario) runMultiplexedCalls(ctx context.Context) {
	to, reader := s.pickEndpoint(), s.pickEndpoint()
	forger := account{generateAccount().key, s.funded.address}
	var writes, reads []*operation
	for range 3 {
		scope := s.buildScope(generateAddress(), s.pickMatch().term)
		writes = append(writes, to.beginOperation(s.buildClaim(s.funded, scope, nil)))
	}
	forged := s.buildClaim(forger, s.buildScope(generateAddress(), s.pickMatch().term), nil)
	writes = append(writes, to.withForgery("wrong signer").beginOperation(forged))
	to.sendMultiplexed(ctx, "SubmitClaim", writes, &bcrv1.SubmitClaimResponse{})
	for _, op := range writes {
		claim := op.Request.Message.(*bcrv1.SubmitClaimRequest).GetClaim()
		if op.isSuccess() {
			s.sealed.add(claim)
		}
		reads = append(reads, reader.beginOperation(
			&bcrv1.GetVerdictRequest{Wallet: claim.GetScope().GetSubject(), Policy: s.pickPolicy(claim, claim.GetScope())}))
	}
	reader.sendMultiplexed(ctx, "GetVerdict", reads, &bcrv1.GetVerdictResponse{})
}

// sendMultiplexed sends calls in one request, and records each as if it had been sent alone.
func (e endpoint) sendMultiplexed(ctx context.Context, methodName string, calls []*operation, emptyResponse proto.Message) {
	request, unanswered := &bcrv1.MultiplexRequest{Method: methodName}, map[uint32]*operation{}
	for i, op := range calls {
		encoded, _ := proto.Marshal(op.Request.Message) // The generated requests are valid.
		request.Requests, unanswered[uint32(i)] = append(request.Requests, encoded), op
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	stream, err := e.getClient().Multiplex(ctx, request)
	if err == nil {
		defer stream.Close()
		for stream.Receive() {
			for _, result := range stream.Msg().GetResults() {
				if op := unanswered[result.GetRequestIndex()]; op != nil {
					response := proto.Clone(emptyResponse)
					e.cluster.endOperation(op, response, decodeResult(result, response))
					delete(unanswered, result.GetRequestIndex())
				}
			}
		}
		err = cmp.Or(stream.Err(), errors.New("the stream ended without a result"))
	}
	for _, op := range unanswered {
		e.cluster.endOperation(op, nil, err)
	}
}

// decodeResult fills response, or returns the error that a single call would have got.
func decodeResult(result *bcrv1.CallResult, response proto.Message) error {
	if result.GetError() == nil {
		return proto.Unmarshal(result.GetResponse(), response)
	}
	refusal := connect.NewWireError(connect.CodeUnknown, errors.New(result.GetError().GetError()))
	if detail, err := connect.NewErrorDetail(result.GetError().GetDetail()); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}
