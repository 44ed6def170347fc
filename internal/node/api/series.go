package api

import (
	"context"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// seriesPollTimeout bounds the wait of a ListSeries request with after_checkpoint_height.
const seriesPollTimeout = time.Second

// ListSeries implements RegistryService.
func (s *readService) ListSeries(ctx context.Context, request *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	if request.AfterCheckpointHeight != nil {
		s.waitForUnclaimedRange(ctx, request.GetAfterCheckpointHeight())
	}
	return readOnWorker(ctx, s.backend, request.GetConsistency(), (*registry.View).ListSeries)
}

// waitForUnclaimedRange returns once the local state has a checkpoint above afterHeight, a series has lost a claim,
// the state cannot be read, or seriesPollTimeout has elapsed.
func (s *readService) waitForUnclaimedRange(ctx context.Context, afterHeight uint64) {
	ctx, cancel := context.WithTimeout(ctx, seriesPollTimeout)
	defer cancel()
	// The methods that are used here stay valid after the view's release.
	getView := func() (*registry.View, error) {
		return readLocal(s.backend, func(view *registry.View) (*registry.View, error) { return view, nil })
	}
	first, err := getView()
	for view := first; err == nil && ctx.Err() == nil; view, err = getView() {
		if checkpoint, _ := view.LatestCheckpoint(); checkpoint.Height > afterHeight || view.CountSeriesRetractions() != first.CountSeriesRetractions() {
			return
		}
		select {
		case <-view.Superseded():
		case <-ctx.Done():
		}
	}
}

// checkSeriesMembers refuses a verified all-wallet claim before its body is written.
func (s *writeService) checkSeriesMembers(ctx context.Context, seal *registry.Seal) error {
	_, err := checkWrite(ctx, s.backend, func(view *registry.View) (any, error) {
		// Another attempt may have sealed this claim meanwhile. Apply then returns its result.
		if _, isSealed, err := view.GetStoredResult(seal.ID); isSealed || err != nil {
			return nil, err
		}
		return nil, view.CheckSeriesMembers(seal)
	})
	return err
}

// AddSeries implements AdminService.
func (s *adminService) AddSeries(ctx context.Context, request *bcrv1.AddSeriesRequest) (*bcrv1.AddSeriesResponse, error) {
	definition, err := claim.SeriesDefinitionFromProto(request.GetDefinition())
	if err != nil {
		return nil, err
	}
	if _, err := chainpolicy.ResolveChainFilter(s.config.Genesis.Source.ChainID, 0, "", request.GetDefinition().GetFilter()); err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeAddSeries(definition))
	return &bcrv1.AddSeriesResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// RetireSeries implements AdminService.
func (s *adminService) RetireSeries(ctx context.Context, request *bcrv1.RetireSeriesRequest) (*bcrv1.RetireSeriesResponse, error) {
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeRetireSeries(request.GetName()))
	return &bcrv1.RetireSeriesResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// SetPolicyDate implements AdminService.
func (s *adminService) SetPolicyDate(ctx context.Context, request *bcrv1.SetPolicyDateRequest) (*bcrv1.SetPolicyDateResponse, error) {
	date := request.GetPolicyDate()
	if !slices.ContainsFunc(policy.ListReleases(), func(release policy.Release) bool { return release.Date == date }) {
		return nil, apierror.New(apierror.InvalidArgument, "policy_date %.20q is not that of a release; this replica's newest is %s", date, policy.NewestDate)
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodePolicyDate(date))
	return &bcrv1.SetPolicyDateResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// GetPolicyCatalog returns the built-in policies under the policy date of the local state.
func (s *readService) GetPolicyCatalog() (policy.Catalog, error) {
	view, err := s.config.State.View()
	if err != nil {
		return policy.Catalog{}, err
	}
	defer view.Release()
	return view.GetPolicyCatalog()
}

// SetDesignatedAccounts implements AdminService.
func (s *adminService) SetDesignatedAccounts(ctx context.Context, request *bcrv1.SetDesignatedAccountsRequest) (*bcrv1.SetDesignatedAccountsResponse, error) {
	accounts, err := claim.DesignatedAccountsFromProto(request.GetAccounts())
	if err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeDesignatedAccounts(accounts))
	return &bcrv1.SetDesignatedAccountsResponse{CommitIndex: uint64(result.CommitIndex)}, err
}
