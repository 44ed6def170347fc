# Source lines since v0.5.0

These are the lines of Go files, with comments and blank lines and without generated protobuf code, at a05afb7 (v0.5.0) and HEAD. `git grep -c '' COMMIT -- '*.go'` counts them, and *tests* are the `_test.go` files.

| Packages | Source before | After | Tests before | After | Deleted or moved |
|---|---|---|---|---|---|
| `internal/node` | 13,881 | 20,703 | 10,381 | 14,487 | The store and the copier of single bodies (2,775 lines), for [packs](packs.md) |
| `internal/registry` | 12,269 | 19,910 | 9,074 | 13,046 | The layout of [state format 4](format-5.md), apart from its migration |
| `cmd` | 9,712 | 12,991 | 3,949 | 4,458 | Policy upgrades and revocations moved to `internal/ops` |
| `internal/source` | 6,494 | 9,204 | 4,654 | 6,208 |  |
| `internal/consensus` | 7,691 | 8,929 | 1,691 | 1,828 | The leader's latency and commit-delay checks (200), for [credited time](leader-credit.md); batches by entries (37) |
| `internal/index` | 6,984 | 7,891 | 3,006 | 3,423 |  |
| `client`, `internal/urllist` | 3,752 | 6,441 | 3,242 | 4,829 | The client's own planning (280), for [`PlanClaims`](planning.md) |
| `internal/rpc` | 4,452 | 4,739 | 3,150 | 3,338 |  |
| `internal/watcher`, `internal/keeper` | 4,051 | 4,583 | 3,324 | 3,781 |  |
| `internal/ops` | 1,987 | 3,561 | 367 | 766 |  |
| `internal/base`, `internal/encoding` | 2,748 | 3,673 | 725 | 1,077 |  |
| The other public packages | 6,838 | 8,249 | 2,753 | 3,483 |  |
| Test tools: `internal/testkit`, `test`, `bench`, `typescript` | 17,924 | 23,249 | 6,627 | 11,476 |  |
| **All** | 98,783 | 134,123 | 52,943 | 72,200 |  |

**The source grew by a third, although the aim was to leave less to read.** It gained 49,069 lines and lost 13,729 (`git diff -M --shortstat`), which include lines that moved between files. The tests gained 22,379 and lost 3,122.
The last column names only the larger deletions.

## What could still be deleted

The guess was that so much new code had left thousands of dead or repeated lines. Five searches found about 55.

| Search | Result |
|---|---|
| `deadcode`, with and without `-test` | Seven functions. Three wrappers that only tests called are gone. Four are public API, and the one without a test now has one. |
| Names and struct fields that the source never reads or never sets, by the type checker | The outcome of each source's last head challenge, which no link or metric read; two getters, two configuration fields and one more wrapper. All are gone. |
| Runs of 55 or more tokens that differ only in local names | 47. The longest is the four signing methods of a claim, a transfer and a watermark, which have one line each. The two loaders of genesis files are merged. |
| Protobuf fields, TypeScript exports, scripts and workloads without a user | None |
| Metrics and flags that no page or test names | 18 metrics and 13 flags. They stay, because their help text defines them. |

The probing loops of `addresstable` and `hashindex` stay apart, because both are on the path of apply, and a shared one would compare keys through a function value.

The registry's migrations are in `internal/registry/migration`, except for the derivation of indexes in `upgrade.go`, which runs the private transactions of apply so that both give one state.
An index, an EVM source and a watcher's cursor each migrate in their own package, when they open. One package for all four would import every daemon's storage.
The branches on a rules version remain in apply, because a replica must replay an earlier log exactly.
