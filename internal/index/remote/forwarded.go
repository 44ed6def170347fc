package remote

import (
	"context"
	"net/http"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// ForwardedPath follows the URL of a source's shard in the URL of its own part of the index.
const ForwardedPath = "/shard"

// Forwarder is an index that takes some counts from other servers. Those hold no worker, so a silent server delays no other count.
type Forwarder interface {
	IsForwarded(scopes []claim.Scope) bool
}

// ListWithCheckpoint lists the blocks of scope through monitor, which wraps reader, and names the checkpoint to which they lead.
// It repeats a listing during which that checkpoint has changed.
func ListWithCheckpoint(ctx context.Context, reader *index.Reader, monitor *index.Monitor, scope claim.Scope, limit index.Limit) (*bcrv1.ListHeightsResponse, error) {
	for ctx.Err() == nil {
		checkpoint := reader.GetMappedCheckpoint()
		blocks, err := monitor.ListHeights(ctx, scope, limit)
		switch {
		case err != nil:
			return nil, err
		case checkpoint != reader.GetMappedCheckpoint():
		case checkpoint == nil:
			return nil, ErrNoCheckpoint
		default:
			heights, counts := index.SplitHeightCounts(blocks)
			return &bcrv1.ListHeightsResponse{Heights: heights, Counts: counts, Checkpoint: checkpoint.ToProto()}, nil
		}
	}
	return nil, ctx.Err()
}

// FetchListing is ListHeights without the check of the response.
func (c *Client) FetchListing(ctx context.Context, scope claim.Scope, limit index.Limit) (*bcrv1.ListHeightsResponse, error) {
	if err := index.CheckScope(&scope); err != nil {
		return nil, err
	}
	return c.service.ListHeights(ctx, &bcrv1.ListHeightsRequest{Scope: scope.ToEncodedProto(), EventLimit: limit.EventCount, Latest: limit.Latest})
}

// NewForwardedHandler is NewHandler for the queries that other shards forward. They have their own workers and slots, because
// each forwarder holds a slot of its public ones meanwhile.
func NewForwardedHandler(reader *index.Reader, monitor *index.Monitor, config admission.Config) (string, http.Handler) {
	_, service := bcrv1connect.NewIndexServiceHandler(&handler{reader: reader, monitor: monitor, isForwarded: true}, httpserver.WithDefaults())
	gate, mux := admission.NewGate(config), http.NewServeMux()
	for _, procedure := range []string{bcrv1connect.IndexServiceCountEventsProcedure, bcrv1connect.IndexServiceListHeightsProcedure} {
		mux.Handle(ForwardedPath+procedure, gate.WrapProcedure(procedure, false, http.StripPrefix(ForwardedPath, service)))
	}
	return ForwardedPath + "/", mux
}
