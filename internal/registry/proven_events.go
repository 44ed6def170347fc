package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	matchPositionOffset = walletHeaderSize + matchGroupSize
	matchPositionSize   = matchKeySize - matchPositionOffset
)

// ListProvenEvents returns the first maxCount indexed events of wallet that match query, from the height and log index of
// start through throughHeight. It calls yield before it loads each event, and fails with its error.
func (v *View) ListProvenEvents(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ledger.Event, error) {
	proven, err := v.ListEventsWithClaims(wallet, query, start, throughHeight, maxCount, yield)
	events := make([]ledger.Event, len(proven))
	for i := range proven {
		events[i] = proven[i].Event
	}
	return events, err
}

// ListEventsWithClaims is ListProvenEvents with the claim that proved each event.
func (v *View) ListEventsWithClaims(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ProvenEvent, error) {
	matches, err := v.listMatches(wallet, query, start, throughHeight, maxCount)
	if err != nil {
		return nil, err
	}
	events := make([]ProvenEvent, len(matches))
	for i, match := range matches {
		if err := yield(); err != nil {
			return nil, err
		}
		proven, err := v.loadProvenEvent(CommitIndex(readNumber(match[matchPositionSize:], 1)), readNumber(match[matchPositionSize:], 2))
		if err != nil {
			return nil, err
		}
		events[i] = *proven
	}
	return events, nil
}

// ListEventPositions is ListProvenEvents without the loads: each event has only its height and log index.
func (v *View) ListEventPositions(
	wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int, yield func() error,
) ([]ledger.Event, error) {
	matches, err := v.listMatches(wallet, query, start, throughHeight, maxCount)
	events := make([]ledger.Event, len(matches))
	for i, match := range matches {
		events[i].Position = ledger.Position{Height: ^readNumber(match, 0), LogIndex: ^binary.BigEndian.Uint32(match[numberSize:])}
	}
	return events, cmp.Or(err, yield())
}

// listMatches returns, for each event of ListProvenEvents, its inverted position followed by the value of its match.
func (v *View) listMatches(wallet common.Address, query EventQuery, start ledger.Position, throughHeight uint64, maxCount int) (matches [][]byte, _ error) {
	if row, err := v.getRow(wallet); err != nil || !query.mayMatchRow(&row) {
		return nil, err
	}
	header := matchSection.appendKey(nil, wallet)
	iterator, err := v.tables.NewIter(&pebble.IterOptions{LowerBound: header, UpperBound: (matchSection + 1).appendKey(nil, wallet)})
	if err != nil {
		return nil, v.database.recordFailure(err)
	}
	defer iterator.Close()
	afterStart := append(binary.BigEndian.AppendUint32(appendNumbers(nil, ^start.Height), ^start.LogIndex), 0)
	afterGroup := bytes.Repeat([]byte{0xff}, matchPositionSize+1)
	for _, kind := range query {
		prefix := slices.Concat(header, kind.key)
		for target := prefix; iterator.Error() == nil && iterator.SeekGE(target) && bytes.HasPrefix(iterator.Key(), prefix); {
			group := bytes.Clone(iterator.Key()[:matchPositionOffset])
			if target = slices.Concat(group, afterGroup); claim.SlotMask(binary.BigEndian.Uint16(group[len(prefix):]))&kind.slots == 0 {
				continue
			}
			iterator.SeekLT(slices.Concat(group, afterStart))
			matches = append(matches, v.readMatchGroup(iterator, group, throughHeight, maxCount)...)
			slices.SortFunc(matches, func(left, right []byte) int { return bytes.Compare(right, left) })
			matches = matches[:min(len(matches), maxCount)]
		}
	}
	return matches, v.database.recordFailure(iterator.Error())
}

// readMatchGroup returns up to maxCount unrevoked matches of group, from the iterator towards later events.
func (v *View) readMatchGroup(iterator *pebble.Iterator, group []byte, throughHeight uint64, maxCount int) (matches [][]byte) {
	for isValid := iterator.Valid(); isValid && len(matches) < maxCount && bytes.HasPrefix(iterator.Key(), group); isValid = iterator.Prev() {
		position := iterator.Key()[matchPositionOffset:]
		height := ^readNumber(position, 0)
		if height > throughHeight {
			break
		}
		if !v.settings.isRevoked(readNumber(iterator.Value(), 0), height) {
			matches = append(matches, slices.Concat(position, iterator.Value()))
		}
	}
	return matches
}
