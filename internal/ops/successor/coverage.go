package successor

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const coveragePollInterval = 500 * time.Millisecond

// CompleteCoverage waits, through outages, until the added series of u have final coverage, and then retires the history
// series. It calls reportWait with each new cause of the wait.
func (u Upgrade) CompleteCoverage(ctx context.Context, registry *client.Client, admin bcrv1connect.AdminServiceClient, reportWait func(cause string)) error {
	var (
		reported                  string
		recentHeight, startHeight uint64
		recentHeightExpiry        time.Time
	)
	for {
		listed, err := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
		if err != nil && !apierror.IsRetryable(err) {
			return err
		}
		// The newest checkpoint always precedes its sweep, so the target is one that a default verdict still accepts.
		if err == nil && time.Now().After(recentHeightExpiry) {
			recentHeight, recentHeightExpiry = listed.GetCheckpoint().GetHeight(), time.Now().Add(policy.DefaultMaxLag/2)
		}
		missing := "the registry is unavailable"
		if err == nil {
			startHeight = cmp.Or(startHeight, recentHeight)
			missing = cmp.Or(u.Series.DescribeMissingCoverage(listed, recentHeight), u.Series.DescribeUnfinishedHistory(listed, u.historyHeight, startHeight))
		}
		if missing == "" {
			return retireHistorySeries(ctx, admin, listed)
		}
		if missing != reported {
			reportWait(missing)
			reported = missing
		}
		if err := wait.Sleep(ctx, coveragePollInterval); err != nil {
			return err
		}
	}
}

func retireHistorySeries(ctx context.Context, admin bcrv1connect.AdminServiceClient, listed *bcrv1.ListSeriesResponse) error {
	for _, series := range listed.GetSeries() {
		if name := series.GetDefinition().GetName(); IsHistory(name) && !series.GetRetired() {
			if _, err := admin.RetireSeries(ctx, &bcrv1.RetireSeriesRequest{Name: name}); err != nil {
				return err
			}
		}
	}
	return nil
}

// WaitForSuccessors returns an error unless verdicts can do without the series with name within the default max_lag.
func WaitForSuccessors(ctx context.Context, registry *client.Client, name string) error {
	var sweptHeight uint64
	for deadline := time.Now().Add(policy.DefaultMaxLag); time.Now().Before(deadline); {
		listed, err := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
		if err != nil {
			return err
		}
		sweptHeight = cmp.Or(sweptHeight, listed.GetCheckpoint().GetHeight())
		if isSwept, err := CheckRetirement(listed, name, sweptHeight); err != nil || isSwept {
			return err
		}
		if err := wait.Sleep(ctx, coveragePollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("series %s or its successor has a gap or is behind, so CLEAN would end: see bcr series list and try again, or use --force", name)
}
