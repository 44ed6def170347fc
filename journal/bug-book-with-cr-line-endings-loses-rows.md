# A book with CR line endings and one LF lost every row but the last

**Found by.** Independent testers, which were models. Reproduction: `book-with-cr-line-endings-loses-rows`.

**Symptom.** Five rows, of which the first was liquidated, gave one `CLEAN` row and exit code 0.

**Cause.** CR counted as a line ending only if the first MiB had no LF. A line break in a quoted note made the whole file one record.

**Fix.** CR, CRLF and LF always end a line. Two other ways to lose a row are errors: a pair of stray quotation marks around rows with wallets, and an
address above the header.

**Tests.** `TestReadFindsTheWalletOfEveryRow`, `TestLineEndingsDoNotDependOnReadBoundaries` and `TestAmbiguousOrMalformedBookIsAnError`.

**Cost.** A CR inside a kept cell becomes LF. A title must not contain an address. Speed was not measured.

**Failed attempts.** None.
