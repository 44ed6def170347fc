// Package server serves a source's blocks, headers, proofs and index.
//
// Requests fall in two classes with separate limits. Bulk requests (PrepareClaim, GetBlocks, GetHeaders)
// share fewer workers than there are cores. Omission proofs, which race a challenge window, take no worker.
package server

import (
	"context"
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type service struct {
	source *source.Source
	prover *prover.Prover

	// omissionCalls coalesces the identical requests that the watchers send for one false claim.
	omissionCalls singleflight.Group
}

// NewHandler serves SourceService, IndexService, the metrics and the probes of a source.
func NewHandler(served *source.Source, metrics *prometheus.Registry) http.Handler {
	served.RegisterMetrics(metrics)
	mux := httpserver.NewMux(metrics, served.CheckReady)
	refusals := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "bcr_source_refused_requests_total", Help: "Requests refused at the limit of their class.",
	}, []string{"class"})
	refusals.WithLabelValues("bulk")
	refusals.WithLabelValues("omission")
	gate := admission.NewGate(admission.Config{
		Metrics: metrics, CountRefusal: func(className, _ string, _ error) { refusals.WithLabelValues(className).Inc() },
	})
	mux.Handle(gate.WrapService(bcrv1connect.NewSourceServiceHandler(newService(served), httpserver.WithDefaults())))
	mux.Handle(remote.NewHandler(served.Index.Reader))
	return mux
}

func newService(served *source.Source) *service {
	workers := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1)))
	return &service{
		source: served,
		prover: &prover.Prover{Blocks: served.Chain, Headers: served.Headers, Index: served.Index, Groups: served.Groups, Workers: workers},
	}
}

func (s *service) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response := &bcrv1.GetSourceResponse{
		Source:      s.source.GetIdentity().ToProto(s.source.GetAttestors()),
		StallReason: s.source.GetStallReason(),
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
