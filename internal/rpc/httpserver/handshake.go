package httpserver

import (
	"context"
	"crypto/tls"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	// handshakesPerProcessor each second take about a seventh of it.
	handshakesPerProcessor = 200
	handshakeBurst         = 256
	// maxHandshakeDelay is below the clients' dial timeout, so that no handshake is computed for a client that has gone.
	maxHandshakeDelay = time.Second
)

// handshakeLimiter bounds the rate of TLS handshakes, which precede admission, and takes turns between hosts.
// Without it, clients that reconnect after a failure starve consensus: see journal/connections.md.
type handshakeLimiter struct {
	tokens *rate.Limiter
	// turns has one worker, which waits for the next token.
	turns *admission.Scheduler
}

func newHandshakeLimiter(handshakesPerSecond, burst int) *handshakeLimiter {
	return &handshakeLimiter{tokens: rate.NewLimiter(rate.Limit(handshakesPerSecond), burst), turns: admission.NewScheduler(1)}
}

// admitHandshake is a tls.Config.GetConfigForClient, which runs before any cryptography. It keeps the configuration.
func (l *handshakeLimiter) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	ctx, cancel := context.WithTimeout(context.Background(), maxHandshakeDelay)
	defer cancel()
	return nil, l.turns.Run(hello.Conn.RemoteAddr().String(), func() error { return l.tokens.Wait(ctx) })
}
