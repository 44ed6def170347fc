package fullbook

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	minBackoff, maxBackoff = 50 * time.Millisecond, time.Second
	progressInterval       = 5 * time.Second
	// drainTimeout bounds the wait, after the last verdict, for replicas and watchers that lag.
	drainTimeout = 2 * time.Minute
)

// Target is a running cluster whose genesis funds the accounts of the book.
type Target struct {
	Genesis                              *genesis.Genesis
	ReplicaURLs, GatewayURLs, SourceURLs []string
	// WatcherURLs are the listeners of the watcher processes.
	WatcherURLs []string
}

// Options configures one generator.
type Options struct {
	// Chunks is shared by all generators of the run.
	Chunks ChunkSource
	// StartTime, unless it is zero, is when the load starts.
	StartTime time.Time
	// ObserveLoad, unless it is nil, must call sendLoad once, which is the timed part.
	ObserveLoad func(sendLoad func())
	Logger      *slog.Logger
}

// generator sends the chunks of a book that it takes. A record belongs to the borrower that has taken it, and then to one lender.
type generator struct {
	Options
	book     *Book
	workload *workload.Workload
	truth    *groundTruth
	// keys and records have one element for each claim of the book.
	keys    []accountKey
	records []ClaimRecord
	// client is shared by all borrowers and lenders, so their concurrent calls share HTTP requests.
	client  *client.Client
	sources *sourcePool
	monitor *monitor

	sealedCount, verdictCount atomic.Int64
	answered                  answeredClaims
	// mutex guards Calls, RetryCounts and RepeatLatencies of result.
	mutex  sync.Mutex
	result *Result
}

// Generate seals the claims that it takes from options.Chunks, and reads their verdicts. It checks nothing. An error means that the load could
// not start: if ctx ends later, or the workload's duration passes, the result shows what is missing.
func Generate(ctx context.Context, book *Book, config *workload.Workload, target Target, options Options) (*Result, error) {
	cluster, err := load.Connect(target.ReplicaURLs, "", target.Genesis)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	g, err := newGenerator(ctx, book, config, target, options)
	if err != nil {
		return nil, err
	}
	defer g.client.Close()
	if err := errors.Join(g.checkRegistry(ctx, cluster.Registry), checkGatewaysReady(ctx, cluster, target.GatewayURLs)); err != nil {
		return nil, err
	}
	runtime.GC() // Otherwise the garbage of the preparation is collected during the timed part.
	if err := load.WaitForStartTime(ctx, options.StartTime, options.Logger); err != nil {
		return nil, err
	}

	g.result.StartTime = time.Now()
	g.monitor = &monitor{cluster: cluster, startTime: g.result.StartTime, result: g.result}
	g.monitor.sampleRegistry(ctx) // The first sample must precede the first seal.
	defer load.StartTask(ctx, func(ctx context.Context) { g.monitor.runMonitor(ctx, target.ReplicaURLs, target.WatcherURLs) })()
	defer load.StartTask(ctx, g.logProgress)()
	if sendLoad := func() { g.sendLoad(ctx, cluster.Registry) }; options.ObserveLoad != nil {
		options.ObserveLoad(sendLoad)
	} else {
		sendLoad()
	}
	g.result.Records = slices.DeleteFunc(g.records, func(record ClaimRecord) bool { return record.Start == 0 })
	g.monitor.sampleRegistry(ctx) // The last sample must follow the last settlement.
	last, deadline := g.monitor.getLatestSample(), time.Now().Add(drainTimeout)
	for ctx.Err() == nil && !g.monitor.hasDrained(last) && time.Now().Before(deadline) {
		_ = wait.Sleep(ctx, replicaInterval) // The loop ends with ctx.
	}
	return g.result, nil
}

func newGenerator(ctx context.Context, book *Book, config *workload.Workload, target Target, options Options) (g *generator, err error) {
	if len(target.SourceURLs) == 0 {
		return nil, errors.New("a generator needs the URL of a source")
	}
	g = &generator{Options: options, book: book, workload: config, records: make([]ClaimRecord, len(book.Claims)), result: &Result{
		BookDigest: book.computeDigest(), RegistryID: target.Genesis.RegistryID, GatewayURLs: target.GatewayURLs,
		RetryCounts: map[string]int{}, ReplicaSamples: map[string][]ReplicaSample{}, WatcherSamples: map[string][]WatcherSample{},
	}}
	g.answered.hasClaim = make(chan struct{})
	if g.truth, err = newGroundTruth(book.Chain); err != nil {
		return nil, err
	}
	if g.keys, err = deriveKeys(ctx, book.Seed, len(book.Claims)); err != nil {
		return nil, err
	}
	if g.sources, err = newSourcePool(target.SourceURLs, target.Genesis.CACertificate); err != nil {
		return nil, err
	}
	g.client, err = client.New(client.Config{
		ReplicaURLs: target.ReplicaURLs, GatewayURLs: target.GatewayURLs, CACertificate: target.Genesis.CACertificate,
		RegistryID: target.Genesis.RegistryID, Interceptors: []connect.Interceptor{connect.UnaryInterceptorFunc(g.timeAttempts)},
	})
	return g, err
}

// checkRegistry returns an error if the registry lacks blocks of the book, or a false claim of it has lost its bond there.
func (g *generator) checkRegistry(ctx context.Context, registry *client.Client) error {
	state, err := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return fmt.Errorf("read the registry: %w", err)
	}
	if height := state.GetCheckpoint().GetHeight(); height+1 < g.book.Chain.BlockCount {
		return fmt.Errorf("the registry's checkpoint has the height %d, but the book needs %d blocks", height, g.book.Chain.BlockCount)
	}
	if err := load.CheckWindow(g.workload, state.GetLimits()); err != nil {
		return err
	}
	falseIndex := slices.IndexFunc(g.book.Claims, func(planned Claim) bool { return planned.IsFalse })
	account := hexfield.FormatAddress(g.book.Accounts[max(falseIndex, 0)])
	balance, err := registry.GetBalance(ctx, &bcrv1.GetBalanceRequest{Account: account})
	if err == nil && balance.GetAvailable() != accountBalance {
		return fmt.Errorf("account %s has %d, expected %d: start a new registry from a genesis that funds the book", account, balance.GetAvailable(), accountBalance)
	}
	return err
}

func (g *generator) getElapsed() time.Duration { return time.Since(g.result.StartTime) }

func (g *generator) logProgress(ctx context.Context) {
	for wait.Sleep(ctx, progressInterval) == nil {
		g.Logger.Info("progress", "sealed", g.sealedCount.Load(), "verdicts", g.verdictCount.Load(), "claims", len(g.book.Claims))
	}
}

// sendLoad returns once each claim has its verdict, or has failed.
func (g *generator) sendLoad(ctx context.Context, registry *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, g.workload.Duration.Duration)
	defer cancel()
	startCPUTime := ReadCPUTime()
	settlements := newSettlementTracker()
	defer load.StartTask(ctx, func(ctx context.Context) { settlements.followRegistry(ctx, registry) })()
	sealedIndexes, settledIndexes := make(chan int, len(g.records)), make(chan int, len(g.records))
	var lenders sync.WaitGroup
	lenders.Go(func() { settlements.forwardSettled(ctx, g.records, sealedIndexes, settledIndexes) })
	lenders.Go(func() {
		load.RunConcurrently(g.workload.BorrowerCount, func(int) { g.runLender(ctx, settledIndexes) })
	})
	claimIndexes := make(chan int, getChunkSize(len(g.records))) // The buffer lasts while the next chunk is taken.
	defer load.StartTask(ctx, func(ctx context.Context) {
		defer close(claimIndexes)
		if err := dispatchClaims(ctx, g.Chunks, len(g.records), claimIndexes); err != nil {
			g.Logger.Warn("took no further chunk", "error", err)
		}
	})()
	stopRepeats := load.StartTask(ctx, func(scheduleContext context.Context) { g.repeatVerdicts(ctx, scheduleContext) })
	load.RunConcurrently(g.workload.BorrowerCount, func(int) { g.runBorrower(ctx, claimIndexes, sealedIndexes) })
	close(sealedIndexes)
	stopRepeats()
	lenders.Wait()
	g.result.CPUTime = ReadCPUTime() - startCPUTime
}

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runBorrower seals one claim after another, none before its time at the workload's rate.
func (g *generator) runBorrower(ctx context.Context, claimIndexes <-chan int, sealedIndexes chan<- int) {
	ctx, cancel := context.WithCancel(ctx) // The calls of different borrowers then share no lock.
	defer cancel()
	for claimIndex := range claimIndexes {
		scheduled := time.Duration(float64(claimIndex) / g.workload.Rate * float64(time.Second))
		if wait.Sleep(ctx, scheduled-g.getElapsed()) != nil {
			return
		}
		if g.repeatCall(ctx, "claim", claimIndex, func() error { return g.sealClaim(ctx, claimIndex) }) {
			g.sealedCount.Add(1)
			sealedIndexes <- claimIndex
		}
	}
}

// repeatCall calls again after a transient failure, as a user repeats a command, and reports whether call has succeeded.
func (g *generator) repeatCall(ctx context.Context, step string, claimIndex int, call func() error) bool {
	for backoff := (wait.Backoff{Min: minBackoff, Max: maxBackoff}); ; {
		err := call()
		if err == nil {
			return true
		}
		isRetried, reason := apierror.IsRetryable(err) && ctx.Err() == nil, step+": "+apierror.ReasonOf(err).String()
		g.mutex.Lock()
		if isRetried {
			g.result.RetryCounts[reason]++
		} else {
			g.result.Calls.CheckCondition(false, "%s %d failed: %v", step, claimIndex, err)
		}
		isFirst := isRetried && g.result.RetryCounts[reason] == 1 || !isRetried && g.result.Calls.ViolationCount == 1
		g.mutex.Unlock()
		if isFirst {
			g.Logger.Warn("a call failed", "step", step, "is_retried", isRetried, "error", err)
		}
		if !isRetried || backoff.Sleep(ctx) != nil {
			return false
		}
	}
}

type recordKey struct{}

// sealClaim makes the call of `bcr claim submit`, with an account that has no cached state.
func (g *generator) sealClaim(ctx context.Context, claimIndex int) error {
	planned, record := &g.book.Claims[claimIndex], &g.records[claimIndex]
	now := g.getElapsed()
	*record = ClaimRecord{ClaimIndex: claimIndex, Start: cmp.Or(record.Start, now), CallStart: now}
	account, source := client.NewAccount(g.client, g.keys[claimIndex].toECDSA()), &claimSource{generator: g, planned: planned, record: record}
	seals, err := account.ClaimHistory(context.WithValue(ctx, recordKey{}, record), source, client.History{
		Wallet: g.truth.getWallet(planned), Filter: g.truth.filters[planned.FilterIndex], IgnoresSeries: true,
		FirstHeight: uint64(planned.FromHeight), ThroughHeight: new(uint64(planned.ThroughHeight)),
		Bond: getBond(claimIndex), WindowMs: uint64(g.workload.Window.Milliseconds()),
	})
	if err != nil {
		return err
	}
	if len(seals) != 1 {
		return apierror.New(apierror.FailedPrecondition, "ClaimHistory sealed %d claims, expected 1", len(seals))
	}
	record.SubmitEnd, record.IDPrefix = g.getElapsed(), getIDPrefix(seals[0].GetClaimId())
	record.Sequence, record.SealIndex = seals[0].GetSequence(), seals[0].GetCommitIndex()
	return nil
}

func getIDPrefix(claimID string) uint64 {
	return binary.BigEndian.Uint64(common.HexToHash(claimID).Bytes())
}

// timeAttempts is the interceptor of the client. It sets the times of the record of a call of ClaimHistory.
func (g *generator) timeAttempts(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if record, _ := ctx.Value(recordKey{}).(*ClaimRecord); record != nil && record.ProveEnd > 0 && record.SubmitStart == 0 {
			if _, isSubmission := request.Any().(*bcrv1.SubmitClaimRequest); isSubmission {
				record.SubmitStart = g.getElapsed()
			} else {
				defer func() { record.CheckEnd = g.getElapsed() }()
			}
		}
		return next(ctx, request)
	}
}
