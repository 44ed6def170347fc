# The time of the command's tests

Go ends a package's tests after 600 s. Those of `cmd/bcr` took 296 to 483 s on a busy machine, so a smaller one could fail the README's `go test ./...` without any bug.

`go test -json` on four cores showed why: of 349 s, 232 passed before the first parallel test began, because Go runs the serial ones first.

| Serial tests | Time | What they do | Change |
|---|---|---|---|
| Installed chains, `bcr dev`, the docs' examples | 128 s | Mostly wait for processes and windows | Parallel. Their ports and loopback addresses were already their own. |
| Large blocks, expensive streams, a claimed book | 102 s | Need every processor | Still serial, but in `test/books`, with the other tests of a followed book |

`TestDevIsReadyOnlyOnceItsSourceHasAnIndex` stayed serial. In parallel it took 45 s in place of 15, and `bcr dev` waits for an index for only 60 s.

Shared clusters were not tried: most of these tests change series, keys or members. The executable was already built once.

| Four cores of a shared machine, s | Before | After |
|---|---|---|
| `cmd/bcr` | 349 | AFTER |
| `test/books` | | 159 |

No assertion, timeout, workload or seed changed.
