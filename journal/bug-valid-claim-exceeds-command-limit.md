# A claim within every limit could never be sealed

An independent tester, a model, found it: `valid-claim-exceeds-command-limit`. A claim of 1,000 terms and 10,000 members got
`LIMIT_EXCEEDED`, after its body had been written.

**Cause.** A seal holds the last match of each term group and slot. That can be every member, 4.6 MB, and a command had at most 4 MiB.

**Fix.** A command may have 8 MiB, which also fits the filter, the positions and the largest inline body.

**Test.** `TestLargestSealFitsInACommand`.

**Cost.** A refutation can wait behind a log entry of 4.7 MB instead of 4.2 MB; not measured.
