package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/hashindex"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// findLastIndexedClaim returns the last claim from first on that the index lists under key, and that isMatch selects. The
// sequence is 0 if there is none. No such claim may follow last, unless it is already indexed.
func (r *reader) findLastIndexedClaim(key uint64, first, last Sequence, isMatch func(*registrypb.Claim) bool) (storedClaim, error) {
	if err := r.waitForClaims(last); err != nil {
		return storedClaim{}, err
	}
	query := hashindex.Query{Key: key, FirstSequence: uint64(first), LastSequence: uint64(r.counters.LastSequence), IsDescending: true, MaxCount: 1}
	for {
		candidates, err := r.database.claims.Index.ListSequences(query)
		if len(candidates) == 0 || err != nil {
			return storedClaim{}, r.database.RecordFailure(err)
		}
		record, err := r.getRecord(Sequence(candidates[0]))
		if err != nil {
			return storedClaim{}, err
		}
		if isMatch(record) {
			return storedClaim{sequence: Sequence(candidates[0]), record: record}, nil
		}
		query.LastSequence = candidates[0] - 1
	}
}

// findSealResult returns the result of the seal of the claim id, or a zero Result unless that claim has a sequence from first on.
func (r *reader) findSealResult(id common.Hash, first Sequence) (Result, error) {
	found, err := r.findSealedClaim(id, first)
	return Result{CommitIndex: getSealIndex(found.record), Sequence: found.sequence}, err
}

// findSealedClaim is findSealResult for the claim, without its settlement.
func (r *reader) findSealedClaim(id common.Hash, first Sequence) (storedClaim, error) {
	key, last := claimlog.HashID(id), r.counters.LastSequence
	if r.pendingIDs != nil {
		last = max(r.pendingIDs.newer[key], r.pendingIDs.older[key])
	}
	return r.findLastIndexedClaim(key, first, last, func(record *registrypb.Claim) bool { return getID(record) == id })
}

// listAddressClaims returns the first maxCount claims of candidates whose account or subject is address, in ascending
// or descending order. It can include claims of another address with the same hash, so the caller checks the records.
func (r *reader) listAddressClaims(address common.Address, candidates claimlog.Range, isDescending bool, maxCount int) ([]Sequence, error) {
	if err := r.waitForClaims(candidates.Last); err != nil {
		return nil, err
	}
	indexed, err := r.database.claims.Index.ListSequences(hashindex.Query{
		Key: claimlog.HashAddress(address), FirstSequence: uint64(candidates.First), LastSequence: uint64(min(candidates.Last, r.counters.LastSequence)),
		IsDescending: isDescending, MaxCount: maxCount,
	})
	sequences := make([]Sequence, len(indexed))
	for i, sequence := range indexed {
		sequences[i] = Sequence(sequence)
	}
	return sequences, r.database.RecordFailure(err)
}

// scanAddressClaims calls visit for each claim that listAddressClaims returns, until it returns false or an error.
func (r *reader) scanAddressClaims(address common.Address, candidates claimlog.Range, isDescending bool, visit func(Sequence) (bool, error)) error {
	const pageSize = 1024
	for {
		sequences, err := r.listAddressClaims(address, candidates, isDescending, pageSize)
		if err != nil {
			return err
		}
		for _, sequence := range sequences {
			if proceed, err := visit(sequence); !proceed || err != nil {
				return err
			}
		}
		switch {
		case len(sequences) < pageSize:
			return nil
		case isDescending:
			candidates.Last = sequences[pageSize-1] - 1
		default:
			candidates.First = sequences[pageSize-1] + 1
		}
	}
}

// listCommonClaims returns the claims from first through last that listAddressClaims has for both addresses. It skips in each list to
// the other's next claim, and omits what it has not reached after a bounded number of pages.
func (r *reader) listCommonClaims(left, right common.Address, first, last Sequence) (shared []Sequence, _ error) {
	const pageSize, maxPageCount, maxSharedCount = 128, 128, 2048
	for pageCount := 0; first <= last && pageCount < maxPageCount && len(shared) < maxSharedCount; pageCount++ {
		leftPage, err := r.listAddressClaims(left, claimlog.Range{First: first, Last: last}, false, pageSize)
		if len(leftPage) == 0 || err != nil {
			return shared, err
		}
		rightPage, err := r.listAddressClaims(right, claimlog.Range{First: leftPage[0], Last: last}, false, pageSize)
		if len(rightPage) == 0 || err != nil {
			return shared, err
		}
		for len(leftPage) > 0 && len(rightPage) > 0 {
			switch first = max(leftPage[0], rightPage[0]); {
			case leftPage[0] < first:
				leftPage = leftPage[1:]
			case rightPage[0] < first:
				rightPage = rightPage[1:]
			default:
				shared, leftPage, rightPage, first = append(shared, first), leftPage[1:], rightPage[1:], first+1
			}
		}
	}
	return shared, nil
}
