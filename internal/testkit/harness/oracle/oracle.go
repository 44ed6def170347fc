// Package oracle finds the true events of scopes by scanning blocks. It is the harness's ground truth, so it
// uses neither the product's index nor its matching functions: from package claim it takes only the Term type.
package oracle

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	wordSize = 32
	// partitionCount is the number of height ranges of one scan. It exceeds the core count for load balance.
	partitionCount = 256
)

// HeightRange is an inclusive range of block heights.
type HeightRange struct{ From, Through uint64 }

// Query selects the events that a scan keeps.
type Query struct {
	Terms []claim.Term
	// Subjects lists the subjects to keep, each with its heights. Nil keeps every subject at every height.
	Subjects map[common.Address]HeightRange
}

// Positions is a list of event positions in ledger order.
type Positions []ledger.Position

// SelectRange returns the positions within heights.
func (p Positions) SelectRange(heights HeightRange) Positions {
	start := sort.Search(len(p), func(i int) bool { return p[i].Height >= heights.From })
	end := sort.Search(len(p), func(i int) bool { return p[i].Height > heights.Through })
	return p[start:end]
}

// Result holds the events of one query by subject.
type Result map[common.Address]Positions

// ScanBlocks reads each block of heights once, on all cores, and returns one result for each query.
func ScanBlocks(ctx context.Context, blocks ledger.BlockReader, heights HeightRange, queries ...Query) ([]Result, error) {
	matcher := newMatcher(queries)
	blockCount := heights.Through - heights.From + 1
	partitions := make([][]Result, partitionCount)
	err := parallel.ForEach(ctx, partitionCount, func(index int) error {
		results := newResults(len(queries))
		partitions[index] = results
		first, end := heights.From+blockCount*uint64(index)/partitionCount, heights.From+blockCount*uint64(index+1)/partitionCount
		return matcher.scanRange(blocks, first, end, new(ledger.Block), func(found match, position ledger.Position) {
			results[found.queryIndex][found.subject] = append(results[found.queryIndex][found.subject], position)
		})
	})
	if err != nil {
		return nil, err
	}
	merged := newResults(len(queries))
	for _, partition := range partitions {
		for queryIndex, result := range partition {
			for subject, positions := range result {
				merged[queryIndex][subject] = append(merged[queryIndex][subject], positions...)
			}
		}
	}
	return merged, nil
}

func newResults(count int) []Result {
	results := make([]Result, count)
	for i := range results {
		results[i] = Result{}
	}
	return results
}

type queryTerm struct {
	claim.Term
	queryIndex int
	subjects   map[common.Address]HeightRange
}

// matcher holds the terms of all queries by contract.
type matcher map[common.Address][]queryTerm

func newMatcher(queries []Query) matcher {
	terms := matcher{}
	for queryIndex, query := range queries {
		for _, term := range query.Terms {
			terms[term.Contract] = append(terms[term.Contract], queryTerm{term, queryIndex, query.Subjects})
		}
	}
	return terms
}

// match is a subject for which an event matches a query.
type match struct {
	subject    common.Address
	queryIndex int
}

// findMatches returns the matches of event, each once, in the memory of buffer.
func (m matcher) findMatches(buffer []match, event *ledger.Event) []match {
	matches, terms := buffer[:0], m[event.Contract]
	for i := range terms {
		term := &terms[i]
		if len(event.Topics) == 0 || event.Topics[0] != term.Topic0 {
			continue
		}
		subject, isAddress := readAddress(event, term.Slot)
		if !isAddress {
			continue
		}
		if term.subjects != nil {
			heights, isListed := term.subjects[subject]
			if !isListed || event.Height < heights.From || event.Height > heights.Through {
				continue
			}
		}
		if found := (match{subject, term.queryIndex}); !slices.Contains(matches, found) {
			matches = append(matches, found)
		}
	}
	return matches
}

// scanRange calls visit for each match in the blocks from height first, up to but excluding end, in ledger order.
func (m matcher) scanRange(blocks ledger.BlockReader, first, end uint64, block *ledger.Block, visit func(match, ledger.Position)) error {
	var matches []match
	for height := first; height < end; height++ {
		if err := blocks.ReadBlock(height, block); err != nil {
			return fmt.Errorf("read block %d: %w", height, err)
		}
		for i := range block.Events {
			matches = m.findMatches(matches, &block.Events[i])
			for _, found := range matches {
				visit(found, block.Events[i].Position)
			}
		}
	}
	return nil
}

// Filter finds the events of one list of terms in single blocks. It is safe for concurrent use.
type Filter struct{ matcher matcher }

// NewFilter returns the filter with terms.
func NewFilter(terms []claim.Term) Filter { return Filter{newMatcher([]Query{{Terms: terms}})} }

// ListMatches reads the block at height into block, and returns the log indexes of the events of subject in it.
func (f Filter) ListMatches(blocks ledger.BlockReader, height uint64, subject common.Address, block *ledger.Block) (logIndexes []uint32, err error) {
	err = f.matcher.scanRange(blocks, height, height+1, block, func(found match, position ledger.Position) {
		if found.subject == subject {
			logIndexes = append(logIndexes, position.LogIndex)
		}
	})
	return logIndexes, err
}

// readAddress returns the address in a slot of event, if the slot exists and holds a zero-padded address.
func readAddress(event *ledger.Event, slot claim.Slot) (common.Address, bool) {
	var word []byte
	topicIndex, dataOffset := int(slot)-int(claim.Topic1)+1, (int(slot)-int(claim.Data0))*wordSize
	switch {
	case slot < claim.Data0 && topicIndex < len(event.Topics):
		word = event.Topics[topicIndex][:]
	case slot >= claim.Data0 && dataOffset+wordSize <= len(event.DataPrefix):
		word = event.DataPrefix[dataOffset : dataOffset+wordSize]
	default:
		return common.Address{}, false
	}
	var padding [wordSize - common.AddressLength]byte
	return common.Address(word[len(padding):]), slices.Equal(word[:len(padding)], padding[:])
}
