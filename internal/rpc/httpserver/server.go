// Package httpserver provides the client-facing listener that every daemon shares.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/rs/cors"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

const (
	readHeaderTimeout    = 10 * time.Second
	idleTimeout          = 2 * time.Minute
	drainTimeout         = 3 * time.Second
	writeByteTimeout     = 10 * time.Second
	maxHeaderBytes       = 32 << 10
	maxFrameBytes        = 16 << 10 // A connection keeps a buffer for its largest frame.
	maxConcurrentStreams = 1000
	preflightMaxAge      = 2 * time.Hour
)

// Config is a listen address and, for TLS, the PEM files of its certificate.
type Config struct {
	Address         string
	CertificateFile string
	KeyFile         string
	// OpenSocket, unless nil, replaces TCP.
	OpenSocket func(address string) (net.Listener, error)
}

// ApplyURL fills in the address and the certificate, unless they are set, for a server that clients reach at clientURL.
func (c *Config) ApplyURL(clientURL, certificateFile, keyFile string) error {
	parsed, err := genesis.ParseURL(clientURL)
	if err != nil {
		return err
	}
	c.Address = cmp.Or(c.Address, net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)))
	if parsed.Scheme == "https" && c.CertificateFile == "" {
		c.CertificateFile, c.KeyFile = certificateFile, keyFile
	}
	return nil
}

// Listen opens the listener. Without a certificate it accepts only a loopback address.
func Listen(config Config) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	if config.CertificateFile == "" && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not loopback, so it needs TLS: set --tls-certificate and --tls-key", config.Address)
	}
	if (config.CertificateFile == "") != (config.KeyFile == "") {
		return nil, errors.New("--tls-certificate and --tls-key must be set together")
	}
	if config.OpenSocket == nil {
		config.OpenSocket = listenTCP
	}
	socket, err := config.OpenSocket(address.String())
	if err != nil {
		return nil, err
	}
	if config.CertificateFile == "" {
		return admission.NewListener(socket, nil), nil
	}
	certificate, err := loadKeyPair(config.CertificateFile, config.KeyFile)
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("load TLS certificate %s: %w", config.CertificateFile, err)
	}
	return admission.NewListener(socket, &tls.Config{
		Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"},
		DynamicRecordSizingDisabled: true, // A client decodes only whole messages, so small records would only add packets.
	}), nil
}

// allowAllOrigins lets every origin call handler, because no request is authorized by a cookie.
func allowAllOrigins(handler http.Handler) http.Handler {
	options := cors.Options{AllowedHeaders: []string{"*"}, ExposedHeaders: []string{"*"}, MaxAge: int(preflightMaxAge.Seconds())}
	return cors.New(options).Handler(handler)
}

// Serve serves HTTP/1.1 and HTTP/2 until ctx ends, and then gives active requests drainTimeout to finish.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:   allowAllOrigins(admission.WrapRoutes(handler)),
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxConcurrentStreams,
			MaxReadFrameSize:              maxFrameBytes,
			MaxReceiveBufferPerConnection: admission.ReceiveBufferBytes,
			MaxReceiveBufferPerStream:     admission.ReceiveBufferBytes,
			WriteByteTimeout:              writeByteTimeout,
		},
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	listener = admission.ConfigureServer(server, listener)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return fmt.Errorf("serve %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drainCtx) != nil {
		return server.Close()
	}
	return nil
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := os.ReadFile(certificatePath)
	key, keyErr := secret.ReadFile(keyPath)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
