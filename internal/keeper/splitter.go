package keeper

import "github.com/wuyan-lending/bcr/claim"

// draft is a claim whose MemberCount the keeper has verified, without its members and authorization.
type draft struct {
	claim.Claim
	// hasSuccessor reports that the claim ends before its range does.
	hasSuccessor bool
}

// splitter divides a range into claims that the registry accepts, given its blocks in ascending order. It splits only a
// block with more than claim.MaxBlockMatches matches, because every watcher has to download a split block.
type splitter struct {
	// next has the rest of the range, and the members that have been added since the last claim.
	next       claim.Claim
	matchCount int
	emit       func(draft)
}

func (s *splitter) addBlock(block blockCount) {
	if !block.isOversized() {
		s.addEvents(claim.Bound{Height: block.height}, block.eventCount, block.matchCount)
		return
	}
	position := claim.Bound{Height: block.height}
	for _, event := range block.events {
		position.LogIndex = event.logIndex
		s.addEvents(position, 1, event.matchCount)
	}
	if position.LogIndex++; s.next.FromLogIndex == 0 {
		s.endClaim(position) // Only a split claim may contain an oversized block.
	}
}

// addEvents adds events that start at position and stay together.
func (s *splitter) addEvents(position claim.Bound, eventCount, matchCount int) {
	if s.matchCount+matchCount > claim.MaxSeriesMatches {
		s.endClaim(position)
	}
	s.next.MemberCount += uint32(eventCount)
	s.matchCount += matchCount
}

// endClaim emits the claim that ends at end, unless that is the end of the range.
func (s *splitter) endClaim(end claim.Bound) {
	rest, ended := s.next.GetRange(), s.next
	if end == rest.End {
		return
	}
	ended.SetRange(claim.Range{From: rest.From, End: end})
	s.emit(draft{Claim: ended, hasSuccessor: true})
	s.next.SetRange(claim.Range{From: end, End: rest.End})
	s.next.MemberCount, s.matchCount = 0, 0
}

// endRange emits the last claim.
func (s *splitter) endRange() { s.emit(draft{Claim: s.next}) }
