package provenset

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// These bound the work of one update, for which it holds a view.
	maxClaimsPerUpdate, maxMergedPerUpdate, maxRetriesPerUpdate = 4096, 1 << 19, 4096
	// A claim with fewer than minSeparateMembers is small.
	minSeparateMembers = 128
	maxChunkLength     = 512
)

// updateBuffers is the memory that successive updates reuse.
type updateBuffers struct {
	held, united []entry
	encoded      []byte
	positions    []claim.Bound
	isHeld       []bool
	newMembers   claim.Members
}

// updater changes a store. It commits its batch before it reads a wallet that the batch has changed.
type updater struct {
	*Set
	view     *registry.View
	reader   *cursor
	batch    *pebble.Batch
	changed  map[common.Address]bool
	progress progress
	// mergedCount is the number of the members that it has merged or compared.
	mergedCount int
	// archived has the stored claims whose bodies mergeArchivedClaims will fetch.
	archived []archivedClaim
}

// runUpdate commits what update has written, unless it fails. The store has whole claims in either case.
func (s *Set) runUpdate(view *registry.View, update func(*updater) error) (err error) {
	u := &updater{Set: s, view: view, batch: s.store.pebble.NewBatch(), changed: map[common.Address]bool{}, progress: s.store.progress}
	defer u.batch.Close()
	if err = update(u); err == nil {
		err = u.commitBatch()
	}
	u.closeReader()
	return err
}

func (u *updater) closeReader() {
	if u.reader != nil {
		u.reader.close()
		u.reader = nil
	}
}

func (u *updater) commitBatch() error {
	if u.closeReader(); u.batch.Empty() && u.progress == u.store.progress {
		return nil
	}
	u.putValue([]byte{byte(progressTable)}, u.progress.encode())
	if err := u.store.guard.Err(); err != nil { // A failed read looks like an absent key.
		return err
	}
	if err := u.store.recordFailure(u.batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	u.store.progress = u.progress
	u.batch.Reset()
	clear(u.changed)
	return nil
}

func (u *updater) putValue(key, value []byte) { u.store.guard.Fail(u.batch.Set(key, value, nil)) }

// beginChange makes u.reader current for wallet, which the caller may then change once.
func (u *updater) beginChange(wallet common.Address) (err error) {
	if u.changed[wallet] {
		err = u.commitBatch()
	}
	if u.changed[wallet] = true; u.reader == nil && err == nil {
		u.reader, err = u.store.newCursor()
	}
	return err
}

// addClaims indexes the next claims of view.
func (s *Set) addClaims(view *registry.View) error {
	outlines, err := view.ListOutlines(s.store.progress.lastSequence+1, maxClaimsPerUpdate)
	if err != nil || len(outlines) == 0 {
		return err
	}
	wallets, err := view.NewWalletReader()
	if err != nil {
		return err
	}
	defer wallets.Close()
	return s.runUpdate(view, func(u *updater) error {
		for i := 0; i < len(outlines) && u.mergedCount < maxMergedPerUpdate; i++ {
			if err := u.addClaim(wallets, &outlines[i]); err != nil {
				return err
			}
			u.progress.lastSequence, u.progress.lastClaimID = outlines[i].Sequence, outlines[i].ID
		}
		return nil
	})
}

func (u *updater) addClaim(wallets *registry.WalletReader, outline *registry.ClaimOutline) error {
	if outline.MemberCount == 0 {
		return nil
	}
	if err := u.beginChange(outline.Wallet); err != nil {
		return err
	}
	isSeparate, err := wallets.IsFirstClaim(outline.Sequence) // A recent node is in memory, which spares most claims a seek.
	if !isSeparate && err == nil {
		isSeparate, err = u.canStaySeparate(outline)
	}
	if err != nil {
		return err
	}
	if isSeparate {
		u.putValue(separateTable.makeOutlineKey(outline), encodeOutline(outline))
		return nil
	}
	rootKey, isSmall := makeRootKey(outline), outline.MemberCount < minSeparateMembers
	if !isSmall && u.reader.hasKey(rootKey) { // An earlier claim has merged the same members.
		return nil
	}
	isMerged, err := u.mergeNewMembers(outline)
	if !isMerged {
		u.putValue(pendingTable.makeOutlineKey(outline), encodeOutline(outline))
	} else if !isSmall {
		u.putValue(rootKey, nil)
	}
	return err
}

// mergeNewMembers is mergeClaim for the newest claim. It reads no body if the chunks have every member.
func (u *updater) mergeNewMembers(outline *registry.ClaimOutline) (isMerged bool, _ error) {
	isHeld, err := u.markHeldMembers(outline)
	if err != nil || isHeld != nil && !slices.Contains(isHeld, false) {
		return err == nil, err
	}
	body, err := u.view.GetBody(outline.Sequence)
	if err != nil {
		return false, err
	}
	return u.mergeClaim(outline, body, u.config.ReadLocalMembers, isHeld)
}

func (u *updater) canStaySeparate(outline *registry.ClaimOutline) (bool, error) {
	if outline.MemberCount < minSeparateMembers {
		return !u.reader.seekKey(separateTable.makeKey(outline.Wallet)), nil
	}
	if !u.reader.seekKey(separateTable.makeKey(outline.Wallet, outline.FromHeight)) {
		return true, nil
	}
	next, err := u.reader.readOutline()
	return err == nil && next.FromHeight > outline.ThroughHeight, err
}

// mergeClaim adds the members of a claim to the chunks, unless its body is unavailable. If fewer than half of them are new, it also
// stores those as an extract. So a history decodes at most two members of merged claims for each event. isHeld is nil, or the result of markHeldMembers.
func (u *updater) mergeClaim(outline *registry.ClaimOutline, body registry.Body, readMembers memberReader, isHeld []bool) (isMerged bool, err error) {
	var streams streamGroups
	members, bodyErr := readMembers(body)
	if bodyErr == nil {
		members = u.removeHeldMembers(members, isHeld)
		bodyErr = visitMembers(members, func(event *ledger.Event, _ []byte) { streams.addMember(outline, event) })
	}
	if bodyErr != nil {
		return false, nil //nolint:nilerr // A query that needs the body reports the error.
	}
	u.mergedCount += int(outline.MemberCount)
	var gained []claim.Bound
	for _, group := range streams.groups {
		if gained, err = u.mergeStream(outline.Wallet, group, gained); err != nil {
			return false, err
		}
	}
	if len(gained) == 0 || 2*len(gained) >= int(outline.MemberCount) {
		return true, nil
	}
	if len(gained) == streams.memberCount { // As is usual once the held members are removed.
		u.putValue(makeExtractKey(outline.Sequence), bodycodec.CompressMembers(members))
		return true, nil
	}
	slices.SortFunc(gained, claim.Bound.Compare)
	extract := make([]byte, 0, len(members))
	err = visitMembers(members, func(event *ledger.Event, packed []byte) {
		if len(gained) > 0 && gained[0] == getBound(event.Position) {
			extract, gained = append(extract, packed...), gained[1:]
		}
	})
	u.putValue(makeExtractKey(outline.Sequence), bodycodec.CompressMembers(extract))
	return true, err
}

type streamGroup struct {
	stream
	entries []entry
}

// streamGroups divides the members of one claim by stream.
type streamGroups struct {
	groups      []*streamGroup
	indexed     map[stream]*streamGroup
	last        *streamGroup
	memberCount int
}

func (g *streamGroups) addMember(outline *registry.ClaimOutline, event *ledger.Event) {
	if g.memberCount++; len(event.Topics) == 0 { // No filter matches it.
		return
	}
	selected := stream{claim.TermGroup{Contract: event.Contract, Topic0: event.Topics[0], Slots: claim.MatchSubject(event, outline.Wallet)}, outline.UnfreezeEpoch}
	if g.last == nil || g.last.stream != selected {
		if g.last = g.indexed[selected]; g.last == nil {
			if g.indexed == nil {
				g.indexed = map[stream]*streamGroup{}
			}
			g.last = &streamGroup{stream: selected}
			g.indexed[selected], g.groups = g.last, append(g.groups, g.last)
		}
	}
	g.last.entries = append(g.last.entries, entry{getBound(event.Position), outline.Sequence})
}

// mergeStream rewrites the chunks that group changes, and appends the positions that now have its sequence to gained.
func (u *updater) mergeStream(wallet common.Address, group *streamGroup, gained []claim.Bound) (_ []claim.Bound, err error) {
	for remaining, sequence := group.entries, group.entries[0].sequence; len(remaining) > 0; {
		bound := lastChunkBound
		if u.held = u.held[:0]; u.reader.seekChunk(wallet, group.stream, remaining[0].Bound) {
			var keyErr error
			_, bound, keyErr = u.reader.readChunkKey()
			if u.held, err = u.reader.readChunk(u.held); err != nil || keyErr != nil {
				return nil, cmp.Or(keyErr, err)
			}
		}
		count := countEntriesBefore(remaining, claim.Bound{Height: bound.Height, LogIndex: bound.LogIndex + 1})
		u.united, remaining = uniteEntries(u.united[:0], u.held, remaining[:count]), remaining[count:]
		previousCount := len(gained)
		for _, next := range u.united {
			if next.sequence == sequence {
				gained = append(gained, next.Bound)
			}
		}
		if len(gained) > previousCount {
			u.putChunks(wallet, group.stream, u.united, bound)
		}
	}
	return gained, nil
}

// putChunks replaces the chunk with bound. Equal parts keep every chunk of a long stream at least half full.
func (u *updater) putChunks(wallet common.Address, selected stream, entries []entry, bound claim.Bound) {
	chunkCount := (len(entries) + maxChunkLength - 1) / maxChunkLength
	for index := range chunkCount {
		chunk, chunkBound := entries[index*len(entries)/chunkCount:(index+1)*len(entries)/chunkCount], bound
		if index < chunkCount-1 {
			chunkBound = chunk[len(chunk)-1].Bound
		}
		u.encoded = encodeChunk(u.encoded[:0], chunk)
		u.putValue(makeChunkKey(wallet, selected, chunkBound), u.encoded)
	}
}

func countEntriesBefore(entries []entry, end claim.Bound) int {
	count, _ := slices.BinarySearchFunc(entries, end, func(next entry, end claim.Bound) int { return next.Compare(end) })
	return count
}
