package verdict

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
)

// filterBytesPerWorkUnit converts the size of an encoded filter for evaluation.recordWork.
const filterBytesPerWorkUnit = 50

// overlap is the terms of a policy's filter that a claim's filter includes. It is immutable.
type overlap struct {
	filterID     uint64
	policyFilter common.Hash
	terms        termSet
}

// overlapCache is direct-mapped. Filter ids are consecutive, so those of one policy rarely collide, and filling
// it costs a fraction of filling an LRU cache: see journal/verdict-index.md.
type overlapCache [1 << 16]atomic.Pointer[overlap]

// findOverlap returns the terms of the policy that the filter with filterID includes.
func (e *evaluation) findOverlap(filterID uint64) (*termSet, error) {
	policyFilter := e.policy.Filter.Hash()
	slot := &e.overlaps[(binary.LittleEndian.Uint64(policyFilter[:])+filterID)%uint64(len(e.overlaps))]
	found := slot.Load()
	if found == nil || found.filterID != filterID || found.policyFilter != policyFilter {
		encoded, err := e.reader.GetEncodedFilter(filterID)
		if err != nil {
			return nil, err
		}
		found = &overlap{filterID: filterID, policyFilter: policyFilter}
		for index := range e.policy.Filter.FindSharedTerms(encoded) {
			found.terms.addTerm(index)
		}
		slot.Store(found)
		return &found.terms, e.recordWork(len(encoded) / filterBytesPerWorkUnit)
	}
	return &found.terms, nil
}
