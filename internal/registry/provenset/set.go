// Package provenset lists the events that a registry holds for a wallet, at a cost that does not grow with the wallet's claims.
//
// The state indexes every omission and every member of a series claim, but only the last members of a claim on a wallet. A Set
// indexes the other members, in a local database that it derives from the applied claims. See journal/proven-set.md.
package provenset

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// updateInterval collects claims into batches. A query reads the claims since the last batch from the state.
	updateInterval = 20 * time.Millisecond
	// retryInterval follows a failure, and separates the attempts to merge the claims whose bodies were missing.
	retryInterval = time.Second
	// flushInterval bounds the claims that are indexed again after a crash.
	flushInterval    = time.Minute
	maxMergeRequests = 1024
)

// Config configures a Set. Only FetchMembers is optional.
type Config struct {
	FS vfs.FS
	// Directory belongs to the Set, which deletes its content if that is damaged or is of another registry.
	Directory string
	// ReadLocalMembers returns the members of a body, or fails if it would have to wait for another machine.
	ReadLocalMembers func(registry.Body) (claim.Members, error)
	// FetchMembers reads a body from the archive. It is called concurrently.
	FetchMembers func(context.Context, registry.Body) (claim.Members, error)
	Logger       *slog.Logger
}

// Set indexes the members of the claims on wallets. It follows the claims in sequence order, and stores each one that has members
// in exactly one of three forms:
//
//   - Separate: only its outline. A wallet's separate claims have disjoint ranges, and at most one of them is small, so a query reads
//     them about as fast as their union. First claims and renewals take this form, which needs no body.
//   - Merged: its members are in the wallet's chunks, which hold each event once, by kind and position.
//   - Pending: only its outline, because its body was missing when it was to be merged.
//
// A query unites these with the claims that the Set has not reached, and skips what is newer than its view. So the result depends
// only on the view: a Set that lags, is being rebuilt, has failed or is nil only takes longer.
//
// One goroutine calls Run, or Update, MergePending and Close. Queries are safe for concurrent use.
type Set struct {
	config Config
	// published is the store once it is known to follow the state's claims, and otherwise nil.
	published atomic.Pointer[store]
	// mergeRequests has claims whose bodies a query has loaded.
	mergeRequests chan storedOutline
	// store is nil until Update opens it.
	store *store
	updateBuffers
}

// New returns a Set. It does no I/O.
func New(config Config) *Set {
	return &Set{config: config, mergeRequests: make(chan storedOutline, maxMergeRequests)}
}

// Run follows the views that getView returns until ctx ends, and then closes s.
func (s *Set) Run(ctx context.Context, getView func() (*registry.View, error)) {
	defer s.Close()
	retryTime, flushTime := time.Now(), time.Now()
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		view, err := getView()
		if delay = retryInterval; err != nil {
			continue // The state reports its own failure.
		}
		isCurrent, err := s.Update(view)
		if err == nil && time.Since(retryTime) >= retryInterval {
			err, retryTime = s.MergePending(view), time.Now()
		}
		view.Release()
		if err == nil && time.Since(flushTime) >= flushInterval {
			err, flushTime = s.store.flush(), time.Now()
		}
		switch {
		case err != nil:
			s.config.Logger.Warn("updating the proven set failed; histories are slower until it succeeds", "error", err.Error())
		case isCurrent:
			delay = updateInterval
		default:
			delay = 0
		}
	}
}

// Update indexes a bounded number of the claims of view, and reports whether none remains. Successive views must not go back.
func (s *Set) Update(view *registry.View) (isCurrent bool, _ error) {
	if err := s.prepareStore(view); err != nil || s.published.Load() == nil {
		return true, err
	}
	if err := s.mergeRequestedClaims(view); err != nil {
		return false, err
	}
	err := s.addClaims(view)
	return s.store.progress.lastSequence >= view.LastSequence(), err
}

// prepareStore opens the store, replaces one that is useless, and publishes one that follows the claims of view. A store that is
// ahead of view, as after a crash, stays unpublished until a view has its last claim.
func (s *Set) prepareStore(view *registry.View) (err error) {
	if s.store == nil {
		if s.store, err = openStore(s.config, view.Epoch()); err != nil {
			return s.resetStore(view, err.Error())
		}
	}
	stored := s.store.progress
	switch {
	case s.store.guard.Err() != nil:
		return s.resetStore(view, s.store.guard.Err().Error())
	case stored.registryEpoch != view.Epoch():
		return s.resetStore(view, "it is of another registry epoch")
	case s.published.Load() != nil || stored.lastSequence > view.LastSequence():
		return nil
	}
	if stored.lastSequence > 0 {
		last, err := view.ListOutlines(stored.lastSequence, 1)
		if err != nil {
			return err
		}
		if last[0].ID != stored.lastClaimID {
			return s.resetStore(view, "its last claim differs from the state's")
		}
	}
	s.published.Store(s.store)
	return nil
}

func (s *Set) resetStore(view *registry.View, cause string) (err error) {
	s.config.Logger.Info("rebuilding the proven set", "cause", cause)
	s.Close()
	if err := s.config.FS.RemoveAll(s.config.Directory); err != nil {
		return err
	}
	s.store, err = openStore(s.config, view.Epoch())
	s.published.Store(s.store)
	return err
}

// Close makes the index durable if it can, and closes it after the queries in progress. Update opens it again.
func (s *Set) Close() {
	if s.published.Store(nil); s.store != nil {
		s.store.close()
		s.store = nil
	}
}

// acquireStore returns the published store with a reference, or nil if it cannot serve view.
func (s *Set) acquireStore(view *registry.View) *store {
	if s == nil {
		return nil
	}
	published := s.published.Load()
	if published == nil || published.registryEpoch != view.Epoch() || published.guard.Err() != nil || !published.tryAcquire() {
		return nil
	}
	return published
}
