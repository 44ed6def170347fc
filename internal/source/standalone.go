package source

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// ExtendFunc appends the headers of verified, final blocks to log. isBehind means that more blocks are final.
type ExtendFunc func(ctx context.Context, log *headerlog.Log) (isBehind bool, err error)

// FollowChain returns the ExtendFunc of a chain that can read any of its blocks, such as a simulated one.
func FollowChain(chain Chain) ExtendFunc {
	isLogChecked := false
	return func(ctx context.Context, log *headerlog.Log) (bool, error) {
		if !isLogChecked {
			if err := checkLastHeader(chain, log); err != nil {
				return false, err
			}
			isLogChecked = true
		}
		nextHeight, isBehind, syncErr := chain.Sync(ctx)
		return isBehind, cmp.Or(log.ExtendLog(ctx, chain, nextHeight, func() {}), syncErr)
	}
}

// checkLastHeader returns an error unless log is empty or ends with the header of a block of chain.
func checkLastHeader(chain Chain, log *headerlog.Log) error {
	if log.NextHeight() == log.Source().FirstHeight {
		return nil
	}
	header, err := log.ReadHeader(log.NextHeight() - 1)
	if err != nil {
		return err
	}
	return readMatchingBlock(chain, header, new(ledger.Block))
}

// StandaloneAttestor is an attestor with its own view of the chain. It keeps headers, but no blocks or index.
type StandaloneAttestor struct {
	signingDirectory
}

// OpenAttestor locks and opens, or creates, the data directory of the attestor that holds keys.
func OpenAttestor(dataDirectory string, source ledger.Source, keys []ed25519.PrivateKey, logger *slog.Logger) (*StandaloneAttestor, error) {
	standalone := &StandaloneAttestor{}
	if err := standalone.openDirectory(dataDirectory, source, keys, headerlog.Open, logger); err != nil {
		return nil, errors.Join(err, standalone.Close())
	}
	return standalone, nil
}

// Signer returns the signer of the headers that Run computes.
func (a *StandaloneAttestor) Signer() *attestor.Attestor { return a.signer }

// CheckReady returns an error while the attestor is stalled, makes no progress or can sign no header.
func (a *StandaloneAttestor) CheckReady() error {
	if reason := a.GetStallReason(); reason != "" {
		return errors.New(reason)
	}
	return cmp.Or(a.Headers.CheckCovered(a.Headers.Source().FirstHeight), a.signer.CheckSigned(), a.signer.CheckHeadTime(), a.checkProgress())
}

// Run follows the chain with extendLog until ctx ends.
func (a *StandaloneAttestor) Run(ctx context.Context, extendLog ExtendFunc, pollInterval time.Duration) {
	a.pollChain(ctx, pollInterval, func() (bool, error) {
		isBehind, err := a.readHead(func() (bool, error) { return extendLog(ctx, a.Headers) })
		if err == nil && !isBehind {
			err = a.signer.CheckSigned()
		}
		return isBehind, err
	})
}
