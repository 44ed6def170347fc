package provenset

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// Query selects the first proven events of a wallet that no unfreeze has revoked.
type Query struct {
	Wallet common.Address
	Filter *claim.Filter
	// EventQuery is the result of registry.NewEventQuery for Filter.
	EventQuery registry.EventQuery
	// IsNarrowed reports that EventQuery is a result of WalletReader.NarrowQuery instead, and not empty.
	IsNarrowed bool
	// Ranges ascend, and do not overlap.
	Ranges   []claim.Range
	MaxCount int
	// LoadMembers returns the members of a body. If it fails, so does the query.
	LoadMembers func(registry.Body) (claim.Members, error)
	// Yield is called between steps of bounded work, while the query holds no body. Its error ends the query.
	Yield func() error
	// ReserveMemory, unless nil, is called before Yield with the growth of the query's buffers.
	ReserveMemory func(byteCount int) error

	// isPartlyRevokedOnly skips the unmerged claims whose last block is not revoked.
	isPartlyRevokedOnly bool
}

// ListPositions returns the positions of the events that query selects in view, in ascending order. It loads only the bodies of
// unmerged claims whose positions are deleted, or whose filter has both terms of the query and others.
func (s *Set) ListPositions(view *registry.View, query *Query) ([]claim.Bound, error) {
	return runSearch(s, view, query, func(_ *search, entries []entry) ([]claim.Bound, error) {
		positions := make([]claim.Bound, len(entries))
		for i := range entries {
			positions[i] = entries[i].Bound
		}
		return positions, nil
	})
}

// ListEvents is ListPositions with the whole events.
func (s *Set) ListEvents(view *registry.View, query *Query) ([]ledger.Event, error) {
	return runSearch(s, view, query, (*search).loadEvents)
}

// runSearch passes the entries that query selects to describe. If the store fails meanwhile, it searches again without it.
func runSearch[T any](set *Set, view *registry.View, query *Query, describe func(*search, []entry) ([]T, error)) ([]T, error) {
	if mayMatch, err := mayHaveEvents(view, query); !mayMatch {
		return nil, err
	}
	searchWith := func(reader *cursor) ([]T, error) {
		s := &search{Query: query, set: set, view: view, reader: reader, overlaps: map[uint64]overlap{}}
		entries, err := s.listEntries()
		if err != nil {
			return nil, err
		}
		return describe(s, entries)
	}
	if acquired := set.acquireStore(view); acquired != nil {
		defer acquired.queries.Done()
		if reader, err := acquired.newCursor(); err == nil {
			defer reader.close()
			if results, err := searchWith(reader); acquired.guard.Err() == nil {
				return results, err
			}
		}
	}
	return searchWith(nil)
}

// mayHaveEvents answers most queries with one lookup. The state indexes a claim's last member of each kind, so a wallet without a
// match from some height on has no proven event there.
func mayHaveEvents(view *registry.View, query *Query) (bool, error) {
	if len(query.Ranges) == 0 || query.IsNarrowed {
		return len(query.Ranges) > 0, nil
	}
	reader, err := view.NewWalletReader()
	if err != nil {
		return false, err
	}
	defer reader.Close()
	reader.SelectWallet(query.Wallet)
	latest, hasRevokedMatch, err := reader.FindEvent(query.EventQuery, query.Ranges[0].From.Height)
	return err == nil && (latest != nil || hasRevokedMatch), err
}

// overlap is how many of the members of a claim match a query, as far as the claim's filter tells.
type overlap int

const (
	noMembers overlap = iota + 1
	someMembers
	allMembers
)

// search runs one query, one range after another. Its memory is proportional to MaxCount, besides one body.
type search struct {
	*Query
	set  *Set
	view *registry.View
	// reader is nil without a store.
	reader *cursor
	// overlaps is keyed by filter id.
	overlaps map[uint64]overlap

	// entries has the first maxCount events of bounds that the search has found. Once it is full, bounds ends after them.
	entries  []entry
	bounds   claim.Range
	maxCount int
	// run and spare are reused buffers.
	run, spare    []entry
	reservedBytes int
}

func (s *search) yieldWorker() error {
	byteCount := (cap(s.entries) + cap(s.run) + cap(s.spare)) * int(unsafe.Sizeof(entry{}))
	if s.ReserveMemory != nil && byteCount > s.reservedBytes {
		if err := s.ReserveMemory(byteCount - s.reservedBytes); err != nil {
			return err
		}
		s.reservedBytes = byteCount
	}
	return s.Yield()
}

func (s *search) listEntries() (entries []entry, _ error) {
	var indexed progress
	if s.reader != nil {
		if err := s.reader.readProgress(&indexed); err != nil {
			return nil, err
		}
	}
	for _, s.bounds = range s.Ranges {
		if s.entries, s.maxCount = nil, s.MaxCount-len(entries); s.maxCount == 0 || s.bounds.IsEmpty() {
			continue
		}
		if err := s.searchRange(indexed.lastSequence); err != nil {
			return nil, err
		}
		if entries == nil {
			entries = s.entries
		} else {
			entries = append(entries, s.entries...)
		}
	}
	return entries, nil
}

func (s *search) searchRange(indexedThrough registry.Sequence) (err error) {
	for _, add := range []func() error{s.addChunks, s.addSeparateClaims, s.addPendingClaims} {
		if s.reader != nil && err == nil {
			err = add()
		}
	}
	if err == nil {
		err = s.view.VisitOutlines(s.Wallet, indexedThrough+1, func(outline *registry.ClaimOutline) error { return s.addClaim(outline, 0) })
	}
	if err != nil {
		return err
	}
	start := ledger.Position{Height: s.bounds.From.Height, LogIndex: s.bounds.From.LogIndex}
	indexed, err := s.view.ListEventPositions(s.Wallet, s.EventQuery, start, s.bounds.GetThroughHeight(), s.maxCount, s.yieldWorker)
	s.run = s.run[:0]
	for i := range indexed {
		s.run = append(s.run, entry{getBound(indexed[i].Position), indexedSequence})
	}
	s.addRun(s.run)
	return err
}

// addRun adds the part of run, which ascends, that lies within s.bounds.
func (s *search) addRun(run []entry) {
	run = run[countEntriesBefore(run, s.bounds.From):countEntriesBefore(run, s.bounds.End)]
	if len(run) == 0 {
		return
	}
	keptCount := countEntriesBefore(s.entries, run[0].Bound)
	run, s.spare = run[:min(len(run), s.maxCount)], append(s.spare[:0], s.entries[keptCount:]...)
	s.entries = uniteEntries(slices.Grow(s.entries[:keptCount], len(s.spare)+len(run)), s.spare, run)
	if len(s.entries) >= s.maxCount {
		s.entries = s.entries[:s.maxCount]
		last := s.entries[s.maxCount-1]
		s.bounds.End = claim.Bound{Height: last.Height, LogIndex: last.LogIndex + 1}
	}
}

func (s *search) addChunks() error { return s.visitStreams(s.addRun) }

// visitStreams calls visit with the first entries within s.bounds of each stream that matches the filter, at least s.maxCount if there are
// that many. It alternates between the filter's groups and the wallet's streams, so the smaller number bounds its seeks.
func (s *search) visitStreams(visit func(run []entry)) error {
	compareGroups := func(left, right claim.TermGroup) int {
		return cmp.Or(left.Contract.Cmp(right.Contract), left.Topic0.Cmp(right.Topic0))
	}
	groups := s.Filter.Groups()
	for target := (stream{TermGroup: claim.TermGroup{Contract: groups[0].Contract, Topic0: groups[0].Topic0}}); s.reader.seekKey(makeChunkKey(s.Wallet, target, claim.Bound{})); {
		found, _, err := s.reader.readChunkKey()
		index, isQueried := slices.BinarySearchFunc(groups, found.TermGroup, compareGroups)
		if groups = groups[index:]; err != nil || len(groups) == 0 {
			return err
		}
		if !isQueried {
			target = stream{TermGroup: claim.TermGroup{Contract: groups[0].Contract, Topic0: groups[0].Topic0}}
			continue
		}
		if found.Slots&groups[0].Slots != 0 {
			if err := cmp.Or(s.yieldWorker(), s.readStream(found)); err != nil {
				return err
			}
			visit(s.run)
		}
		target = stream{found.TermGroup, found.unfreezeEpoch + 1}
	}
	return nil
}

// readStream sets s.run.
func (s *search) readStream(selected stream) (err error) {
	s.run = s.run[:0]
	for isValid := s.reader.seekChunk(s.Wallet, selected, s.bounds.From); isValid; isValid = s.reader.nextKey() {
		_, bound, keyErr := s.reader.readChunkKey()
		previousCount := len(s.run)
		if s.run, err = s.reader.readChunk(s.run); err != nil || keyErr != nil {
			return cmp.Or(keyErr, err)
		}
		s.run = s.run[:previousCount+len(s.removeInvisibleEntries(s.run[previousCount:], selected.unfreezeEpoch))]
		if len(s.run) >= s.maxCount || !bound.IsBefore(s.bounds.End) || s.view.IsBlockRevoked(selected.unfreezeEpoch, bound.Height) {
			break
		}
	}
	return nil
}

// removeInvisibleEntries removes the entries of a chunk that are outside s.bounds, newer than the view or revoked.
func (s *search) removeInvisibleEntries(chunk []entry, unfreezeEpoch uint64) []entry {
	within := chunk[countEntriesBefore(chunk, s.bounds.From):countEntriesBefore(chunk, s.bounds.End)]
	validCount := sort.Search(len(within), func(i int) bool { return s.view.IsBlockRevoked(unfreezeEpoch, within[i].Height) })
	visible, lastSequence := chunk[:0], s.view.LastSequence()
	for _, next := range within[:validCount] {
		if next.sequence <= lastSequence {
			visible = append(visible, next)
		}
	}
	return visible
}

func (s *search) addSeparateClaims() error { return s.addStoredClaims(separateTable) }

func (s *search) addPendingClaims() error { return s.addStoredClaims(pendingTable) }

func (s *search) addStoredClaims(outlines table) error {
	for isValid := s.reader.seekKey(outlines.makeKey(s.Wallet, s.bounds.From.Height)); isValid; isValid = s.reader.nextKey() {
		outline, err := s.reader.readOutline()
		if err != nil || outlines == separateTable && outline.FromHeight > s.bounds.GetThroughHeight() {
			return err
		}
		if err := s.addClaim(outline, outlines); err != nil {
			return err
		}
	}
	return nil
}

// addClaim adds the members of a claim that is not merged. A claim without a term of the query counts too, because an event can
// have the wallet in two slots. outlines is the table that has the claim, or 0.
func (s *search) addClaim(outline *registry.ClaimOutline, outlines table) error {
	if err := s.yieldWorker(); err != nil || outline.Wallet != s.Wallet || outline.MemberCount == 0 || outline.Sequence > s.view.LastSequence() ||
		outline.ThroughHeight < s.bounds.From.Height || outline.FromHeight > s.bounds.GetThroughHeight() {
		return err
	}
	isRevoked := func(height uint64) bool { return s.view.IsBlockRevoked(outline.UnfreezeEpoch, height) }
	if isRevoked(max(outline.FromHeight, s.bounds.From.Height)) || s.isPartlyRevokedOnly && (outline.MemberCount == 1 || !isRevoked(outline.ThroughHeight)) {
		return nil
	}
	shared, err := s.findOverlap(outline.FilterID)
	if err != nil || shared == noMembers {
		return err
	}
	s.run = s.run[:0]
	addMember := func(position ledger.Position) {
		if bound := getBound(position); len(s.run) < s.maxCount && !bound.IsBefore(s.bounds.From) && !isRevoked(bound.Height) {
			s.run = append(s.run, entry{bound, outline.Sequence})
		}
	}
	hasPositions := false
	if shared == allMembers {
		hasPositions, err = s.visitPositions(outline, addMember)
	}
	if !hasPositions && err == nil {
		err = s.visitBody(outline.Sequence, func(event *ledger.Event, _ []byte) {
			if s.Filter.Matches(event, &s.Wallet) {
				addMember(event.Position)
			}
		})
		// A merge of each separate claim would put the evicted positions back on the disk.
		if outlines == pendingTable || outlines == separateTable && shared == someMembers {
			select {
			case s.set.mergeRequests <- storedOutline{outlines, *outline}:
			default: // The next such query asks again.
			}
		}
	}
	s.addRun(s.run)
	return err
}

func (s *search) findOverlap(filterID uint64) (overlap, error) {
	const maxOverlapCount = 1024
	if known := s.overlaps[filterID]; known != 0 {
		return known, nil
	}
	filter, err := s.view.GetFilter(filterID)
	if err != nil {
		return 0, err
	}
	shared := noMembers
	if filter.Hash() == s.Filter.Hash() || len(slices.Collect(s.Filter.FindSharedTerms(filter.Encode()))) == len(filter.Terms()) {
		shared = allMembers
	} else if s.EventQuery.SharesEventKind(filter) {
		shared = someMembers
	}
	if len(s.overlaps) < maxOverlapCount {
		s.overlaps[filterID] = shared
	}
	return shared, nil
}

// visitPositions visits at least the positions within s.bounds, and nothing if the replica has deleted the positions.
func (s *search) visitPositions(outline *registry.ClaimOutline, visit func(ledger.Position)) (hasPositions bool, _ error) {
	encoded, err := s.view.FindPositions(outline.Sequence)
	if encoded == nil || err != nil {
		return false, err
	}
	if count := encoded.GetCount(); count != int(outline.MemberCount) {
		return false, apierror.New(apierror.Internal, "claim %d has %d members, and %d positions", outline.Sequence, outline.MemberCount, count)
	}
	for position := range encoded.VisitFrom(s.bounds.From.Height) {
		if !getBound(position).IsBefore(s.bounds.End) {
			break
		}
		visit(position)
	}
	return true, nil
}

func (s *search) visitBody(sequence registry.Sequence, visit func(*ledger.Event, []byte)) error {
	body, err := s.view.GetBody(sequence)
	if err != nil {
		return err
	}
	members, err := s.LoadMembers(body)
	if err != nil {
		return err
	}
	return visitMembers(members, visit)
}
