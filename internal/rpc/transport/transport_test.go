package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
)

const waitTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func echoRequest(_ context.Context, _ uint64, request []byte) ([]byte, error) { return request, nil }

// endpointPair is a client, replica 1, that has configured a server, replica 2, which has configured no peer.
type endpointPair struct {
	client, server *transport.Transport
	authority      *pki.Authority
}

func newPair(t testing.TB, dial transport.DialFunc) endpointPair {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	config := transporttest.NewConfig(t, authority, 1)
	config.Dial = dial
	pair := endpointPair{client: transporttest.Start(t, config), authority: authority}
	pair.startServer(t)
	return pair
}

func (p *endpointPair) startServer(t testing.TB) {
	config := transporttest.NewConfig(t, p.authority, 2)
	p.server = transporttest.Start(t, config)
	p.server.HandleCall("echo", echoRequest)
	p.client.SetPeers(map[uint64]string{2: config.Address})
	transporttest.WaitUntilConnected(t, p.client, 2)
}

func (p *endpointPair) callServer(ctx context.Context, method string) error {
	_, err := p.client.Call(ctx, 2, lanes.Forward, method, nil)
	return err
}

func TestPeerWithOtherRulesIsRefused(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	client, server := transporttest.NewConfig(t, authority, 1), transporttest.NewConfig(t, authority, 2)
	defer client.Listener.Close()
	transporttest.Start(t, server)
	dialer := tls.Dialer{Config: client.Identity.NewClientConfig(2)}
	// The protocol of v0.1.0, and the wire format that ignores Payload.fences_membership.
	dialer.Config.NextProtos = []string{"bcr-peer/1", fmt.Sprint("bcr-peer/1.", server.RulesVersion), fmt.Sprint("bcr-peer/2.", server.RulesVersion)}
	_, err = dialer.DialContext(t.Context(), "tcp", server.Address)
	require.ErrorContains(t, err, "no application protocol")
}

func TestPeerWithRefusedFingerprintCannotConnect(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	clientConfig, serverConfig := transporttest.NewConfig(t, authority, 1), transporttest.NewConfig(t, authority, 2)
	clientConfig.Fingerprint = []byte("edited")
	serverConfig.CheckFingerprint = func(fingerprint []byte) error {
		return apierror.New(apierror.WrongRegistry, "genesis is %s", fingerprint)
	}
	transporttest.Start(t, serverConfig).HandleCall("echo", echoRequest)
	client := transporttest.Start(t, clientConfig)
	client.SetPeers(map[uint64]string{2: serverConfig.Address})

	_, err = client.OpenStream(t.Context(), 2, "snapshot")
	require.ErrorContains(t, err, "genesis is edited")
	_, err = client.Call(t.Context(), 2, lanes.Forward, "echo", nil)
	require.ErrorIs(t, err, transport.ErrNotSent)
}

func TestMessagesArriveInOrder(t *testing.T) {
	const messageCount = 10_000
	pair, received := newPair(t, nil), make(chan [2]uint64, messageCount)
	pair.server.HandleMessage("count", func(from uint64, payload []byte) {
		received <- [2]uint64{from, binary.BigEndian.Uint64(payload)}
	})
	for i := range uint64(messageCount) {
		require.True(t, pair.client.Send(2, lanes.Log, "count", make([]byte, 4), binary.BigEndian.AppendUint32(nil, uint32(i))))
	}
	for i := range uint64(messageCount) {
		require.Equal(t, [2]uint64{1, i}, <-received)
	}
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	pair := newPair(t, nil)
	var calls errgroup.Group
	for i := range 200 {
		calls.Go(func() error {
			request := bytes.Repeat([]byte{byte(i)}, i*1000)
			response, err := pair.client.Call(t.Context(), 2, lanes.Body, "echo", request)
			if err == nil && !bytes.Equal(request, response) {
				return fmt.Errorf("call %d received another response", i)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
}

func TestHandlerErrorKeepsItsFields(t *testing.T) {
	pair, expected := newPair(t, nil), apierror.New(apierror.InvalidProof, "bad path").AtMember(3)
	pair.server.HandleCall("fail", func(context.Context, uint64, []byte) ([]byte, error) { return nil, expected })
	require.Equal(t, expected, pair.callServer(t.Context(), "fail"))
}

func TestMethodWithoutHandlerIsRefused(t *testing.T) {
	pair := newPair(t, nil)
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(pair.callServer(t.Context(), "absent")))
	_, err := pair.client.OpenStream(t.Context(), 2, "absent")
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(err))
}

func TestCallToStoppedPeerIsNotSent(t *testing.T) {
	pair := newPair(t, nil)
	require.NoError(t, pair.server.Close())
	require.Eventually(t, func() bool { return !pair.client.IsConnected(2, lanes.Forward) }, waitTimeout, time.Millisecond)
	require.ErrorIs(t, pair.callServer(t.Context(), "echo"), transport.ErrNotSent)
}

func TestCallInterruptedByDisconnectHasUnknownOutcome(t *testing.T) {
	pair := newPair(t, nil)
	pair.server.HandleCall("oversized", func(context.Context, uint64, []byte) ([]byte, error) {
		return make([]byte, transport.MaxPayloadBytes+1), nil
	})
	err := pair.callServer(t.Context(), "oversized")
	require.ErrorContains(t, err, "connection lost")
	require.NotErrorIs(t, err, transport.ErrNotSent)
}

func TestBlockedLaneDropsMessagesAndSparesOtherLanes(t *testing.T) {
	pair, payload := newPair(t, nil), make([]byte, 1<<20)
	pair.server.HandleMessage("block", func(uint64, []byte) { <-t.Context().Done() })
	for queuedCount := 0; pair.client.Send(2, lanes.Body, "block", nil, payload); queuedCount++ {
		require.Less(t, queuedCount, 200)
	}
	require.NoError(t, pair.callServer(t.Context(), "echo"))
}

func TestUnconfiguredPeerIsReachableWhileConnected(t *testing.T) {
	pair := newPair(t, nil)
	transporttest.WaitUntilConnected(t, pair.server, 1)
	require.NoError(t, pair.client.Close())
	require.Eventually(t, func() bool { return len(pair.server.ListPeers()) == 0 }, waitTimeout, time.Millisecond)
}

func TestMemberCallIsAnsweredOnlyForConfiguredPeer(t *testing.T) {
	pair := newPair(t, nil)
	pair.server.HandleMemberCall("store", func(context.Context, uint64, []byte) ([]byte, error) { return nil, nil })
	pair.server.SetPeers(map[uint64]string{1: ""})
	require.NoError(t, pair.callServer(t.Context(), "store"))
	pair.server.SetPeers(nil)
	require.ErrorContains(t, pair.callServer(t.Context(), "store"), "does not know replica 1 as a member")
}

func TestClosedConnectionIsReported(t *testing.T) {
	pair, disconnected := newPair(t, nil), make(chan uint64, 1)
	pair.server.HandleDisconnect(func(peerID uint64) { disconnected <- peerID })
	require.NoError(t, pair.client.Close())
	require.Equal(t, uint64(1), <-disconnected)
}

func TestPeerAddressCanChange(t *testing.T) {
	pair := newPair(t, nil)
	require.NoError(t, pair.server.Close())
	pair.startServer(t)
	require.NoError(t, pair.callServer(t.Context(), "echo"))
}

// partitionedConnection receives nothing while it is partitioned, not even the close by its peer.
type partitionedConnection struct {
	net.Conn
	isPartitioned func() bool
	readDeadline  time.Time
}

func (c *partitionedConnection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	return c.Conn.SetReadDeadline(deadline)
}

func (c *partitionedConnection) Read(buffer []byte) (int, error) {
	if c.isPartitioned() {
		time.Sleep(time.Until(c.readDeadline))
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(buffer)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	var generation, redialCount atomic.Int64
	pair := newPair(t, func(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
		dialGeneration := generation.Load()
		redialCount.Add(dialGeneration)
		connection, err := transport.DialTCP(ctx, peerID, address)
		return &partitionedConnection{Conn: connection, isPartitioned: func() bool { return generation.Load() != dialGeneration }}, err
	})
	generation.Store(1)
	require.Eventually(t, func() bool {
		return redialCount.Load() > int64(lanes.Body) && pair.callServer(t.Context(), "echo") == nil
	}, waitTimeout, 10*time.Millisecond)
}

func TestStreamCarriesBytesBothWays(t *testing.T) {
	pair := newPair(t, nil)
	pair.server.HandleStream("repeat", func(_ context.Context, _ uint64, stream io.ReadWriter) error {
		request, err := io.ReadAll(io.LimitReader(stream, 2))
		if err == nil {
			_, err = stream.Write(bytes.Repeat(request, 1<<20))
		}
		return err
	})
	stream, err := pair.client.OpenStream(t.Context(), 2, "repeat")
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Write([]byte("ab"))
	require.NoError(t, err)
	response, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat([]byte("ab"), 1<<20), response)
}

// closedPipeConnection refuses a deadline, as a net.Pipe does after its other end is closed.
type closedPipeConnection struct{ net.Conn }

func (closedPipeConnection) SetReadDeadline(time.Time) error { return io.ErrClosedPipe }

func TestStreamDeliversDataSentBeforeClose(t *testing.T) {
	pair := newPair(t, func(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
		connection, err := transport.DialTCP(ctx, peerID, address)
		return closedPipeConnection{connection}, err
	})
	pair.server.HandleStream("greet", func(_ context.Context, _ uint64, stream io.ReadWriter) error {
		_, err := io.WriteString(stream, "hello")
		return err
	})
	stream, err := pair.client.OpenStream(t.Context(), 2, "greet")
	require.NoError(t, err)
	defer stream.Close()
	response, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, "hello", string(response))
}

func BenchmarkCall(b *testing.B) {
	for _, size := range []int{256, 256 << 10} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			pair, request := newPair(b, nil), make([]byte, size)
			b.SetBytes(int64(size))
			b.SetParallelism(16)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if _, err := pair.client.Call(b.Context(), 2, lanes.Body, "echo", request); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
