package api

import (
	"context"
	"encoding/hex"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ListMembers implements RegistryService.
func (s *readService) ListMembers(ctx context.Context, request *bcrv1.ListMembersRequest) (*bcrv1.ListMembersResponse, error) {
	body, err := s.loadBody(ctx, request.GetConsistency(), request.GetClaimId())
	if err != nil {
		return nil, err
	}
	if request.GetOffset() > body.MemberCount {
		return nil, apierror.New(apierror.InvalidArgument, "offset %d exceeds the member count %d", request.GetOffset(), body.MemberCount)
	}
	return admission.RunOnWorker(ctx, func() (*bcrv1.ListMembersResponse, error) {
		events, err := body.members.Decode()
		if err != nil {
			return nil, err
		}
		events = events[request.GetOffset():]
		if limit := request.GetLimit(); limit > 0 {
			events = events[:min(limit, uint32(len(events)))]
		}
		response := &bcrv1.ListMembersResponse{CommitIndex: uint64(body.commitIndex), MemberCount: body.MemberCount}
		for i := range events {
			response.Members = append(response.Members, events[i].ToProto())
		}
		return response, nil
	})
}

// membersPerMessage of the largest events take under 1 MiB.
const membersPerMessage = 500

// StreamMembers implements RegistryService.
func (s *readService) StreamMembers(
	ctx context.Context, request *bcrv1.StreamMembersRequest, stream *connect.ServerStream[bcrv1.StreamMembersResponse],
) error {
	body, err := s.loadBody(ctx, request.GetConsistency(), request.GetClaimId())
	if err != nil {
		return err
	}
	events, err := admission.RunOnWorker(ctx, body.members.Decode)
	for offset := 0; err == nil && offset < max(1, len(events)); offset += membersPerMessage {
		response := &bcrv1.StreamMembersResponse{CommitIndex: uint64(body.commitIndex), MemberCount: body.MemberCount}
		for i := offset; i < min(offset+membersPerMessage, len(events)); i++ {
			response.Members = append(response.Members, events[i].ToProto())
		}
		err = stream.Send(response)
	}
	return err
}

// GetBody implements RegistryService.
func (s *readService) GetBody(ctx context.Context, request *bcrv1.GetBodyRequest) (*bcrv1.GetBodyResponse, error) {
	located, err := s.locateBody(ctx, request.GetConsistency(), request.GetClaimId(), bodycodec.MaxBodySize/claim.MaxMembers)
	if err != nil {
		return nil, err
	}
	body, err := s.config.Packs.ReadBody(ctx, located.Body)
	if err != nil {
		return nil, err
	}
	return &bcrv1.GetBodyResponse{CommitIndex: uint64(located.commitIndex), Body: body}, nil
}

// GetAbsenceProof implements RegistryService.
func (s *readService) GetAbsenceProof(ctx context.Context, request *bcrv1.GetAbsenceProofRequest) (*bcrv1.GetAbsenceProofResponse, error) {
	if request.GetPosition() == nil {
		return nil, apierror.New(apierror.InvalidArgument, "position is required")
	}
	body, err := s.loadBody(ctx, request.GetConsistency(), request.GetClaimId())
	if err != nil {
		return nil, err
	}
	proof, err := admission.RunOnWorker(ctx, func() (claim.AbsenceProof, error) {
		return body.members.ProveAbsence(ledger.PositionFromProto(request.GetPosition()))
	})
	if err != nil {
		return nil, tagError(err, body.commitIndex)
	}
	return &bcrv1.GetAbsenceProofResponse{CommitIndex: uint64(body.commitIndex), MembersRoot: body.MembersRoot.Hex(), Proof: proof.ToProto()}, nil
}

// locatedBody is a sealed claim's body, and the commit index at which the claim was read.
type locatedBody struct {
	registry.Body
	commitIndex registry.CommitIndex
}

// locateBody finds a claim's body, and reserves memory for a response with bytesPerMember for each member.
func (s *readService) locateBody(ctx context.Context, consistency *bcrv1.Consistency, claimIDText string, bytesPerMember int) (located locatedBody, err error) {
	located.Body, err = readConsistent(ctx, s.backend, consistency, func(view *registry.View) (registry.Body, error) {
		located.commitIndex = view.CommitIndex()
		sequence, err := findClaim(view, claimIDText)
		if err != nil {
			return registry.Body{}, err
		}
		return view.GetBody(sequence)
	})
	if err != nil || located.MemberCount == 0 {
		return located, err
	}
	return located, admission.ReserveResponse(ctx, int(located.MemberCount)*bytesPerMember)
}

// loadedBody is a body with its decompressed members.
type loadedBody struct {
	locatedBody
	members claim.Members
}

func (s *readService) loadBody(ctx context.Context, consistency *bcrv1.Consistency, claimIDText string) (loaded loadedBody, err error) {
	loaded.locatedBody, err = s.locateBody(ctx, consistency, claimIDText, hex.EncodedLen(ledger.MaxPackedEventSize))
	if err == nil && loaded.MemberCount > 0 {
		loaded.members, err = s.LoadMembers(ctx, loaded.Body)
	}
	return loaded, err
}

// LoadMembers returns the members of a body that has at least one.
func (s *readService) LoadMembers(ctx context.Context, body registry.Body) (claim.Members, error) {
	compressed, err := s.config.Packs.ReadBody(ctx, body)
	if err != nil {
		return nil, err
	}
	return packcodec.DecompressBody(compressed)
}
