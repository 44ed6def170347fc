// Package explorer serves the read-only web explorer. The pages are static and embedded; in the browser they
// call the same JSON API as any other client.
package explorer

import (
	"embed"
	"encoding/json"
	"net/http"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// contentSecurityPolicy allows connections to other origins because the overview asks every replica for its status.
const contentSecurityPolicy = "default-src 'self'; connect-src *; img-src data:; base-uri 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// Register serves the explorer at / and its files under /explorer/.
func Register(mux *http.ServeMux, registryID common.Hash, getCatalog func() (policy.Catalog, error), listChains func() ([]genesis.Chain, error)) {
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		serveAsset(response, request, "index.html")
	})
	mux.HandleFunc("GET /explorer/{name}", func(response http.ResponseWriter, request *http.Request) {
		serveAsset(response, request, request.PathValue("name"))
	})
	mux.HandleFunc("GET /explorer/catalog.json", func(response http.ResponseWriter, _ *http.Request) {
		builtins, err := getCatalog()
		serveJSON(response, buildCatalog(builtins), err)
	})
	mux.HandleFunc("GET /explorer/chains.json", func(response http.ResponseWriter, _ *http.Request) {
		chains, err := listChains()
		listed := []listedChain{}
		for _, chain := range chains {
			listed = append(listed, listedChain{chain.Name, chain.Genesis.RegistryID.Hex(), chain.ListClientURLs()[0], chain.Genesis.RegistryID == registryID})
		}
		serveJSON(response, listed, err)
	})
}

// listedChain is the part of a chains.json that the pages need.
type listedChain struct {
	Name       string `json:"name"`
	RegistryID string `json:"registryId"`
	URL        string `json:"url"`
	// IsOwn marks the chain of this replica.
	IsOwn bool `json:"isOwn"`
}

func serveJSON(response http.ResponseWriter, value any, err error) {
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // A write fails only if the client is gone.
}

// serveAsset sends a whole file. A Range header can name thousands of parts, which would be built outside the page's worker.
func serveAsset(response http.ResponseWriter, request *http.Request, name string) {
	request.Header.Del("Range")
	http.ServeFileFS(response, request, assets, "assets/"+name)
}

// catalog gives the pages the built-in policies of a chain, and the table of the listed protocols' events.
type catalog struct {
	Policies []*bcrv1.Policy `json:"policies"`
	policy.EventTable
}

func buildCatalog(builtins policy.Catalog) catalog {
	result := catalog{Policies: []*bcrv1.Policy{}, EventTable: policy.BuildEventTable()}
	for _, builtin := range builtins.ListBuiltins() {
		result.Policies = append(result.Policies, &bcrv1.Policy{
			Name: builtin.Name, Description: builtin.Description, Date: builtin.Date, Exclusions: builtin.Exclusions, Filter: builtin.Filter.ToProto(),
		})
	}
	return result
}
