package api

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// PlanClaims implements RegistryService.
func (s *readService) PlanClaims(ctx context.Context, request *bcrv1.PlanClaimsRequest) (*bcrv1.PlanClaimsResponse, error) {
	return serveRead[*bcrv1.PlanClaimsResponse](ctx, s, request, s.preparePlan, readVerdicts)
}

func (s *readService) preparePlan(request *bcrv1.PlanClaimsRequest) (preparedRead, error) {
	wallet, walletErr := hexfield.ParseAddress("wallet", request.GetWallet())
	account, accountErr := parseOptionalAddress("account", request.GetAccount())
	if _, isKnown := bcrv1.Renewal_name[int32(request.GetRenewal())]; !isKnown {
		return nil, apierror.New(apierror.InvalidArgument, "renewal %d is unknown", request.GetRenewal())
	}
	if request.GetPolicy() != nil {
		// A plan is no verdict, and a claim may have any filter.
		request.Policy.AllowNonstandard, request.Policy.ChainId = true, cmp.Or(request.GetPolicy().GetChainId(), s.config.Genesis.Source.ChainID)
	}
	return func(ctx context.Context, view *registry.View, now time.Time) (proto.Message, error) {
		response, err := runEvaluation(ctx, func(ctx context.Context) (*bcrv1.PlanClaimsResponse, error) {
			policy, err := resolvePolicy(ctx, view, request.GetPolicy())
			if err != nil {
				return nil, err
			}
			plan, err := s.verdicts.PlanClaims(ctx, view, &verdict.PlanRequest{
				PlanClaimsRequest: request, Subject: wallet, Claimant: account, Required: policy,
				ReserveMemory: func(byteCount int) error { return admission.ReserveMemory(ctx, byteCount) },
			}, now)
			if err == nil && request.GetListsRequiredMembers() && len(plan.GetRanges()) > 0 {
				first := plan.GetRanges()[0]
				first.RequiredMembers, err = s.describeRequiredMembers(ctx, view, &claim.Scope{
					Subject: &wallet, Filter: policy.Filter, FromHeight: first.GetFromHeight(), ThroughHeight: first.GetThroughHeight(),
				})
			}
			return plan, err
		})
		if err == nil {
			response.CommitIndex, response.Context = uint64(view.CommitIndex()), s.describeSigningContext(view)
		}
		return response, err
	}, cmp.Or(walletErr, accountErr)
}

func (s *readService) describeSigningContext(view *registry.View) *bcrv1.SigningContext {
	checkpoint, _ := view.LatestCheckpoint() // A plan requires one.
	return &bcrv1.SigningContext{
		RegistryId: s.config.Genesis.RegistryID.Hex(), RegistryEpoch: view.Epoch(), ClockMs: uint64(view.ClockMs()), SourceId: view.Source().ID.Hex(),
		CheckpointEpoch: checkpoint.AttestorEpoch, AttestorEpoch: view.Attestors().Epoch, ClaimCount: uint64(view.LastSequence()), Limits: view.Limits().ToProto(),
	}
}
