package book

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// groupTable reduces the rows of a book to one for each value of its first kept column, such as a borrower's name.
type groupTable struct {
	// indexes has the index in rows of each entry's group, in the order of the entries that have yet to be added.
	indexes []int32
	// rows has the worst row of each group so far.
	rows []result
}

// assignGroups returns the index of each entry's group, in the order of their first entries. It fails if an entry has none. A
// spreadsheet saves a merged cell in its first row only, so the wallet of such an entry could be missing from its borrower's row.
func assignGroups(entries []Entry, column string) (indexes []int32, groupCount int, _ error) {
	indexes, indexesByKey, folder := make([]int32, len(entries)), map[string]int32{}, cases.Fold()
	for i, entry := range entries {
		// Two spellings of one name must not become two groups, of which one is CLEAN.
		words := strings.FieldsFunc(row{cells: entry.KeptCells}.getCell(0), func(character rune) bool { return isPadding(character) || unicode.IsControl(character) })
		key := folder.String(norm.NFKC.String(strings.Join(words, "")))
		if key == "" {
			return nil, 0, fmt.Errorf("line %d has no value in the column %s of --group-by: fill in that cell, or delete the row", entry.Line, column)
		}
		index, isKnown := indexesByKey[key]
		if !isKnown {
			index = int32(len(indexesByKey))
			indexesByKey[key] = index
		}
		indexes[i] = index
	}
	return indexes, len(indexesByKey), nil
}

// addResults takes the results of the next entries.
func (t *groupTable) addResults(results []result) {
	for i := range results {
		worst := &t.rows[t.indexes[i]]
		walletCount := worst.WalletCount + 1
		if walletCount == 1 || isWorse(&results[i], worst) {
			*worst = results[i]
		}
		worst.WalletCount = walletCount
	}
	t.indexes = t.indexes[len(results):]
}

// isWorse ranks as Summary.GetWorstKind does. Of two clean rows, the one with the older block is worse.
func isWorse(candidate, worst *result) bool {
	switch {
	case candidate.kind == Invalid || worst.kind == Invalid:
		return worst.kind != Invalid
	case candidate.kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN && worst.kind == candidate.kind:
		return candidate.sweptTimestamp < worst.sweptTimestamp
	default:
		_, index := verdictrank.SelectWorst(2, func(index int) bcrv1.VerdictKind { return [...]*result{worst, candidate}[index].kind })
		return index == 1
	}
}

// writeRows writes the groups in the order of their first entries, and counts them.
func (t *groupTable) writeRows(output io.Writer, format Format) (Summary, error) {
	summary, buffered := Summary{}, bufio.NewWriter(output)
	for i := range t.rows {
		summary[t.rows[i].kind]++
	}
	if err := format.encodeResults(buffered, slices.Values(t.rows), true); err != nil {
		return nil, err
	}
	return summary, buffered.Flush()
}
