package remote

import (
	"net/http"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// ForwardedPath follows the URL of a source's shard in the URL of its own part of the index.
const ForwardedPath = "/shard"

// Forwarder is an index that takes some counts from other servers. Those hold no worker, so a silent server delays no other count.
type Forwarder interface {
	IsForwarded(scopes []claim.Scope) bool
}

// NewForwardedHandler is NewHandler for the queries that other shards forward. They have their own workers and slots, because
// each forwarder holds a slot of its public ones meanwhile.
func NewForwardedHandler(reader *index.Reader, monitor *index.Monitor, config admission.Config) (string, http.Handler) {
	_, service := bcrv1connect.NewIndexServiceHandler(&handler{reader, monitor}, httpserver.WithDefaults())
	gate, mux := admission.NewGate(config), http.NewServeMux()
	for _, procedure := range []string{bcrv1connect.IndexServiceCountEventsProcedure, bcrv1connect.IndexServiceListHeightsProcedure} {
		mux.Handle(ForwardedPath+procedure, gate.WrapProcedure(procedure, false, http.StripPrefix(ForwardedPath, service)))
	}
	return ForwardedPath + "/", mux
}
