package client

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// UnconfirmedCursor is the cursor of no verdict. A stream that resumes from it reports each of the wallet's events, and then its
	// current verdict. From the cursor 0 it would report only the latest event.
	UnconfirmedCursor = 1 << 61

	// A combined cursor is cleanCursor, or a hash below 1<<60 with one of these bits.
	eventCursorBit, reasonCursorBit = 1 << 62, 1 << 60
	// unavailableCursor stands for a part that is CHAIN_UNAVAILABLE. No replica sends it.
	unavailableCursor = UnconfirmedCursor + 1
)

// maxStartDuration ends the wait for a stream that answers but never confirms.
const maxStartDuration = 5 * time.Minute

var errUnconfirmed = errors.New("its stream has stopped confirming the verdicts")

// chainStatus is what a verdictMerger knows about a chain's stream.
type chainStatus uint8

const (
	// chainAwaited is neither of the others yet: the stream is starting, or the subscriber has delayed its responses.
	chainAwaited chainStatus = iota
	// chainCurrent has confirmed its clean verdicts within their lifetime.
	chainCurrent
	// chainSilent counts as CHAIN_UNAVAILABLE for each wallet without an event.
	chainSilent
)

// verdictMerger turns the streams of several chains about one shard into one stream of combined verdicts. It does no I/O.
//
// Invariants:
//   - It reports CLEAN only while every chain is current, and only from parts that this run has received.
//   - It reports each received event at once, whatever the other chains' status. The exception is a wallet that the subscriber already
//     has as EVENTS_FOUND, whose events wait while a chain is awaited: only all chains' events together identify its cursor.
//   - It replaces EVENTS_FOUND only once every chain has sent a part without an event.
type verdictMerger struct {
	chains []mergedChain
	// wallets ascends. cursors has, for each, the cursor of the combined verdict that the subscriber has.
	wallets []string
	cursors []uint64
	// isOutdated marks the wallets whose parts have changed since takeChanges last combined them without an awaited chain.
	isOutdated []bool
	// hasOutdated reports a change since takeChanges last looked at them, and hasDeferred that a chain was awaited then.
	hasOutdated, hasDeferred bool
	// events has the unreported events of a wallet, by its index.
	events map[int][]*bcrv1.VerdictChange
}

type mergedChain struct {
	reader *chainReader
	// parts has the latest change of each wallet, or nil.
	parts        []*bcrv1.VerdictChange
	commitIndex  uint64
	pendingCount uint32
	status       chainStatus
	// The chain is current until expiryTime, and silent after silenceTime, which excludes the time spent in the subscriber.
	expiryTime, silenceTime time.Time
	// failure is set from the end of a stream until the next confirmation.
	failure error
}

func newVerdictMerger(readers []*chainReader, shard *bcrv1.StreamVerdictsRequest, now time.Time) *verdictMerger {
	walletCount := len(shard.GetWallets())
	merger := &verdictMerger{
		wallets: shard.GetWallets(), cursors: slices.Clone(shard.GetCursors()), isOutdated: make([]bool, walletCount), events: map[int][]*bcrv1.VerdictChange{},
	}
	hasClean := slices.Contains(merger.cursors, cleanCursor)
	for _, reader := range readers {
		// A large book's streams can take long to start. Without a CLEAN to end, only the failure of a stream makes its chain silent.
		silenceTime := now.Add(maxStartDuration)
		if hasClean {
			silenceTime = now.Add(reader.connection.client.config.RetryTimeout)
		}
		merger.chains = append(merger.chains, mergedChain{reader: reader, parts: make([]*bcrv1.VerdictChange, walletCount), silenceTime: silenceTime})
	}
	return merger
}

// applyUpdate fails if the streams of all chains have failed.
func (m *verdictMerger) applyUpdate(update streamUpdate, now time.Time) error {
	chain := &m.chains[update.chainIndex]
	if update.failure != nil {
		if chain.failure = update.failure; !slices.ContainsFunc(m.chains, func(other mergedChain) bool { return other.failure == nil }) {
			return joinChainFailures(m.chains)
		}
		return nil
	}
	chain.commitIndex, chain.pendingCount = update.response.GetCommitIndex(), update.response.GetPendingCount()
	if confirmsCleanVerdicts(update.response) {
		chain.expiryTime, chain.failure = update.receivedTime.Add(update.lifetime), nil
		chain.silenceTime = now.Add(update.lifetime)
	}
	for _, change := range update.response.GetChanges() {
		index := -1
		for _, wallet := range change.GetWallets() {
			if index++; index >= len(m.wallets) || m.wallets[index] != wallet { // The wallets of a change are often consecutive.
				var isFollowed bool
				if index, isFollowed = slices.BinarySearch(m.wallets, wallet); !isFollowed {
					continue
				}
			}
			chain.parts[index], m.isOutdated[index], m.hasOutdated = change, true, true
			if change.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
				m.events[index] = append(m.events[index], m.buildChange(index, update.chainIndex, m.computeEventCursor(index)))
			}
		}
		change.Wallets = nil // chain.parts would keep them in memory.
	}
	return nil
}

// postponeSilence excludes duration, in which no response could be received, from each chain's silence.
func (m *verdictMerger) postponeSilence(duration time.Duration) {
	for i := range m.chains {
		if chain := &m.chains[i]; chain.status != chainSilent {
			chain.silenceTime = chain.silenceTime.Add(duration)
		}
	}
}

// updateStatuses reports whether any chain is awaited at now.
func (m *verdictMerger) updateStatuses(now time.Time) (isAnyAwaited bool) {
	for i := range m.chains {
		chain, status := &m.chains[i], chainAwaited
		if chain.failure != nil || now.After(chain.silenceTime) {
			status = chainSilent
		} else if now.Before(chain.expiryTime) {
			status = chainCurrent
		}
		if (status == chainSilent) != (chain.status == chainSilent) {
			for index := range m.isOutdated {
				m.isOutdated[index], m.hasOutdated = true, true
			}
		}
		chain.status, isAnyAwaited = status, isAnyAwaited || status == chainAwaited
	}
	return isAnyAwaited
}

// takeChanges returns what the subscriber lacks at now.
func (m *verdictMerger) takeChanges(now time.Time) *bcrv1.StreamVerdictsResponse {
	isAnyAwaited := m.updateStatuses(now)
	response := &bcrv1.StreamVerdictsResponse{Changes: m.takeEvents(isAnyAwaited), CleanVerdictsCurrent: !isAnyAwaited}
	for i := range m.chains {
		response.PendingCount = max(response.GetPendingCount(), m.chains[i].pendingCount)
	}
	if isAnyAwaited {
		response.PendingCount = uint32(len(m.wallets))
	}
	if m.hasOutdated || m.hasDeferred && !isAnyAwaited {
		m.hasOutdated, m.hasDeferred = false, isAnyAwaited
		response.Changes = m.appendCombinedChanges(response.GetChanges(), isAnyAwaited)
	}
	return response
}

// appendCombinedChanges appends the new combined verdicts of the outdated wallets.
func (m *verdictMerger) appendCombinedChanges(appended []*bcrv1.VerdictChange, isAnyAwaited bool) []*bcrv1.VerdictChange {
	// Wallets with the same parts share a change.
	changes, key := map[string]*bcrv1.VerdictChange{}, []byte(nil)
	for index, isOutdated := range m.isOutdated {
		// A CLEAN must end at once, but any other change can wait for the awaited parts, which may supersede it.
		if !isOutdated || isAnyAwaited && m.cursors[index] != cleanCursor {
			continue
		}
		chainIndex, cursor := m.combineParts(index)
		isDecided := m.chains[chainIndex].status == chainSilent || m.getPart(index, chainIndex) != nil
		if isAnyAwaited && !isDecided {
			continue
		}
		if m.isOutdated[index] = isAnyAwaited; cursor == m.cursors[index] || m.mayHaveUnseenEvent(index) {
			continue
		}
		key = key[:0]
		for chainIndex := range m.chains {
			key = binary.LittleEndian.AppendUint64(key, m.getPartCursor(index, chainIndex))
		}
		if change := changes[string(key)]; change != nil {
			change.Wallets = append(change.Wallets, m.wallets[index])
		} else {
			change = m.buildChange(index, chainIndex, cursor)
			changes[string(key)], appended = change, append(appended, change)
		}
		m.cursors[index] = cursor
	}
	return appended
}

func (m *verdictMerger) takeEvents(isAnyAwaited bool) (changes []*bcrv1.VerdictChange) {
	for index, events := range m.events {
		if isAnyAwaited && m.cursors[index]&eventCursorBit != 0 {
			continue
		}
		reportedIndex := slices.IndexFunc(events, func(event *bcrv1.VerdictChange) bool { return event.GetCursor() == m.cursors[index] })
		changes, m.cursors[index] = append(changes, events[reportedIndex+1:]...), events[len(events)-1].GetCursor()
		delete(m.events, index)
	}
	return changes
}

// mayHaveUnseenEvent reports whether the subscriber's EVENTS_FOUND can be from a chain that has not answered in this run.
func (m *verdictMerger) mayHaveUnseenEvent(index int) bool {
	return m.cursors[index]&eventCursorBit != 0 && slices.ContainsFunc(m.chains, func(chain mergedChain) bool { return chain.parts[index] == nil })
}

// getPart returns nil for a part that is CHAIN_UNAVAILABLE or has not arrived.
func (m *verdictMerger) getPart(index, chainIndex int) *bcrv1.VerdictChange {
	chain := &m.chains[chainIndex]
	if part := chain.parts[index]; chain.status != chainSilent || part.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
		return part
	}
	return nil
}

func (m *verdictMerger) getPartCursor(index, chainIndex int) uint64 {
	return cmp.Or(m.getPart(index, chainIndex).GetCursor(), unavailableCursor)
}

// combineParts returns the chain whose part decides the wallet's verdict, and the combined cursor.
func (m *verdictMerger) combineParts(index int) (chainIndex int, cursor uint64) {
	kind, chainIndex := verdictrank.SelectWorst(len(m.chains), func(chainIndex int) bcrv1.VerdictKind { return m.getPart(index, chainIndex).GetKind() })
	switch kind {
	case bcrv1.VerdictKind_VERDICT_KIND_CLEAN:
		return chainIndex, cleanCursor
	case bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND:
		return chainIndex, m.computeEventCursor(index)
	default:
		return chainIndex, m.hashPart(index, chainIndex) | reasonCursorBit
	}
}

// computeEventCursor identifies the wallet's latest event on each chain, whatever the order of the chains.
func (m *verdictMerger) computeEventCursor(index int) uint64 {
	cursor := uint64(eventCursorBit)
	for chainIndex := range m.chains {
		if m.getPart(index, chainIndex).GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND {
			cursor ^= m.hashPart(index, chainIndex)
		}
	}
	return cursor
}

func (m *verdictMerger) hashPart(index, chainIndex int) uint64 {
	var content [40]byte
	registryID := m.chains[chainIndex].reader.registryID
	binary.LittleEndian.PutUint64(content[copy(content[:], registryID[:]):], m.getPartCursor(index, chainIndex))
	return xxhash.Sum64(content[:]) % reasonCursorBit
}

// buildChange returns the wallet's combined verdict, which the part of chainIndex decides.
func (m *verdictMerger) buildChange(index, chainIndex int, cursor uint64) *bcrv1.VerdictChange {
	change := &bcrv1.VerdictChange{Wallets: []string{m.wallets[index]}, Cursor: cursor}
	for i := range m.chains {
		chain := &m.chains[i]
		part := &bcrv1.VerdictPart{Chain: chain.reader.name, RegistryId: chain.reader.registryIDText, Verdict: &bcrv1.Verdict{
			Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_CHAIN_UNAVAILABLE,
		}}
		if received := m.getPart(index, i); received != nil {
			part.CommitIndex, part.Verdict = chain.commitIndex, &bcrv1.Verdict{
				Kind: received.GetKind(), Reason: received.GetReason(), Remedy: received.GetRemedy(), Event: received.GetEvent(), EventClaimId: received.GetEventClaimId(),
			}
		} else {
			part.Verdict.Remedy = chain.reader.describeFailure(cmp.Or(chain.failure, errUnconfirmed))
		}
		change.Parts = append(change.Parts, part)
	}
	deciding := change.GetParts()[chainIndex].GetVerdict()
	change.Kind, _ = verdictrank.SelectWorst(len(m.chains), func(i int) bcrv1.VerdictKind { return change.GetParts()[i].GetVerdict().GetKind() })
	if cursor != cleanCursor {
		change.Chain, change.NeedsWalletClaim = m.chains[chainIndex].reader.name, m.getPart(index, chainIndex).GetNeedsWalletClaim()
		change.Reason, change.Remedy, change.Event, change.EventClaimId = deciding.GetReason(), deciding.GetRemedy(), deciding.GetEvent(), deciding.GetEventClaimId()
	}
	return change
}
