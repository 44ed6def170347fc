package transport_test

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

func TestPanicInAHandlerFailsOnlyItsCallOrStream(t *testing.T) {
	pair := newPair(t, nil)
	pair.server.HandleCall("panic", func(context.Context, uint64, []byte) ([]byte, error) { panic("in a call") })
	require.Equal(t, apierror.Internal, apierror.ReasonOf(pair.callServer(t.Context(), "panic")))

	pair.server.HandleStream("panic", func(context.Context, uint64, io.ReadWriter) error { panic("in a stream") })
	stream, err := pair.client.OpenStream(t.Context(), 2, "panic")
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Read(make([]byte, 1))
	require.Error(t, err)
	require.NoError(t, pair.callServer(t.Context(), "echo"))
}
