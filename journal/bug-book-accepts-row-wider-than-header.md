# A row that was wider than its header got the verdict of the wrong wallet

**Found by.** Independent testers, which were models. Reproduction: `book-accepts-row-wider-than-header`.

**Symptom.** Two wallets in one cell, or an unquoted comma before the columns `Guarantor,Wallet`, gave one `CLEAN` row and exit code 0.

**Cause.** The reader accepted any number of cells in a row.

**Fix.** A row with another width than the header's is refused, also under `--column`, if it has several addresses. A wider one is also refused if it
has text past the header, or if the header names another role. Other trailing delimiters, and short rows with one address, are accepted.

**Tests.** `TestAmbiguousOrMalformedBookIsAnError`.

**Cost.** A column of notes needs a cell in the header row, which may be empty. Speed was not measured.

**Failed attempts.** None.
