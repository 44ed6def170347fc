package book

import (
	"fmt"
	"slices"
	"strings"
)

// checkRow returns an error if the verdict on the cell in walletColumn could hide another wallet of r.
func (l *layout) checkRow(r row) error {
	if l.isMisaligned(r) {
		return fmt.Errorf("line %d has %d cells, but line %d has %d; give each wallet its own row, and quote a cell that contains the delimiter",
			r.line, len(r.cells), l.widthReference.line, len(l.widthReference.cells))
	}
	for column, cell := range r.cells {
		if column == l.walletColumn || !mayHoldAddress(r.getCell(column)) {
			continue
		}
		if enclosesRows(cell) {
			return fmt.Errorf("line %d: a quoted cell in column %d spans lines that look like rows with a wallet; check its quotation marks", r.line, column+1)
		}
		if l.isInferred && !slices.Contains(l.ignoredColumns, column) {
			return fmt.Errorf("line %d: %w", r.line, l.newAmbiguityError(min(column, l.walletColumn), max(column, l.walletColumn)))
		}
	}
	return nil
}

// enclosesRows reports whether cell has several lines, of which one could be a row with a wallet.
func enclosesRows(cell string) bool {
	if !strings.Contains(cell, "\n") || !strings.ContainsAny(cell, delimiters) {
		return false
	}
	_, hasWallet := findDelimiter(cell)
	return hasWallet
}

// isMisaligned reports whether an extra or missing delimiter may have moved another address into walletColumn.
func (l *layout) isMisaligned(r row) bool {
	width := len(l.widthReference.cells)
	switch {
	case len(r.cells) == width || !isWalletLike(r.getCell(l.walletColumn)):
		return false
	case r.countCells(mayHoldAddress) > 1:
		return width > 0
	case len(r.cells) < width || len(l.header.cells) == 0:
		return false
	default:
		return l.hasOtherParty || row{cells: r.cells[width:]}.countCells(isFilled) > 0
	}
}
