// Package audit checks a running registry through its API: it recomputes every balance and settlement from the
// decision feed, checks each series against the feed and each body against its root, and compares the replicas' memberships
// and state hashes.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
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
	balancesPerGroup    = 1 << 14
)

// Config configures Run.
type Config struct {
	Client client.Config
	// DataDirectory keeps a checkpoint for each registry and epoch, from which the next audit continues. If it is empty, the audit
	// starts at genesis in a temporary directory.
	DataDirectory string
	// OperatorToken may be empty, and the state hashes are then not compared.
	OperatorToken string
	// ReportProgress is optional.
	ReportProgress progress.Func
}

// auditor is one audit. The goroutine of Run owns it, except for the fields after violationsMutex and replay.FeedViolations.
type auditor struct {
	config   Config
	registry *client.Client
	source   ledger.Source
	replay   *replay
	report   *cliv1.AuditReport
	// next is the feed position after the decisions replayed so far.
	next           *bcrv1.Cursor
	checkpointTime time.Time
	initialState   *bcrv1.GetRegistryResponse
	// runningChecks and checkSlots count the checks in the background. One that cannot finish calls abort before it ends.
	runningChecks sync.WaitGroup
	checkSlots    chan struct{}
	abort         context.CancelCauseFunc
	// hasUnreadableBody ends the retries of later bodies, each of which would take the client's timeout while an archive is down.
	hasUnreadableBody atomic.Bool

	violationsMutex sync.Mutex
	// violations are those that the next audit finds again if they remain.
	violations violationList
	// failedDecisions are those whose claimCheck has failed since the last checkpoint.
	failedDecisions []*bcrv1.Decision
}

// violationList describes the first maxListedViolations.
type violationList struct {
	Count uint64
	Texts []string
}

// observation is a read whose result must agree with the feed through its commit index.
type observation struct {
	commitIndex uint64
	check       func() error
}

// Run audits the registry, which may be under load. Findings are violations in the report, whose counts include the earlier audits
// in config.DataDirectory. An error means that the audit could not be completed.
func Run(ctx context.Context, config Config) (_ *cliv1.AuditReport, err error) {
	registry, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	defer registry.Close()
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err := cmp.Or(err, genesis.CheckRegistryID(config.Client.RegistryID, state.GetRegistryId())); err != nil {
		return nil, err
	}
	a := &auditor{
		config: config, registry: registry, replay: new(replay), report: &cliv1.AuditReport{CommitIndex: state.GetCommitIndex()},
		next: &bcrv1.Cursor{RegistryEpoch: state.GetRegistryEpoch()}, initialState: state,
		checkSlots: make(chan struct{}, claimCheckerCount), checkpointTime: time.Now(),
	}
	if a.source, _, err = ledger.SourceFromProto(state.GetSource()); err != nil {
		return nil, err
	}
	if config.DataDirectory == "" {
		if config.DataDirectory, err = os.MkdirTemp("", "bcr-audit-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(config.DataDirectory)
	}
	name := fmt.Sprintf("%x-%d", common.HexToHash(state.GetRegistryId()), state.GetRegistryEpoch())
	if a.replay.store, err = openStore(filepath.Join(config.DataDirectory, name), &a.replay.summary); err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, a.replay.close()) }()
	ctx, a.abort = context.WithCancelCause(ctx)
	if err = a.runChecks(ctx); errors.Is(err, errChangedFeed) {
		a.addViolation(a.replay.Last.CommitIndex, err)
		err = nil
	}
	err = cmp.Or(context.Cause(ctx), err)
	a.abort(nil)
	if a.runningChecks.Wait(); err != nil {
		return nil, err
	}
	return a.completeReport(), nil
}

func (a *auditor) completeReport() *cliv1.AuditReport {
	report, totals := a.report, &a.replay.summary
	report.DecisionCount, report.ClaimCount, report.SettlementCount = totals.DecisionCount, totals.ClaimCount, totals.SettlementCount
	report.AccountCount, report.BodyCount, report.UnsignedCount, report.TotalSupply = totals.AccountCount, totals.BodyCount, totals.UnsignedCount, totals.GenesisSupply
	texts := slices.Concat(totals.FeedViolations.Texts, a.violations.Texts)
	report.ViolationCount, report.Violations = totals.FeedViolations.Count+a.violations.Count, texts[:min(len(texts), maxListedViolations)]
	return report
}

// runChecks replays the feed to learn the accounts. It then reads their balances in groups, and replays on to each read's index.
func (a *auditor) runChecks(ctx context.Context) error {
	if err := a.compareMemberships(ctx); err != nil {
		return err
	}
	if a.config.OperatorToken != "" {
		if err := a.compareStateHashes(ctx); err != nil {
			return err
		}
	}
	if err := a.resumeFromCheckpoint(ctx); err != nil {
		return err
	}
	if err := a.replayFeed(ctx, a.report.GetCommitIndex(), nil); err != nil {
		return err
	}
	if err := a.saveCheckpoint(ctx); err != nil {
		return err
	}
	var accounts []string
	readCount, accountCount := uint64(0), a.replay.AccountCount
	for account := range a.replay.scanPrefix(a.replay.database, balancePrefix) {
		a.config.ReportProgress.Report("balances", readCount, accountCount)
		if readCount, accounts = readCount+1, append(accounts, account); len(accounts) == balancesPerGroup || readCount == accountCount {
			if err := a.checkBalances(ctx, accounts); err != nil {
				return err
			}
			accounts = nil
		}
	}
	if err := a.checkSupplyAndSeries(ctx); err != nil {
		return err
	}
	return a.saveCheckpoint(ctx)
}

func (a *auditor) checkBalances(ctx context.Context, accounts []string) error {
	observations := make([]observation, len(accounts))
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(balanceReaderCount)
	for i, account := range accounts {
		readers.Go(func() error {
			reported, err := a.registry.GetBalance(readCtx, &bcrv1.GetBalanceRequest{Account: account})
			observations[i] = observation{reported.GetCommitIndex(), func() error { return a.replay.checkBalance(account, reported) }}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return fmt.Errorf("read balances: %w", err)
	}
	return a.checkObservations(ctx, observations)
}

func (a *auditor) checkSupplyAndSeries(ctx context.Context) error {
	series, seriesErr := a.registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	supply, supplyErr := a.registry.GetSupply(ctx, &bcrv1.GetSupplyRequest{})
	if err := cmp.Or(seriesErr, supplyErr); err != nil {
		return fmt.Errorf("read the supply and the series: %w", err)
	}
	observations := []observation{{supply.GetCommitIndex(), func() error { return a.replay.checkSupply(supply) }}}
	for _, reported := range series.GetSeries() {
		observations = append(observations, observation{series.GetCommitIndex(), func() error { return a.replay.checkSeries(reported) }})
	}
	return a.checkObservations(ctx, observations)
}

func (a *auditor) checkObservations(ctx context.Context, observations []observation) error {
	slices.SortFunc(observations, func(left, right observation) int { return cmp.Compare(left.commitIndex, right.commitIndex) })
	return a.replayFeed(ctx, observations[len(observations)-1].commitIndex, observations)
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
			a.config.ReportProgress.Report("claims", a.replay.ClaimCount, a.initialState.GetClaimCount())
		}
		return cmp.Or(ctx.Err(), a.saveCheckpointIfDue(ctx))
	})
	if err != nil {
		return fmt.Errorf("read decision feed: %w", err)
	}
	if throughIndex >= a.next.GetCommitIndex() {
		a.next.CommitIndex, a.next.Ordinal = throughIndex+1, 0
	}
	checkObservationsBefore(throughIndex + 1)
	return a.replay.err
}

func (a *auditor) checkDecision(ctx context.Context, decision *bcrv1.Decision) {
	if err := a.replay.applyDecision(decision); err != nil {
		a.addFeedViolation(decision, fmt.Errorf("breaks a rule: %w", err))
	}
	if decision.GetSettlement() != nil {
		a.replay.SettlementCount++
	}
	if decision.GetSeal() != nil || decision.GetTransfer() != nil {
		a.startSignatureCheck(decision)
	}
	if decision.GetSeal().GetClaim().GetMemberCount() > 0 {
		a.replay.BodyCount++
		a.startClaimCheck(ctx, decision)
	} else if decision.GetSettlement().GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED {
		a.startClaimCheck(ctx, decision)
	}
}

// startCheck runs check in the background. Its error aborts the audit.
func (a *auditor) startCheck(check func() error) {
	a.checkSlots <- struct{}{}
	a.runningChecks.Go(func() {
		if err := check(); err != nil {
			a.abort(err)
		}
		<-a.checkSlots
	})
}

// addViolation records violation unless it is nil.
func (a *auditor) addViolation(commitIndex uint64, violation error) {
	if violation != nil {
		a.appendViolation(&a.violations, fmt.Sprintf("commit index %d: %v", commitIndex, violation))
	}
}

func (a *auditor) addFeedViolation(decision *bcrv1.Decision, violation error) {
	cursor := decision.GetCursor()
	a.appendViolation(&a.replay.FeedViolations, fmt.Sprintf("commit index %d: decision %d %v", cursor.GetCommitIndex(), cursor.GetOrdinal(), violation))
}

func (a *auditor) appendViolation(list *violationList, text string) {
	a.violationsMutex.Lock()
	defer a.violationsMutex.Unlock()
	if list.Count++; len(list.Texts) < maxListedViolations {
		list.Texts = append(list.Texts, text)
	}
}
