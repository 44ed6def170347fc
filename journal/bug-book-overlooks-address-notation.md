# A book was underwritten on the wrong column, for the third time

**Found by.** Testers, which were models, with exports of logs.

**Symptom.** Under `address,borrower`, with the borrower padded to 32 bytes, the pool was `CLEAN`. Under `borrower,on_behalf_of`, only the first wallet
got a verdict. Both exited 0. An unquoted `="007"` refused the whole book.

**Cause.** Four patterns each had their own idea of an address, and what none matched counted as a label. Two rules then used that as evidence: a named
column of labels lost to any other, and beside `Borrower` every unknown header was ignored. Each earlier fix had added a pattern to this ranking.

**Options.**

| Option | Result |
|---|---|
| Add the padded notation to the patterns | The next notation fails in the same way: base64, decimal, `\x`, or `1.2E+47` |
| Headers alone decide | Refuses `Borrower,Wallet` above a name and an address, which is the commonest book |
| Always require `--column` for several columns | Breaks every documented script |
| Cells only add candidates, and only headers remove them (chosen) | Below |

**Fix.** `address.go` is the only code that knows addresses. Its detector asks whether a cell has room for 160 bits, which takes 27 letters and digits, so it
needs no list of notations. A 32-byte hash is the one exception. A column is a candidate if it has such a cell or a header that could mean the borrower, and
there must be exactly one. The four ranks and the exception for `Borrower` are deleted. A header removes a column only by naming a known role, or, for a column
without addresses, by being more specific (`Wallet`).

`LazyQuotes` would have accepted `="007"`, but it also lets an unclosed quotation mark swallow rows. The reader's byte filter drops that `=` instead.

**Tests.** `TestAddressInAnyNotationPreventsTheChoiceOfAnotherColumn` crosses 21 notations with 5 headers, in the first row and below the sample.
Of 145 variants of three books as people save them, none gave a wallet another verdict: the others are refused with their cause, or add an `INVALID` row for
a total, a row of units, or a title without a header.

**Cost.** `Borrower,Address` above a name and an address now needs `--column`, and so does a column of long identifiers under an unknown header. `Wallet,Token`
no longer does. `BenchmarkRead`, 2M rows on two cores of a busy machine, eight alternating runs: 2.7 to 5.5 s of user CPU before (median 4.0), and 2.7 to 4.6 s after (median 3.4).
Wall time was 2.6 to 4.4 s, and is 2.7 to 4.4 s.

**Failed attempts.** At first `Debtor,Token` above `n/a` and a token was not taken for a header, so the token got a verdict. A role's name now marks a header.
