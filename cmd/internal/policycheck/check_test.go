package policycheck

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// refusingHost serves no index.
const refusingHost = "refusing.test"

// silentServer is a source and an index with one event in block 0. It never answers calls of silentMethod.
type silentServer struct {
	bcrv1connect.SourceServiceClient
	bcrv1connect.UnimplementedIndexServiceHandler
	silentMethod string
}

// Do calls the index without a network, which would stop the simulated clock.
func (s silentServer) Do(request *http.Request) (*http.Response, error) {
	prefix, handler := bcrv1connect.NewIndexServiceHandler(s)
	if request.URL.Host == refusingHost {
		handler = http.NotFoundHandler()
	}
	if request.URL.Path == prefix+s.silentMethod {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (silentServer) CountEvents(context.Context, *bcrv1.CountEventsRequest) (*bcrv1.CountEventsResponse, error) {
	return &bcrv1.CountEventsResponse{Counts: []uint64{1}}, nil
}

func (silentServer) ListHeights(context.Context, *bcrv1.ListHeightsRequest) (*bcrv1.ListHeightsResponse, error) {
	return &bcrv1.ListHeightsResponse{Heights: []uint64{0}, Counts: []uint32{1}}, nil
}

func (s silentServer) GetBlocks(ctx context.Context, _ *bcrv1.GetBlocksRequest) (*bcrv1.GetBlocksResponse, error) {
	if s.silentMethod != "GetBlocks" {
		return &bcrv1.GetBlocksResponse{Blocks: [][]byte{new(ledger.Block).AppendPacked(nil)}}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCheckEndsIfAnyCallIsNotAnswered(t *testing.T) {
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	require.NoError(t, err)
	for method, minDuration := range map[string]time.Duration{"CountEvents": indexTimeout, "ListHeights": indexTimeout, "GetBlocks": 90 * time.Second} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				server, startTime := silentServer{silentMethod: method}, time.Now()
				_, err := Checker{Source: client.NewSourceSet(client.Source{SourceServiceClient: server, URL: "http://index.test"}), HTTPClient: server}.CheckFilter(ctx, filter, 0)
				require.Error(t, err)
				require.WithinRange(t, time.Now(), startTime.Add(minDuration), startTime.Add(2*time.Minute))
			})
		})
	}
}

func TestCheckFailsOverFromASourceThatRefusesToCount(t *testing.T) {
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	require.NoError(t, err)
	var server silentServer
	sources := client.NewSourceSet(
		client.Source{SourceServiceClient: server, URL: "http://" + refusingHost}, client.Source{SourceServiceClient: server, URL: "http://index.test"})
	report, err := Checker{Source: sources, HTTPClient: server}.CheckFilter(t.Context(), filter, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.GetTerms()[0].GetEventCount())
}
