package book

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// qualifierWords and addressWords are the words of a header that names the borrower's own wallet.
	qualifierWords = `eth|ethereum|evm|customer|client|applicant|user|owner|public|id|of`
	addressWords   = `wallets?|borrower['’]?s?|address(es)?|addr|accounts?`
	// otherPartyWords and objectWords name the known roles other than the borrower.
	otherPartyWords = `surety|co.?signer|co.?borrower|lender|creditor|liquidator|referrer`
	objectWords     = `token|asset|collateral|debt|reserve|pool|market|protocol|contract|loan|transaction|tx|hash|signature|iban`
	wordSeparator   = `[\pZ\s_():*-]*`
)

var (
	// addressHeaderPattern matches "Wallet", "borrower_address" and "Address (ETH)", but not "Guarantor wallet" or "Address (token)".
	addressHeaderPattern = compileHeaderPattern(addressWords, qualifierWords+"|"+addressWords)
	// otherPartyHeaderPattern matches "Guarantor" and "Wallet (co-signer)", but not "Guaranteed party".
	otherPartyHeaderPattern = compileHeaderPattern(`(guarantor|`+otherPartyWords+`)['’]?s?`, qualifierWords+"|"+addressWords)
	// objectHeaderPattern matches "Loan ID" and "Collateral token address", but not "Collateral owner" or "Loan wallet".
	objectHeaderPattern = compileHeaderPattern(objectWords, objectWords+`|id|address|addr`)
	// specificHeaderPattern matches those of addressHeaderPattern that cannot be above names or account numbers.
	specificHeaderPattern = regexp.MustCompile(`(?i)wallet|\pL.*addr|addr.*(eth|evm)`)
	annotationPattern     = regexp.MustCompile(`\(.*\)`)
	walletWordPattern     = regexp.MustCompile(`(?i)wallet`)
	// blankHeaderPattern matches the header of a column that can be the wallets' even if it is blank.
	blankHeaderPattern = regexp.MustCompile(`(?i)borrower|^(customer|client|applicant|user|owner|debtor|obligor)$`)
	// otherPartyPattern matches the header of a column that only --column selects.
	otherPartyPattern = regexp.MustCompile(`(?i)guarant|` + otherPartyWords)
	// otherHeaderPattern matches the usual headers of a book's other columns.
	otherHeaderPattern = regexp.MustCompile(`(?i)^(loan.?)?(loan|id|name|amount|principal|date)$`)
	placeholderPattern = regexp.MustCompile(`(?i)^(n/?a|tbd|none|null|pending|unknown|missing|[?-]+)$`)
	numberPattern      = regexp.MustCompile(`^\PL*\d\PL*$`)
)

// compileHeaderPattern matches a header that has one of requiredWords, and otherwise only optionalWords.
func compileHeaderPattern(requiredWords, optionalWords string) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`(?i)^((%[1]s)%[3]s)*(%[2]s)(%[3]s(%[1]s))*%[3]s$`, optionalWords, requiredWords, wordSeparator))
}

func namesOtherRole(header string) bool {
	return otherPartyHeaderPattern.MatchString(header) || objectHeaderPattern.MatchString(header)
}

// namesAddress also accepts a header with any text in parentheses, which may or may not be that of the borrower's wallet.
func namesAddress(header string) bool {
	return addressHeaderPattern.MatchString(header) || addressHeaderPattern.MatchString(annotationPattern.ReplaceAllString(header, ""))
}

// layout locates the wallets in a file.
type layout struct {
	// header has no cells if the file has none.
	header row
	// firstRow is the index of the first row below the header.
	firstRow     int
	walletColumn int
	// widthReference is the row that sets the expected number of cells: the header, or else the first row with a wallet.
	widthReference row
	// hasOtherParty is set if a header names a party other than the borrower.
	hasOtherParty bool
	// isInferred is set without --column. A wallet outside walletColumn and ignoredColumns then makes the file ambiguous.
	isInferred     bool
	ignoredColumns []int
}

// detectLayout returns the layout of a file from its first rows. column is a header, a 1-based number or empty.
func detectLayout(sample []row, column string) (result layout, err error) {
	headerIndex := findHeader(sample)
	if _, isNumber := parseColumnNumber(column); column != "" && !isNumber && (headerIndex < 0 || len(sample[headerIndex].findCells(column)) == 0) {
		headerIndex = slices.IndexFunc(sample[:countPreambleRows(sample)], func(r row) bool { return len(r.findCells(column)) > 0 })
	}
	if headerIndex >= 0 {
		result.header, result.firstRow = sample[headerIndex], headerIndex+1
		result.widthReference, result.hasOtherParty = result.header, result.header.countCells(otherPartyPattern.MatchString) > 0
	} else if index := countPreambleRows(sample); index < len(sample) {
		result.widthReference = sample[index]
	}
	for _, r := range sample[:result.firstRow] {
		if r.countCells(mayHoldAddress) > 0 {
			return result, fmt.Errorf("line %d has an address, but is not below the header on line %d; move or delete the address", r.line, result.header.line)
		}
	}
	if column != "" {
		result.walletColumn, err = result.findColumn(column)
		return result, err
	}
	if err := result.chooseWalletColumn(sample[result.firstRow:]); err != nil {
		return result, err
	}
	result.isInferred, result.ignoredColumns = true, result.listIgnoredColumns()
	return result, result.checkRole(sample[:result.firstRow])
}

func parseColumnNumber(text string) (index int, isNumber bool) {
	number, err := strconv.Atoi(text)
	return number - 1, err == nil && number > 0
}

// findColumn returns the index of the column with the given header or 1-based number.
func (l *layout) findColumn(name string) (int, error) {
	if index, isNumber := parseColumnNumber(name); isNumber {
		return index, nil
	}
	switch columns := l.header.findCells(name); len(columns) {
	case 0:
		return 0, fmt.Errorf("no column has the header %q", name)
	case 1:
		return columns[0], nil
	default:
		return 0, fmt.Errorf("columns %s have the same header; choose one by its number", l.describeColumns(columns))
	}
}

// chooseWalletColumn requires that exactly one column can be meant. Cells add a column to the candidates, but never take one out:
// only headers do, by naming another role or by being more specific.
func (l *layout) chooseWalletColumn(rows []row) error {
	columnCount := len(l.header.cells)
	for _, r := range rows {
		columnCount = max(columnCount, len(r.cells))
	}
	hasWallet, hasText := make([]bool, columnCount), make([]bool, columnCount)
	for _, r := range rows {
		for column := range r.cells {
			hasWallet[column] = hasWallet[column] || mayHoldAddress(r.getCell(column))
			hasText[column] = hasText[column] || r.getCell(column) != ""
		}
	}
	isSpecific := func(header string) bool {
		return addressHeaderPattern.MatchString(header) && specificHeaderPattern.MatchString(header)
	}
	hasSpecificHeader := l.header.countCells(isSpecific) > 0
	var candidates []int
	for column := range columnCount {
		if l.firstRow > 0 && column >= len(l.header.cells) && len(candidates) > 0 {
			break // checkRow refuses an address in a row that is wider than the header, and names the line.
		}
		header := l.header.getCell(column)
		isBlankCandidate := !hasText[column] && (blankHeaderPattern.MatchString(header) ||
			l.firstRow == 0 && column > 0 && hasText[column-1] && slices.Contains(hasText[column:], true))
		mayBeMeant := namesAddress(header) || walletWordPattern.MatchString(header) || isBlankCandidate
		if !namesOtherRole(header) && (hasWallet[column] || isSpecific(header) || mayBeMeant && !hasSpecificHeader) {
			candidates = append(candidates, column)
		}
	}
	switch {
	case len(candidates) > 1:
		return l.newAmbiguityError(candidates...)
	case len(candidates) == 1:
		l.walletColumn = candidates[0]
		return nil
	case slices.Contains(hasWallet, true):
		column := slices.Index(hasWallet, true)
		return newRoleError(column, l.header.getCell(column))
	default:
		return fmt.Errorf("no cell of the first %d rows holds an address, and no column has the header \"Wallet\"", sampleRowCount)
	}
}

// listIgnoredColumns returns the columns whose header names another role, if that of walletColumn names the borrower's wallet.
func (l *layout) listIgnoredColumns() (columns []int) {
	for column := range l.header.cells {
		if namesOtherRole(l.header.getCell(column)) && addressHeaderPattern.MatchString(l.header.getCell(l.walletColumn)) {
			columns = append(columns, column)
		}
	}
	return columns
}

// checkRole returns an error if the header, or a merged cell above it, assigns walletColumn to another role.
// A merged cell is saved in its first column. A row with text in column 1 alone is a title, unless that text is only a role.
func (l *layout) checkRole(headerRows []row) error {
	for _, r := range headerRows {
		column := l.walletColumn
		for column > 0 && r.getCell(column) == "" {
			column--
		}
		isTitle := r.line != l.header.line && column == 0 && r.countCells(isFilled) == 1 && !otherPartyHeaderPattern.MatchString(r.getCell(0))
		if !isTitle && otherPartyPattern.MatchString(r.getCell(column)) {
			return newRoleError(l.walletColumn, r.getCell(column))
		}
	}
	return nil
}

func newRoleError(column int, header string) error {
	return fmt.Errorf("column %d (%.40q) names a role other than the borrower; choose a column with --column", column+1, header)
}

func isFilled(cell string) bool { return cell != "" }

func (l *layout) newAmbiguityError(columns ...int) error {
	return fmt.Errorf("columns %s can all hold addresses; choose one with --column", l.describeColumns(columns))
}

func (l *layout) describeColumns(columns []int) string {
	var descriptions []string
	for _, column := range columns[:min(len(columns), 10)] {
		descriptions = append(descriptions, fmt.Sprintf("%d (%.40q)", column+1, l.header.getCell(column)))
	}
	return strings.Join(descriptions, ", ")
}

// countPreambleRows returns the number of rows above the first one with a wallet. They can be titles, then the
// header, then rows without a wallet.
func countPreambleRows(rows []row) int {
	for i, r := range rows {
		if r.countCells(isWalletLike) > 0 {
			return i
		}
	}
	return len(rows)
}

// findHeader returns the index of the header row, or -1. The rows through it get no verdict, so a row must show that it
// is a header: by a usual name, or by labels without digits above a number or several wallets. Of several, the first widest one is the header.
func findHeader(rows []row) int {
	headerIndex, maxWidth := -1, 0
	for i, r := range rows[:countPreambleRows(rows)] {
		width := r.countCells(isFilled)
		isNamed := r.countCells(namesAddress) > 0
		// In a file of one column, a title such as "Wallets" can be directly above the header.
		followsTitle := isNamed && maxWidth == 1 && headerIndex == i-1
		if followsTitle || (width > maxWidth && (isNamed || (width > 1 && i+1 < len(rows) && hasLabels(r, rows[i+1])))) {
			headerIndex, maxWidth = i, width
		}
	}
	return headerIndex
}

func hasLabels(r, next row) bool {
	if r.countCells(otherHeaderPattern.MatchString) > 0 {
		return r.countCells(numberPattern.MatchString) == 0
	}
	isAboveData := next.countCells(isWalletLike) > 1 || r.countCells(namesOtherRole) > 0
	for column := range r.cells {
		isAboveData = isAboveData || (r.getCell(column) != "" && numberPattern.MatchString(next.getCell(column)))
	}
	return isAboveData && !strings.ContainsAny(strings.Join(r.cells, ""), "0123456789") && r.countCells(placeholderPattern.MatchString) == 0
}
