package watcher

import (
	"maps"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

const sequencesPerWord = 64

// announcements is what the feed has said about false claims that the watcher may not have finished. Every watcher receives
// every refutation, so recording one costs a bit, and the omissions are indexed only once a claim needs them.
type announcements struct {
	// refutedWords is a bitmap of sequences.
	refutedWords map[uint64]uint64
	// unindexed has one list for each message whose omissions are not in omissions yet.
	unindexed [][]claim.StoredOmission
	omissions map[uint64][]ledger.Position
	// unfreezeEpoch is that of the messages which announced the omissions.
	unfreezeEpoch uint64
}

func newAnnouncements() announcements {
	return announcements{refutedWords: map[uint64]uint64{}, omissions: map[uint64][]ledger.Position{}}
}

func (a *announcements) recordMessage(message *feedMessage) {
	if a.unfreezeEpoch != message.GetUnfreezeEpoch() { // An unfreeze can revoke stored events.
		a.unfreezeEpoch, a.unindexed = message.GetUnfreezeEpoch(), nil
		clear(a.omissions)
	}
	if len(message.omissions) > 0 {
		a.unindexed = append(a.unindexed, message.omissions)
	}
	var word uint64
	for sequences := message.GetRefutedSequences(); len(sequences) > 0; sequences = sequences[1:] {
		wordIndex := sequences[0] / sequencesPerWord
		if word |= 1 << (sequences[0] % sequencesPerWord); len(sequences) == 1 || sequences[1]/sequencesPerWord != wordIndex {
			a.refutedWords[wordIndex] |= word
			word = 0
		}
	}
}

func (a *announcements) isRefuted(sequence uint64) bool {
	return a.refutedWords[sequence/sequencesPerWord]&(1<<(sequence%sequencesPerWord)) != 0
}

// attachOmissions adds the announced omissions of disputed to it.
func (a *announcements) attachOmissions(disputed *sealedClaim) {
	a.indexOmissions()
	disputed.stored = addPositions(disputed.stored, a.omissions[disputed.Sequence]...)
}

func (a *announcements) indexOmissions() {
	for _, list := range a.unindexed {
		for _, omission := range list {
			a.omissions[omission.Sequence] = addPositions(a.omissions[omission.Sequence], omission.Position)
		}
	}
	a.unindexed = nil
}

// pruneBefore forgets the claims before firstSequence, except the omissions of retainedSequences. A feed that is catching up
// announces refutations before their claims, so those of later sequences stay.
func (a *announcements) pruneBefore(firstSequence uint64, retainedSequences map[uint64]bool) {
	maps.DeleteFunc(a.refutedWords, func(index, _ uint64) bool { return index < firstSequence/sequencesPerWord })
	isNeeded := func(sequence uint64) bool { return sequence >= firstSequence || retainedSequences[sequence] }
	maps.DeleteFunc(a.omissions, func(sequence uint64, _ []ledger.Position) bool { return !isNeeded(sequence) })
	a.unindexed = slices.DeleteFunc(a.unindexed, func(list []claim.StoredOmission) bool {
		return !slices.ContainsFunc(list, func(omission claim.StoredOmission) bool { return isNeeded(omission.Sequence) })
	})
	const maxUnindexedLists = 256 // One omission can retain its list.
	if len(a.unindexed) > maxUnindexedLists {
		a.indexOmissions()
	}
}
