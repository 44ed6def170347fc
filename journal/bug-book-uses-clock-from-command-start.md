# A book was evaluated with the clock of the command's start

**Found by.** Independent testers, which were models. Reproduction: `book-uses-clock-from-command-start`.

**Symptom.** After a delay of 80 s in the input or the output, clean wallets were `UNKNOWN` with `HEAD_IN_FUTURE`. The age limits were too lax by the
same time.

**Cause.** The command read the clock once, before it read the book, and sent that reading with every batch and stream.

**Fix.** Each batch, single verdict and follower reads the clock when it builds its request. The Go client measures a stream's clock from the call,
before it sorts the wallets.

**Tests.** `TestEachRequestHasTheCurrentClock` in `cmd/internal/book`.

**Cost.** One copy of the policy for each batch; not measured.

**Failed attempts.** None.
