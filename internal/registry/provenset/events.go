package provenset

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// loadEvents returns the events of entries. It reads each claim's extract or body once.
func (s *search) loadEvents(entries []entry) ([]ledger.Event, error) {
	events, indexes := make([]ledger.Event, len(entries)), make([]int, len(entries))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortStableFunc(indexes, func(i, j int) int { return cmp.Compare(entries[i].sequence, entries[j].sequence) })
	for len(indexes) > 0 {
		first := entries[indexes[0]]
		takeEvent := func(event *ledger.Event, _ []byte) {
			if len(indexes) > 0 && entries[indexes[0]] == (entry{getBound(event.Position), first.sequence}) {
				events[indexes[0]], indexes = event.Clone(), indexes[1:] // A member aliases its body.
			}
		}
		err := s.yieldWorker()
		if err == nil && first.sequence == indexedSequence {
			err = s.visitIndexedEvents(entries, takeEvent)
		} else if err == nil {
			err = s.visitClaim(first.sequence, takeEvent)
		}
		if err != nil {
			return nil, err
		}
		if len(indexes) > 0 && entries[indexes[0]].sequence == first.sequence {
			err = apierror.New(apierror.Internal, "claim %d lacks the event at %s", first.sequence, entries[indexes[0]].Bound)
			if s.reader != nil {
				s.reader.store.guard.Fail(err)
			}
			return nil, err
		}
	}
	return events, nil
}

// visitIndexedEvents visits the events of entries that the match index has.
func (s *search) visitIndexedEvents(entries []entry, visit func(*ledger.Event, []byte)) error {
	for _, next := range s.Ranges {
		within := entries[countEntriesBefore(entries, next.From):countEntriesBefore(entries, next.End)]
		if len(within) == 0 {
			continue
		}
		start := ledger.Position{Height: within[0].Height, LogIndex: within[0].LogIndex}
		events, err := s.view.ListProvenEvents(s.Wallet, s.EventQuery, start, within[len(within)-1].Height, len(within), s.yieldWorker)
		if err != nil {
			return err
		}
		for i := range events {
			visit(&events[i], nil)
		}
	}
	return nil
}

// visitClaim visits the extract of a claim if it has one, and otherwise its body.
func (s *search) visitClaim(sequence registry.Sequence, visit func(*ledger.Event, []byte)) error {
	if s.reader == nil || !s.reader.seekKey(makeExtractKey(sequence)) {
		return s.visitBody(sequence, visit)
	}
	members, err := bodycodec.DecompressBody(s.reader.getValue())
	if err != nil {
		return s.reader.recordMalformed()
	}
	return visitMembers(members, visit)
}
