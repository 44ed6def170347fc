// Package source converts the blocks of a chain into an attested, indexed source ledger in a data directory.
package source

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/unlisted"
	"github.com/wuyan-lending/bcr/ledger"
)

// Chain supplies the final blocks of a source. If it is an io.Closer, the Source closes it.
type Chain interface {
	groups.Reader
	// Sync makes new blocks readable. nextHeight is the lowest unreadable height, also after an error.
	// isBehind means that another call would add blocks immediately.
	Sync(ctx context.Context) (nextHeight uint64, isBehind bool, err error)
}

// Config configures Open.
type Config struct {
	DataDirectory string
	// OpenChain runs while the directory is locked. The blocks below nextHeight may have been attested.
	OpenChain func(source ledger.Source, nextHeight uint64) (Chain, error)
	// RemoteSigners sign in addition to the keys in the data directory.
	RemoteSigners []attestor.Signer
	// HasRegistry means that SetAttestors will be called. The descriptor's attestors may then be retired, so until that
	// call they attest no further block for an index that already has some.
	HasRegistry bool
	// Shard is the part of the index that the source keeps. The zero value is all of it.
	Shard index.Shard
	// PeerURLs, unless empty, divides the blocks, headers and tables too, in stripes of StripeLength. PeerURLs[i] serves shard i
	// modulo Shard.Count. CACertificate, which may be empty, is trusted for them besides the system's authorities.
	PeerURLs      []string
	StripeLength  uint64
	CACertificate string
	Logger        *slog.Logger
}

// Source is an open data directory. One goroutine calls Build or Run; the other methods and the exported
// fields are safe for concurrent use.
//
// A block enters the header log, is attested, and then enters the index. Its checkpoint is published last. So the index
// has only attested blocks, and whatever a checkpoint covers can be counted and proven. Groups only makes proofs faster, and may lag.
// A shard follows the same order by itself, but takes the headers and postings of old blocks from their owners: see stripe.Layout.
type Source struct {
	signingDirectory
	stripeState
	Chain  Chain
	Index  *index.Writer
	Groups *groups.Store

	dataDirectory string
	// descriptor is the content of DescriptorFile when the source was opened.
	descriptor Descriptor
	chainID    atomic.Uint64
	unlisted   unlisted.Tracker

	collector attestor.Collector
	attestors atomic.Pointer[ledger.AttestorSet]
	// awaitsAttestors is set while Config.HasRegistry withholds attestations.
	awaitsAttestors atomic.Bool
	hasRegistry     bool
	// registryMutex guards registry, the latest argument of SetRegistryChain, and orders the suspensions that follow from it.
	registryMutex sync.Mutex
	registry      *index.RegistryChain
	// designated holds the []common.Address of SetDesignated.
	designated atomic.Value
	// checkpoint is the latest attested checkpoint, or nil.
	checkpoint        atomic.Pointer[ledger.SignedCheckpoint]
	checkpointUpdates chan struct{}
}

// Open locks and opens a data directory that Init created.
func Open(ctx context.Context, config Config) (*Source, error) {
	source := &Source{hasRegistry: config.HasRegistry, checkpointUpdates: make(chan struct{}, 1)}
	if err := source.openComponents(ctx, config); err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return source, nil
}

func (s *Source) openComponents(ctx context.Context, config Config) error {
	descriptor, err := LoadDescriptor(filepath.Join(config.DataDirectory, DescriptorFile))
	if err != nil {
		return err
	}
	keys, err := loadLocalKeys(config.DataDirectory)
	if err != nil {
		return err
	}
	layout, err := s.openPeers(config, descriptor.Source)
	if err != nil {
		return err
	}
	openLog := func(directory string, source ledger.Source) (*headerlog.Log, error) {
		return headerlog.OpenShard(directory, source, layout, s.Peers.FetchHeaders)
	}
	if err := s.openDirectory(config.DataDirectory, descriptor.Source, keys, openLog, config.Logger); err != nil {
		return err
	}
	s.dataDirectory, s.descriptor = config.DataDirectory, descriptor
	s.attestors.Store(&descriptor.Attestors)
	s.collector = attestor.Collector{Log: s.Headers, Signers: slices.Clone(config.RemoteSigners)}
	if len(keys) > 0 {
		s.collector.Signers = append(s.collector.Signers, s.signer)
	}

	nextHeight := s.Headers.NextHeight()
	if s.Chain, err = config.OpenChain(descriptor.Source, nextHeight); err != nil {
		return err
	}
	if closer, ok := s.Chain.(io.Closer); ok {
		s.closers = append(s.closers, closer)
	}
	if chain, storesBlocks := s.Chain.(stripedChain); storesBlocks {
		chain.SetLayout(layout)
	}
	if nextHeight > descriptor.Source.FirstHeight {
		if err := s.checkStoredBlock(nextHeight - 1); err != nil {
			return fmt.Errorf("compare the chain with the header log of %s: %w", config.DataDirectory, err)
		}
	} else if err := os.RemoveAll(filepath.Join(config.DataDirectory, indexDirectory)); err != nil {
		return fmt.Errorf("discard an index that has no headers, and may be of another chain: %w", err)
	}

	s.Index, err = index.OpenWriter(ctx, index.WriterConfig{
		Directory: filepath.Join(config.DataDirectory, indexDirectory),
		Source:    descriptor.Source,
		Shard:     config.Shard,
		Logger:    config.Logger,
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.Index)
	if err := s.discardIndexOfOtherHeaders(ctx); err != nil {
		return err
	}
	if s.Index.GetCheckpoint() == nil { // Release v0.4.0 and earlier ones index unattested blocks.
		if err := s.Index.SuspendUnconfirmedBlocks(nil, nil); err != nil {
			return err
		}
	}
	s.awaitsAttestors.Store(config.HasRegistry && s.Index.NextHeight() > descriptor.Source.FirstHeight)
	if s.Groups, err = groups.Open(filepath.Join(config.DataDirectory, groupsDirectory), s.selectGroupSize(), s.Chain, s.Headers, config.Logger); err != nil {
		return err
	}
	s.closers = append(s.closers, s.Groups)
	return s.resolveChainID()
}

// sizedChain is a Chain that knows its size before it is read.
type sizedChain interface {
	EstimateSize() (blockCount, eventCount uint64)
}

func (s *Source) selectGroupSize() treehash.GroupSize {
	var blockCount, eventCount uint64
	if chain, isSized := s.Chain.(sizedChain); isSized {
		blockCount, eventCount = chain.EstimateSize()
	}
	shardCount := uint64(max(s.Headers.GetLayout().ShardCount, 1))
	return groups.SelectGroupSize(blockCount/shardCount, eventCount/shardCount)
}

// GetAttestors returns the set under which the source collects attestations.
func (s *Source) GetAttestors() ledger.AttestorSet { return *s.attestors.Load() }

// SetAttestors replaces the attestor set until the source is closed. The set is a registry's state, which
// the data directory does not store.
func (s *Source) SetAttestors(set ledger.AttestorSet) {
	s.attestors.Store(&set)
	s.awaitsAttestors.Store(false)
}

// GetCheckpoint returns the latest attested checkpoint, or nil. The caller must not modify it.
func (s *Source) GetCheckpoint() *ledger.SignedCheckpoint { return s.checkpoint.Load() }

// CheckpointUpdates signals to one receiver that GetCheckpoint has a new result.
func (s *Source) CheckpointUpdates() <-chan struct{} { return s.checkpointUpdates }

// Attest returns the highest checkpoint, at or below height, that the threshold of attestors signs.
func (s *Source) Attest(ctx context.Context, height uint64) (ledger.SignedCheckpoint, error) {
	return s.collector.CollectAttestations(ctx, s.GetAttestors(), height)
}

// ConfirmHead returns the attestors' answers to challenge.
func (s *Source) ConfirmHead(ctx context.Context, challenge ledger.HeadChallenge) ([]ledger.HeadConfirmation, error) {
	return s.collector.CollectConfirmations(ctx, s.GetAttestors(), challenge)
}

// CheckReady returns an error until the source has an attested checkpoint, and while it makes no progress.
func (s *Source) CheckReady() error {
	if s.GetCheckpoint() == nil {
		if reason := s.GetStallReason(); reason != "" {
			return apierror.New(apierror.Unavailable, "the source has no attested checkpoint yet: %s", reason)
		}
		return apierror.New(apierror.Unavailable, "the source has no attested checkpoint yet")
	}
	if tablesEnd := s.Groups.NextHeight(); s.Peers != nil && tablesEnd+groups.BatchSize < s.Headers.NextHeight() {
		return apierror.New(apierror.Unavailable, "the shard is building its tables from height %d", tablesEnd)
	}
	return s.checkProgress()
}

// SetDesignated replaces the accounts for which the source reserves capacity.
func (s *Source) SetDesignated(accounts []common.Address) { s.designated.Store(accounts) }

// IsDesignated reports whether the latest call of SetDesignated named account.
func (s *Source) IsDesignated(account common.Address) bool {
	accounts, _ := s.designated.Load().([]common.Address)
	return slices.Contains(accounts, account)
}

// signingDirectory is what a Source and a StandaloneAttestor share: a locked data directory with a header log
// and its signer.
type signingDirectory struct {
	Headers *headerlog.Log

	signer      *attestor.Attestor
	logger      *slog.Logger
	stallReason atomic.Value // string
	// progressedAt is the time of the last successful step of pollChain, or of its start.
	progressedAt atomic.Pointer[time.Time]
	// closers is in the order of opening.
	closers []io.Closer
}

// openDirectory must be followed by Close, also after an error.
func (d *signingDirectory) openDirectory(
	directory string, source ledger.Source, keys []ed25519.PrivateKey, openLog func(string, ledger.Source) (*headerlog.Log, error), logger *slog.Logger,
) error {
	d.logger = logger
	lock, err := filesystem.LockDirectory(directory, lockFile)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, lock)
	if d.Headers, err = openLog(filepath.Join(directory, headersDirectory), source); err != nil {
		return err
	}
	d.closers = append(d.closers, d.Headers)
	d.signer, err = attestor.New(keys, d.Headers, filepath.Join(directory, signedStateFile))
	return err
}

// Close releases the data directory. No other call may be in progress.
func (d *signingDirectory) Close() (err error) {
	for _, closer := range slices.Backward(d.closers) {
		err = errors.Join(err, closer.Close())
	}
	d.closers = nil
	return err
}
