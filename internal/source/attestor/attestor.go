// Package attestor signs the checkpoints of a header log and confirms its head, and collects a threshold of such signatures.
package attestor

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// Signer is a holder of attestor keys, in this process or in another.
type Signer interface {
	// SignCheckpoint signs the signer's own checkpoint at height, or at its head if that is lower.
	SignCheckpoint(ctx context.Context, attestorEpoch, height uint64) (ledger.SignedCheckpoint, error)
	// ConfirmHead signs a finalized head that the signer reads from its chain after the call began.
	ConfirmHead(ctx context.Context, challenge ledger.HeadChallenge) ([]ledger.HeadConfirmation, error)
}

// Attestor is a Signer that never signs two different checkpoints at one height.
//
// The header log is append-only and shows only durable headers, so a crash cannot change a signed header.
// A log can still be deleted and rebuilt from a different chain. So the highest signed checkpoint is durable
// before its signature exists, and the attestor signs only from a log that reproduces that checkpoint.
type Attestor struct {
	keys      []ed25519.PrivateKey
	log       *headerlog.Log
	statePath string
	reading   atomic.Pointer[headReading]

	mutex sync.Mutex
	// highestSigned is nil before the first signature.
	highestSigned *ledger.Checkpoint
}

// New returns an attestor that signs with every key, and keeps its highest signed checkpoint at statePath.
func New(keys []ed25519.PrivateKey, log *headerlog.Log, statePath string) (*Attestor, error) {
	attestor := &Attestor{keys: keys, log: log, statePath: statePath}
	attestor.reading.Store(&headReading{superseded: make(chan struct{})})
	if err := statefile.Load(statePath, &attestor.highestSigned); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return attestor, nil
}

// SignCheckpoint implements Signer. It signs for any epoch, because the headers are the same in all of them.
func (a *Attestor) SignCheckpoint(_ context.Context, attestorEpoch, height uint64) (ledger.SignedCheckpoint, error) {
	if nextHeight := a.log.NextCurrentHeight(); nextHeight > a.log.Source().FirstHeight {
		height = min(height, nextHeight-1)
	}
	checkpoint, err := a.prepareCheckpoint(attestorEpoch, height)
	if err != nil {
		return ledger.SignedCheckpoint{}, err
	}
	signed := ledger.SignedCheckpoint{Checkpoint: checkpoint}
	for _, key := range a.keys {
		signed.Attestations = append(signed.Attestations, checkpoint.Sign(key))
	}
	return signed, nil
}

// prepareCheckpoint returns the log's checkpoint at height once it is safe to sign.
func (a *Attestor) prepareCheckpoint(attestorEpoch, height uint64) (ledger.Checkpoint, error) {
	checkpoint, checkpointErr := a.log.BuildCheckpoint(attestorEpoch, height)
	header, headerErr := a.log.ReadHeader(height)
	if err := cmp.Or(checkpointErr, headerErr, ledger.CheckNotInFuture(height, header.Timestamp, time.Now())); err != nil {
		return ledger.Checkpoint{}, err
	}
	return checkpoint, a.recordSigning(checkpoint)
}

// recordSigning returns nil once it is safe to sign checkpoint, which is from the log.
func (a *Attestor) recordSigning(checkpoint ledger.Checkpoint) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.reproduceSigned(); err != nil || a.highestSigned != nil && checkpoint.Height <= a.highestSigned.Height {
		return err
	}
	if err := statefile.Save(a.statePath, checkpoint); err != nil {
		return err
	}
	a.highestSigned = &checkpoint
	return nil
}

// CheckSigned returns an error while the attestor signs nothing, because its log does not reproduce the highest signed
// checkpoint.
func (a *Attestor) CheckSigned() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.reproduceSigned()
}

// CheckHeadTime returns an error while the attestor cannot sign its head, because that is dated in the future.
func (a *Attestor) CheckHeadTime() error {
	nextHeight := a.log.NextCurrentHeight()
	if nextHeight <= a.log.Source().FirstHeight {
		return nil
	}
	header, err := a.log.ReadHeader(nextHeight - 1)
	return cmp.Or(err, ledger.CheckNotInFuture(header.Height, header.Timestamp, time.Now()))
}

// reproduceSigned is CheckSigned for a caller that holds mutex.
func (a *Attestor) reproduceSigned() error {
	signed := a.highestSigned
	if signed == nil {
		return nil
	}
	reproduced, err := a.log.BuildCheckpoint(signed.AttestorEpoch, signed.Height)
	if err != nil {
		return fmt.Errorf("reproduce the signed checkpoint at height %d: %w", signed.Height, err)
	}
	if reproduced != *signed {
		return apierror.New(apierror.CheckpointMismatch,
			"the header log conflicts with the checkpoint signed at height %d, so this attestor signs nothing", signed.Height)
	}
	return nil
}
