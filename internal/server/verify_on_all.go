package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/transport"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const methodVerify = "server.verify"

// verifyOnPeers sends the proofs to every other voter, and returns once a majority, with this replica, has
// verified them.
func (s *Server) verifyOnPeers(ctx context.Context, statement *claim.Claim, proven claim.ProvenMembers) error {
	request, err := proto.Marshal(&bcrv1.SubmitClaimRequest{Claim: statement.ToEncodedProto(), ProvenMembers: proven})
	if err != nil {
		return err
	}
	status := s.config.Replica.GetStatus()
	voters := status.Membership.GetVoters()
	results := make(chan error, len(voters))
	for _, voter := range voters {
		if voter == status.ID {
			results <- nil
			continue
		}
		go func() {
			_, err := s.config.Transport.Call(context.WithoutCancel(ctx), voter, transport.LaneBody, methodVerify, request)
			results <- err
		}()
	}
	verifiedCount := 0
	for range voters {
		if result := <-results; result != nil {
			err = result
		} else if verifiedCount++; verifiedCount > len(voters)/2 {
			return nil
		}
	}
	return apierror.New(apierror.Overloaded, "no majority verified the members: %v", err)
}

func (s *Server) handleVerify(ctx context.Context, _ uint64, payload []byte) ([]byte, error) {
	remainder, proven, err := splitClaimMessage(nil, payload)
	if err != nil {
		return nil, err
	}
	var request bcrv1.SubmitClaimRequest
	if err := proto.Unmarshal(remainder, &request); err != nil {
		return nil, err
	}
	statement, err := claim.FromProto(request.GetClaim())
	if err != nil {
		return nil, err
	}
	headers, err := s.config.Headers.WaitForHeight(ctx, statement.ThroughHeight)
	if err != nil {
		return nil, err
	}
	return nil, s.config.Classes.claims.workers.Run("peer:0", func() error {
		_, err := statement.VerifyMembers(proven, headers.GetEventsRoot)
		return err
	})
}
