package provenset

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// These bound the reads from the archive of one update, which queries do not wait for.
const maxFetchesPerUpdate, fetchTimeout = 16, 2 * time.Second

type memberReader func(registry.Body) (claim.Members, error)

// storedOutline is a separate or a pending claim.
type storedOutline struct {
	table table
	registry.ClaimOutline
}

// archivedClaim is a stored claim whose body no replica copies.
type archivedClaim struct {
	storedOutline
	body    registry.Body
	members claim.Members
	err     error
}

// mergeRequestedClaims merges the claims that queries have asked for.
func (s *Set) mergeRequestedClaims(view *registry.View) error {
	if len(s.mergeRequests) == 0 {
		return nil
	}
	return s.runUpdate(view, func(u *updater) error {
		for count := len(s.mergeRequests); count > 0 && u.mergedCount < maxMergedPerUpdate && len(u.archived) < maxFetchesPerUpdate; count-- {
			if err := u.mergeStoredClaim(<-s.mergeRequests, s.config.ReadLocalMembers); err != nil {
				return err
			}
		}
		return u.mergeArchivedClaims()
	})
}

// MergePending tries to merge a bounded number of the claims whose bodies were missing. Successive calls take all of them in turn.
func (s *Set) MergePending(view *registry.View) error {
	if s.published.Load() == nil {
		return nil
	}
	pending, err := s.store.newCursor()
	if err != nil {
		return err
	}
	defer pending.close()
	pending.iterator.SetBounds([]byte{byte(pendingTable)}, []byte{byte(pendingTable + 1)})
	isValid := pending.checkMove(pending.iterator.SeekGE(s.store.nextPendingKey))
	return s.runUpdate(view, func(u *updater) error {
		for count := 0; isValid && count < maxRetriesPerUpdate && u.mergedCount < maxMergedPerUpdate && len(u.archived) < maxFetchesPerUpdate; count++ {
			outline, err := pending.readOutline()
			if err == nil {
				err = u.mergeStoredClaim(storedOutline{pendingTable, *outline}, s.config.ReadLocalMembers)
			}
			if isValid = pending.nextKey(); err != nil {
				return err
			}
		}
		if s.store.nextPendingKey = nil; isValid {
			s.store.nextPendingKey = bytes.Clone(pending.iterator.Key())
		}
		return u.mergeArchivedClaims()
	})
}

// mergeStoredClaim merges a claim if it is still in its table and readMembers supplies its body. Otherwise it may add it to u.archived.
func (u *updater) mergeStoredClaim(stored storedOutline, readMembers memberReader) error {
	key := stored.table.makeOutlineKey(&stored.ClaimOutline)
	if err := u.beginChange(stored.Wallet); err != nil || !u.reader.hasKey(key) {
		return err
	}
	outline, err := u.reader.readOutline() // A request may be older than the store.
	if err != nil {
		return err
	}
	body, err := u.view.GetBody(outline.Sequence)
	if err != nil {
		return err
	}
	isMerged, err := u.mergeClaim(outline, body, readMembers, nil)
	if isMerged {
		u.store.guard.Fail(u.batch.Delete(key, nil))
	} else if body.Pack.IsArchived && u.config.FetchMembers != nil {
		u.archived = append(u.archived, archivedClaim{storedOutline: stored, body: body})
	}
	return err
}

// mergeArchivedClaims fetches the bodies of u.archived at once, and merges those that arrive.
func (u *updater) mergeArchivedClaims() error {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for i := range u.archived {
		next := &u.archived[i]
		fetches.Go(func() { next.members, next.err = u.config.FetchMembers(ctx, next.body) })
	}
	fetches.Wait()
	for _, next := range u.archived {
		if err := u.mergeStoredClaim(next.storedOutline, func(registry.Body) (claim.Members, error) { return next.members, next.err }); err != nil {
			return err
		}
	}
	return nil
}
