package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// secureSocket is a TLS connection. One goroutine at a time reads it, and one writes it.
type secureSocket struct {
	secure *tls.Conn
	plain  *plainSocket
	// authority issued the other end's certificate. Reads and writes fail once it is retired.
	authority *authority
}

// completeHandshake secures dialed. startTLS is tls.Client or tls.Server.
func (t *Transport) completeHandshake(ctx context.Context, dialed net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*secureSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain := &plainSocket{Conn: dialed, reader: bufio.NewReaderSize(dialed, bufferBytes), idleTimeout: handshakeTimeout, openTime: time.Now()}
	secure := startTLS(plain, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	plain.idleTimeout = laneIdleTimeout
	return &secureSocket{secure: secure, plain: plain, authority: t.findAuthority(secure.ConnectionState())}, nil
}

func (s *secureSocket) Read(buffer []byte) (int, error) {
	count, err := s.secure.Read(buffer)
	if s.authority.isRetired.Load() {
		return 0, errRetiredAuthority
	}
	return count, err
}

// Write sends each bufferBytes with one system call and a new deadline, so a large payload can cross a slow network.
func (s *secureSocket) Write(buffer []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(buffer, bufferBytes) {
		if s.authority.isRetired.Load() {
			return writtenBytes, errRetiredAuthority
		}
		s.plain.startBatch()
		_, err := s.secure.Write(chunk)
		if err := cmp.Or(err, s.plain.flushBatch()); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
}

// Close omits the TLS closure alert, because writing it blocks if the peer is unreachable.
func (s *secureSocket) Close() error { return s.plain.Close() }

// plainSocket is the connection below TLS, which by itself makes a system call for each record of 16 KiB. Reads and
// writes fail after idleTimeout without progress.
type plainSocket struct {
	net.Conn
	reader      *bufio.Reader
	idleTimeout time.Duration
	openTime    time.Time
	// lastReadOffset is the time.Duration from openTime to the last read that returned data.
	lastReadOffset atomic.Int64

	// writeMutex guards the remaining fields. TLS also writes during a read, to send an alert or a key update.
	writeMutex sync.Mutex
	isBatching bool
	batch      []byte
}

func (s *plainSocket) Read(buffer []byte) (int, error) {
	if s.reader.Buffered() > 0 {
		return s.reader.Read(buffer)
	}
	_ = s.SetReadDeadline(time.Now().Add(s.idleTimeout)) // It fails on a closed connection, as does the read.
	count, err := s.reader.Read(buffer)
	if count > 0 {
		s.lastReadOffset.Store(int64(time.Since(s.openTime)))
	}
	return count, err
}

// getIdleTime returns the time since data last arrived. Any goroutine may call it.
func (s *plainSocket) getIdleTime() time.Duration {
	return time.Since(s.openTime) - time.Duration(s.lastReadOffset.Load())
}

func (s *plainSocket) Write(records []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isBatching {
		return s.sendRecords(records)
	}
	s.batch = append(s.batch, records...)
	return len(records), nil
}

// startBatch defers writes until flushBatch.
func (s *plainSocket) startBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isBatching, s.batch = true, s.batch[:0]
}

func (s *plainSocket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isBatching = false
	_, err := s.sendRecords(s.batch)
	return err
}

func (s *plainSocket) sendRecords(records []byte) (int, error) {
	if err := s.SetWriteDeadline(time.Now().Add(s.idleTimeout)); err != nil {
		return 0, err
	}
	return s.Conn.Write(records)
}
