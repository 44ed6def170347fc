package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 500 * time.Millisecond
	// readyProbeCount is the number of consecutive ready answers after which a lender returns to its replica.
	readyProbeCount = 20
	// warmupDuration is the time in which the sources' heads are observed before the lenders start.
	warmupDuration = 2 * time.Second
)

type liquidation struct {
	Height uint64
	Topics []common.Hash
}

func (l liquidation) getWallet() string {
	return strings.ToLower(common.BytesToAddress(l.Topics[len(l.Topics)-1][:]).Hex())
}

// measurement is the state that the lenders share.
type measurement struct {
	config
	registry *genesis.Genesis
	// originMs is the Unix time of height 0 on the chain's schedule, from the block that a source reported soonest.
	originMs int64

	mutex   sync.Mutex
	encoder *json.Encoder
	err     error
}

func (m *measurement) getBlockTime(height uint64) time.Time {
	return time.UnixMilli(m.originMs + int64(height)*m.blockInterval.Milliseconds())
}

// addSample records a period from start until now.
func (m *measurement) addSample(kind sampleKind, lender int, start time.Time, detail string) {
	item := sample{kind, lender, start.UnixMilli(), time.Since(start).Milliseconds(), detail}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.err = cmp.Or(m.err, m.encoder.Encode(item))
}

// repeatCall calls attempt until ctx ends, with pollInterval between the calls.
func repeatCall(ctx context.Context, attempt func()) {
	for ctx.Err() == nil {
		attempt()
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		}
	}
}

// observeHeads sets m.originMs.
func (m *measurement) observeHeads(ctx context.Context) error {
	sources, err := client.NewSources(strings.Split(m.sourceURLs, ","), m.registry.CACertificate)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, warmupDuration)
	defer cancel()
	for i := 0; ctx.Err() == nil; i++ {
		if response, _ := sources[i%len(sources)].GetSource(ctx, &bcrv1.GetSourceRequest{}); response.GetHead() != nil {
			m.originMs = min(m.originMs, time.Now().UnixMilli()-int64(response.GetHead().GetHeight())*m.blockInterval.Milliseconds())
		}
		time.Sleep(pollInterval / 10)
	}
	if m.originMs == math.MaxInt64 {
		return errors.New("no URL of -source reported a head")
	}
	return nil
}

// measureAvailability runs one lender for each replica until ctx ends.
func measureAvailability(ctx context.Context, cfg config) error {
	registry, err := genesis.Load(cfg.genesisPath)
	if err != nil {
		return err
	}
	liquidations, err := readJSONLines[liquidation](cfg.liquidationsPath)
	if err != nil {
		return fmt.Errorf("read -liquidations: %w", err)
	}
	file, err := os.OpenFile(cfg.samplesPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	m := &measurement{config: cfg, registry: registry, originMs: math.MaxInt64, encoder: json.NewEncoder(file)}
	if err := m.observeHeads(ctx); err != nil {
		return errors.Join(err, file.Close())
	}
	liquidations = slices.DeleteFunc(liquidations, func(item liquidation) bool {
		remaining := time.Until(m.getBlockTime(item.Height))
		return len(item.Topics) == 0 || remaining < 0 || remaining > cfg.duration
	})
	slices.SortFunc(liquidations, func(left, right liquidation) int { return cmp.Compare(left.Height, right.Height) })
	var group errgroup.Group
	for index := range registry.Replicas {
		current := &lender{measurement: m, index: index, unread: liquidations, unreported: map[string]uint64{}}
		for _, item := range liquidations {
			current.unreported[item.getWallet()] = item.Height
		}
		group.Go(func() error { return current.runSessions(ctx) })
	}
	return errors.Join(group.Wait(), m.err, file.Close())
}

// lender prefers the replica at index, so that the failure of any replica affects one lender.
type lender struct {
	*measurement
	index                int
	verdict, certificate gap
	// unread has the liquidations that no verdict has shown, and unreported the heights of those that the follower lacks.
	unread     []liquidation
	unreported map[string]uint64
}

// gap is the time since the last CLEAN.
type gap struct {
	start  time.Time
	detail string
}

// runSessions replaces the lender's client whenever its replica has recovered. What it still waits for when ctx ends is a sample too.
func (l *lender) runSessions(ctx context.Context) error {
	l.verdict.start, l.certificate.start = time.Now(), time.Now()
	for ctx.Err() == nil {
		if err := l.runSession(ctx); err != nil {
			return err
		}
	}
	l.addSample(cleanGap, l.index, l.verdict.start, l.verdict.detail)
	l.addSample(certificateGap, l.index, l.certificate.start, l.certificate.detail)
	for _, item := range l.unread {
		l.addSample(verdictDelay, l.index, l.getBlockTime(item.Height), "never")
	}
	for _, height := range l.unreported {
		l.addSample(followerDelay, l.index, l.getBlockTime(height), "never")
	}
	return nil
}

func (l *lender) runSession(ctx context.Context) error {
	urls := l.registry.ListClientURLs()
	registry, err := client.New(client.Config{
		ReplicaURLs: slices.Concat(urls[l.index:], urls[:l.index]), StartsAtFirstReplica: true, CACertificate: l.registry.CACertificate, RegistryID: l.registry.RegistryID,
	})
	if err != nil {
		return err
	}
	defer registry.Close()
	probeClient, err := client.NewHTTPClient(l.registry.CACertificate)
	if err != nil {
		return err
	}
	defer probeClient.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	policy, certifier := &bcrv1.Policy{Builtin: l.policy}, registry.NewCertificateService()
	var group sync.WaitGroup
	for _, attempt := range []func(){
		func() {
			response, err := registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: l.wallet, Policy: policy})
			l.updateGap(cleanGap, &l.verdict, response.GetVerdict(), err)
		},
		func() {
			response, err := certifier.CertifyVerdict(ctx, &bcrv1.CertifyVerdictRequest{Wallet: l.wallet, Policy: policy})
			l.updateGap(certificateGap, &l.certificate, response.GetVerdict(), err)
		},
		func() { l.readLiquidations(ctx, registry, policy) },
		func() { l.followLiquidations(ctx, registry, policy) },
		cancelOnRecovery(ctx, bcrv1connect.NewRegistryServiceClient(probeClient, urls[l.index]), cancel),
	} {
		group.Go(func() { repeatCall(ctx, attempt) })
	}
	group.Wait()
	return nil
}

// cancelOnRecovery returns a probe that calls cancel once replica has failed and is ready again.
func cancelOnRecovery(ctx context.Context, replica bcrv1connect.RegistryServiceClient, cancel func()) func() {
	remainingCount := math.MaxInt
	return func() {
		ctx, cancelProbe := context.WithTimeout(ctx, probeTimeout)
		defer cancelProbe()
		if status, _ := replica.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{}); !status.GetReady() {
			remainingCount = readyProbeCount
		} else if remainingCount--; remainingCount == 0 {
			cancel()
		}
	}
}

func (l *lender) updateGap(kind sampleKind, current *gap, verdict *bcrv1.Verdict, err error) {
	switch {
	case err != nil:
		current.detail = err.Error()
	case verdict.GetKind() != bcrv1.VerdictKind_VERDICT_KIND_CLEAN:
		current.detail = verdict.GetReason().String()
	default:
		l.addSample(kind, l.index, current.start, current.detail)
		*current = gap{start: time.Now()}
	}
}

// readLiquidations reads the verdicts of the liquidations that have happened, oldest first, until one is not found.
func (l *lender) readLiquidations(ctx context.Context, registry *client.Client, policy *bcrv1.Policy) {
	for ; len(l.unread) > 0 && time.Since(l.getBlockTime(l.unread[0].Height)) > 0; l.unread = l.unread[1:] {
		response, _ := registry.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: l.unread[0].getWallet(), Policy: policy})
		if response.GetVerdict().GetKind() != bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
			return
		}
		l.addSample(verdictDelay, l.index, l.getBlockTime(l.unread[0].Height), fmt.Sprint(l.unread[0].Height))
	}
}

func (l *lender) followLiquidations(ctx context.Context, registry *client.Client, policy *bcrv1.Policy) {
	request := &bcrv1.StreamVerdictsRequest{Wallets: []string{l.wallet}, Policy: policy}
	for wallet := range l.unreported {
		request.Wallets = append(request.Wallets, wallet)
	}
	err := registry.FollowBook(ctx, request, false, func(response *bcrv1.StreamVerdictsResponse) error {
		for _, change := range response.GetChanges() {
			for _, wallet := range change.GetWallets() {
				if height, ok := l.unreported[wallet]; ok && change.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
					l.addSample(followerDelay, l.index, l.getBlockTime(height), fmt.Sprint(height))
					delete(l.unreported, wallet)
				}
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		slog.Warn("the follower failed", "lender", l.index, "error", err)
	}
}
