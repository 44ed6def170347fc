package book

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// hexCellPattern also matches a damaged address, so that its row is reported and not taken for a header.
	hexCellPattern = regexp.MustCompile(`^(0[xX]\S{0,50}|[[:xdigit:]]{36,44})$`)
	// addressHeaderPattern matches the usual headers of any column of addresses.
	addressHeaderPattern = regexp.MustCompile(`(?i)^(wallet|borrower|address|account)|[ _-]address$`)
	// walletHeaderPattern matches a header that selects one of several columns of addresses.
	walletHeaderPattern = regexp.MustCompile(`(?i)^(wallet|borrower)s?([ _-]?(wallet|address))?$`)
)

// locateWallets returns the index of the wallets' column, and of the first row below the header.
func locateWallets(rows []row, column string) (columnIndex, firstRow int, err error) {
	if number, err := strconv.Atoi(column); err == nil && number > 0 {
		return number - 1, findHeader(rows, number-1) + 1, nil
	}
	if column != "" {
		for i, row := range rows {
			if index := slices.IndexFunc(row.cells, func(cell string) bool { return strings.EqualFold(cell, column) }); index >= 0 {
				return index, i + 1, nil
			}
		}
		return 0, 0, fmt.Errorf("no column has the header %q", column)
	}
	if columnIndex, err = chooseColumn(rows); err != nil {
		return 0, 0, err
	}
	return columnIndex, findHeader(rows, columnIndex) + 1, nil
}

func chooseColumn(rows []row) (int, error) {
	hasAddress := make(map[int]bool)
	for _, row := range rows {
		for column, cell := range row.cells {
			if hexCellPattern.MatchString(cell) {
				hasAddress[column] = true
			}
		}
	}
	if len(hasAddress) == 0 {
		return 0, fmt.Errorf("no cell of the first %d rows holds an address", sampleRowCount)
	}
	var matches []int
	var descriptions []string
	for _, column := range slices.Sorted(maps.Keys(hasAddress)) {
		var header string
		if index := findHeader(rows, column); index >= 0 {
			header = rows[index].getCell(column)
		}
		if len(hasAddress) == 1 || walletHeaderPattern.MatchString(header) {
			matches = append(matches, column)
		}
		descriptions = append(descriptions, fmt.Sprintf("%d (%.40q)", column+1, header))
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("columns %.400s all hold addresses; choose one with --column", strings.Join(descriptions, ", "))
	}
	return matches[0], nil
}

// findHeader returns the index of a column's header row, or -1. Above the column's first address there can be
// titles, then the header, then rows without a wallet. The header is the first of the widest rows
// there. In a file of one column, it is the last row there with a usual name, if one has.
func findHeader(rows []row, column int) int {
	named, widest, maxWidth := -1, -1, 0
	for i, row := range rows {
		cell := row.getCell(column)
		if hexCellPattern.MatchString(cell) {
			break
		}
		if addressHeaderPattern.MatchString(cell) {
			named = i
		}
		width := len(slices.DeleteFunc(slices.Clone(row.cells), func(cell string) bool { return cell == "" }))
		if cell != "" && width > maxWidth {
			widest, maxWidth = i, width
		}
	}
	if maxWidth > 1 {
		return widest
	}
	return max(named, widest)
}
