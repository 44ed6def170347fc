package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// DefaultUploadMemoryBytes is the default of Config.UploadMemoryBytes.
const DefaultUploadMemoryBytes = 256 << 20

// DefaultPackCacheBytes is the default of Config.PackCacheBytes.
const DefaultPackCacheBytes = packcore.DefaultCacheBytes

const minUploadMemoryBytes = 1 << 20

// Config configures Run. Only DataDirectory is required; a zero field selects its default.
type Config struct {
	// DataDirectory is a replica's directory as `bcr init` wrote it.
	DataDirectory string
	// Listener defaults to the host and port of the replica's client URL, and to its own certificate.
	Listener httpserver.Config
	// PeerListenAddress defaults to the replica's peer address.
	PeerListenAddress string
	// ChainsPath is the chains.json of a deployment with several chains, for CombinedService.
	ChainsPath string
	// PublicSourceURLs replace SourceURLs as those that GetRegistry reports. The single value "none" publishes none.
	PublicSourceURLs []string
	// SourceURLs serve header chunks. Without any, the replica copies them from its peers.
	SourceURLs        []string
	UploadMemoryBytes int
	PackCacheBytes    uint64
	ElectionTimeout   time.Duration

	// Sources are used in addition to SourceURLs.
	Sources []bcrv1connect.SourceServiceClient
	Network Network
	FS      vfs.FS
	Dial    transport.DialFunc
	Logger  *slog.Logger
}

// Network opens a replica's two listeners, and the connections with which it probes itself. The default is TCP.
type Network interface {
	Listen(address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

type tcpNetwork struct{ *net.Dialer }

func (tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// applyDefaults fills in the zero fields of c and validates it.
func (c *Config) applyDefaults() error {
	c.UploadMemoryBytes = cmp.Or(c.UploadMemoryBytes, DefaultUploadMemoryBytes)
	if c.Network == nil {
		c.Network = tcpNetwork{new(net.Dialer)}
	} else {
		c.Listener.OpenSocket = c.Network.Listen
	}
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-dir is required")
	case c.UploadMemoryBytes < minUploadMemoryBytes:
		return fmt.Errorf("--upload-memory-bytes is %d, but must be at least %d", c.UploadMemoryBytes, minUploadMemoryBytes)
	default:
		return nil
	}
}
