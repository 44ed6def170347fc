package registry

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/hashindex"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Anyone can choose a subject with a given hash, but not an id. The lowest bit keeps the two apart, so that no number of
// claims slows the lookup of an id.
func hashID(id common.Hash) uint64 { return xxhash.Sum64(id[:]) &^ 1 }

func hashAddress(address common.Address) uint64 { return xxhash.Sum64(address[:]) | 1 }

// indexClaim lists the next claim under its id, its account and its subject.
func (f *claimFiles) indexClaim(sequence Sequence, record *registrypb.Claim) error {
	keys := append(make([]uint64, 0, 3), hashID(getID(record)), hashAddress(getAccount(record)))
	if subject := getSubject(record); subject != nil {
		keys = slices.Compact(append(keys, hashAddress(*subject)))
	}
	return f.index.Add(uint64(sequence), keys...)
}

// putAddressKeys writes the keys by which rules versions 0 to 2 list a claim under its account and its subject.
func (t *transaction) putAddressKeys(sealed storedClaim) {
	account := getAccount(sealed.record)
	t.putBytes(claimSection.appendKey(nil, account, uint64(sealed.sequence)), nil)
	if subject := getSubject(sealed.record); subject != nil && *subject != account {
		t.putBytes(claimSection.appendKey(nil, *subject, uint64(sealed.sequence)), nil)
	}
}

// findIndexedClaim returns the result of the seal of the claim id, or a zero Result if the index lacks that claim.
func (r *reader) findIndexedClaim(id common.Hash) (Result, error) {
	query := hashindex.Query{Key: hashID(id), LastSequence: uint64(r.counters.LastSequence), IsDescending: true, MaxCount: 1}
	for {
		candidates, err := r.database.index.ListSequences(query)
		if len(candidates) == 0 || err != nil {
			return Result{}, r.database.recordFailure(err)
		}
		sequence := Sequence(candidates[0])
		record, err := r.getRecord(sequence)
		if err != nil {
			return Result{}, err
		}
		if getID(record) == id {
			return Result{CommitIndex: getSealIndex(record), Sequence: sequence}, nil
		}
		query.LastSequence = candidates[0] - 1
	}
}

// listAddressClaims returns the first maxCount claims of candidates whose account or subject is address, in ascending
// or descending order. It can include claims of another address with the same hash, so the caller checks the records.
func (r *reader) listAddressClaims(address common.Address, candidates sequenceRange, isDescending bool, maxCount int) ([]Sequence, error) {
	first, last := uint64(candidates.first), uint64(min(candidates.last, r.counters.LastSequence))
	indexed, err := r.database.index.ListSequences(hashindex.Query{
		Key: hashAddress(address), FirstSequence: first, LastSequence: last, IsDescending: isDescending, MaxCount: maxCount,
	})
	if err != nil {
		return nil, r.database.recordFailure(err)
	}
	var sequences []Sequence
	if last = min(last, uint64(r.database.baseSequence)); max(first, 1) <= last {
		lower, upper := claimSection.appendKey(nil, address, first), claimSection.appendKey(nil, address, last+1)
		err = r.scanInOrder(lower, upper, isDescending, func(key, _ []byte) (bool, error) {
			sequences = append(sequences, Sequence(readNumber(key[walletHeaderSize:], 0)))
			return len(sequences) < maxCount, nil
		})
	}
	for _, sequence := range indexed {
		sequences = append(sequences, Sequence(sequence))
	}
	if slices.Sort(sequences); isDescending {
		slices.Reverse(sequences)
	}
	return sequences[:min(len(sequences), maxCount)], err
}

// scanAddressClaims calls visit for each claim that listAddressClaims returns, until it returns false or an error.
func (r *reader) scanAddressClaims(address common.Address, candidates sequenceRange, isDescending bool, visit func(Sequence) (bool, error)) error {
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
			candidates.last = sequences[pageSize-1] - 1
		default:
			candidates.first = sequences[pageSize-1] + 1
		}
	}
}

// listCommonClaims returns the claims from first on that listAddressClaims has for both addresses. It skips in each list to
// the other's next claim, and omits what it has not reached after a bounded number of pages.
func (r *reader) listCommonClaims(left, right common.Address, first Sequence) (shared []Sequence, _ error) {
	const pageSize, maxPageCount, maxSharedCount = 128, 128, 2048
	for pageCount := 0; pageCount < maxPageCount && len(shared) < maxSharedCount; pageCount++ {
		leftPage, err := r.listAddressClaims(left, sequenceRange{first, r.counters.LastSequence}, false, pageSize)
		if len(leftPage) == 0 || err != nil {
			return shared, err
		}
		rightPage, err := r.listAddressClaims(right, sequenceRange{leftPage[0], r.counters.LastSequence}, false, pageSize)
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
