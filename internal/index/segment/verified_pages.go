package segment

import (
	"sync/atomic"
	"time"
)

// pageSet has one bit for each page of a segment: 540 kB for 3 billion events. The nil set stays empty.
type pageSet []atomic.Uint64

func (s pageSet) hasPage(page uint64) bool {
	return page/64 < uint64(len(s)) && s[page/64].Load()>>(page%64)&1 != 0
}

func (s pageSet) addPage(page uint64) {
	if s != nil {
		s[page/64].Or(1 << (page % 64))
	}
}

// verifiedPages has pages whose verification began after startTime.
type verifiedPages struct {
	pageSet
	startTime time.Time
}

// getVerifiedPages returns the shared set of verified pages, which it empties first if it is older than maxAge.
func (s *Segment) getVerifiedPages(maxAge time.Duration) pageSet {
	current := s.verifiedPages.Load()
	if current == nil || time.Since(current.startTime) > maxAge {
		current = &verifiedPages{make(pageSet, CountPages(s.DataSize)/64+1), time.Now()}
		s.verifiedPages.Store(current)
	}
	return current.pageSet
}
