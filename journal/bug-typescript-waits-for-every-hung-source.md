# A TypeScript call waited for each hung source in turn

**Found by.** A tester, which was a model: five paused sources blocked the borrower's page for 396 s.

**Cause.** A source's attempt timeout exceeds the retry timeout, so a call first tried every URL, and each timeout grew by half: 30, 45, 68, 101 and 152 s. Probes skip a
silent source only while another one answers.

**Options.** The times follow from the timeouts, and were not measured.

| Option | Five hung sources | Otherwise |
|---|---|---|
| No growth within a round | 150 s | A proof that needs 40 s fails on every source |
| One timeout for the whole call | As chosen by the caller | Cuts off a steady download |
| A retry timeout above the attempt timeout | 45 s | A refused connection is reported only after 45 s |
| End after one timeout if no probe was answered, and otherwise after two (chosen) | 30 s, or 75 s if they answer probes | Below |

**Tests.** "a call to silent sources ends after 1 attempt timeouts" and the one beside it, in `typescript/test/failover.test.js`. Both made 7 attempts before.

**Cost.** If two sources answer probes but hang on the call, it fails although a third might work. The error is retryable.

**Failed attempts.** None.
