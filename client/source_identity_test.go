package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type identifiedSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
	sourceID string
}

func (s identifiedSource) GetSource(context.Context, *bcrv1.GetSourceRequest) (*bcrv1.GetSourceResponse, error) {
	return &bcrv1.GetSourceResponse{Source: &bcrv1.SourceDescriptor{SourceId: s.sourceID}}, nil
}

func TestSourceURLsMustHaveOneSourceID(t *testing.T) {
	startSource := func(sourceID string) *httptest.Server {
		mux := http.NewServeMux()
		mux.Handle(bcrv1connect.NewSourceServiceHandler(identifiedSource{sourceID: sourceID}))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		return server
	}
	getSource := func(urls ...string) error {
		sources, err := client.NewSources(urls, "")
		require.NoError(t, err)
		_, err = client.NewSourceSet(sources...).GetSource(t.Context(), &bcrv1.GetSourceRequest{})
		return err
	}
	first, second, other := startSource("0x0a"), startSource("0x0a"), startSource("0x0b")
	require.Equal(t, apierror.WrongSource, apierror.ReasonOf(getSource(first.URL, second.URL, other.URL)))
	require.Equal(t, apierror.WrongSource, apierror.ReasonOf(getSource(other.URL, first.URL)))
	first.Close()
	require.NoError(t, getSource(first.URL, second.URL))
}
