# The time of the command's tests

Go ends a package's tests after 600 s. Those of `cmd/bcr` took 296 to 483 s on a busy machine, so a smaller one could fail the README's `go test ./...` without any bug.

`go test -json` on four cores showed why: of 349 s, 232 passed before the first parallel test began, because Go runs the serial ones first.

| Serial tests | Time | What they do | Change |
|---|---|---|---|
| Installed chains, `bcr dev`, the docs' examples | 128 s | Mostly wait for processes and windows | Parallel. Their ports and loopback addresses were already their own. |
| Large blocks, expensive streams, a claimed book | 102 s | Need every processor | Still serial, but in `test/books`, with the other tests of a followed book |

`TestDevIsReadyOnlyOnceItsSourceHasAnIndex` stayed serial. In parallel it took 45 s in place of 15, and `bcr dev` waits for an index for only 60 s.

Shared clusters were not tried: most of these tests change series, keys or members. The executable was already built once.

The lender's script then ran alone for the last 50 s, because `testscript` makes it a parallel subtest, which starts after every other test. It now starts with its own test.

| One run each, on four cores of a shared machine of 32 | Machine's load | Time, s |
|---|---|---|
| `cmd/bcr` before | 4 to 26 | 349 |
| Parallel, and without `test/books` | Not recorded; 72 to 82 | 192; 257 |
| Also with the lender's script started at once | 69 to 80 | 189 |
| `test/books` | Not recorded | 159 |

One after the other, the two packages take about as long as before on a less busy machine. The gain is that each needs under a third of its timeout.

No assertion, timeout, workload or seed changed.
