package source

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/ledger"
)

// FetchFunc returns consecutive verified, final blocks from fromHeight. With an error it returns the blocks
// before the failure. isBehind means that more blocks are available.
type FetchFunc func(ctx context.Context, fromHeight uint64) (blocks []ledger.Block, isBehind bool, err error)

// StandaloneAttestor is an attestor with its own view of the chain. It keeps headers, but no blocks or index.
type StandaloneAttestor struct {
	signingDirectory
}

// OpenAttestor locks and opens, or creates, the data directory of the attestor that holds keys.
func OpenAttestor(dataDirectory string, source ledger.Source, keys []ed25519.PrivateKey, logger *slog.Logger) (*StandaloneAttestor, error) {
	standalone := &StandaloneAttestor{}
	if err := standalone.openDirectory(dataDirectory, source, keys, logger); err != nil {
		return nil, errors.Join(err, standalone.Close())
	}
	return standalone, nil
}

// Signer returns the signer of the headers that Run computes.
func (a *StandaloneAttestor) Signer() attestor.Signer { return a.signer }

// CheckReady returns an error while the attestor is stalled or has no header to sign.
func (a *StandaloneAttestor) CheckReady() error {
	if reason := a.GetStallReason(); reason != "" {
		return errors.New(reason)
	}
	return a.Headers.CheckCovered(a.Headers.Source().FirstHeight)
}

// Run appends the headers of the fetched blocks until ctx ends.
func (a *StandaloneAttestor) Run(ctx context.Context, fetch FetchFunc, pollInterval time.Duration) {
	a.pollChain(ctx, pollInterval, func() (bool, error) {
		blocks, isBehind, fetchErr := fetch(ctx, a.Headers.NextHeight())
		headers := make([]ledger.Header, len(blocks))
		for i := range blocks {
			headers[i] = blocks[i].Header(a.Headers.Source().ID)
		}
		return isBehind, cmp.Or(a.Headers.Append(headers), fetchErr)
	})
}
