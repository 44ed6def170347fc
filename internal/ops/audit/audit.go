// Package audit checks a running registry through its API: it recomputes every balance and settlement from the
// decision feed, checks each series against the feed and each body against its root, and compares the replicas' memberships
// and state hashes.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxListedViolations = 100
	claimCheckerCount   = 8
	balanceReaderCount  = 32
)

// Config configures Run.
type Config struct {
	Client client.Config
	// OperatorToken may be empty, and the state hashes are then not compared.
	OperatorToken string
	// ReportProgress is optional.
	ReportProgress progress.Func
}

// auditor is one audit. The goroutine of Run owns it, except for the violations in report.
type auditor struct {
	config   Config
	registry *client.Client
	source   ledger.Source
	replay   *replay
	// next is the feed position after the decisions replayed so far.
	next          *bcrv1.Cursor
	claimCheckers *errgroup.Group
	// initialClaimCount is the registry's claim count at the start.
	initialClaimCount uint64
	hasSeenSignature  bool
	// hasUnreadableBody ends the retries of later bodies, each of which would take the client's timeout while an archive is down.
	hasUnreadableBody atomic.Bool

	violationsMutex sync.Mutex
	report          *cliv1.AuditReport
}

// observation is a read whose result must agree with the feed through its commit index.
type observation struct {
	commitIndex uint64
	check       func() error
}

// Run audits the registry, which may be under load. Findings are violations in the report; an error means that
// the audit could not be completed.
func Run(ctx context.Context, config Config) (*cliv1.AuditReport, error) {
	registry, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	summary, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err := cmp.Or(err, genesis.CheckRegistryID(config.Client.RegistryID, summary.GetRegistryId())); err != nil {
		return nil, err
	}
	a := &auditor{
		config:   config,
		registry: registry,
		replay:   newReplay(),
		next:     &bcrv1.Cursor{RegistryEpoch: summary.GetRegistryEpoch()},
		report:   &cliv1.AuditReport{CommitIndex: summary.GetCommitIndex()},

		initialClaimCount: summary.GetClaimCount(),
	}
	if a.source, _, err = ledger.SourceFromProto(summary.GetSource()); err != nil {
		return nil, err
	}
	claimCheckers, checkCtx := errgroup.WithContext(ctx)
	claimCheckers.SetLimit(claimCheckerCount)
	a.claimCheckers = claimCheckers
	checkErr := a.runChecks(checkCtx)
	if err := cmp.Or(claimCheckers.Wait(), checkErr, ctx.Err()); err != nil {
		return nil, err
	}
	a.report.ClaimCount, a.report.TotalSupply = uint64(len(a.replay.claims)), a.replay.genesisSupply
	return a.report, nil
}

// runChecks replays the feed to learn the accounts, reads their balances, and replays on to each read's index.
func (a *auditor) runChecks(ctx context.Context) error {
	if err := a.compareMemberships(ctx); err != nil {
		return err
	}
	if a.config.OperatorToken != "" {
		if err := a.compareStateHashes(ctx); err != nil {
			return err
		}
	}
	if err := a.replayFeed(ctx, a.report.GetCommitIndex(), nil); err != nil {
		return err
	}
	observations, err := a.observeState(ctx)
	if err != nil {
		return fmt.Errorf("read balances and series: %w", err)
	}
	return a.replayFeed(ctx, observations[len(observations)-1].commitIndex, observations)
}

// observeState reads the supply, the series and the balance of every account so far, and sorts them by commit index.
func (a *auditor) observeState(ctx context.Context) ([]observation, error) {
	series, err := a.registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	if err != nil {
		return nil, err
	}
	supply, err := a.registry.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
	if err != nil {
		return nil, err
	}
	a.report.AccountCount = uint64(len(a.replay.balances))
	observations := make([]observation, len(a.replay.balances))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(balanceReaderCount)
	for i, account := range slices.Sorted(maps.Keys(a.replay.balances)) {
		a.config.ReportProgress.Report("balances", uint64(i), a.report.GetAccountCount())
		readers.Go(func() error {
			reported, err := a.registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: account})
			observations[i] = observation{reported.GetCommitIndex(), func() error { return a.replay.checkBalance(account, reported) }}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	observations = append(observations, observation{supply.GetCommitIndex(), func() error { return a.replay.checkSupply(supply) }})
	for _, reported := range series.GetSeries() {
		observations = append(observations, observation{series.GetCommitIndex(), func() error { return a.replay.checkSeries(reported) }})
	}
	slices.SortFunc(observations, func(left, right observation) int { return cmp.Compare(left.commitIndex, right.commitIndex) })
	return observations, nil
}

// replayFeed replays the decisions through throughIndex, and checks each observation when the replay reaches it.
func (a *auditor) replayFeed(ctx context.Context, throughIndex uint64, observations []observation) error {
	checkObservationsBefore := func(commitIndex uint64) {
		for ; len(observations) > 0 && observations[0].commitIndex < commitIndex; observations = observations[1:] {
			a.addViolation(observations[0].commitIndex, observations[0].check())
		}
	}
	request := &bcrv1.StreamDecisionsRequest{From: a.next, ThroughCommitIndex: throughIndex}
	err := a.registry.FollowDecisions(ctx, request, func(page *bcrv1.StreamDecisionsResponse) error {
		for _, decision := range page.GetDecisions() {
			checkObservationsBefore(decision.GetCursor().GetCommitIndex())
			a.checkDecision(ctx, decision)
			a.config.ReportProgress.Report("claims", uint64(len(a.replay.claims)), a.initialClaimCount)
		}
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("read decision feed: %w", err)
	}
	a.next.CommitIndex = throughIndex + 1
	checkObservationsBefore(throughIndex + 1)
	return nil
}

func (a *auditor) checkDecision(ctx context.Context, decision *bcrv1.Decision) {
	commitIndex := decision.GetCursor().GetCommitIndex()
	a.report.DecisionCount++
	if err := a.replay.applyDecision(decision); err != nil {
		a.addViolation(commitIndex, fmt.Errorf("decision %d: %w", decision.GetCursor().GetOrdinal(), err))
	}
	if decision.GetSettlement() != nil {
		a.report.SettlementCount++
	}
	if decision.GetSeal() != nil || decision.GetTransfer() != nil {
		a.startSignatureCheck(decision)
	}
	switch {
	case decision.GetSeal().GetClaim().GetMemberCount() > 0:
		a.report.BodyCount++
		a.startClaimCheck(ctx, decision, decision.GetSeal().GetClaimId(), a.checkBody)
	case decision.GetSettlement().GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED:
		a.startClaimCheck(ctx, decision, decision.GetSettlement().GetClaimId(), a.checkRefutation)
	}
}

// addViolation records violation unless it is nil.
func (a *auditor) addViolation(commitIndex uint64, violation error) {
	if violation == nil {
		return
	}
	a.violationsMutex.Lock()
	defer a.violationsMutex.Unlock()
	if a.report.ViolationCount++; len(a.report.Violations) < maxListedViolations {
		a.report.Violations = append(a.report.Violations, fmt.Sprintf("commit index %d: %v", commitIndex, violation))
	}
}
