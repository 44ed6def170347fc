package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxConcurrentScenarios = 1000
	largeClaimInterval     = 5 * time.Second
	// scenariosPerBurst is coprime to the length of scenarioCycle, so bursts replace each scenario equally often.
	scenariosPerBurst   = 49
	readBackConcurrency = 32
	monitorCount        = 3
)

// load is the state that the scenarios of a run share.
type load struct {
	*cluster
	chain       *chain
	funded      account
	builtinName string
	// initial is the registry's state before the first scenario.
	initial *bcrv1.GetRegistryResponse
	// clockMs is a recent reading of the challenge clock.
	clockMs atomic.Uint64
	// series is the series of the built-in filter before the first scenario.
	series *bcrv1.Series
	// book has the wallets that subscribers monitor.
	book []string
	// settledIndex is 0 until every claim of the run has settled, and then a commit index after that.
	settledIndex atomic.Uint64

	sealed     sharedList[*bcrv1.Claim]
	liquidated sharedList[string]
}

// runLoad runs the scenarios and the final reads, and returns the history. A cluster that does not recover
// within cfg.drainTimeout is no error here: the history then violates a rule.
func runLoad(ctx context.Context, cfg config) ([]*operation, error) {
	l, err := prepareLoad(ctx, cfg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.duration+cfg.drainTimeout)
	defer cancel()
	observerContext, stopObservers := context.WithCancel(ctx)
	var observers sync.WaitGroup
	for replica := range l.replicas {
		observers.Go(func() { l.probeReplica(observerContext, replica) })
		observers.Go(func() { l.pollClock(observerContext, replica) })
		poller := &scenario{load: l, random: rand.New(rand.NewPCG(cfg.seed, uint64(replica)))}
		observers.Go(func() { poller.pollVerdicts(observerContext, replica) })
		planner := &scenario{load: l, random: rand.New(rand.NewPCG(cfg.seed, ^uint64(replica)))}
		observers.Go(func() { planner.pollPlans(observerContext, replica) })
		// Every second subscriber moves between replicas.
		observers.Go(func() { l.followFeed(observerContext, replica, replica%2, 0) })
		observers.Go(func() { l.followSweep(observerContext, replica, replica%2, 0) })
	}
	for gateway := range l.gateways {
		observers.Go(func() { l.probeGateway(observerContext, gateway) })
		// The second subscriber joins a relay that is already running.
		for _, startDelay := range []time.Duration{0, streamDuration / 2} {
			observers.Go(func() {
				sleepFor(observerContext, startDelay)
				l.followSweep(observerContext, firstGatewayIndex-gateway, 0, 0)
			})
		}
	}
	for index := range l.sources {
		observers.Go(func() { l.probeConfirmations(observerContext, index) })
		borrower := &scenario{load: l, random: rand.New(rand.NewPCG(^cfg.seed, ^uint64(index)))}
		observers.Go(func() { borrower.pollPreparations(observerContext, index) })
	}
	observers.Go(func() { l.sampleSweeps(observerContext, rand.New(rand.NewPCG(cfg.seed, 0))) })
	observers.Go(func() { l.followLiquidations(observerContext) })
	var monitors sync.WaitGroup
	for i := range monitorCount {
		monitors.Go(func() { l.monitorBook(ctx, i%len(l.replicas), i) })
	}
	slog.Info("load started", "duration", cfg.duration, "source_events", len(l.chain.events))
	l.runScenarios(ctx, cfg)
	slog.Info("load ended; reading every claim from every replica", "claims", len(l.sealed.getElements()))
	l.readBackClaims(ctx)
	l.waitForCurrentVerdicts(ctx)
	l.settledIndex.Store(l.getRegistry(ctx).GetCommitIndex())
	monitors.Wait()
	stopObservers()
	observers.Wait()

	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cfg.drainTimeout)
	defer cancel()
	l.readForeignBodies(ctx)
	l.readBackFeeds(context.WithoutCancel(ctx), cfg.drainTimeout, l.followSweep)
	head := l.readBackFeeds(context.WithoutCancel(ctx), cfg.drainTimeout, l.followFeed)
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cfg.drainTimeout)
	defer cancel()
	err = l.fetchBlocks(ctx, l.chain.getEndHeight(), head)
	return l.operations, err
}

// prepareLoad waits for a committed checkpoint and fetches the latest blocks under it.
func prepareLoad(ctx context.Context, cfg config) (*load, error) {
	key, err := crypto.LoadECDSA(cfg.keyPath)
	if err != nil {
		return nil, fmt.Errorf("read -key: %w", err)
	}
	l := &load{funded: newAccount(key), builtinName: cfg.builtinName}
	if l.cluster, err = connectCluster(cfg); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cfg.drainTimeout)
	defer cancel()
	if !retryUntil(ctx, func() bool {
		l.initial = l.getRegistry(ctx)
		return l.initial.GetCheckpoint() != nil
	}) {
		return nil, errors.New("no replica reported a checkpoint within -drain-timeout")
	}
	l.clockMs.Store(l.initial.GetClockMs())
	if err := l.fetchChain(ctx, cfg.blockCount); err != nil {
		return nil, err
	}
	l.series = l.findSeries(sendWithRetry(ctx, endpoint{cluster: l.cluster}, registry.ListSeries, &bcrv1.ListSeriesRequest{}))
	if l.series == nil {
		return nil, fmt.Errorf("the registry has no active series with the filter of %s", l.builtinName)
	}
	l.book = l.chain.selectBook(int(cfg.walletCount))
	if cfg.bookPath == "" {
		return l, nil
	}
	content, err := os.ReadFile(cfg.bookPath)
	if err != nil {
		return nil, fmt.Errorf("read -book: %w", err)
	}
	l.book = slices.Compact(slices.Sorted(slices.Values(append(l.book, strings.Fields(strings.ToLower(string(content)))...))))
	return l, nil
}

// recordSourceCall sends request to each source in turn until one answers or ctx ends, and records the answer.
func recordSourceCall[Request, Response proto.Message](
	ctx context.Context, c *cluster, call sourceMethod[Request, Response], request Request,
) (response Response, err error) {
	op := endpoint{cluster: c, replica: sourceIndex}.beginOperation(request)
	if retryUntil(ctx, func() bool {
		response, err = callSource(ctx, c, call, request)
		return err == nil
	}) {
		c.endOperation(op, response, nil)
	}
	return response, err
}

// fetchBlocks records the source's blocks from height through head.
func (l *load) fetchBlocks(ctx context.Context, height, head uint64) error {
	for height <= head {
		response, err := recordSourceCall(ctx, l.cluster, source.GetBlocks, &bcrv1.GetBlocksRequest{FromHeight: height, ThroughHeight: head})
		if err != nil {
			return fmt.Errorf("get block %d from -source: %w", height, err)
		}
		height += uint64(len(response.GetBlocks()))
	}
	return nil
}

// fetchChain records the source's latest blockCount attested blocks and its filter for builtinName, and sets l.chain.
func (l *load) fetchChain(ctx context.Context, blockCount uint64) error {
	head := l.initial.GetCheckpoint().GetHeight()
	if err := l.fetchBlocks(ctx, max(head-min(head, blockCount-1), l.initial.GetSource().GetFirstHeight()), head); err != nil {
		return err
	}
	request := &bcrv1.PrepareClaimRequest{Builtin: l.builtinName, Claim: &bcrv1.Claim{
		Authorization: l.buildAuthorization(l.funded),
		Scope:         &bcrv1.Scope{Subject: l.funded.address, FromHeight: head, ThroughHeight: head},
	}}
	_, err := recordSourceCall(ctx, l.cluster, source.PrepareClaim, request)
	if err != nil {
		return fmt.Errorf("get the filter %s from -source: %w", l.builtinName, err)
	}
	l.chain, err = decodeChain(l.operations)
	return err
}

func (l *load) getRegistry(ctx context.Context) *bcrv1.GetRegistryResponse {
	return sendWithRetry(ctx, endpoint{cluster: l.cluster}, registry.GetRegistry, &bcrv1.GetRegistryRequest{})
}

// pollClock records linearizable readings of the challenge clock until ctx ends.
func (l *load) pollClock(ctx context.Context, replica int) {
	to := endpoint{cluster: l.cluster, replica: replica}
	for sleepFor(ctx, retryInterval) {
		if response, op := sendOnce(ctx, to, registry.GetRegistry, &bcrv1.GetRegistryRequest{}); op.isSuccess() {
			l.clockMs.Store(response.GetClockMs())
		}
	}
}

// runScenarios starts scenarios at cfg.rate, whether or not earlier ones have ended, and waits for all.
func (l *load) runScenarios(ctx context.Context, cfg config) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentScenarios)
	interval := max(time.Second/time.Duration(cfg.rate), time.Microsecond)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for index, start := 0, time.Now(); time.Since(start) < cfg.duration; index++ {
		<-ticker.C
		run := scenarioCycle[index%len(scenarioCycle)]
		if index%int(largeClaimInterval/interval) == 0 {
			run = (*scenario).runLargeClaim
		} else if index%scenariosPerBurst == 1 {
			run = (*scenario).runVerdictBurst
		}
		current := &scenario{load: l, random: rand.New(rand.NewPCG(cfg.seed, uint64(index)))}
		group.TryGo(func() error {
			run(current, ctx)
			return nil
		})
		if index%scenariosPerLiveScenario == 0 {
			live := &scenario{load: l, random: rand.New(rand.NewPCG(^cfg.seed, uint64(index)))}
			group.TryGo(func() error {
				liveScenarioCycle[index/scenariosPerLiveScenario%len(liveScenarioCycle)](live, ctx)
				return nil
			})
		}
	}
	_ = group.Wait() // Scenarios return no error.
}

// listAcknowledgedClaims also has the claims that l.sealed lacks, because only a duplicate of their request succeeded.
func (c *cluster) listAcknowledgedClaims() []*bcrv1.Claim {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	claims := map[*bcrv1.Claim]bool{}
	for _, op := range c.operations {
		if request, ok := op.Request.Message.(*bcrv1.SubmitClaimRequest); ok && op.isSuccess() {
			claims[request.GetClaim()] = true
		}
	}
	return slices.Collect(maps.Keys(claims))
}

// readBackClaims waits until each acknowledged claim is settled on each replica, and reads its members and body there.
func (l *load) readBackClaims(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for i, claim := range l.listAcknowledgedClaims() {
		claimID := computeClaimID(claim)
		for replica := range l.replicas {
			to := endpoint{cluster: l.cluster, replica: replica, protocol: (i + replica) % len(protocolNames)}
			lastPage := &bcrv1.ListMembersRequest{ClaimId: claimID, Offset: max(claim.GetMemberCount(), pageSize) - pageSize}
			group.Go(func() error {
				retryUntil(ctx, func() bool {
					response, op := sendOnce(ctx, to, registry.GetClaim, &bcrv1.GetClaimRequest{ClaimId: claimID})
					return op.isDefinitive() && response.GetClaim().GetStatus() != statusOpen
				})
				sendUntilDefinitive(ctx, to, registry.ListMembers, lastPage)
				sendUntilDefinitive(ctx, to, registry.GetBody, &bcrv1.GetBodyRequest{ClaimId: claimID})
				return nil
			})
		}
	}
	_ = group.Wait() // The reads return no error.
}

// readForeignBodies reads from each replica the members of the claims that keepers and other clients submitted.
func (l *load) readForeignBodies(ctx context.Context) {
	isOwn := map[string]bool{}
	for _, claim := range l.sealed.getElements() {
		isOwn[computeClaimID(claim)] = true
	}
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for sequence := uint64(1); sequence != 0; {
		page := sendWithRetry(ctx, endpoint{cluster: l.cluster}, registry.ListClaims,
			&bcrv1.ListClaimsRequest{FromSequence: sequence, PageSize: maxBatchSize})
		for _, sealed := range page.GetClaims() {
			if sealed.GetClaim().GetMemberCount() == 0 || isOwn[sealed.GetClaimId()] {
				continue
			}
			for replica := range l.replicas {
				group.Go(func() error {
					to := endpoint{cluster: l.cluster, replica: replica}
					sendUntilDefinitive(ctx, to, registry.GetBody, &bcrv1.GetBodyRequest{ClaimId: sealed.GetClaimId()})
					return nil
				})
			}
		}
		sequence = page.GetNextSequence()
	}
	_ = group.Wait() // The reads return no error.
}

// readBackFeeds reads each replica's whole feed, through a commit index that no recorded response exceeds. It returns
// the attested height at that index.
func (l *load) readBackFeeds(ctx context.Context, timeout time.Duration, follow func(context.Context, int, int, uint64)) uint64 {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	final := l.getRegistry(ctx)
	var group sync.WaitGroup
	for replica := range l.replicas {
		group.Go(func() { follow(ctx, replica, 0, final.GetCommitIndex()) })
	}
	group.Wait()
	return final.GetCheckpoint().GetHeight()
}
