// Package packs keeps the bodies of claims durable and readable outside the Raft log.
//
// A Writer stores new packs, on a replica or a gateway. A Service is a replica's part: it gives package packcore, which makes the
// decisions, its goroutines, its clock and the peer transport.
package packs

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

// The peer methods.
const (
	methodGet       = "pack.get"       // packcore.Call
	methodComplete  = "pack.complete"  // packcore.Completion
	methodInventory = "pack.inventory" // packcore.Completion, of which only CommitIndex counts
)

// putMethods has the method of packcore.Core.HandlePut for each priority, so that all copies of a pack share one request.
var putMethods = [...]string{packstore.PrioritySeries: "pack.put-series", packstore.PriorityClaim: "pack.put", packstore.PrioritySpare: "pack.put-spare"}

var errClosed = apierror.New(apierror.Unavailable, "the replica is shutting down")

// Host is the rest of the replica. Only WaitForLog and CheckReserveSpace may block.
type Host interface {
	// WaitForLog blocks while the Raft log needs the link. It fails if that log is blocked.
	WaitForLog(context.Context) error
	// IsCopyingLog reports whether WaitForLog would block.
	IsCopyingLog() bool
	GetVoters() []uint64
	// CheckGateway fails if the gateway is revoked.
	CheckGateway(gatewayID uint64) error

	// These are as in packcore.Environment.

	IsRecovering() bool
	CheckLog() error
	CheckDiskSpace() error
	CheckReserveSpace(pendingBytes uint64) error
}

// Config configures a Service. Timeout, CacheBytes, StallTimeout, Logger and Metrics are optional.
type Config struct {
	Store     *packstore.Store
	State     packcore.State
	Host      Host
	Transport *transport.Transport
	Archive   *archive.Client
	// Timeout and CacheBytes are as in packcore.Config.
	Timeout    time.Duration
	CacheBytes uint64
	// StallTimeout is how long WaitComplete waits for replicas that are unreachable or cannot copy the log or a pack.
	StallTimeout time.Duration
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Service holds one replica's packs. It is safe for concurrent use.
type Service struct {
	config    Config
	startTime time.Time
	// ctx ends with Close. No goroutine starts afterwards, and the core gets no further event.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	core  *packcore.Core
}

// NewService returns a Service that already answers its peers and the gateways.
func NewService(config Config) *Service {
	config.Timeout, config.StallTimeout = cmp.Or(config.Timeout, packcore.DefaultTimeout), cmp.Or(config.StallTimeout, defaultStallTimeout)
	s := &Service{config: config, startTime: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.core = packcore.New(packcore.Config{
		ID: config.Transport.ID(), Store: config.Store, State: config.State, Environment: environment{config.Host, s}, Timeout: config.Timeout, Logger: config.Logger,
		CacheBytes: config.CacheBytes,
	})
	for priority, method := range putMethods {
		config.Transport.HandleMemberCall(method, func(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
			return s.putPack(ctx, packstore.Priority(priority), request)
		})
		config.Transport.HandleGatewayCall(method, func(ctx context.Context, gatewayID uint64, request []byte) ([]byte, error) {
			if err := config.Host.CheckGateway(gatewayID); err != nil {
				return nil, err
			}
			return s.putPack(ctx, packstore.Priority(priority), request)
		})
	}
	config.Transport.HandleReadCall(methodGet, s.handleGet)
	config.Transport.HandleCall(methodComplete, s.handleComplete)
	config.Transport.HandleCall(methodInventory, s.handleInventory)
	s.registerMetrics(promauto.With(config.Metrics))
	return s
}

func (s *Service) registerMetrics(factory promauto.Factory) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bcr_bodies_missing", Help: "Sealed packs that this replica has yet to copy."},
		func() float64 { return float64(s.GetStatus().MissingCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "bcr_pack_backlog_bytes", Help: "Size of the missing packs that are not lost."},
		func() float64 { return float64(s.GetStatus().BacklogBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "bcr_bodies_fetched_total", Help: "Packs and single bodies fetched from peers."},
		func() float64 { return float64(s.GetStatus().FetchedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "bcr_bodies_corrupt_total", Help: "Local packs that failed verification."},
		func() float64 { return float64(s.GetStatus().DamagedCount) })
}

// Run copies missing packs, verifies stored ones and collects unsealed ones until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for wait.Sleep(ctx, packcore.TimerInterval) == nil {
		s.runInCore(s.core.HandleTimer)
	}
}

// Close returns once nothing uses the store and the state.
func (s *Service) Close() error {
	s.runInCore(s.cancel)
	s.goroutines.Wait()
	return nil
}

// GetStatus returns the current figures.
func (s *Service) GetStatus() (status packcore.Status) {
	s.runInCore(func() { status = s.core.GetStatus() })
	return status
}

func (s *Service) runInCore(event func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		event()
	}
}

// callCore returns the result of the request that start makes. If ctx ends first, it calls the cancel that start may return.
func (s *Service) callCore(ctx context.Context, start func(done func([]byte, error)) (cancel func())) ([]byte, error) {
	type result struct {
		content []byte
		err     error
	}
	results := make(chan result, 1)
	var cancel func()
	s.runInCore(func() { cancel = start(func(content []byte, err error) { results <- result{content, err} }) })
	select {
	case finished := <-results:
		return finished.content, finished.err
	case <-s.ctx.Done():
		return nil, errClosed
	case <-ctx.Done():
		if cancel != nil {
			s.runInCore(cancel)
		}
		return nil, ctx.Err()
	}
}

// putPack returns a response of one byte if the replica needs its link and disk for the log. See packcore.Deferrals.
func (s *Service) putPack(ctx context.Context, priority packstore.Priority, request []byte) (response []byte, _ error) {
	_, err := s.callCore(ctx, func(done func([]byte, error)) func() {
		s.core.HandlePut(priority, request, func(err error) { done(nil, err) })
		return nil
	})
	if s.config.Host.IsCopyingLog() {
		response = []byte{1}
	}
	return response, err
}

func (s *Service) handleGet(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	return s.callCore(ctx, func(done func([]byte, error)) func() {
		s.core.HandleGet(request, done)
		return nil
	})
}

// environment implements packcore.Environment.
type environment struct {
	Host
	service *Service
}

func (e environment) Now() time.Duration { return time.Since(e.service.startTime) }

func (e environment) ListPeers() []uint64 { return e.service.config.Transport.ListPeers() }

func (e environment) IsConnected(peerID uint64) bool {
	return e.service.config.Transport.IsConnected(peerID, lanes.Body)
}

func (e environment) StartJob(work func() error, done func(error)) {
	e.service.goroutines.Go(func() {
		err := work()
		e.service.runInCore(func() { done(err) })
	})
}

func (e environment) StartCall(call packcore.Call, done func([]byte, error)) {
	var response []byte
	e.StartJob(func() (err error) {
		if call.IsBulk {
			if err := e.WaitForLog(e.service.ctx); err != nil {
				return fmt.Errorf("%w: %w", packcore.ErrLogBlocked, err)
			}
		}
		ctx, cancel := context.WithTimeout(e.service.ctx, call.Timeout)
		defer cancel()
		response, err = e.service.config.Transport.Call(ctx, call.PeerID, lanes.Body, methodGet, call.Request)
		return err
	}, func(err error) { done(response, err) })
}
