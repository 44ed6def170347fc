# A book was underwritten on another party's column

**Found by.** Independent testers, which were models. Reproduction: `book-selects-guarantor-column`.

**Symptom.** With two columns of addresses under merged headers, or under headers such as `Debtor wallet` and `Address (token)`, the other party was
`CLEAN` and the command exited 0.

**Cause.** The reader ranked the headers and took the best, even if a column of a lower rank was full of addresses. It accepted any text in
parentheses, and did not read the row above the header.

**Fix.** Without `--column`, an address in any other cell of any row is an error. The only exceptions are columns that the header assigns to something
else. Words in parentheses count like the others, and a merged cell above the header can disqualify the selected column.

**Tests.** `TestAmbiguousOrMalformedBookIsAnError` in `cmd/internal/book`.

**Cost.** Some books that were read correctly need `--column`, such as `Wallet,Token`, or one with an address in a note. Every cell is examined; the
time was not measured.

**Failed attempts.** None.

The retest found a regression of the first fix (`book-with-qualified-header-selects-token-column`): `Borrower address (mainnet)` was no header, so a token's column was
selected if that one was blank. Such a header is a candidate again, but never a preferred one. A plain `Address` beside `Borrower ID`, and a title that is only a role,
need `--column` too. `TestAmbiguousOrMalformedBookIsAnError` has these cases.
