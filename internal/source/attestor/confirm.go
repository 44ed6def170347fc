package attestor

import (
	"context"
	"errors"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// confirmTimeout bounds an attestor's wait for its next reading of the finalized head.
	confirmTimeout = 8 * time.Second
	// minorityTimeout is how long a collector that has the threshold waits for the other attestors. It exceeds the
	// interval at which they poll their endpoints, so replicas hear from every healthy attestor.
	minorityTimeout = 1250 * time.Millisecond
)

// headReading says that the chain's finalized head was at height at some time after beganAt.
type headReading struct {
	height  uint64
	beganAt time.Time
	// superseded is closed once there is a later reading.
	superseded chan struct{}
}

// RecordHeadReading tells the attestor that a poll of the chain, which began at beganAt, found the last current header of
// the log to be the finalized head. The goroutine that appends to the log calls it.
func (a *Attestor) RecordHeadReading(beganAt time.Time) {
	if nextHeight := a.log.NextCurrentHeight(); nextHeight > a.log.Source().FirstHeight {
		close(a.reading.Swap(&headReading{height: nextHeight - 1, beganAt: beganAt, superseded: make(chan struct{})}).superseded)
	}
}

// ConfirmHead implements Signer. It waits for the next regular poll, so that callers cannot add load to the endpoint.
func (a *Attestor) ConfirmHead(ctx context.Context, challenge ledger.HeadChallenge) ([]ledger.HeadConfirmation, error) {
	requestedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for {
		reading := a.reading.Load()
		if !reading.beganAt.Before(requestedAt) && !a.hasSignedAbove(reading.height) {
			return a.signHead(challenge, reading.height)
		}
		select {
		case <-reading.superseded:
		case <-ctx.Done():
			return nil, apierror.New(apierror.Unavailable, "the attestor has not verified its endpoint's finalized head since the request; its next height is %d", a.log.NextHeight())
		}
	}
}

// hasSignedAbove is false while the log exceeds the head of a clock-driven chain. A signature from before a correction of the
// clock does not show that its block exists yet.
func (a *Attestor) hasSignedAbove(height uint64) bool {
	if a.log.NextCurrentHeight() < a.log.NextHeight() {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.highestSigned != nil && a.highestSigned.Height > height
}

func (a *Attestor) signHead(challenge ledger.HeadChallenge, height uint64) (confirmations []ledger.HeadConfirmation, _ error) {
	checkpoint, err := a.prepareCheckpoint(challenge.AttestorEpoch, height)
	if err != nil {
		return nil, err
	}
	for _, key := range a.keys {
		confirmations = append(confirmations, challenge.Sign(key, height, checkpoint.HeaderHash))
	}
	return confirmations, nil
}

// CollectConfirmations passes challenge to every signer, and returns one valid confirmation from each attestor of set
// that answers in time. It fails only if there is none, because a replica adds up the answers of all its sources.
func (c Collector) CollectConfirmations(ctx context.Context, set ledger.AttestorSet, challenge ledger.HeadChallenge) ([]ledger.HeadConfirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout+minorityTimeout)
	defer cancel()
	type result struct {
		confirmations []ledger.HeadConfirmation
		err           error
	}
	results := make(chan result, len(c.Signers))
	for _, signer := range c.Signers {
		go func() {
			confirmations, err := signer.ConfirmHead(ctx, challenge)
			results <- result{confirmations, err}
		}()
	}
	var collected []ledger.HeadConfirmation
	var failures error
	isCounted := make(map[string]bool)
	for range c.Signers {
		answer := <-results
		failures = errors.Join(failures, answer.err)
		for _, confirmation := range answer.confirmations {
			if err := set.VerifyConfirmation(challenge, confirmation); err != nil || isCounted[string(confirmation.PublicKey)] {
				failures = errors.Join(failures, err)
				continue
			}
			isCounted[string(confirmation.PublicKey)] = true
			if collected = append(collected, confirmation); len(collected) == set.Threshold {
				time.AfterFunc(minorityTimeout, cancel)
			}
		}
	}
	if len(collected) == 0 {
		return nil, apierror.New(apierror.Unavailable, "no attestor of epoch %d confirmed its head: %v", challenge.AttestorEpoch, failures)
	}
	return collected, nil
}
