// Package server serves a source's blocks, headers, proofs and index.
//
// Requests fall in two classes with separate limits. Bulk requests (PrepareClaim, GetBlocks, GetHeaders)
// share fewer workers than there are cores. Omission proofs, which race a challenge window, take no worker.
// Designated keepers and watchers have capacity and workers of their own.
package server

import (
	"context"
	"errors"
	"net/http"
	"runtime"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	"github.com/wuyan-lending/bcr/internal/source/shard"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type service struct {
	source *source.Source
	// monitor sees every query of this process's index. wholeIndex is the same, or adds the parts of the other shards.
	monitor, wholeIndex *index.Monitor
	// reservedProver has the workers of designated accounts.
	prover, reservedProver *prover.Prover
}

// NewHandler serves SourceService, IndexService, the metrics and the probes of a source.
func NewHandler(served *source.Source, metrics *prometheus.Registry) http.Handler {
	return newService(served).newHandler(metrics)
}

func (s *service) newHandler(metrics *prometheus.Registry) http.Handler {
	s.source.RegisterMetrics(metrics)
	mux := httpserver.NewMux(metrics, func() error { return errors.Join(s.source.CheckReady(), s.monitor.CheckIntact(context.Background())) })
	refusals := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "bcr_source_refused_requests_total", Help: "Requests refused at the limit of their class.",
	}, []string{"class"})
	refusals.WithLabelValues("bulk")
	refusals.WithLabelValues("omission")
	config := admission.Config{IsDesignated: s.source.IsDesignated, Audience: s.source.Headers.Source().ID, SeparatesHosts: true}
	if s.source.Peers != nil {
		config.Middleware = shard.ForwardCredential
		mux.Handle(remote.NewForwardedHandler(s.source.Index.Reader, s.monitor, config))
	}
	mux.Handle(remote.NewHandler(s.source.Index.Reader, s.wholeIndex, config))
	config.Metrics, config.CountRefusal = metrics, func(className, _ string, _ error) { refusals.WithLabelValues(className).Inc() }
	gate := admission.NewGate(config)
	options := connect.WithHandlerOptions(httpserver.WithDefaults(), connect.WithCodec(recyclingCodec{protosize.Requests}))
	mux.Handle(gate.WrapService(bcrv1connect.NewSourceServiceHandler(monitoredService{s}, options)))
	if s.source.Peers != nil {
		mux.Handle(gate.WrapService(bcrv1connect.NewShardServiceHandler(monitoredShardService{shardService{s}}, options)))
	}
	return mux
}

func newService(served *source.Source) *service {
	monitor := &index.Monitor{Index: served.Index.Reader}
	wholeIndex := monitor
	if served.Peers != nil {
		wholeIndex = &index.Monitor{Index: newDividedIndex(served, monitor)}
	}
	newProver := func() *prover.Prover {
		workerCount := int64(max(1, runtime.GOMAXPROCS(0)-1))
		return &prover.Prover{
			Blocks: served, Headers: served.Headers, Index: wholeIndex, Groups: served.Groups, Peers: served.Peers,
			Workers: semaphore.NewWeighted(workerCount), LargeClaimSlots: semaphore.NewWeighted(workerCount),
		}
	}
	return &service{source: served, monitor: monitor, wholeIndex: wholeIndex, prover: newProver(), reservedProver: newProver()}
}

// getBulkProver returns the prover whose workers the caller may use.
func (s *service) getBulkProver(ctx context.Context) *prover.Prover {
	if _, isDesignated := admission.GetAccount(ctx); isDesignated {
		return s.reservedProver
	}
	return s.prover
}

func (s *service) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response := &bcrv1.GetSourceResponse{
		Source:      s.source.GetIdentity().ToProto(s.source.GetAttestors()),
		StallReason: s.source.GetStallReason(),
	}
	if s.source.Peers != nil {
		response.ShardCount, response.ShardUrlHashes = s.source.Headers.GetLayout().ShardCount, s.source.Peers.URLHashes
	}
	if checkpoint := s.source.GetCheckpoint(); checkpoint != nil {
		head, err := s.source.Headers.ReadHeader(checkpoint.Height)
		if err != nil {
			return nil, err
		}
		response.Checkpoint, response.Head = checkpoint.ToProto(), head.ToProto()
	}
	return response, nil
}

func (s *service) ConfirmHead(ctx context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	challenge, err := ledger.HeadChallengeFromProto(s.source.Headers.Source().ID, request)
	if err != nil {
		return nil, err
	}
	confirmations, err := s.source.ConfirmHead(ctx, challenge)
	return ledger.HeadConfirmationsToProto(confirmations), err
}
