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
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/prover"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	maxRequestBytes = 1 << 20
	// maxBulkRequests and maxOmissionRequests bound the responses that are being computed.
	maxBulkRequests     = 128
	maxOmissionRequests = 1024
)

type service struct {
	source *source.Source
	prover *prover.Prover

	bulkLimit, omissionLimit requestLimit
	// omissionCalls coalesces the identical requests that the watchers send for one false claim.
	omissionCalls singleflight.Group
}

// NewHandler serves SourceService, IndexService, the metrics and the probes of a source.
func NewHandler(served *source.Source, metrics *prometheus.Registry) http.Handler {
	served.RegisterMetrics(metrics)
	mux := httpserver.NewMux(metrics, served.CheckReady)
	path, methods := bcrv1connect.NewSourceServiceHandler(newService(served, metrics), httpserver.WithDefaults(maxRequestBytes), httpserver.WithBudget())
	omissions := httpserver.NewBudget(maxRequestBytes).Wrap(methods)
	mux.Handle(bcrv1connect.SourceServiceProveEventsProcedure, omissions)
	mux.Handle(bcrv1connect.SourceServiceFindOmissionsProcedure, omissions)
	mux.Handle(bcrv1connect.SourceServiceGetSourceProcedure, httpserver.NewSmallBudget().Wrap(methods))
	mux.Handle(path, httpserver.NewBudget(maxRequestBytes).Wrap(methods))
	mux.Handle(remote.NewHandler(served.Index.Reader))
	return mux
}

func newService(served *source.Source, metrics prometheus.Registerer) *service {
	workers := semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1)))
	return &service{
		source:        served,
		prover:        &prover.Prover{Blocks: served.Chain, Headers: served.Headers, Index: served.Index, Workers: workers},
		bulkLimit:     newRequestLimit("bulk", maxBulkRequests, metrics),
		omissionLimit: newRequestLimit("omission", maxOmissionRequests, metrics),
	}
}

func (s *service) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	response := &bcrv1.GetSourceResponse{
		Source:      s.source.Headers.Source().ToProto(s.source.GetAttestors()),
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
