package hostile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	streamsPerConnection = 10
	windowBytes          = 1 << 30
	readBufferBytes      = 64 << 10
	envelopeBytes        = 5
)

// HoldSweepStreams keeps count subscriptions open on a replica, and reads them, until ctx ends.
func (h Host) HoldSweepStreams(ctx context.Context, replicaURL string, count int) {
	RepeatConcurrently(ctx, count/streamsPerConnection, reconnectDelay, func() {
		connection, err := h.dialContext(ctx, "tcp", strings.TrimPrefix(replicaURL, "http://"))
		if err != nil {
			return
		}
		_, _ = io.WriteString(connection, http2.ClientPreface) // The next write fails too.
		subscriber := &subscriber{framer: http2.NewFramer(connection, nil), nextStreamID: 1, openStreams: map[uint32]bool{}}
		err = errors.Join(
			subscriber.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes}),
			subscriber.framer.WriteWindowUpdate(0, windowBytes))
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { connection.Close() })
		go func() {
			defer cancel()
			subscriber.discardFrames(bufio.NewReaderSize(connection, readBufferBytes))
		}()
		for err == nil {
			err = errors.Join(subscriber.openMissingStreams(), wait.SleepWithJitter(ctx, reconnectDelay))
		}
	})
}

// subscriber is one HTTP/2 connection. http.Transport would buffer gigabytes of feeds, and so starve the other clients
// of its process instead of the replica.
type subscriber struct {
	framer       *http2.Framer
	nextStreamID uint32

	mutex         sync.Mutex
	openStreams   map[uint32]bool
	receivedBytes uint32
}

func (s *subscriber) openMissingStreams() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receivedBytes > 0 {
		err, s.receivedBytes = s.framer.WriteWindowUpdate(0, s.receivedBytes), 0
	}
	for ; len(s.openStreams) < streamsPerConnection; s.nextStreamID += 2 {
		s.openStreams[s.nextStreamID] = true
		err = errors.Join(err,
			s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.nextStreamID, BlockFragment: encodeHeaders(), EndHeaders: true}),
			s.framer.WriteData(s.nextStreamID, true, make([]byte, envelopeBytes)))
	}
	return err
}

var encodeHeaders = sync.OnceValue(func() []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":authority", "replica"},
		{":path", bcrv1connect.RegistryServiceStreamSweepProcedure}, {"content-type", "application/connect+proto"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // A buffer cannot fail.
	}
	return block.Bytes()
})

func (s *subscriber) discardFrames(reader *bufio.Reader) {
	for header, err := http2.ReadFrameHeader(reader); err == nil; header, err = http2.ReadFrameHeader(reader) {
		_, _ = reader.Discard(int(header.Length)) // The next read fails too.
		s.mutex.Lock()
		if header.Type == http2.FrameData {
			s.receivedBytes += header.Length
		}
		if header.Type == http2.FrameRSTStream || header.Flags.Has(http2.FlagDataEndStream) {
			delete(s.openStreams, header.StreamID)
		}
		s.mutex.Unlock()
	}
}
