package cliflag

import (
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
)

// BindListener defines the flags that set config.
func BindListener(flags *pflag.FlagSet, config *httpserver.Config, defaultAddress string) {
	flags.StringVar(&config.Address, "listen", defaultAddress, "`host:port` to listen on; TLS is required off loopback")
	flags.StringVar(&config.CertificateFile, "tls-certificate", "", "PEM `file` with the listener's certificate")
	flags.StringVar(&config.KeyFile, "tls-key", "", "PEM `file` with the listener's private key")
}

// BindNode defines the flags that set config.
func BindNode(flags *pflag.FlagSet, config *node.Config) {
	flags.StringVar(&config.DataDirectory, "data-dir", "", "the replica's `directory`, written by bcr init")
	flags.StringSliceVar(&config.SourceURLs, "source", nil, "source `URLs` that serve headers and head confirmations, in order of preference; without any, no current verdict is clean")
	flags.StringSliceVar(&config.PublicSourceURLs, "public-source", nil, "source `URLs` for clients that name no source, or none (default: those of --source that they can reach)")
	flags.StringVar(&config.ChainsPath, "chains", "", "the deployment's chains.json `file`, for combined verdicts; a change needs no restart")
	BindListener(flags, &config.Listener, "")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "", "`host:port` to listen on for peers, in place of the replica's peer address")
	flags.IntVar(&config.UploadMemoryBytes, "upload-memory-bytes", node.DefaultUploadMemoryBytes, "memory for claims in progress; further claims are refused")
	flags.Uint64Var(&config.PackCacheBytes, "pack-cache-bytes", node.DefaultPackCacheBytes, "disk space for packs, beyond which the oldest are evicted if the archive allows that; evicted positions take a quarter as much again")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", replica.DefaultElectionTimeout, "silence from the leader that starts an election")
}
