package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestAdminCallEndsWhenItsReplicaIsPaused(t *testing.T) {
	t.Parallel()
	for name, pausingPath := range map[string]string{"before the call": "/", "during the call": "/bcr.v1.AdminService"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isPaused atomic.Bool
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if isPaused.Load() || strings.HasPrefix(request.URL.Path, pausingPath) {
					isPaused.Store(true)
					<-t.Context().Done()
				}
			}))
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetHTTP1(true)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			t.Cleanup(server.Close)
			registry, err := client.New(client.Config{ReplicaURLs: []string{server.URL}, RetryTimeout: time.Nanosecond})
			require.NoError(t, err)
			defer registry.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = registry.NewAdmin("token").GetStateHash(ctx, &bcrv1.GetStateHashRequest{})
			require.ErrorContains(t, err, "does not answer")
		})
	}
}
