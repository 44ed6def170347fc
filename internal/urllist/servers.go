package urllist

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/wuyan-lending/bcr/internal/base/secret"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// The response at idPath has the registry id of a gateway, or the source id of an attestor, in idHeader. The other daemons state
// theirs in an RPC.
const idPath, idHeader = "/identity", "Bcr-Served-Id"

// GetServerName returns the Server.Name of serverURL.
func GetServerName(serverURL string) string {
	serverURL = strings.TrimSuffix(serverURL, "/")
	return secret.Redact(serverURL, serverURL)
}

// RegisterID makes mux state id to a Server from NewServer.
func RegisterID(mux *http.ServeMux, id fmt.Stringer) {
	mux.HandleFunc("GET "+idPath, func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set(idHeader, id.String()) })
}

// NewServer returns the Server at serverURL, which calls RegisterID.
func NewServer(httpClient *http.Client, serverURL string) Server {
	return Server{Name: GetServerName(serverURL), FetchIdentity: func(ctx context.Context) (Identity, error) {
		const maxBodyBytes = 4 << 10
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(serverURL, "/")+idPath, nil)
		if err != nil {
			return Identity{}, err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return Identity{}, err
		}
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, maxBodyBytes) // Reading to the end keeps the connection.
		return Identity{ID: response.Header.Get(idHeader)}, nil
	}}
}

// NewSourceServer returns the Server of a source.
func NewSourceServer(name string, source bcrv1connect.SourceServiceClient) Server {
	return Server{Name: name, FetchIdentity: func(ctx context.Context) (Identity, error) {
		response, err := source.GetSource(ctx, &bcrv1.GetSourceRequest{})
		return Identity{ID: response.GetSource().GetSourceId()}, err
	}}
}
